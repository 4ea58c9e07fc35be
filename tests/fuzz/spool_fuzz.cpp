// Links: cuckoo_spool
#include "base/check.h"
#include "client/spool/unknown_takes.h"
#include "protocol/capture.h"

// The input is the start of a spool file, a file name, and a checkpoint under a valid checksum.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  using namespace cuckoo::spool;
  constexpr uint64_t kLogId = 1;
  constexpr Stamp kStamp{3, 5};
  const ByteSpan input(data, size);
  std::string content(as_string_view(input));
  pb::SpoolCheckpoint checkpoint;
  checkpoint.ParseFromArray(data, static_cast<int>(size));
  checkpoint.set_take_number(1);
  append_checkpoint_record(kLogId, checkpoint, content);
  append_frame_record(kLogId, kStamp, as_byte_span("payload"), content);

  RecoveredLog log =
      parse_logs({{std::string(as_string_view(input)), ""}, {format_file_name(kLogId, 0), content}})
          .at(kLogId);
  // No bytes before an intact record hide it.
  CUCKOO_CHECK(log.payloads.contains(kStamp));
  if (!log.checkpoint) return 0;
  FrameTotals totals;
  SpooledTake known_take(totals, *log.checkpoint, nullptr);
  UnknownTakes unknown_takes(totals, *log.checkpoint, nullptr);
  SpooledTake& take = log.checkpoint->is_for_unknown_takes() ? unknown_takes : known_take;
  take.recover_frames(std::move(log.payloads));
  while (take.needs_upload()) take.finish_upload(take.make_upload(protocol::kMaxUploadFrames), {});
  CUCKOO_CHECK(take.is_finished() && take.get_unsaved_count() == 0);
  return 0;
}
