#include "app/node/store_flag_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "base/log.h"

namespace cuckoo::node {
namespace {

constexpr const char* kLossFileName = "accept-data-loss";
constexpr const char* kRetirementFileName = "retire-former-disks";
constexpr const char* kLossIdFileName = "loss-id";
constexpr Duration kFlagFilePollInterval = 100ms;

void delete_file_durably(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::remove(path, error)) {
    const int descriptor = open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0 || fsync(descriptor) != 0) error.assign(errno, std::generic_category());
    if (descriptor >= 0) close(descriptor);
  }
  if (error)
    log_error("{} must be deleted before the next start: {}", path.string(), error.message());
}

/// The file never exists without its content, because an empty accept-data-loss has a meaning too.
void write_loss_id(const std::filesystem::path& path, const std::string& loss_id) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  std::error_code error;
  if (std::ofstream(temporary_path) << loss_id << '\n' << std::flush) {
    std::filesystem::rename(temporary_path, path, error);
    if (!error) return;
  }
  log_error("{} cannot be written; its content would be {}", path.string(), loss_id);
}

}  // namespace

Result<std::vector<std::filesystem::path>> read_flag_files(const std::filesystem::path& directory,
                                                           store::StoreOptions& options) {
  std::vector<std::filesystem::path> paths;
  for (const auto& [name, option] :
       {std::pair(kLossFileName, &options.accepts_data_loss),
        std::pair("readmit-disk", &options.readmits_disk),
        std::pair(kRetirementFileName, &options.retires_former_disks)}) {
    std::error_code error;
    *option = std::filesystem::exists(directory / name, error);
    if (error) return Error{ErrorCode::kInvalidArgument, error.message()};
    if (*option) paths.push_back(directory / name);
  }
  if (options.accepts_data_loss) {
    std::ifstream file(directory / kLossFileName);
    if (!file) return Error{ErrorCode::kInvalidArgument, "accept-data-loss cannot be read"};
    file >> options.accepted_loss_id;
  }
  options.handle_new_loss = [directory] { delete_file_durably(directory / kRetirementFileName); };
  return paths;
}

Detached maintain_flag_files(Scheduler& scheduler, const store::StoreNode& store_node,
                             std::filesystem::path directory,
                             std::vector<std::filesystem::path> flag_files) {
  for (std::optional<std::string> written_id;;) {
    if (const std::string loss_id = store_node.get_loss_id(); loss_id != written_id) {
      if (loss_id.empty()) {
        delete_file_durably(directory / kLossIdFileName);
      } else {
        write_loss_id(directory / kLossIdFileName, loss_id);
      }
      written_id = loss_id;
    }
    if (!flag_files.empty() && store_node.is_ready())
      std::ranges::for_each(std::exchange(flag_files, {}), delete_file_durably);
    co_await scheduler.sleep_for(kFlagFilePollInterval);
  }
}

}  // namespace cuckoo::node
