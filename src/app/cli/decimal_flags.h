#pragma once

#include <CLI/CLI.hpp>

namespace cuckoo::cli {

inline std::string remove_leading_zeros(std::string text) {
  const size_t start = std::min(text.find_first_not_of(" \t+-"), text.size());
  while (text[start] == '0' && std::isdigit(static_cast<uint8_t>(text[start + 1])) != 0)
    text.erase(start, 1);
  return text;
}

/// CLI11 reads "030" as octal. Call this once `command` has all its options and subcommands.
inline void make_integer_flags_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // Such as "UINT", "[INT,INT]" or "FLOAT:INT in [0 - 9]".
    const std::string type_name = option->get_type_name();
    if (type_name.find("INT") < type_name.find(':')) option->transform(remove_leading_zeros);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) make_integer_flags_decimal(*subcommand);
}

}  // namespace cuckoo::cli
