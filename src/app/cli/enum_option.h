#pragma once

#include <CLI/CLI.hpp>

#include "protocol/api/json.h"

namespace cuckoo::cli {

/// Adds an option whose values are the API's names of `Enum`.
template <typename Enum>
void add_enum_option(CLI::App& command, const std::string& name, const std::string& description,
                     const std::function<void(Enum)>& set_value) {
  std::map<std::string, Enum> values;
  const auto& type = *google::protobuf::GetEnumDescriptor<Enum>();
  for (int index = 0; index < type.value_count(); ++index) {
    values[api::format_enum(*type.value(index))] = static_cast<Enum>(type.value(index)->number());
  }
  command
      .add_option_function<std::string>(
          name, [=](const std::string& text) { set_value(values.at(text)); }, description)
      ->check(CLI::IsMember(values));
}

}  // namespace cuckoo::cli
