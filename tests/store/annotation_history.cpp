#include "tests/store/annotation_history.h"

#include <fmt/core.h>

#include "store/client/annotation_writes.h"
#include "store/client/take_annotations.h"

namespace cuckoo::store {

void AnnotationHistory::start_random_call(StoreClient& client, Random& random) {
  const size_t choice = random.draw_index(8);
  if (choice < 3) {
    std::ignore = check_read(client);
    return;
  }
  ++pending_count_;
  (choice < 6 ? append_to_mix(client) : revoke_links(client, random.draw_index(4) == 0))
      .then([this](const Status& status) {
        --pending_count_;
        acknowledged_count_ += status ? 1 : 0;
      });
}

Future<Result<TakeVersion>> AnnotationHistory::check_read(StoreClient& client) {
  const pb::TakeAnnotations expected_annotations = known_annotations_;
  const std::set<std::string> expected_items = saved_items_;
  ++pending_count_;
  const Result<TakeVersion> version = co_await client.get_take_version(take_id_);
  --pending_count_;
  if (!version) co_return version;
  const pb::TakeAnnotations& annotations = version->annotations;
  EXPECT_TRUE(includes_annotations(annotations, expected_annotations))
      << format_take_id(take_id_) << " has " << annotations.ShortDebugString() << " after "
      << expected_annotations.ShortDebugString();
  for (const std::string& item : expected_items)
    EXPECT_NE(annotations.mix().find(item), std::string::npos) << annotations.mix() << " " << item;
  // A reader sees only decided mixes, and each of those extends the earlier ones.
  EXPECT_TRUE(annotations.mix().starts_with(expected_annotations.mix()))
      << annotations.mix() << " after " << expected_annotations.mix();
  known_annotations_ = merge_annotations(known_annotations_, annotations);
  for (const std::string& item : refused_items_)
    EXPECT_EQ(annotations.mix().find(item), std::string::npos) << annotations.mix() << " " << item;
  co_return version;
}

Future<Status> AnnotationHistory::append_to_mix(StoreClient& client) {
  const std::string item = fmt::format("[{}]", ++last_number_);
  const Result<TakeVersion> version = co_await check_read(client);
  if (!version) co_return version.error();
  const std::string base = version->annotations.mix();
  const auto is_base = [&](const std::string& mix) { return mix == base; };
  const Status status = co_await save_mix(client, take_id_, base + item, is_base);
  if (!status.has_error(ErrorCode::kUnknownOutcome))
    (status ? saved_items_ : refused_items_).insert(item);
  co_return status;
}

Future<Status> AnnotationHistory::revoke_links(StoreClient& client, bool revokes_all) {
  const Result<TakeVersion> version = co_await check_read(client);
  if (!version) co_return version.error();
  const uint32_t generation = version->annotations.link_generation();
  const auto& nonces = version->annotations.generation_nonces();
  const uint64_t nonce = nonces.empty() ? 0 : nonces[0];
  pb::TakeAnnotations expected;
  expected.set_link_generation(generation + (revokes_all ? 1 : 0));
  if (!revokes_all) expected.add_revoked_link_ids(++last_number_);
  Future<Status> revocation = revokes_all
                                  ? revoke_all_links(client, take_id_)
                                  : revoke_link(client, take_id_, generation, last_number_, nonce);
  const Status status = co_await revocation;
  if (status) known_annotations_ = merge_annotations(known_annotations_, expected);
  co_return status;
}

}  // namespace cuckoo::store
