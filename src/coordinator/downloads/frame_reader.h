#pragma once

#include "coordinator/downloads/take_reader.h"

namespace cuckoo::coordinator {

Result<api::FramePage> parse_frame_page(const Result<std::string>& bytes);

/// Reads the frames of finished takes from the stores.
class FrameReader {
 public:
  FrameReader(store::StoreClient& store, TakeReader& take_reader);

  /// These return a serialized api::FramePage. The first lists by member id and then by stamp,
  /// and its later pages keep the revision of the first.
  Future<Result<std::string>> list_frames(TakeId take_id, uint32_t revision,
                                          std::string page_token);
  Future<Result<std::string>> read_frames(TakeId take_id, exporting::FrameRange range,
                                          uint32_t revision);

 private:
  store::StoreClient& store_;
  TakeReader& take_reader_;
};

}  // namespace cuckoo::coordinator
