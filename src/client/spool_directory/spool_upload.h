#pragma once

#include <filesystem>

#include "client/spool/spool.h"

namespace cuckoo::spool {

struct UploadOptions {
  std::vector<std::string> coordinators;
  std::string ca_file;
  std::filesystem::path directory;
  Duration timeout{};
};

/// Uploads what ended apps left in the directory, without joining a room. Blocks until nothing is
/// left or the timeout has passed.
Result<SpoolStatus> upload_spool_directory(const UploadOptions& options);

/// kDataLoss if a frame was given up, else kUnavailable if anything is left to upload.
Status get_upload_outcome(const SpoolStatus& status);

}  // namespace cuckoo::spool
