#pragma once

#include <sndfile.hh>
#include <span>

#include "coordinator/export/output_file.h"

namespace cuckoo::exporting {

/// Writes 48 kHz at 16 bits. Does libsndfile's writes itself, because sf_close() ignores a
/// failure of the last ones.
class FlacWriter {
 public:
  FlacWriter(std::shared_ptr<OutputFile> file, int channel_count);
  FlacWriter(const FlacWriter&) = delete;
  FlacWriter& operator=(const FlacWriter&) = delete;

  /// `samples` are interleaved.
  Status write_samples(std::span<const float> samples);
  Status finish_file();

 private:
  static OutputFile& get_file(void* writer) { return *static_cast<FlacWriter*>(writer)->file_; }
  static sf_count_t seek_file(sf_count_t offset, int whence, void* writer);
  static sf_count_t write_bytes(const void* bytes, sf_count_t size, void* writer);

  std::shared_ptr<OutputFile> file_;
  Status write_status_;
  SF_VIRTUAL_IO callbacks_;
  SndfileHandle handle_;
};

}  // namespace cuckoo::exporting
