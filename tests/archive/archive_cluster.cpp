#include "tests/archive/archive_cluster.h"

#include <fmt/core.h>

#include "store/client/erasure_record.h"
#include "store/client/take_catalog.h"
#include "store/replica/take_table.h"

namespace cuckoo::archive {
namespace {

pb::NodeRecord make_node_record(const std::string& id, pb::NodeRole role) {
  pb::NodeRecord record;
  record.set_id(id);
  record.set_role(role);
  record.set_rpc_address(id);
  return record;
}

template <typename Message>
std::string describe_result(const Result<Message>& result) {
  if (result) return result->ShortDebugString() + "\n";
  return fmt::format("error {}: {}\n", static_cast<int>(result.error().code),
                     result.error().message);
}

}  // namespace

ArchiveCluster::Coordinator::Coordinator(ArchiveCluster& cluster, const std::string& id,
                                         pb::NodeRole role, ArchiveOptions options)
    : node(cluster.simulation, id),
      directory(node.get_environment(), make_node_record(id, role)),
      bucket(cluster.bucket, node.process),
      stores(store::create_store_client(node.get_environment())),
      guard(node.get_environment(), stores->get_catalog(), &bucket, true),
      client(create_archiving_client(node.get_environment(), directory, *stores, guard, options)) {
  node.process.jump_wall_clock(cluster.clock_offset_);
}

ArchiveCluster::ArchiveCluster(uint64_t seed, store::StoreOptions options,
                               std::map<std::string, std::string> objects, size_t store_count)
    : StoreCluster(store_count, seed, options) {
  bucket.objects = std::move(objects);
  registers_rooms = true;
  // Only a coordinator has a share of the placement groups.
  reader_.emplace(*this, "reader", pb::NODE_ROLE_UNSPECIFIED, kMoveAtOnce);
  plain_client = exchange_client(std::move(reader_->client));
  run_for(100ms);
}

ArchiveCluster::~ArchiveCluster() {
  simulation.world.kill_all();
  exchange_client(nullptr);
}

void ArchiveCluster::start_coordinator(size_t index, ArchiveOptions options) {
  coordinators.at(index).emplace(*this, fmt::format("coordinator-{}", index),
                                 pb::NODE_ROLE_COORDINATOR, options);
}

void ArchiveCluster::start_coordinators(ArchiveOptions options) {
  for (size_t index = 0; index < coordinators.size(); ++index) start_coordinator(index, options);
}

void ArchiveCluster::stop_coordinators() {
  for (auto& coordinator : coordinators) coordinator.reset();
}

ArchiveCluster::DiskImages ArchiveCluster::copy_disks() {
  run_for(2s);
  DiskImages images;
  for (const Store& store : stores) images.push_back(store.disk.copy_image());
  return images;
}

void ArchiveCluster::restore_disks(const DiskImages& images, Duration delay) {
  options.accepts_data_loss = true;
  for (size_t index = 0; index < stores.size(); ++index) kill_store(index);
  for (size_t index = 0; index < stores.size(); ++index) {
    stores[index].disk.restore_image(images.at(index));
    start_store(index);
  }
  options.accepts_data_loss = false;
  // An empty file names only a store's first loss.
  if (std::exchange(has_restored_disks_, true)) {
    run_for(2s);
    accept_losses();
  }
  run_for(delay);
}

void ArchiveCluster::close_room(RoomId room_id) {
  CUCKOO_CHECK(
      simulation.etcd.get_key_space().commit({.deletes = {cluster::get_room_key(room_id)}}));
}

void ArchiveCluster::advance_coordinator_clocks(Duration step) {
  clock_offset_ += step;
  reader_->node.process.jump_wall_clock(step);
  for (auto& coordinator : coordinators) {
    if (coordinator) coordinator->node.process.jump_wall_clock(step);
  }
}

void ArchiveCluster::advance_store_clocks(Duration step) {
  for (Store& store : stores) {
    if (store.node) store.node->process.jump_wall_clock(step);
  }
}

std::set<TakeId> ArchiveCluster::list_stored_takes() const {
  std::set<TakeId> take_ids;
  for (const Store& store : stores) {
    if (!store.node) continue;
    for (const auto& [key, entry] : store.disk.copy_image()) {
      if (key.front() != static_cast<char>(store::TakeIndex::kStates)) continue;
      std::string_view bytes = std::string_view(key).substr(1);
      const TakeId take_id = store::consume_take_id(bytes);
      if (take_id != store::get_expiry_take_id(take_id.room_id) &&
          take_id.number != store::get_erasure_record_id(0, store::kAllUsersHash).number)
        take_ids.insert(take_id);
    }
  }
  return take_ids;
}

bool ArchiveCluster::append_to_replica(size_t store_index, const store::FrameId& frame) {
  appended_frames.insert(frame);
  const std::string payload = store::make_payload(frame);
  std::string blob = store::start_blob();
  store::append_chunk_frame(blob, {frame.member_id, frame.frame_index, payload});
  pb::AppendRequest request;
  pb::Participant participant;
  participant.set_member_id(frame.member_id);
  participant.set_user_id(fmt::format("user-{}", frame.member_id));
  *request.add_chunks() =
      store::finish_member_chunk(blob, frame.take_id, {frame.segment}, participant);
  request.add_group_epochs(store::get_group(*get_map(), frame.take_id.room_id).epoch());
  const auto response = wait_for(call_store<pb::AppendResponse>(store_index, request, 1s));
  return response && response->outcomes(0) == pb::APPEND_SYNCED;
}

TakeId ArchiveCluster::record_take(uint32_t frame_count, bool is_complete,
                                   std::optional<TakeId> take_id) {
  if (!take_id) take_id = draw_take_id();
  // A mixer holds only a minute of unsaved frames.
  for (uint32_t first_index = 0; first_index < frame_count; first_index += 2000) {
    append_range(*take_id, first_index, std::min(frame_count, first_index + 2000));
    const store::FrameId last_frame{*take_id, 2, take_id->number,
                                    std::min(frame_count, first_index + 2000) - 1};
    CUCKOO_CHECK(
        simulation.world.run_until([&] { return saved_frames.contains(last_frame); }, 10min));
  }
  pb::TakeDescription description = store::make_description(*take_id, frame_count + 100);
  // As in a mixer's description, ticks count from the room clock's origin.
  pb::RoomRecord record;
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  const std::string room_key = cluster::get_room_key(take_id->room_id);
  record.ParseFromString(key_space.get_entry(room_key).value);
  const int64_t origin_unix_ms = record.clock_origin_unix_ms();
  const int64_t room_age_ms = to_unix_ms(get_mixer_wall_time()) - origin_unix_ms;
  for (pb::Segment& segment : *description.mutable_segments()) {
    if (origin_unix_ms != 0)
      segment.set_start_tick(segment.start_tick() + room_age_ms * 1ms / kFrameDuration);
  }
  description.mutable_song()->set_id("song \"é\"");
  for (pb::Participant& participant : *description.mutable_participants())
    participant.set_is_complete(is_complete);
  wait_for(start_seal(description));
  record.clear_open_takes();
  CUCKOO_CHECK(key_space.commit({.puts = {{room_key, record.SerializeAsString()}}}));
  return *take_id;
}

pb::TakeState ArchiveCluster::read_state(TakeId take_id) {
  const auto current = wait_for(get_client().get_catalog().read_state(take_id));
  return current ? current->state : pb::TakeState();
}

bool ArchiveCluster::is_moved(TakeId take_id) { return store::is_moved(read_state(take_id)); }

testing::AssertionResult ArchiveCluster::wait_until_moved(const std::vector<TakeId>& take_ids,
                                                          Duration timeout) {
  const Time deadline = simulation.world.get_true_time() + timeout;
  for (const TakeId take_id : take_ids) {
    const auto has_left = [&] {
      const auto current = wait_for(get_client().get_catalog().read_state(take_id));
      return current && !store::is_readable(current->state) && !current->has_open_replica;
    };
    for (; !has_left(); run_for(500ms)) {
      if (simulation.world.get_true_time() < deadline) continue;
      return testing::AssertionFailure() << "not moved: " << read_state(take_id).DebugString();
    }
  }
  return testing::AssertionSuccess();
}

std::unique_ptr<ArchiveCluster> ArchiveCluster::restore_cluster() {
  auto restored = std::make_unique<ArchiveCluster>(2, store::StoreOptions(), bucket.objects);
  restored->appended_frames = appended_frames;
  restored->saved_frames = saved_frames;
  return restored;
}

Result<VerificationReport> ArchiveCluster::verify_bucket(bool purges) {
  const auto ignore = [](const auto&...) {};
  return wait_for(verify_archive(reader_->node.process, reader_->bucket, {purges, ignore, ignore}));
}

std::vector<std::string> ArchiveCluster::find_objects(std::string_view text) const {
  std::vector<std::string> keys;
  for (const auto& [key, content] : bucket.objects) {
    if (key.find(text) != std::string::npos || content.find(text) != std::string::npos)
      keys.push_back(key);
  }
  return keys;
}

std::string ArchiveCluster::describe_answers(const std::vector<TakeId>& take_ids) {
  store::StoreClient& client = get_client();
  std::string text;
  const auto describe_list = [&](const auto& list_page) {
    std::string page_token;
    do {
      const Result<store::TakePage> page = wait_for(list_page(page_token));
      if (!page) return void(text += page.error().message);
      for (const pb::Manifest& manifest : page->manifests)
        text += "listed " + manifest.ShortDebugString() + "\n";
      page_token = page->next_page_token;
    } while (!page_token.empty());
  };
  for (const TakeId take_id : take_ids) {
    for (uint32_t revision = 0; revision <= 4; ++revision) {
      text += describe_result(wait_for(client.get_manifest(take_id, revision)));
      for (const MemberId member_id : {1, 2, 3}) {
        for (const uint32_t first_index : {0, 13, 14'993, 14'995, 15'000, 99'999}) {
          const Stamp stamp{take_id.number, first_index};
          text +=
              describe_result(wait_for(client.read_stem(take_id, member_id, stamp, 7, revision)));
        }
      }
    }
    text += fmt::format(
        "deleted: {}, open: {}, sealed: {}\n", *wait_for(client.is_take_deleted(take_id)),
        *wait_for(client.is_take_open(take_id)), *wait_for(client.get_sealed_unix_ms(take_id)));
    describe_list([&](auto token) { return client.list_room_takes(take_id.room_id, token, 1); });
  }
  for (const size_t limit : {1, 2, 100}) {
    describe_list([&](auto token) { return client.list_all_takes(token, limit); });
    for (const char* user_id : {"user-1", "user-2", "user-3"})
      describe_list([&](auto token) { return client.list_user_takes(user_id, token, limit); });
  }
  return text;
}

}  // namespace cuckoo::archive
