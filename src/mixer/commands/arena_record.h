#pragma once

#include <memory>

#include "protocol/records.pb.h"

namespace cuckoo::mixer {

/// A room record whose hundreds of messages lie in a few blocks of one arena. An arena frees
/// nothing before its end, so each version of a record gets its own.
class ArenaRecord {
 public:
  ArenaRecord();
  explicit ArenaRecord(const pb::RoomRecord& record);

  pb::RoomRecord& operator*() { return *record_; }
  const pb::RoomRecord& operator*() const { return *record_; }
  pb::RoomRecord* operator->() { return record_; }
  const pb::RoomRecord* operator->() const { return record_; }

 private:
  std::unique_ptr<google::protobuf::Arena> arena_;
  pb::RoomRecord* record_;
};

}  // namespace cuckoo::mixer
