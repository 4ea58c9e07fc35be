#include "harness/workload/table_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace cuckoo::workload {

void TableReader::visit_table(const toml::table& table, std::string prefix,
                              const Visitor& visitor) {
  TableReader reader(table, std::move(prefix));
  visitor(reader);
  reader.reject_unknown_keys();
}

void TableReader::reject_unknown_keys() const {
  for (const std::string& key : get_keys()) {
    if (known_keys_.contains(key)) continue;
    require_that(false, key,
                 fmt::format("is an unknown key; the keys are {}", fmt::join(known_keys_, ", ")));
  }
}

std::vector<std::string> TableReader::get_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : table_) keys.emplace_back(key.str());
  return keys;
}

void TableReader::require_that(bool condition, std::string_view key,
                               std::string_view problem) const {
  if (condition) return;
  const toml::node* node = table_.get(key);
  throw SchemaError(fmt::format("{}{} {}", prefix_, key, problem),
                    (node != nullptr ? node : &table_)->source().begin.line);
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_.get(key);
}

void TableReader::read_flag(std::string_view key, bool& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  require_that(node->is_boolean(), key, "must be true or false");
  value = node->as_boolean()->get();
}

void TableReader::read_text(std::string_view key, std::string& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  require_that(node->is_string(), key, "must be a quoted string");
  value = node->as_string()->get();
}

void TableReader::read_count(std::string_view key, size_t& value, size_t minimum, size_t maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  value = node->value_exact<int64_t>().value_or(-1);
  require_that(value >= minimum && value <= maximum, key,
               fmt::format("must be an integer from {} to {}", minimum, maximum));
}

double TableReader::get_number(std::string_view key, const toml::node& node, Range limits) const {
  const std::optional<double> value = node.value<double>();
  require_that(value && *value >= limits.low && *value <= limits.high, key,
               fmt::format("must be a number from {} to {}", limits.low, limits.high));
  return *value;
}

void TableReader::read_number(std::string_view key, double& value, Range limits) {
  if (const toml::node* node = find_node(key)) value = get_number(key, *node, limits);
}

void TableReader::read_number(std::string_view key, std::optional<double>& value, Range limits) {
  if (const toml::node* node = find_node(key)) value = get_number(key, *node, limits);
}

void TableReader::read_milliseconds(std::string_view key, Duration& value, Duration maximum) {
  if (const toml::node* node = find_node(key)) {
    value = from_milliseconds(get_number(key, *node, {0, to_milliseconds(maximum)}));
  }
}

std::optional<Range> TableReader::read_range(std::string_view key, Range limits) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  const toml::array* array = node->as_array();
  require_that(array == nullptr || array->size() == 2, key, "must be [low, high]");
  const Range range{get_number(key, array != nullptr ? array->front() : *node, limits),
                    get_number(key, array != nullptr ? array->back() : *node, limits)};
  require_that(range.low <= range.high, key, "must be [low, high] with low <= high");
  return range;
}

std::vector<size_t> TableReader::read_choices(std::string_view key, Names names) {
  std::vector<size_t> indexes;
  const toml::node* node = find_node(key);
  if (node == nullptr) return indexes;
  const auto add_choice = [&](const toml::node& choice) {
    const auto name = std::ranges::find(names, choice.value_or(std::string_view()));
    require_that(name != names.end(), key,
                 fmt::format("must be one of {}", fmt::join(names, ", ")));
    indexes.push_back(name - names.begin());
  };
  if (node->is_array() && !node->as_array()->empty()) {
    std::for_each(node->as_array()->begin(), node->as_array()->end(), add_choice);
  } else {
    add_choice(*node);
  }
  return indexes;
}

void TableReader::read_table(std::string_view key, const Visitor& visitor) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  require_that(node->is_table(), key, "must be a table");
  visit_table(*node->as_table(), fmt::format("{}{}.", prefix_, key), visitor);
}

void TableReader::read_table_array(std::string_view key, const Visitor& visitor) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const std::string problem = fmt::format("must be written as [[{}]]", key);
  require_that(node->is_array(), key, problem);
  size_t index = 0;
  for (const toml::node& element : *node->as_array()) {
    require_that(element.is_table(), key, problem);
    visit_table(*element.as_table(), fmt::format("{}{}[{}].", prefix_, key, index++), visitor);
  }
}

}  // namespace cuckoo::workload
