#pragma once

#include <string_view>
#include <tuple>

/// Lists a struct's members in their serialized order. The binary codec and the JSON dump are both
/// derived from this list, so changing one requires a new kFormatVersion.
#define CUCKOO_FIELDS(...)                                      \
  static constexpr std::string_view kFieldNames = #__VA_ARGS__; \
  auto get_fields() { return std::tie(__VA_ARGS__); }           \
  auto get_fields() const { return std::tie(__VA_ARGS__); }

namespace cuckoo::history {

template <typename T>
concept HasFields = requires { T::kFieldNames; };

/// Calls `visit(member)` for each member that `record` lists in CUCKOO_FIELDS.
template <typename Record, typename Visitor>
void for_each_field(Record& record, Visitor&& visit) {
  std::apply([&](auto&... fields) { (visit(fields), ...); }, record.get_fields());
}

}  // namespace cuckoo::history
