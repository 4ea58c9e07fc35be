#include "archive/archive_reader.h"

#include <fmt/core.h>

#include "archive/stem_part.h"
#include "store/client/concurrency.h"
#include "store/replica/manifest_builder.h"

namespace cuckoo::archive {
namespace {

Error make_corruption_error(TakeId take_id, const std::string& file) {
  return {ErrorCode::kDataLoss,
          fmt::format("object {}{} is corrupt", make_take_prefix(take_id), file)};
}

}  // namespace

Error make_lost_take_error(TakeId take_id) {
  return {ErrorCode::kDataLoss,
          fmt::format("the archive has lost take {}: object {}{} does not exist",
                      format_take_id(take_id), make_take_prefix(take_id), make_revision_file(1))};
}

pb::Manifest Revision::build_manifest() const {
  pb::Manifest manifest = record.manifest();
  for (const pb::ArchivedMember& member : members) {
    if (member.has_participant())
      *manifest.mutable_description()->add_participants() = member.participant();
    *manifest.add_stems() = member.stem();
  }
  std::ranges::sort(*manifest.mutable_stems(), {}, &pb::Stem::member_id);
  return manifest;
}

const pb::ArchivedMember* Revision::find_member(MemberId member_id) const {
  const auto member = std::ranges::find_if(
      members, [&](const auto& entry) { return entry.stem().member_id() == member_id; });
  return member == members.end() ? nullptr : &*member;
}

std::set<IndexEntry> Revision::list_index_entries() const {
  const pb::TakeDescription& description = record.manifest().description();
  const std::string sort_key = store::make_user_sort_key(
      description.started_unix_ms(), {description.room_id(), description.number()});
  std::set<IndexEntry> entries{{store::kAllUsersHash, sort_key}};
  for (const pb::ArchivedMember& member : members) {
    const std::string user_hash = parse_hex(member.user_hash()).value_or("");
    if (!user_hash.empty()) entries.insert({user_hash, sort_key, member.stem().member_id()});
  }
  return entries;
}

Future<Status> ArchiveReader::visit_keys(std::string prefix, std::string after_key,
                                         size_t page_size, PageVisitor visitor) {
  while (true) {
    Result<objects::ObjectPage> page = co_await bucket_.list_objects(prefix, after_key, page_size);
    if (!page) co_return to_unavailable(page.error());
    if (page->keys.empty()) co_return Status();
    after_key = page->keys.back();
    const Result<bool> continues = co_await visitor(std::move(page->keys));
    if (!continues) co_return continues.error();
    if (!*continues || !page->has_more) co_return Status();
  }
}

Future<Status> ArchiveReader::visit_takes(std::string prefix, std::string after_key,
                                          TakeVisitor visitor) {
  // The last take can continue on the next page.
  std::vector<TakeListing> takes;
  bool continues = true;
  const PageVisitor add_keys = [&](std::vector<std::string> keys) -> Future<Result<bool>> {
    for (const std::string& key : keys) {
      const std::optional<TakeId> take_id = parse_take_key(key);
      if (!take_id) continue;
      if (takes.empty() || takes.back().take_id != *take_id) takes.push_back({*take_id});
      takes.back().add_file(key.substr(make_take_prefix(*take_id).size()));
    }
    if (takes.size() < 2) co_return true;
    std::vector<TakeListing> complete_takes = std::exchange(takes, {takes.back()});
    complete_takes.pop_back();
    const Result<bool> result = co_await visitor(std::move(complete_takes));
    continues = result && *result;
    co_return result;
  };
  const Status status = co_await visit_keys(prefix, after_key, objects::kMaxPageKeys, add_keys);
  if (!status || !continues || takes.empty()) co_return status;
  const Result<bool> result = co_await visitor(std::move(takes));
  co_return result ? Status() : result.error();
}

Future<Result<TakeListing>> ArchiveReader::list_take(TakeId take_id) {
  TakeListing listing{take_id};
  const TakeVisitor keep_take = [&](std::vector<TakeListing> takes) -> Future<Result<bool>> {
    listing = std::move(takes.front());
    co_return true;
  };
  const Status status = co_await visit_takes(make_take_prefix(take_id), "", keep_take);
  if (!status) co_return status.error();
  co_return listing;
}

Future<Result<bool>> ArchiveReader::has_copy_record(TakeId take_id) {
  const Result<std::string> content = co_await read_object(make_copy_key(take_id));
  if (!content && !content.has_error(ErrorCode::kDataLoss)) co_return content.error();
  co_return static_cast<bool>(content);
}

Future<Result<std::vector<IndexEntry>>> ArchiveReader::list_index(std::string user_hash,
                                                                  std::string start_after,
                                                                  size_t limit) {
  std::vector<IndexEntry> entries;
  size_t sort_key_count = 0;
  const PageVisitor add_entries = [&](std::vector<std::string> keys) -> Future<Result<bool>> {
    for (const std::string& key : keys) {
      const std::optional<IndexEntry> entry = parse_index_key(user_hash, key);
      if (!entry) continue;
      if (entries.empty() || entries.back().sort_key != entry->sort_key) ++sort_key_count;
      entries.push_back(*entry);
    }
    co_return sort_key_count <= limit;
  };
  const Status status =
      co_await visit_keys(make_index_prefix(user_hash), make_index_bound(user_hash, start_after),
                          limit + 1, add_entries);
  if (!status) co_return status.error();
  // The last sort key can have more entries.
  if (sort_key_count > limit) {
    const std::string last_sort_key = entries.back().sort_key;
    std::erase_if(entries, [&](const auto& entry) { return entry.sort_key == last_sort_key; });
  }
  co_return entries;
}

Future<Result<std::string>> ArchiveReader::read_object(std::string key,
                                                       std::optional<objects::ObjectRange> range) {
  Result<std::string> content = co_await bucket_.get_object(key, range);
  if (content.has_error(ErrorCode::kNotFound) ||
      (range && content.has_error(ErrorCode::kInvalidArgument)))
    co_return Error{ErrorCode::kDataLoss, content.error().message};
  if (!content) co_return to_unavailable(content.error());
  co_return std::move(content);
}

Future<Result<std::string>> ArchiveReader::read_file(TakeId take_id, std::string file) {
  Result<std::string> content = co_await read_object(make_take_prefix(take_id) + file);
  if (content && parse_member_file(file) && !matches_member_file(file, *content))
    co_return make_corruption_error(take_id, file);
  co_return std::move(content);
}

Future<Status> ArchiveReader::read_document(TakeId take_id, std::string file,
                                            google::protobuf::Message& message) {
  const Result<std::string> text = co_await read_file(take_id, file);
  if (!text) co_return text.error();
  co_return parse_document(*text, message) ? Status() : make_corruption_error(take_id, file);
}

Future<Result<Revision>> ArchiveReader::read_revision(TakeListing listing, uint32_t number) {
  Revision revision;
  pb::ArchivedRevision& record = revision.record;
  const std::string file = make_revision_file(number);
  Status status = co_await read_document(listing.take_id, file, record);
  if (!status) co_return status.error();
  const pb::TakeDescription& description = record.manifest().description();
  if (record.manifest().revision() != number ||
      TakeId{description.room_id(), description.number()} != listing.take_id)
    co_return make_corruption_error(listing.take_id, file);
  const std::vector erased_ids(listing.erased_member_ids.begin(), listing.erased_member_ids.end());
  store::erase_members(*record.mutable_manifest(), erased_ids);
  for (const MemberId member_id : erased_ids)
    store::remove_member(*record.mutable_members(), member_id);
  revision.members.resize(record.members_size());
  const auto read_member = [&](size_t index) {
    return read_document(listing.take_id, record.members(index).file(), revision.members[index]);
  };
  status = co_await store::run_concurrently(record.members_size(), kObjectConcurrency, read_member);
  if (!status) co_return status.error();
  co_return revision;
}

Future<Result<pb::StemPage>> ArchiveReader::read_part(TakeId take_id, std::string file) {
  const Result<std::string> content = co_await read_file(take_id, file);
  if (!content) co_return content.error();
  std::optional<pb::StemPage> frames = parse_stem_part(*content);
  if (!frames) co_return make_corruption_error(take_id, file);
  co_return std::move(*frames);
}

Future<Result<pb::PartIndex>> ArchiveReader::read_part_index(TakeId take_id, std::string file) {
  const std::string index_file = make_part_index_file(file);
  const Result<std::string> content = co_await read_object(make_take_prefix(take_id) + index_file);
  if (!content) co_return content.error();
  std::optional<pb::PartIndex> index = parse_part_index(file, *content);
  if (!index) co_return make_corruption_error(take_id, index_file);
  co_return std::move(*index);
}

Future<Result<pb::StemPage>> ArchiveReader::read_part_blocks(TakeId take_id, std::string file,
                                                             pb::PartIndex index, Stamp first_stamp,
                                                             int frame_count) {
  const BlockRange blocks = find_part_blocks(index, first_stamp, frame_count);
  const Result<std::string> bytes =
      co_await read_object(make_take_prefix(take_id) + file, blocks.bytes);
  if (!bytes) co_return bytes.error();
  std::optional<pb::StemPage> frames = parse_part_blocks(index, blocks, *bytes);
  if (!frames) co_return make_corruption_error(take_id, file);
  co_return std::move(*frames);
}

Future<Status> ArchiveReader::verify_stem(TakeId take_id, pb::ArchivedMember member) {
  const MemberId member_id = member.stem().member_id();
  store::ManifestBuilder builder;
  for (const pb::ArchivedMember::Part& part : member.parts()) {
    const Result<pb::StemPage> frames = co_await read_part(take_id, part.file());
    if (!frames) co_return frames.error();
    if (store::get_next_stamp(*frames) !=
        Stamp{part.last_position().segment(), part.last_position().frame_index() + 1})
      co_return make_corruption_error(take_id, part.file());
    visit_blocks(member_id, *frames, std::bind_front(&store::ManifestBuilder::add_block, &builder));
  }
  pb::TakeDescription description;
  description.add_participants()->set_member_id(member_id);
  if (builder.build_manifest(description).stems(0).sha256() == member.stem().sha256())
    co_return Status();
  co_return Error{ErrorCode::kDataLoss,
                  fmt::format("the archived stem of member {} of take {} has a wrong hash",
                              member_id, format_take_id(take_id))};
}

Future<Result<std::map<uint32_t, pb::Manifest>>> ArchiveReader::verify_take(TakeListing listing) {
  std::map<uint32_t, pb::Manifest> manifests;
  std::set<std::string> verified_stems;
  std::vector<IndexEntry> entries;
  for (const uint32_t number : listing.revisions) {
    const Result<Revision> revision = co_await read_revision(listing, number);
    if (!revision) co_return revision.error();
    for (const pb::ArchivedMember& member : revision->members) {
      std::string stem_identity = member.stem().sha256();
      for (const auto& part : member.parts()) stem_identity += part.SerializeAsString();
      if (!verified_stems.insert(stem_identity).second) continue;
      const Status status = co_await verify_stem(listing.take_id, member);
      if (!status) co_return status.error();
    }
    manifests[number] = revision->build_manifest();
    const std::set<IndexEntry> revision_entries = revision->list_index_entries();
    entries.assign(revision_entries.begin(), revision_entries.end());
  }
  const auto verify_entry = [&](size_t index) -> Future<Status> {
    const Result<std::string> content = co_await read_object(make_index_key(entries[index]));
    co_return content ? Status() : content.error();
  };
  const Status status =
      co_await store::run_concurrently(entries.size(), kObjectConcurrency, verify_entry);
  if (!status) co_return status.error();
  co_return manifests;
}

}  // namespace cuckoo::archive
