#include "archive/revision_notes.h"

#include <fmt/core.h>

#include "cluster/feed_events.h"
#include "cluster/keys.h"

namespace cuckoo::archive {
namespace {

/// pb::RevisionNote by take id, revision and note id.
const std::string kRevisionNotePrefix = cluster::kKeyPrefix + "archived_revisions/";
/// Twice the time within which a write to the bucket has arrived or is lost.
constexpr Duration kNoteLifetime = 2h;

std::string make_take_note_prefix(TakeId take_id) {
  return kRevisionNotePrefix + format_take_id(take_id) + "/";
}

}  // namespace

Future<Result<uint64_t>> RevisionNotes::create_note(TakeId take_id, uint32_t number) {
  pb::RevisionNote note;
  note.set_room_id(take_id.room_id);
  note.set_take_number(take_id.number);
  note.set_revision(number);
  note.set_id(environment_.random() >> 1 | 1);
  cluster::Transaction creation;
  creation.puts.push_back(
      {fmt::format("{}{:010}/{:016x}", make_take_note_prefix(take_id), number, note.id()),
       note.SerializeAsString()});
  const auto revision = co_await environment_.key_value_store.commit(std::move(creation));
  if (!revision) co_return to_unavailable(revision.error());
  co_return note.id();
}

Future<Result<std::vector<std::string>>> RevisionNotes::settle_notes(std::string prefix) {
  std::vector<std::string> pending_keys;
  cluster::RangeRequest request{.prefix = std::move(prefix)};
  for (bool has_more = true; has_more;) {
    const Result<cluster::RangePage> page =
        co_await environment_.key_value_store.get_range(request);
    if (!page) co_return page.error();
    for (const cluster::KeyValue& entry : page->entries) {
      request.start_after = entry.key;
      pb::RevisionNote note;
      if (!note.ParseFromString(entry.value)) note.Clear();
      const TakeId take_id{note.room_id(), note.take_number()};
      pb::ArchivedRevision record;
      const Status status =
          co_await reader_.read_document(take_id, make_revision_file(note.revision()), record);
      if (status.has_error(ErrorCode::kDataLoss)) {
        pending_keys.push_back(entry.key);
        continue;
      }
      if (!status) co_return status.error();
      cluster::Transaction exchange{.conditions = {{entry.key, entry.revision}},
                                    .deletes = {entry.key}};
      if (record.note_id() == note.id()) {
        cluster::add_revision_batch(take_id, note.revision(),
                                    static_cast<cluster::Revision>(note.id()),
                                    environment_.scheduler.get_wall_time(), exchange);
      }
      const auto revision = co_await environment_.key_value_store.commit(std::move(exchange));
      if (!revision && !revision.has_error(ErrorCode::kConflict)) co_return revision.error();
    }
    has_more = page->has_more;
  }
  co_return pending_keys;
}

Future<Status> RevisionNotes::settle_take_notes(TakeId take_id) {
  const auto pending_keys = co_await settle_notes(make_take_note_prefix(take_id));
  co_return pending_keys ? Status() : pending_keys.error();
}

Future<Status> RevisionNotes::settle_all_notes() {
  const Time start_time = environment_.scheduler.now();
  const auto pending_keys = co_await settle_notes(kRevisionNotePrefix);
  if (!pending_keys) co_return pending_keys.error();
  std::erase_if(first_seen_times_, [&](const auto& entry) {
    return !std::ranges::binary_search(*pending_keys, entry.first);
  });
  for (const std::string& key : *pending_keys) {
    const auto entry = first_seen_times_.try_emplace(key, environment_.scheduler.now()).first;
    if (start_time < entry->second + kNoteLifetime) continue;
    const cluster::Transaction deletion{.deletes = {key}};
    const auto revision = co_await environment_.key_value_store.commit(deletion);
    if (!revision) co_return revision.error();
  }
  co_return Status();
}

}  // namespace cuckoo::archive
