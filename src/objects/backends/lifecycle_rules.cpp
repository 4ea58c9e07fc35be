#include "objects/backends/lifecycle_rules.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/text.h"

namespace cuckoo::objects {
namespace {

/// Their objects can always be read at once. INTELLIGENT_TIERING has optional archive tiers, and a
/// class with another name can be a cloud tier of Ceph, which removes the object from the bucket.
constexpr std::array<std::string_view, 4> kReadableStorageClasses = {"STANDARD", "STANDARD_IA",
                                                                     "ONEZONE_IA", "GLACIER_IR"};

bool can_match_prefix(pugi::xml_node rule, std::string_view key_prefix) {
  if (rule.select_node("Filter/Tag[Key != ''] | Filter/And/Tag[Key != '']")) return false;
  const std::string_view rule_prefix =
      rule.select_node("(Prefix | Filter/Prefix | Filter/And/Prefix)[. != '']")
          .node()
          .child_value();
  return key_prefix.starts_with(rule_prefix) || rule_prefix.starts_with(key_prefix);
}

}  // namespace

Status check_lifecycle_rules(pugi::xml_node configuration, std::string_view key_prefix) {
  for (const pugi::xml_node rule : configuration.children("Rule")) {
    if (std::string_view(rule.child_value("Status")) == "Disabled" ||
        !can_match_prefix(rule, key_prefix))
      continue;
    const auto make_rule_error = [&](const std::string& action) {
      return Error{ErrorCode::kConflict, fmt::format("the bucket has a lifecycle rule {} that {}",
                                                     quote_text(rule.child_value("ID")), action)};
    };
    if (rule.select_node("Expiration/*[name() != 'ExpiredObjectDeleteMarker']"))
      return make_rule_error("deletes archived objects");
    for (const pugi::xml_node transition : rule.children("Transition")) {
      const std::string_view storage_class = transition.child_value("StorageClass");
      if (std::ranges::count(kReadableStorageClasses, storage_class) != 0) continue;
      return make_rule_error(fmt::format(
          "moves archived objects to the storage class {}, which can make them unreadable",
          quote_text(storage_class)));
    }
  }
  return {};
}

}  // namespace cuckoo::objects
