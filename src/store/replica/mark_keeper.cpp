#include "store/replica/mark_keeper.h"

#include "store/client/mark_copies.h"

namespace cuckoo::store {
namespace {

/// By then a group has usually moved off its silent store, so that the write has three copies.
constexpr Duration kMinMarkLifetime = 1min;
constexpr Duration kMarkLoadRetryDelay = 500ms;

}  // namespace

MarkKeeper::MarkKeeper(Replica& replica) : replica_(replica) {
  replica.add_handler(*this, &MarkKeeper::keep_marks);
  load_marks();
}

bool MarkKeeper::has_marks(const std::string& node_id) const {
  return std::ranges::count(marks_.entries(), node_id, &pb::StoreMarks::Entry::node_id) != 0;
}

void MarkKeeper::add_kept_marks(const std::string& node_id, pb::PollChangesRequest& request) const {
  for (const pb::StoreMarks::Entry& entry : marks_.entries()) {
    if (entry.node_id() == node_id) *request.add_kept_marks() = entry.mark();
  }
}

void MarkKeeper::apply_poll(const std::string& node_id, const pb::PollChangesRequest& request,
                            const pb::PollChangesResponse& response) {
  if (request.kept_marks().empty() || response.trust() != pb::TRUST_VERIFIED ||
      response.is_disconnected_from_etcd() ||
      replica_.environment.scheduler.now() < arrival_times_.at(node_id) + kMinMarkLifetime)
    return;
  delete_marks([&](const pb::StoreMarks::Entry& entry) { return entry.node_id() == node_id; });
}

void MarkKeeper::release_removed_stores() {
  // An older map, as from a restored disk, lacks the stores that have joined since.
  if (!replica_.get_placement().is_cluster_confirmed()) return;
  delete_marks([&](const pb::StoreMarks::Entry& entry) {
    return !find_store(*replica_.get_placement().get_map(), entry.node_id());
  });
}

void MarkKeeper::delete_marks(
    const std::function<bool(const pb::StoreMarks::Entry&)>& is_obsolete) {
  auto& entries = *marks_.mutable_entries();
  const auto end = std::remove_if(entries.begin(), entries.end(), is_obsolete);
  if (end == entries.end()) return;
  entries.erase(end, entries.end());
  persist_marks();
}

void MarkKeeper::merge_marks(const pb::StoreMarks& marks) {
  for (const pb::StoreMarks::Entry& entry : marks.entries()) {
    merge_store_mark(marks_, entry.node_id(), entry.mark());
    arrival_times_[entry.node_id()] = replica_.environment.scheduler.now();
  }
}

Future<Result<pb::Empty>> MarkKeeper::keep_marks(pb::StoreMarks request) {
  if (!is_loaded_)
    co_return Error{ErrorCode::kUnavailable, "the store has not read its kept marks"};
  Status status = replica_.check_writable();
  if (!status && !status.has_error(ErrorCode::kNoCapacity)) co_return status.error();
  merge_marks(request);
  status = co_await persist_marks();
  co_return make_response<pb::Empty>(status);
}

Detached MarkKeeper::load_marks() {
  pb::StoreMarks marks;
  const auto read_marks = [&](DiskReader& reader) {
    marks.ParseFromString(reader.read_record(kKeptMarksKey).value_or(""));
  };
  while (true) {
    const Status status = co_await replica_.run_read(read_marks);
    if (status) break;
    co_await replica_.environment.scheduler.sleep_for(kMarkLoadRetryDelay);
  }
  merge_marks(marks);
  is_loaded_ = true;
}

Future<Status> MarkKeeper::persist_marks() {
  return replica_.run_write([bytes = marks_.SerializeAsString()](DiskTransaction& transaction) {
    transaction.write_record(kKeptMarksKey, bytes);
  });
}

}  // namespace cuckoo::store
