#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

#include "base/result.h"

// The API's JSON form of protobuf messages. Protobuf's own mapping is not used because it writes
// ids as decimal strings and enums as "ROLE_SINGER". Here:
//
// - fields keep their snake_case names, and only absent messages and optionals are omitted;
// - a fixed64 is an id: a string of 16 hexadecimal digits. Other integers are numbers;
// - an enum value is its lowercase name without the prefix: "singer";
// - bytes are base64.

namespace cuckoo::api {

enum class UnknownFields { kReject, kIgnore };

/// `indent` is the number of spaces per level, or -1 for one line.
std::string format_json(const google::protobuf::Message& message, int indent = -1);

/// Fails with kInvalidArgument and the path of the offending field.
Status parse_json(std::string_view text, UnknownFields unknown_fields,
                  google::protobuf::Message& message);

std::string format_enum(const google::protobuf::EnumValueDescriptor& value);

template <typename Enum>
std::string format_enum(Enum value) {
  const auto* descriptor = google::protobuf::GetEnumDescriptor<Enum>()->FindValueByNumber(value);
  return descriptor != nullptr ? format_enum(*descriptor) : std::to_string(value);
}

}  // namespace cuckoo::api
