#include "store/replica/seal_keys.h"

#include "cluster/feed_events.h"

namespace cuckoo::store {
namespace {

/// The low bits of a seal id, which tell those of one millisecond apart.
constexpr int kSealIdSuffixBits = 20;

}  // namespace

Future<> SealKeys::delete_key(SealKey seal_key, pb::TakeState state) {
  // The condition protects the decision of a later revision. If this fails, the next attempt or a
  // sweep repeats it.
  cluster::Transaction deletion{.conditions = {{seal_key.name, seal_key.revision}},
                                .deletes = {seal_key.name}};
  if (state.revision() > 1) {
    const Status status = co_await cluster::add_revision_event(
        replica_.environment.key_value_store, to_take_id(state.take()), state.revision(),
        replica_.environment.scheduler.get_wall_time(), deletion);
    if (!status) co_return {};
  }
  std::ignore = co_await replica_.environment.key_value_store.commit(deletion);
  co_return {};
}

uint64_t SealKeys::create_seal_id(uint64_t highest_seal_id) {
  const uint64_t unix_ms =
      std::max<int64_t>(to_unix_ms(replica_.environment.scheduler.get_wall_time()), 0);
  const uint64_t suffix =
      (replica_.disk.get_incarnation() + ++opened_key_count_) % (uint64_t{1} << kSealIdSuffixBits);
  return std::max(unix_ms, (highest_seal_id >> kSealIdSuffixBits) + 1) << kSealIdSuffixBits |
         suffix;
}

Future<Result<SealKey>> SealKeys::open_key(std::string name) {
  SealKey seal_key{name};
  seal_key.state.mutable_proposal()->set_seal_id(create_seal_id(0));
  // The sweep of stale seals deletes a key that is created late.
  const cluster::Transaction creation{.is_late_creation_safe = true};
  const Status status = co_await update_key(seal_key, creation);
  if (status) co_return seal_key;
  if (!status.has_error(ErrorCode::kConflict)) co_return status.error();
  const auto entry = co_await replica_.environment.key_value_store.get(name);
  if (!entry) co_return entry.error();
  if (entry->revision == 0) co_return co_await open_key(name);
  seal_key.revision = entry->revision;
  if (!entry->value.empty() && !seal_key.state.ParseFromString(entry->value))
    seal_key.state.Clear();
  co_return seal_key;
}

Future<Status> SealKeys::update_key(SealKey& seal_key, cluster::Transaction transaction) {
  transaction.conditions.push_back({seal_key.name, seal_key.revision});
  transaction.puts.insert(transaction.puts.begin(),
                          {seal_key.name, seal_key.state.SerializeAsString()});
  const auto revision = co_await replica_.environment.key_value_store.commit(transaction);
  if (!revision) co_return revision.error();
  seal_key.revision = *revision;
  seal_key.is_owned = true;
  co_return Status();
}

}  // namespace cuckoo::store
