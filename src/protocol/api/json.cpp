#include "protocol/api/json.h"

#include <fmt/format.h>
#include <google/protobuf/io/strtod.h>
#include <google/protobuf/stubs/strutil.h>

#include <charconv>
#include <limits>
#include <nlohmann/json.hpp>

#include "base/text.h"

namespace cuckoo::api {
namespace {

using google::protobuf::EnumDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
using Field = google::protobuf::FieldDescriptor;
using Json = nlohmann::json;
using OrderedJson = nlohmann::ordered_json;

constexpr size_t kIdDigits = 16;

/// Returns the length of the longest prefix ending in '_' that all values of `type` share.
size_t get_prefix_length(const EnumDescriptor& type) {
  std::string_view prefix = type.value(0)->name();
  for (int index = 1; index < type.value_count(); ++index) {
    while (!type.value(index)->name().starts_with(prefix)) prefix.remove_suffix(1);
  }
  return prefix.rfind('_') + 1;
}

/// Widens through the shortest decimal text, so that 0.1F is not printed as 0.10000000149011612.
double widen_float(float value) {
  // libc++ has no std::from_chars for double.
  return google::protobuf::io::NoLocaleStrtod(fmt::format("{}", value).c_str(), nullptr);
}

OrderedJson encode_message(const Message& message);

/// `index` is ignored unless `field` is repeated.
OrderedJson encode_value(const Message& message, const Field* field, int index) {
  const Reflection& reflection = *message.GetReflection();
  const auto get = [&](auto get_single, auto get_repeated) {
    return field->is_repeated() ? (reflection.*get_repeated)(message, field, index)
                                : (reflection.*get_single)(message, field);
  };
  switch (field->cpp_type()) {
    case Field::CPPTYPE_INT32:
      return get(&Reflection::GetInt32, &Reflection::GetRepeatedInt32);
    case Field::CPPTYPE_INT64:
      return get(&Reflection::GetInt64, &Reflection::GetRepeatedInt64);
    case Field::CPPTYPE_UINT32:
      return get(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32);
    case Field::CPPTYPE_UINT64: {
      const uint64_t value = get(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
      if (field->type() == Field::TYPE_FIXED64) return fmt::format("{:016x}", value);
      return value;
    }
    case Field::CPPTYPE_DOUBLE:
      return get(&Reflection::GetDouble, &Reflection::GetRepeatedDouble);
    case Field::CPPTYPE_FLOAT:
      return widen_float(get(&Reflection::GetFloat, &Reflection::GetRepeatedFloat));
    case Field::CPPTYPE_BOOL:
      return get(&Reflection::GetBool, &Reflection::GetRepeatedBool);
    case Field::CPPTYPE_ENUM:
      return format_enum(*get(&Reflection::GetEnum, &Reflection::GetRepeatedEnum));
    case Field::CPPTYPE_STRING: {
      std::string value = get(&Reflection::GetString, &Reflection::GetRepeatedString);
      if (field->type() == Field::TYPE_STRING) return value;
      std::string encoded;
      google::protobuf::Base64Escape(value, &encoded);
      return encoded;
    }
    case Field::CPPTYPE_MESSAGE:
      break;
  }
  return encode_message(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, index)
                                             : reflection.GetMessage(message, field));
}

OrderedJson encode_message(const Message& message) {
  const Reflection& reflection = *message.GetReflection();
  const auto& type = *message.GetDescriptor();
  OrderedJson::object_t object;
  object.reserve(type.field_count());  // Growing copies the values, because the keys are const.
  for (int field_index = 0; field_index < type.field_count(); ++field_index) {
    const Field* field = type.field(field_index);
    if (field->is_repeated()) {
      OrderedJson::array_t array;
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        array.push_back(encode_value(message, field, index));
      }
      object.emplace(field->name(), std::move(array));
    } else if (!field->has_presence() || reflection.HasField(message, field)) {
      object.emplace(field->name(), encode_value(message, field, 0));
    }
  }
  return object;
}

/// Stores JSON values in one field of a message. An error's message continues the field's path.
class FieldDecoder {
 public:
  FieldDecoder(Message& message, const Field* field, UnknownFields unknown_fields)
      : message_(message), field_(field), unknown_fields_(unknown_fields) {}

  static Status decode_message(const Json& json, UnknownFields unknown_fields, Message& message) {
    if (!json.is_object()) return make_type_error("an object");
    for (const auto& [key, value] : json.items()) {
      const Field* field = message.GetDescriptor()->FindFieldByName(key);
      if (field == nullptr && unknown_fields == UnknownFields::kReject) {
        return Error{ErrorCode::kInvalidArgument, " has an unknown field " + quote_text(key)};
      }
      if (field == nullptr || value.is_null()) continue;
      const Status status = FieldDecoder(message, field, unknown_fields).decode_field(value);
      if (!status) return Error{ErrorCode::kInvalidArgument, "." + key + status.error().message};
    }
    return {};
  }

 private:
  static Error make_type_error(const std::string& expected) {
    return {ErrorCode::kInvalidArgument, " must be " + expected};
  }

  Status decode_field(const Json& json) {
    if (!field_->is_repeated()) return decode_value(json);
    if (!json.is_array()) return make_type_error("an array");
    for (size_t index = 0; index < json.size(); ++index) {
      const Status status = decode_value(json[index]);
      if (status) continue;
      return Error{status.error().code, fmt::format("[{}]{}", index, status.error().message)};
    }
    return {};
  }

