#include <nlohmann/json.hpp>
#include <ostream>

#include "harness/history/codec.h"
#include "harness/history/history_file.h"

namespace cuckoo::history {
namespace {

using Json = nlohmann::ordered_json;

template <typename T>
concept RecordList = HasFields<typename T::value_type>;

/// Calls `visit(name, member)` for each member that `record` lists in CUCKOO_FIELDS.
template <typename Record, typename Visitor>
void for_each_named_field(const Record& record, Visitor visit) {
  std::string_view names = Record::kFieldNames;
  for_each_field(record, [&](const auto& field) {
    const std::string name(names.substr(0, names.find(", ")));
    names.remove_prefix(std::min(names.size(), name.size() + 2));
    visit(name, field);
  });
}

/// Leaves out lists of records, whose elements get lines of their own.
template <typename T>
Json convert_to_json(const T& value) {
  if constexpr (std::is_same_v<T, Timestamp>) {
    return value == kNever ? Json() : Json(to_milliseconds(value));
  } else if constexpr (std::is_same_v<T, Stamp>) {
    return {value.take_number, value.segment, value.frame_index};
  } else if constexpr (HasFields<T>) {
    Json object = Json::object();
    for_each_named_field(value, [&]<typename Field>(const std::string& name, const Field& field) {
      if constexpr (!RecordList<Field> && !kIsInstanceOf<Field, std::deque>) {
        object[name] = convert_to_json(field);
      }
    });
    return object;
  } else {
    return value;
  }
}

template <typename Record>
void dump_record(const Record& record, Json labels, std::ostream& output);

template <typename Record>
void dump_lists(const Record& record, Json labels, std::ostream& output) {
  for_each_named_field(record, [&]<typename Field>(const std::string& name, const Field& field) {
    if constexpr (RecordList<Field>) {
      labels["type"] = name;
      for (const auto& element : field) dump_record(element, labels, output);
    } else if constexpr (HasFields<Field>) {
      dump_lists(field, labels, output);
    }
  });
}

template <typename Record>
void dump_record(const Record& record, Json labels, std::ostream& output) {
  if constexpr (std::is_same_v<Record, ClientHistory>) labels["client"] = record.description.name;
  if constexpr (std::is_same_v<Record, TakeHistory>) labels["take"] = record.number;
  Json line = labels;
  line.update(convert_to_json(record));
  output << line.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
  dump_lists(record, std::move(labels), output);
}

}  // namespace

void dump_run(const RunHistory& run, std::ostream& output) {
  dump_record(run, {{"type", "run"}}, output);
}

void dump_room(const RoomHistory& room, std::ostream& output) {
  dump_record(room, {{"type", "room"}, {"room", room.room_index}}, output);
}

}  // namespace cuckoo::history
