#include "client/spool/spool_format.h"

#include <fmt/core.h>

#include <boost/crc.hpp>
#include <charconv>
#include <cstring>

#include "protocol/capture.h"
#include "protocol/wire.h"

namespace cuckoo::spool {
namespace {

constexpr std::string_view kRecordMarker = "CKS1";
constexpr uint8_t kFrameRecord = 1;
constexpr uint8_t kCheckpointRecord = 2;
constexpr size_t kRecordHeaderBytes = kRecordMarker.size() + 9;
/// Holds a declaration of kMaxDeclaredRanges, and as many muted ranges. It also bounds the work per
/// damaged record.
constexpr size_t kMaxBodyBytes = 160 << 10;
constexpr size_t kLogIdDigits = 16;

uint32_t compute_record_checksum(uint64_t log_id, uint8_t type, ByteSpan body) {
  const auto size = static_cast<uint32_t>(body.size());
  boost::crc_32_type crc;
  for (const ByteSpan part :
       {get_object_bytes(log_id), get_object_bytes(type), get_object_bytes(size), body}) {
    crc.process_bytes(part.data(), part.size());
  }
  return crc.checksum();
}

void append_record(uint64_t log_id, uint8_t type, ByteSpan body, std::string& bytes) {
  std::array<uint8_t, kRecordHeaderBytes> buffer{};
  protocol::WireWriter header(buffer);
  header.transfer(compute_record_checksum(log_id, type, body), type,
                  static_cast<uint32_t>(body.size()));
  bytes.append(kRecordMarker)
      .append(as_string_view(header.get_written()))
      .append(as_string_view(body));
}

void parse_frame_body(ByteSpan body, RecoveredLog& log, RecoveredCopy& copy) {
  protocol::WireReader reader(body);
  Stamp stamp;
  reader.transfer(stamp.segment, stamp.frame_index);
  const ByteSpan payload = reader.get_remaining();
  if (!reader.is_valid() || payload.empty() || payload.size() > kMaxPayloadBytes ||
      stamp.segment == 0 || stamp.frame_index >= protocol::kMaxCapturedFrameIndex)
    return;
  if (log.payloads.try_emplace(stamp, as_string_view(payload)).second &&
      &copy == &log.volatile_copy)
    log.first_volatile_stamp = std::min(log.first_volatile_stamp.value_or(stamp), stamp);
  copy.files.back().last_stamp = std::max(copy.files.back().last_stamp, stamp);
}

void parse_records(uint64_t log_id, std::string_view content, RecoveredLog& log,
                   RecoveredCopy& copy) {
  copy.has_damaged_tail = !content.empty();
  for (size_t offset = 0; (offset = content.find(kRecordMarker, offset)) != std::string::npos;) {
    protocol::WireReader reader(as_byte_span(content.substr(offset + kRecordMarker.size())));
    uint32_t checksum = 0;
    uint8_t type = 0;
    uint32_t size = 0;
    reader.transfer(checksum, type, size);
    const ByteSpan rest = reader.get_remaining();
    if (!reader.is_valid() || size > std::min(rest.size(), kMaxBodyBytes) ||
        checksum != compute_record_checksum(log_id, type, rest.first(size))) {
      ++offset;
      continue;
    }
    offset += kRecordHeaderBytes + size;
    copy.has_damaged_tail = offset != content.size();
    if (type == kFrameRecord) parse_frame_body(rest.first(size), log, copy);
    pb::SpoolCheckpoint checkpoint;
    if (type == kCheckpointRecord &&
        checkpoint.ParseFromArray(rest.data(), static_cast<int>(size)) &&
        (!log.checkpoint || checkpoint.sequence() >= log.checkpoint->sequence()))
      log.checkpoint = std::move(checkpoint);
  }
}

struct FileKey {
  auto operator<=>(const FileKey&) const = default;

