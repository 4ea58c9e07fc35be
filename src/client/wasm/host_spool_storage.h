#pragma once

#include "client/spool/spool_storage.h"
#include "client/wasm/host_loop.h"

namespace cuckoo::wasm {

/// Keeps the spool's files in the origin private file system. A browser has no storage that
/// survives a crash but not a power loss, so volatile files are refused, as on a device without
/// shared memory. Only Spool::close_logs() then shows a later run where the capture ended.
class HostSpoolStorage final : public spool::SpoolStorage {
 public:
  explicit HostSpoolStorage(HostLoop& loop) : loop_(loop) {}

  void add_recovered_file(spool::SpoolFile file) { recovered_files_.push_back(std::move(file)); }

  std::vector<spool::SpoolFile> take_recovered_files() override {
    return std::move(recovered_files_);
  }
  Future<Status> append_to_file(const std::string& name, std::string bytes,
                                bool requires_sync) override;
  void remove_file(const std::string& name) override;

 private:
  HostLoop& loop_;
  std::vector<spool::SpoolFile> recovered_files_;
};

}  // namespace cuckoo::wasm
