#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "store/replica/replica.h"

namespace cuckoo::store {

/// Serves the requests about a take's blobs that need nothing but the local disk.
class BlobService {
 public:
  /// The most blobs that one request or disk job reads.
  static constexpr size_t kBlobsPerPage = 128;

  explicit BlobService(Replica& replica);

  [[nodiscard]] uint64_t get_appended_bytes() const { return appended_bytes_; }
  /// Returns the takes that were appended to since the last call.
  std::set<TakeId> extract_active_takes();

 private:
  /// Takes a serialized pb::AppendRequest, and returns a serialized pb::AppendResponse.
  Transport::Reply append_chunks(std::string request_bytes);
  Future<Result<pb::TakeStateResponse>> fence_take(pb::FenceRequest request);
  Future<Result<pb::TakeStateResponse>> list_take_blobs(pb::ListBlobsRequest request);
  Future<Result<pb::Empty>> register_room(pb::RegisterRoomRequest request);
  Future<Result<pb::FetchBlobsResponse>> fetch_blobs(pb::FetchBlobsRequest request);

  Replica& replica_;
  size_t queued_bytes_ = 0;
  uint64_t appended_bytes_ = 0;
  boost::unordered_flat_set<std::pair<RoomId, uint32_t>> active_takes_;
};

/// Splits `keys` into runs of at most BlobService::kBlobsPerPage.
std::vector<BlobKeys> split_into_pages(const BlobKeys& keys);

}  // namespace cuckoo::store
