#include "store/replica/state_comparison.h"

#include <fmt/core.h>

#include "store/replica/archive_queue.h"
#include "store/replica/range_digests.h"

namespace cuckoo::store {
namespace {

constexpr size_t kScanPageTakes = 1024;
constexpr size_t kUnsealedPageTakes = 8192;
/// Each prefix has up to 256 digests.
constexpr size_t kMaxPrefixesPerRequest = 64;
/// The states of a range with at most this many takes are smaller than the digests of its parts.
constexpr uint64_t kMaxUndividedTakeCount = 4;

Status check_prefixes(const google::protobuf::RepeatedPtrField<std::string>& prefixes,
                      size_t max_count, size_t max_size) {
  if (std::cmp_less_equal(prefixes.size(), max_count) &&
      std::ranges::all_of(prefixes, [&](const auto& prefix) { return prefix.size() <= max_size; }))
    return {};
  return Error{
      ErrorCode::kInvalidArgument,
      fmt::format("expected at most {} prefixes of at most {} bytes", max_count, max_size)};
}

}  // namespace

ComparisonService::ComparisonService(Replica& replica) : replica_(replica) {
  replica.add_handler(*this, &ComparisonService::list_unsealed_takes);
  replica.add_handler(*this, &ComparisonService::list_range_digests);
  replica.add_handler(*this, &ComparisonService::scan_states);
}

Future<Result<pb::ListUnsealedResponse>> ComparisonService::list_unsealed_takes(
    pb::ListUnsealedRequest request) {
  if (request.map_version() > replica_.placement.get_version())
    co_return Error{ErrorCode::kConflict, "the store's placement map is older than map_version"};
  if (!replica_.metadata.is_current())
    co_return Error{ErrorCode::kUnavailable, "the store is opening its files"};
  pb::ListUnsealedResponse response;
  response.set_incarnation(replica_.disk.get_incarnation());
  // An empty write job resolves after the writes that were accepted before it.
  const auto write_nothing = [](DiskTransaction&) {};
  Status status;
  if (!request.has_start_after() && !request.lists_finished_takes())
    status = co_await replica_.run_write(write_nothing);
  const auto read_page = [&](DiskReader& reader) {
    const TakeQuery query{to_group_set(request.groups()), to_take_id(request.start_after()),
                          kUnsealedPageTakes};
    const TakeIndex index =
        request.lists_finished_takes() ? TakeIndex::kUnrevised : TakeIndex::kOpen;
    for (const TakeId take_id : list_takes(reader, index, query))
      *response.add_takes() = to_take_key(take_id);
    response.set_has_more(std::cmp_equal(response.takes_size(), query.limit));
  };
  if (status) status = co_await replica_.run_read(read_page);
  if (status) status = replica_.disk.check_incarnation(response.incarnation());
  co_return make_response(status, std::move(response));
}

Future<Result<pb::ListDigestsResponse>> ComparisonService::list_range_digests(
    pb::ListDigestsRequest request) {
  pb::ListDigestsResponse response;
  response.set_incarnation(replica_.disk.get_incarnation());
  const auto read_digests = [&](DiskReader& reader) {
    for (const std::string& prefix : request.prefixes())
      list_digests(reader, prefix, *response.mutable_digests());
  };
  Status status =
      check_prefixes(request.prefixes(), kMaxPrefixesPerRequest, kMaxRangePrefixBytes - 1);
  if (status) status = co_await replica_.run_read(read_digests);
  co_return make_response(status, std::move(response));
}

Future<Result<pb::ScanStatesResponse>> ComparisonService::scan_states(
    pb::ScanStatesRequest request) {
  pb::ScanStatesResponse response;
  response.set_incarnation(replica_.disk.get_incarnation());
  const auto read_page = [&](DiskReader& reader) {
    auto& states = *response.mutable_states();
    for (const std::string& prefix : request.prefixes()) {
      const size_t limit = kScanPageTakes - states.size();
      for (pb::TakeState& state :
           list_range_states(reader, prefix, to_take_id(request.start_after()), limit))
        states.Add(std::move(state));
      response.set_has_more(std::cmp_equal(states.size(), kScanPageTakes));
      if (response.has_more()) return;
    }
  };
  Status status = check_prefixes(request.prefixes(), kScanPageTakes, kMaxRangePrefixBytes);
  if (status) status = co_await replica_.run_read(read_page);
  co_return make_response(status, std::move(response));
}

template <typename Response, typename Request>
Future<Result<Response>> StateComparison::call_peer(Request request) {
  Result<Response> response =
      co_await replica_.environment.transport.call<Response>(address_, request, kStoreCallTimeout);
  if (response && response->incarnation() != incarnation_)
    co_return Error{ErrorCode::kUnavailable, "the peer restarted during the comparison"};
  co_return response;
}

Future<Result<std::vector<TakeId>>> StateComparison::copy_states(GroupSet groups,
                                                                 uint64_t map_version) {
  pb::ListUnsealedRequest request;
  request.set_map_version(map_version);
  *request.mutable_groups() = to_group_indexes(groups);
  // A blob goes from an open take to an unrevised one to a manifest, so this order misses none.
  std::vector<TakeId> take_ids;
  Status status = co_await list_unsealed_takes(request, take_ids);
  request.set_lists_finished_takes(true);
  if (status) status = co_await list_unsealed_takes(request, take_ids);
  const Prefixes root(1);
  if (status) status = co_await compare_ranges(groups, root);
  co_return make_response(status, std::move(take_ids));
}

Future<Status> StateComparison::check_peer() {
  const pb::ListDigestsRequest request;
  const auto response = co_await call_peer<pb::ListDigestsResponse>(request);
  co_return response ? Status() : response.error();
}

Future<Status> StateComparison::list_unsealed_takes(pb::ListUnsealedRequest request,
                                                    std::vector<TakeId>& take_ids) {
  while (true) {
    const auto page = co_await call_peer<pb::ListUnsealedResponse>(request);
    if (!page) co_return page.error();
    for (const pb::TakeKey& take : page->takes()) take_ids.push_back(to_take_id(take));
    if (!page->has_more() || page->takes().empty()) co_return Status();
    *request.mutable_start_after() = *page->takes().rbegin();
  }
}

Future<Status> StateComparison::compare_ranges(GroupSet groups, Prefixes prefixes) {
  Prefixes divided_prefixes;
  Prefixes copied_prefixes;
  for (size_t first = 0; first < prefixes.size(); first += kMaxPrefixesPerRequest) {
    pb::ListDigestsRequest request;
    for (size_t index = first; index < std::min(prefixes.size(), first + kMaxPrefixesPerRequest);)
      request.add_prefixes(prefixes[index++]);
    const auto response = co_await call_peer<pb::ListDigestsResponse>(request);
    if (!response) co_return response.error();
    const auto select_ranges = [&](DiskReader& reader) {
      google::protobuf::RepeatedPtrField<pb::RangeDigest> own_digests;
      for (const std::string& prefix : request.prefixes())
        list_digests(reader, prefix, own_digests);
      for (const pb::RangeDigest& digest : response->digests()) {
        const std::string& prefix = digest.prefix();
        if (prefix.size() != prefixes[first].size() + 1 || !groups[static_cast<uint8_t>(prefix[0])])
          continue;
        const auto own =
            std::ranges::lower_bound(own_digests, prefix, {}, &pb::RangeDigest::prefix);
        const bool has_range = own != own_digests.end() && own->prefix() == prefix;
        if (has_range && own->hash() == digest.hash()) continue;
        const bool is_divided = has_range && prefix.size() < kMaxRangePrefixBytes &&
                                digest.take_count() > kMaxUndividedTakeCount;
        (is_divided ? divided_prefixes : copied_prefixes).push_back(prefix);
      }
    };
    const Status status = co_await replica_.run_read(select_ranges);
    if (!status) co_return status;
  }
  const Status status = co_await copy_ranges(std::move(copied_prefixes));
  if (!status || divided_prefixes.empty()) co_return status;
  co_return co_await compare_ranges(groups, std::move(divided_prefixes));
}

Future<Status> StateComparison::copy_ranges(Prefixes prefixes) {
  for (size_t first = 0; first < prefixes.size(); first += kScanPageTakes) {
    pb::ScanStatesRequest request;
    for (size_t index = first; index < std::min(prefixes.size(), first + kScanPageTakes);)
      request.add_prefixes(prefixes[index++]);
    while (true) {
      const auto page = co_await call_peer<pb::ScanStatesResponse>(request);
      if (!page) co_return page.error();
      const Status status = co_await merge_state_page(replica_, page->states());
      if (!status) co_return status;
      copied_state_count_ += page->states_size();
      if (!page->has_more() || page->states().empty()) break;
      *request.mutable_start_after() = page->states().rbegin()->take();
    }
  }
  co_return Status();
}

Future<Status> merge_state_page(Replica& replica,
                                const google::protobuf::RepeatedPtrField<pb::TakeState>& states) {
  if (states.empty()) return make_ready_future(Status());
  return replica.run_write([&states](DiskTransaction& transaction) {
    for (const pb::TakeState& state : states) {
      if (!has_expired_here(transaction, state)) apply_state(transaction, state);
    }
  });
}

}  // namespace cuckoo::store
