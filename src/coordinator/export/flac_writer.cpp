#include "coordinator/export/flac_writer.h"

#include <unistd.h>

#include "base/frame.h"

namespace cuckoo::exporting {
namespace {

Error make_flac_error(const std::string& cause) {
  return {ErrorCode::kInternal, "cannot write a FLAC file: " + cause};
}

}  // namespace

FlacWriter::FlacWriter(std::shared_ptr<OutputFile> file, int channel_count)
    : file_(std::move(file)),
      callbacks_{
          .get_filelen = [](void* writer) -> sf_count_t { return get_file(writer).get_size(); },
          .seek = seek_file,
          .write = write_bytes,
          .tell = [](void* writer) { return seek_file(0, SEEK_CUR, writer); }},
      handle_(callbacks_, this, SFM_WRITE, SF_FORMAT_FLAC | SF_FORMAT_PCM_16, channel_count,
              kSampleRate) {
  handle_.command(SFC_SET_CLIPPING, nullptr, SF_TRUE);
}

Status FlacWriter::write_samples(std::span<const float> samples) {
  const bool is_written = handle_.write(samples.data(), std::ssize(samples)) == std::ssize(samples);
  if (!write_status_ || is_written) return write_status_;
  return make_flac_error(handle_.strError());
}

Status FlacWriter::finish_file() {
  const int error = sf_close(handle_.takeOwnership());
  return error == 0 ? write_status_ : make_flac_error(sf_error_number(error));
}

sf_count_t FlacWriter::seek_file(sf_count_t offset, int whence, void* writer) {
  return ::lseek(get_file(writer).get_descriptor(), offset, whence);
}

sf_count_t FlacWriter::write_bytes(const void* bytes, sf_count_t size, void* writer) {
  Status& status = static_cast<FlacWriter*>(writer)->write_status_;
  if (status)
    status = get_file(writer).append_bytes(std::string_view(static_cast<const char*>(bytes), size));
  return status ? size : 0;
}

}  // namespace cuckoo::exporting
