#include "harness/process/fault_switches.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "platform/files.h"

namespace cuckoo::process {

Result<std::shared_ptr<FaultSwitches>> map_fault_switches(const std::filesystem::path& directory) {
  if (const Status status = platform::create_directories(directory); !status) return status.error();
  const std::filesystem::path path = directory / "fault-switches";
  const platform::FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  void* memory = MAP_FAILED;
  if (file && ftruncate(file.get(), sizeof(FaultSwitches)) == 0) {
    memory =
        mmap(nullptr, sizeof(FaultSwitches), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  }
  if (memory == MAP_FAILED) return platform::make_errno_error("map " + path.string());
  return std::shared_ptr<FaultSwitches>(static_cast<FaultSwitches*>(memory),
                                        [](void* start) { munmap(start, sizeof(FaultSwitches)); });
}

}  // namespace cuckoo::process
