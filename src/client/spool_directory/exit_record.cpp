#include "client/spool_directory/exit_record.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/text.h"
#include "client/spool/spool_format.h"
#include "platform/files.h"
#include "platform/parallel.h"

namespace cuckoo::spool {
namespace {
/// Entry 0 means none, so the first slot has this one.
constexpr uintptr_t kFirstSlotEntry = sizeof(uint32_t);
}  // namespace

ExitRecord::~ExitRecord() {
  if (!thread_.joinable()) return;
  stop_signal_.set_value();
  thread_.join();
  if (mapping_ != nullptr) munmap(mapping_, kExitRecordBytes);
}

Status ExitRecord::create_file(const std::filesystem::path& path) {
  const auto outcome = std::make_shared<std::promise<Status>>();
  std::future<Status> status = outcome->get_future();
  thread_ =
      platform::try_start_thread([this, path, outcome, stop = stop_signal_.get_future().share()] {
        outcome->set_value(register_slots(path));
        stop.wait();
      });
  if (thread_.joinable()) return status.get();
  return Error{ErrorCode::kUnavailable, "cannot start a thread for " + quote_text(path.string())};
}

void ExitRecord::set_slot(std::optional<uint32_t> slot_index) {
  list_head_.pending_entry = slot_index ? kFirstSlotEntry + *slot_index * sizeof(uint32_t) : 0;
}

Status ExitRecord::register_slots(const std::filesystem::path& path) {
// Android kills an app that calls set_robust_list().
#if defined(__linux__) && !defined(__ANDROID__)
  std::array<uint32_t, kExitRecordSlots> slots{};
  slots.fill(gettid());
  const platform::FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file) errno = ENOSPC;  // A short write sets no errno.
  if (!file || write(file.get(), slots.data(), kExitRecordBytes) != ssize_t{kExitRecordBytes})
    return platform::make_errno_error("write " + quote_text(path.string()));
  // Only the kernel accesses the mapping, so a failing disk cannot raise SIGBUS.
  void* const mapping = mmap(nullptr, kExitRecordBytes, PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (mapping == MAP_FAILED) return platform::make_errno_error("map " + quote_text(path.string()));
  mapping_ = mapping;
  list_head_.futex_offset = reinterpret_cast<intptr_t>(mapping) - intptr_t{kFirstSlotEntry};
  if (syscall(SYS_set_robust_list, &list_head_, sizeof(list_head_)) == 0) return {};
#else
  errno = ENOSYS;
#endif
  return platform::make_errno_error("register robust futexes in " + quote_text(path.string()));
}

}  // namespace cuckoo::spool