  Status decode_value(const Json& json) {
    switch (field_->cpp_type()) {
      case Field::CPPTYPE_INT32:
        return decode_integer<int32_t>(json, &Reflection::SetInt32, &Reflection::AddInt32);
      case Field::CPPTYPE_INT64:
        return decode_integer<int64_t>(json, &Reflection::SetInt64, &Reflection::AddInt64);
      case Field::CPPTYPE_UINT32:
        return decode_integer<uint32_t>(json, &Reflection::SetUInt32, &Reflection::AddUInt32);
      case Field::CPPTYPE_UINT64:
        if (field_->type() == Field::TYPE_FIXED64) return decode_id(json);
        return decode_integer<uint64_t>(json, &Reflection::SetUInt64, &Reflection::AddUInt64);
      case Field::CPPTYPE_DOUBLE:
        return decode_real<double>(json, &Reflection::SetDouble, &Reflection::AddDouble);
      case Field::CPPTYPE_FLOAT:
        return decode_real<float>(json, &Reflection::SetFloat, &Reflection::AddFloat);
      case Field::CPPTYPE_BOOL:
        if (!json.is_boolean()) return make_type_error("true or false");
        return store_value(json.get<bool>(), &Reflection::SetBool, &Reflection::AddBool);
      case Field::CPPTYPE_ENUM:
        return decode_enum(json);
      case Field::CPPTYPE_STRING:
        return decode_string(json);
      case Field::CPPTYPE_MESSAGE:
        break;
    }
    const Reflection& reflection = *message_.GetReflection();
    return decode_message(json, unknown_fields_,
                          field_->is_repeated() ? *reflection.AddMessage(&message_, field_)
                                                : *reflection.MutableMessage(&message_, field_));
  }

  template <typename T>
  using Setter = void (Reflection::*)(Message*, const Field*, T) const;

  template <typename T>
  Status store_value(T value, Setter<T> set, Setter<T> add) {
    const Setter<T> setter = field_->is_repeated() ? add : set;
    (message_.GetReflection()->*setter)(&message_, field_, std::move(value));
    return {};
  }

  template <typename T>
  Status decode_integer(const Json& json, Setter<T> set, Setter<T> add) {
    if (json.is_number_unsigned()
            ? std::in_range<T>(json.get<uint64_t>())
            : json.is_number_integer() && std::in_range<T>(json.get<int64_t>())) {
      return store_value(json.get<T>(), set, add);
    }
    return make_type_error(fmt::format("an integer from {} to {}", std::numeric_limits<T>::min(),
                                       std::numeric_limits<T>::max()));
  }

  template <typename T>
  Status decode_real(const Json& json, Setter<T> set, Setter<T> add) {
    if (!json.is_number() || std::abs(json.get<double>()) > std::numeric_limits<T>::max()) {
      return make_type_error("a finite number");
    }
    return store_value(json.get<T>(), set, add);
  }

  Status decode_id(const Json& json) {
    const auto* text = json.get_ptr<const std::string*>();
    uint64_t id = 0;
    if (text == nullptr || text->size() != kIdDigits ||
        std::from_chars(text->data(), text->data() + kIdDigits, id, 16).ptr !=
            text->data() + kIdDigits) {
      return make_type_error("a string of 16 hexadecimal digits");
    }
    return store_value(id, &Reflection::SetUInt64, &Reflection::AddUInt64);
  }

  Status decode_enum(const Json& json) {
    std::vector<std::string> names;
    for (int index = 0; index < field_->enum_type()->value_count(); ++index) {
      const auto* value = field_->enum_type()->value(index);
      std::string name = format_enum(*value);
      if (json == name) return store_value(value, &Reflection::SetEnum, &Reflection::AddEnum);
      if (name != "unspecified") names.push_back(std::move(name));
    }
    if (unknown_fields_ == UnknownFields::kIgnore && json.is_string()) return {};
    return make_type_error(fmt::format("one of: {}", fmt::join(names, ", ")));
  }

  Status decode_string(const Json& json) {
    if (!json.is_string()) return make_type_error("a string");
    auto value = json.get<std::string>();
    if (field_->type() == Field::TYPE_BYTES &&
        !google::protobuf::Base64Unescape(json.get_ref<const std::string&>(), &value)) {
      return make_type_error("base64");
    }
    return store_value<std::string>(std::move(value), &Reflection::SetString,
                                    &Reflection::AddString);
  }

  Message& message_;
  const Field* field_;
  UnknownFields unknown_fields_;
};

}  // namespace

std::string format_enum(const google::protobuf::EnumValueDescriptor& value) {
  std::string name = value.name().substr(get_prefix_length(*value.type()));
  google::protobuf::LowerString(&name);
  return name;
}

std::string format_json(const Message& message, int indent) {
  return encode_message(message).dump(indent, ' ', false, OrderedJson::error_handler_t::replace);
}

Status parse_json(std::string_view text, UnknownFields unknown_fields, Message& message) {
  Json json;
  try {
    json = Json::parse(text);
  } catch (const Json::parse_error& error) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("body is not valid JSON: syntax error at byte {}", error.byte)};
  } catch (const Json::out_of_range&) {
    return Error{ErrorCode::kInvalidArgument, "body contains a number that overflows a double"};
  }
  const Status status = FieldDecoder::decode_message(json, unknown_fields, message);
  if (!status) return Error{ErrorCode::kInvalidArgument, "body" + status.error().message};
  return {};
}

}  // namespace cuckoo::api
