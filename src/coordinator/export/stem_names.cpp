#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "coordinator/export/export.h"

namespace cuckoo::exporting {
namespace {

// File names hold 255 bytes. The rest is for suffixes.
constexpr size_t kMaxStemNameBytes = 200;

bool is_continuation_byte(char byte) { return (byte & 0xC0) == 0x80; }

/// `character` is one UTF-8 sequence. Such sequences order like their code points.
bool is_unsafe_character(std::string_view character) {
  const bool is_control = character < " " || (character >= "\x7F" && character <= "\xC2\x9F");
  // Line separators and bidirectional overrides make a name display as another one.
  const bool is_layout_control = (character >= "\xE2\x80\xA8" && character < "\xE2\x80\xAF") ||
                                 (character > "\xE2\x81\xA5" && character < "\xE2\x81\xAA");
  return is_control || is_layout_control || character.find_first_of("/\\:*?\"<>|") == 0;
}

std::string fold_case(std::string name) {
  for (char& byte : name) {
    if (byte >= 'A' && byte <= 'Z') byte += 'a' - 'A';
  }
  return name;
}

/// Windows takes these for devices, also with any extension.
std::set<std::string> list_device_names() {
  std::set<std::string> names = {"con", "prn", "aux", "nul"};
  for (int digit = 0; digit < 10; ++digit) {
    names.insert({fmt::format("com{}", digit), fmt::format("lpt{}", digit)});
  }
  return names;
}

}  // namespace

std::string sanitize_name(std::string_view name) {
  std::string sanitized;
  while (!name.empty() && sanitized.size() < kMaxStemNameBytes) {
    const std::string_view character(
        name.begin(), std::find_if_not(name.begin() + 1, name.end(), is_continuation_byte));
    sanitized += is_unsafe_character(character) ? "_" : character;
    name.remove_prefix(character.size());
  }
  if (sanitized.empty()) return "singer";
  // These would make a hidden file, a command-line option or a name that Windows trims.
  if (sanitized.find_first_of(".- ") == 0) sanitized[0] = '_';
  const size_t dot_index = sanitized.find('.');
  if (dot_index != std::string::npos &&
      list_device_names().contains(fold_case(sanitized.substr(0, dot_index))))
    sanitized[dot_index] = '_';
  return sanitized;
}

std::map<MemberId, std::string> assign_stem_names(const pb::TakeDescription& description) {
  std::set<std::string> used_names = list_device_names();
  used_names.insert("mix");
  std::map<MemberId, std::string> names;
  // Usable names go first, so that a generated name never displaces one.
  for (const pb::Participant& participant : description.participants()) {
    const std::string& name = participant.name();
    if (sanitize_name(name) == name && used_names.insert(fold_case(name)).second) {
      names[participant.member_id()] = name;
    }
  }
  for (const pb::Participant& participant : description.participants()) {
    if (names.contains(participant.member_id())) continue;
    std::string name = sanitize_name(participant.name());
    while (!used_names.insert(fold_case(name)).second) {
      name += fmt::format("-{}", participant.member_id());
    }
    names[participant.member_id()] = name;
  }
  return names;
}

}  // namespace cuckoo::exporting
