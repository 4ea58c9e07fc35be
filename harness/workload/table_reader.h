#pragma once

#include <toml++/toml.h>

#include <functional>
#include <set>
#include <span>
#include <stdexcept>

#include "harness/workload/workload.h"

namespace cuckoo::workload {

/// Thrown by TableReader, like toml::parse_error by the parser. It never leaves this module.
struct SchemaError : std::runtime_error {
  SchemaError(const std::string& message, size_t line) : runtime_error(message), line(line) {}
  size_t line;
};

/// Reads typed values from one TOML table. An absent key leaves the variable unchanged.
class TableReader {
 public:
  using Visitor = std::function<void(TableReader&)>;
  using Names = std::span<const std::string_view>;

  /// Runs `visitor`, and then fails on any key that it did not ask for.
  static void visit_table(const toml::table& table, std::string prefix, const Visitor& visitor);

  [[nodiscard]] bool has_key(std::string_view key) const { return table_.contains(key); }
  [[nodiscard]] std::vector<std::string> get_keys() const;
  /// Fails with "<key> <problem>" unless `condition` holds.
  void require_that(bool condition, std::string_view key, std::string_view problem) const;
  void require_key(std::string_view key) const { require_that(has_key(key), key, "is required"); }
  /// Fails on any key that nothing has asked for so far.
  void reject_unknown_keys() const;

  void read_flag(std::string_view key, bool& value);
  void read_text(std::string_view key, std::string& value);
  void read_count(std::string_view key, size_t& value, size_t minimum, size_t maximum);
  void read_number(std::string_view key, double& value, Range limits);
  void read_number(std::string_view key, std::optional<double>& value, Range limits);
  void read_milliseconds(std::string_view key, Duration& value, Duration maximum);
  /// Accepts [low, high] or one number.
  std::optional<Range> read_range(std::string_view key, Range limits);
  /// Accepts one of `names` or an array of them, and returns their indexes.
  std::vector<size_t> read_choices(std::string_view key, Names names);
  void read_table(std::string_view key, const Visitor& visitor);
  void read_table_array(std::string_view key, const Visitor& visitor);

  /// `names` lists the enumerators in order.
  template <typename Enum>
  void read_choice(std::string_view key, Enum& value, Names names) {
    const std::vector<size_t> indexes = read_choices(key, names);
    require_that(indexes.size() <= 1, key, "must be one name");
    if (!indexes.empty()) value = static_cast<Enum>(indexes.front());
  }

 private:
  TableReader(const toml::table& table, std::string prefix)
      : table_(table), prefix_(std::move(prefix)) {}
  const toml::node* find_node(std::string_view key);
  [[nodiscard]] double get_number(std::string_view key, const toml::node& node, Range limits) const;

  const toml::table& table_;
  std::string prefix_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace cuckoo::workload
