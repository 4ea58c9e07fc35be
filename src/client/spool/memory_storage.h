#pragma once

#include <map>

#include "client/spool/spool_storage.h"

namespace cuckoo::spool {

/// An emulated device's storage, which outlives the runs of its app.
class MemoryStorage : public SpoolStorage {
 public:
  std::vector<SpoolFile> take_recovered_files() override {
    std::vector<SpoolFile> recovered;
    recovered.reserve(files.size());
    for (const auto& [name, content] : files) recovered.push_back({name, content});
    return recovered;
  }
  Future<Status> append_to_file(const std::string& name, std::string bytes,
                                bool /*requires_sync*/) override {
    files[name] += bytes;
    return make_ready_future(Status());
  }
  void remove_file(const std::string& name) override { files.erase(name); }

  std::map<std::string, std::string> files;
};

}  // namespace cuckoo::spool
