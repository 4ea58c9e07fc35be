#include "store/client/mark_copies.h"

#include "protocol/mixer_rpc.pb.h"
#include "store/client/mark_recorder.h"

namespace cuckoo::store {
namespace {
constexpr size_t kMarkKeeperCount = 2;
}  // namespace

void merge_store_mark(pb::StoreMarks& marks, const std::string& node_id,
                      const pb::WriteMark& mark) {
  if (mark.incarnation() == 0) return;
  for (pb::StoreMarks::Entry& entry : *marks.mutable_entries()) {
    if (entry.mark().incarnation() != mark.incarnation() || entry.node_id() != node_id) continue;
    if (mark.write_number() > entry.mark().write_number()) *entry.mutable_mark() = mark;
    return;
  }
  pb::StoreMarks::Entry& entry = *marks.add_entries();
  entry.set_node_id(node_id);
  *entry.mutable_mark() = mark;
}

std::vector<std::string> select_mark_keepers(const pb::PlacementMap& map, RoomId room_id,
                                             const std::function<bool(StoreIndex)>& is_usable) {
  const std::span<const StoreIndex> replicas = get_replicas(get_group(map, room_id));
  std::vector<std::string> addresses;
  for (int offset = 1; offset < map.stores_size() && addresses.size() < kMarkKeeperCount;
       ++offset) {
    const StoreIndex index = (replicas[0] + offset) % map.stores_size();
    if (std::ranges::count(replicas, index) == 0 && is_usable(index))
      addresses.push_back(map.stores(index).address());
  }
  return addresses;
}

Future<> send_marks_to_keepers(Transport& transport, const std::vector<std::string>& addresses,
                               const pb::StoreMarks& marks) {
  if (addresses.empty()) return make_ready_future(Unit());
  const Promise<> promise;
  const auto pending_count = std::make_shared<size_t>(addresses.size());
  for (const std::string& address : addresses) {
    transport.call<pb::Empty>(address, marks, MarkRecorder::kTimeout)
        .then([promise, pending_count](const Result<pb::Empty>& response) {
          if (--*pending_count == 0 || response) promise.resolve({});
        });
  }
  return promise.get_future();
}

}  // namespace cuckoo::store