  uint64_t log_id = 0;
  bool is_volatile = false;
  uint32_t index = 0;
};

std::optional<FileKey> parse_file_name(std::string_view name) {
  if (name.size() <= kLogIdDigits) return std::nullopt;
  FileKey key{.is_volatile = name.ends_with(kVolatileSuffix)};
  const char* const begin = &name.front();
  std::from_chars(begin, begin + kLogIdDigits, key.log_id, 16);
  std::from_chars(begin + kLogIdDigits + 1, begin + name.size(), key.index, 16);
  if (format_file_name(key.log_id, key.index, key.is_volatile) != name) return std::nullopt;
  return key;
}

/// Returns nothing unless exactly one slot is marked.
std::optional<uint32_t> find_marked_slot(std::string_view content) {
  if (content.size() != kExitRecordBytes) return std::nullopt;
  std::array<uint32_t, kExitRecordSlots> slots{};
  std::memcpy(slots.data(), content.data(), kExitRecordBytes);
  if (std::ranges::count(slots, kMarkedExitSlot) != 1) return std::nullopt;
  return std::ranges::find(slots, kMarkedExitSlot) - slots.begin();
}

/// Ignores `file` unless it is an exit record or a backlog file.
void parse_auxiliary_file(const SpoolFile& file, std::map<uint64_t, RecoveredLog>& logs) {
  uint64_t log_id = 0;
  std::from_chars(file.name.data(), file.name.data() + file.name.size(), log_id, 16);
  if (file.name.starts_with(fmt::format("{:016x}-backlog-", log_id)))
    logs[log_id].obsolete_names.push_back(file.name);
  if (file.name != format_exit_record_name(log_id)) return;
  RecoveredLog& log = logs[log_id];
  log.has_exit_record = true;
  log.exit_slot = find_marked_slot(file.content);
  if (!file.read_status) log.read_status = file.read_status;
}

}  // namespace

std::string format_exit_record_name(uint64_t log_id) { return fmt::format("{:016x}-exit", log_id); }

std::string format_file_name(uint64_t log_id, uint32_t file_index, bool is_volatile) {
  return fmt::format("{:016x}-{:08x}{}", log_id, file_index, is_volatile ? kVolatileSuffix : "");
}

bool is_marker_name(std::string_view name) {
  const auto key = parse_file_name(name);
  return key && key->index == kMarkerFileIndex;
}

void append_frame_record(uint64_t log_id, Stamp stamp, ByteSpan payload, std::string& bytes) {
  std::array<uint8_t, 2 * sizeof(uint32_t) + kMaxPayloadBytes> body;
  protocol::WireWriter writer(body);
  writer.transfer(stamp.segment, stamp.frame_index);
  const size_t position_size = writer.get_written().size();
  CUCKOO_CHECK(payload.size() <= kMaxPayloadBytes);
  std::ranges::copy(payload, body.begin() + position_size);
  append_record(log_id, kFrameRecord, ByteSpan(body).first(position_size + payload.size()), bytes);
}

void append_checkpoint_record(uint64_t log_id, const pb::SpoolCheckpoint& checkpoint,
                              std::string& bytes) {
  append_record(log_id, kCheckpointRecord, as_byte_span(checkpoint.SerializeAsString()), bytes);
}

std::map<uint64_t, RecoveredLog> parse_logs(const std::vector<SpoolFile>& files,
                                            const std::function<bool()>& is_cancelled) {
  std::map<FileKey, const SpoolFile*> sorted_files;
  std::map<uint64_t, RecoveredLog> logs;
  for (const SpoolFile& file : files) {
    if (const auto key = parse_file_name(file.name)) sorted_files[*key] = &file;
    parse_auxiliary_file(file, logs);
  }
  for (const auto& [key, file] : sorted_files) {
    if (is_cancelled()) return {};
    RecoveredLog& log = logs[key.log_id];
    RecoveredCopy& copy = key.is_volatile ? log.volatile_copy : log.disk_copy;
    if (key.index == kMarkerFileIndex) {
      copy.has_marker = true;
      continue;
    }
    if (!file->read_status) log.read_status = file->read_status;
    copy.files.push_back({key.index, file->content.size()});
    parse_records(key.log_id, file->content, log, copy);
  }
  return logs;
}

}  // namespace cuckoo::spool
