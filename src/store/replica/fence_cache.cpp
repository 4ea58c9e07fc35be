#include "store/replica/fence_cache.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxCachedTakes = 32'768;

}  // namespace

/// Removes the entry of each take whose state the job writes, and adds the take to changing_takes_.
class FenceCache::ObservedTransaction final : public DiskTransaction {
 public:
  ObservedTransaction(FenceCache& cache, DiskTransaction& inner, std::vector<TakeKey>& takes)
      : cache_(cache), inner_(inner), changed_takes_(takes) {}

  void write_record(std::string_view key, std::string_view value) override {
    observe_change(key);
    inner_.write_record(key, value);
  }
  void delete_record(std::string_view key) override {
    observe_change(key);
    inner_.delete_record(key);
  }

  std::optional<std::string> read_record(std::string_view key) override {
    return inner_.read_record(key);
  }
  bool read_blob_into(std::string_view key, std::string& output) override {
    return inner_.read_blob_into(key, output);
  }
  [[nodiscard]] size_t get_read_error_count() const override {
    return inner_.get_read_error_count();
  }
  void scan_keys(std::string_view first_key, std::string_view end_key,
                 const Visitor& visitor) override {
    inner_.scan_keys(first_key, end_key, visitor);
  }
  ScrubStep scrub_blobs(std::string_view cursor, const Visitor& is_intact) override {
    return inner_.scrub_blobs(cursor, is_intact);
  }
  ScrubStep find_truncated_blobs(std::string_view cursor) override {
    return inner_.find_truncated_blobs(cursor);
  }
  void purge_records(std::string_view prefix) override { inner_.purge_records(prefix); }
  void write_blob(std::string_view key, std::string_view bytes) override {
    inner_.write_blob(key, bytes);
  }
  void delete_blob(std::string_view key) override { inner_.delete_blob(key); }
  void retire_blob(std::string_view key) override { inner_.retire_blob(key); }
  [[nodiscard]] bool has_writes() const override { return inner_.has_writes(); }

 private:
  void observe_change(std::string_view key) {
    if (key.size() != kTakePrefixBytes || !key.starts_with(static_cast<char>(TakeIndex::kStates)))
      return;
    key.remove_prefix(1);
    const TakeId take_id = consume_take_id(key);
    const TakeKey& take = changed_takes_.emplace_back(take_id.room_id, take_id.number);
    const std::lock_guard lock(cache_.mutex_);
    cache_.entries_.erase(take);
    cache_.changing_takes_.insert(take);
  }

  FenceCache& cache_;
  DiskTransaction& inner_;
  std::vector<TakeKey>& changed_takes_;
};

Future<Status> FenceCache::run_write(WriteJob job) {
  std::vector<TakeKey> changed_takes;
  const auto run_observed = [&](DiskTransaction& transaction) {
    ObservedTransaction observed(*this, transaction, changed_takes);
    job(observed);
  };
  const Status status = co_await disk_.run_write(run_observed);
  if (!changed_takes.empty()) {
    const std::lock_guard lock(mutex_);
    for (const TakeKey& take : changed_takes) changing_takes_.erase(changing_takes_.find(take));
  }
  co_return status;
}

void FenceCache::clear_after_reset() {
  const uint64_t reset_count = disk_.get_state().reset_count;
  if (std::exchange(reset_count_, reset_count) != reset_count) entries_.clear();
}

bool FenceCache::find_fences(TakeId take_id, CaptureFences& fences) {
  const std::lock_guard lock(mutex_);
  clear_after_reset();
  const auto entry = entries_.find({take_id.room_id, take_id.number});
  if (entry == entries_.end() || entry->second.load_id != 0) return false;
  fences = entry->second.fences;
  return true;
}

CaptureFences FenceCache::load_fences(DiskReader& reader, TakeId take_id) {
  const TakeKey take(take_id.room_id, take_id.number);
  std::unique_lock lock(mutex_);
  clear_after_reset();
  if (entries_.size() >= kMaxCachedTakes) entries_.clear();
  const uint64_t load_id = ++last_load_id_;
  if (!changing_takes_.contains(take)) entries_[take].load_id = load_id;
  lock.unlock();
  const std::optional<pb::TakeState> state = find_state(reader, take_id);
  lock.lock();
  // A failed read finds no state either.
  if (!state) return {};
  const auto entry = entries_.find(take);
  if (entry != entries_.end() && entry->second.load_id == load_id)
    entry->second = {0, state->capture_fences()};
  return state->capture_fences();
}

}  // namespace cuckoo::store
