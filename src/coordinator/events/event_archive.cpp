#include "coordinator/events/event_archive.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/log.h"
#include "protocol/packet_cipher.h"

namespace cuckoo::coordinator {
namespace {

const std::string kEventObjectPrefix = "events/";
constexpr char kEventObjectFormat = 1;
/// An object outlives its entry in etcd by this time, so that no reader finds it missing.
constexpr Duration kEventObjectDeletionDelay = 1h;
/// Two for each of the most webhook endpoints, which read them in order.
constexpr size_t kMaxCachedEventObjects = 32;
constexpr int kEventObjectReadAttempts = 3;
constexpr size_t kConcurrentEventObjectDeletions = 16;

/// The names sort by time.
std::string format_event_object_prefix(WallTime time) {
  return fmt::format("{}{:015}", kEventObjectPrefix, std::max<int64_t>(to_unix_ms(time), 0));
}

WallTime find_median_batch_time(const pb::EventSegment& content) {
  std::vector<int64_t> times_ms(content.batches_size());
  std::ranges::transform(content.batches(), times_ms.begin(), &pb::EventBatch::unix_ms);
  const auto median = times_ms.begin() + content.batches_size() / 2;
  std::ranges::nth_element(times_ms, median);
  return WallTime(*median * 1ms);
}

protocol::PacketCipher create_event_object_cipher(const pb::EventObject& object) {
  return protocol::PacketCipher(protocol::compute_sha256(as_byte_span(object.secret())));
}

EventArchive::Content decode_event_object(const pb::EventObject& object, const std::string& bytes) {
  if (!bytes.starts_with(kEventObjectFormat)) return nullptr;
  std::vector<uint8_t> buffer(bytes.size());
  const auto body = create_event_object_cipher(object).decrypt(as_byte_span(bytes), 1, buffer);
  auto content = std::make_shared<pb::EventSegment>();
  if (!body || !content->ParseFromArray(body->data(), static_cast<int>(body->size())))
    return nullptr;
  return content;
}

}  // namespace

Future<Result<pb::EventObject>> EventArchive::write_object(pb::EventSegment content) {
  pb::EventObject object;
  // The median keeps a clock that is behind from shortening the retention.
  const WallTime time = std::max(scheduler_.get_wall_time(), find_median_batch_time(content));
  object.set_unix_ms(to_unix_ms(time));
  object.set_name(fmt::format("{}-{:016x}", format_event_object_prefix(time), random_()));
  const std::array<uint64_t, 2> secret{random_(), random_()};
  object.set_secret(std::string(as_string_view(get_object_bytes(secret))));
  for (const pb::EventBatch& batch : content.batches()) {
    if (std::ranges::count(batch.events(), api::EVENT_HISTORY_UNVERIFIED, &api::Event::type) == 0)
      continue;
    pb::EventObject::HistoryBatch& history_batch = *object.add_history_batches();
    history_batch.set_revision(batch.revision());
    history_batch.set_id(batch.id());
  }
  const std::string text = kEventObjectFormat + content.SerializeAsString();
  std::vector<uint8_t> buffer(text.begin(), text.end());
  buffer.resize(text.size() + protocol::PacketCipher::kTagBytes);
  const std::string bytes(
      as_string_view(create_event_object_cipher(object).encrypt(buffer, 1, text.size())));
  const Status status = co_await object_store_.put_object(object.name(), bytes);
  if (!status) co_return status.error();
  co_return std::move(object);
}

Future<Result<EventArchive::Content>> EventArchive::read_object(const pb::EventObject& object) {
  const auto cached =
      std::ranges::find(cache_, object.name(), &decltype(cache_)::value_type::first);
  if (cached != cache_.end()) {
    std::rotate(cached, cached + 1, cache_.end());
    return make_ready_future(cache_.back().second);
  }
  auto& readers = waiting_readers_[object.name()];
  Future<Result<Content>> content = readers.emplace_back().get_future();
  if (readers.size() > 1) return content;
  fetch_object(object).then([this, name = object.name()](const Result<Content>& result) {
    if (!result.has_error(ErrorCode::kUnavailable)) cache_.emplace_back(name, result);
    if (cache_.size() > kMaxCachedEventObjects) cache_.pop_front();
    const auto waiting = waiting_readers_.extract(name);
    for (const auto& reader : waiting.mapped()) reader.resolve(result);
  });
  return content;
}

Future<Result<EventArchive::Content>> EventArchive::fetch_object(pb::EventObject object) {
  for (int attempt = 0; attempt < kEventObjectReadAttempts; ++attempt) {
    const Result<std::string> bytes = co_await object_store_.get_object(object.name());
    if (bytes.has_error(ErrorCode::kNotFound)) break;
    if (!bytes) {
      co_return Error{ErrorCode::kUnavailable,
                      "cannot read the archived events: " + bytes.error().message};
    }
    if (Content content = decode_event_object(object, *bytes)) co_return content;
  }
  log_error("the object {} is missing or corrupt, so its events are lost", object.name());
  co_return Error{ErrorCode::kDataLoss, "the archived events are missing or corrupt"};
}

Future<> EventArchive::delete_objects_before(WallTime expiry_time) {
  const std::string first_retained_name =
      format_event_object_prefix(expiry_time - kEventObjectDeletionDelay);
  const Result<objects::ObjectPage> page = co_await object_store_.list_objects(kEventObjectPrefix);
  if (!page) co_return Unit();
  std::deque<Future<Status>> deletions;
  for (const std::string& name : page->keys) {
    if (name >= first_retained_name) break;
    deletions.push_back(object_store_.delete_object(name));
    if (deletions.size() < kConcurrentEventObjectDeletions) continue;
    const Status status = co_await deletions.front();
    if (!status) break;
    deletions.pop_front();
  }
  co_return Unit();
}

void EventArchive::clear_cache() { cache_.clear(); }

}  // namespace cuckoo::coordinator
