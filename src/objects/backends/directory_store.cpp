#include "objects/backends/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/text.h"
#include "objects/backends/threaded_store.h"
#include "platform/files.h"

namespace cuckoo::objects {
namespace {

namespace fs = std::filesystem;

constexpr size_t kDirectoryThreadCount = 8;
constexpr Duration kDirectoryTimeout = 60s;
/// Holds files while they are written. Its presence also shows that the directory is mounted.
constexpr std::string_view kIncomingDirectory = ".incoming";

Error make_file_error(std::string_view action, const fs::path& path) {
  return platform::make_errno_error(std::string(action) + " " + quote_text(path.string()));
}

class ObjectDirectory {
 public:
  using Request = ObjectStore::Request;
  using Response = ObjectStore::Response;

  explicit ObjectDirectory(fs::path root) : root_(std::move(root)) {}

  Result<Response> operator()(const Request& request, CallProgress& /*progress*/) const {
    Response response;
    Status status;
    switch (request.kind) {
      case Request::Kind::kPut:
      case Request::Kind::kPutIfAbsent:
        status = write_object(request);
        break;
      case Request::Kind::kGet:
        status = read_object(request, response.content);
        break;
      case Request::Kind::kList:
        status =
            list_keys(request, request.key.substr(0, request.key.rfind('/') + 1), response.page);
        break;
      case Request::Kind::kDelete:
        status = remove_object(request.key);
        break;
      case Request::Kind::kCheckSettings:
        remove_abandoned_files();
        break;
    }
    // Otherwise a directory that was unmounted or removed would look empty.
    if (access((root_ / kIncomingDirectory).c_str(), F_OK) != 0)
      return make_file_error("access", root_ / kIncomingDirectory);
    if (!status) return status.error();
    return response;
  }

  /// Removes what killed processes left. A write whose file is removed fails.
  void remove_abandoned_files() const {
    std::error_code error;
    const auto oldest_time = fs::file_time_type::clock::now() - 2 * kDirectoryTimeout;
    for (fs::directory_iterator file(root_ / kIncomingDirectory, error), end; !error && file != end;
         file.increment(error)) {
      std::error_code ignored;
      if (file->last_write_time(ignored) < oldest_time) fs::remove(*file, ignored);
    }
  }

 private:
  [[nodiscard]] Status write_object(const Request& request) const {
    std::string temporary_path = root_ / kIncomingDirectory / "XXXXXX";
    const platform::FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
    if (!file) return make_file_error("create", temporary_path);
    errno = ENOSPC;  // A short write sets no errno.
    const bool is_written = write(file.get(), request.content.data(), request.content.size()) ==
                                std::ssize(request.content) &&
                            fsync(file.get()) == 0;
    const bool replaces = request.kind == Request::Kind::kPut;
    Status status = is_written ? publish_file(temporary_path, request.key, replaces)
                               : make_file_error("write", temporary_path);
    if (!status || !replaces) unlink(temporary_path.c_str());
    if (!status && !status.has_error(ErrorCode::kConflict)) return status;
    // After a conflict too: the existing object's writer may not have synced yet.
    const Status sync_status = sync_directories(request.key);
    return sync_status ? status : sync_status;
  }

  [[nodiscard]] Status publish_file(const std::string& temporary_path, const std::string& key,
                                    bool replaces) const {
    const fs::path path = root_ / key;
    // A concurrent delete can remove the empty directories.
    for (int attempt = 0; attempt < 100; ++attempt) {
      if ((replaces ? rename : link)(temporary_path.c_str(), path.c_str()) == 0) return {};
      if (errno == EEXIST) return make_existing_object_error(key);
      if (errno != ENOENT) break;
      fs::path directory = root_;
      for (const fs::path& component : fs::path(key).parent_path())
        mkdir((directory /= component).c_str(), 0700);
    }
    return make_file_error("create", path);
  }

  /// Syncs every directory above `key` that exists, because another process may have created it.
  [[nodiscard]] Status sync_directories(fs::path key) const {
    do {
      key = key.parent_path();
      const platform::FileDescriptor directory(open((root_ / key).c_str(), O_RDONLY | O_CLOEXEC));
      if (directory ? fsync(directory.get()) != 0 : errno != ENOENT)
        return Error{ErrorCode::kUnknownOutcome, make_file_error("sync", root_ / key).message};
    } while (!key.empty());
    return {};
  }

  Status read_object(const Request& request, std::string& content) const {
    const fs::path path = root_ / request.key;
    const platform::FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && (errno == ENOENT || errno == ENOTDIR))
      return make_missing_object_error(request.key);
    struct stat attributes{};
    if (!file || fstat(file.get(), &attributes) != 0) return make_file_error("open", path);
    if (S_ISDIR(attributes.st_mode)) return make_missing_object_error(request.key);
    const auto size = static_cast<uint64_t>(attributes.st_size);
    if (request.range && request.range->offset >= size) return make_range_error(request.key);
    const ObjectRange range = request.range.value_or(ObjectRange{0, size});
    errno = EFBIG;
    if (size > kMaxObjectBytes) return make_file_error("read", path);
    content.resize(std::min(range.length, size - range.offset));
    errno = EIO;  // A short read sets no errno.
    if (pread(file.get(), content.data(), content.size(), static_cast<off_t>(range.offset)) !=
        std::ssize(content))
      return make_file_error("read", path);
    return {};
  }

  /// `directory_key` is empty or ends with '/'.
  Status list_keys(const Request& request, const std::string& directory_key,
                   ObjectPage& page) const {
    std::vector<std::string> keys;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / directory_key, error), end; !error && entry != end;
         entry.increment(error)) {
      std::string key = directory_key + entry->path().filename().string();
      if (!check_key(key)) continue;
      std::error_code ignored;
      if (entry->is_directory(ignored)) key += '/';
      const bool is_after =
          key > request.after_key || (key.ends_with('/') && request.after_key.starts_with(key));
      if (key.starts_with(request.key) && is_after) keys.push_back(std::move(key));
    }
    if (error && error != std::errc::no_such_file_or_directory &&
        error != std::errc::not_a_directory) {
      errno = error.value();
      return make_file_error("list", root_ / directory_key);
    }
    std::ranges::sort(keys);
    for (std::string& key : keys) {
      if (key.ends_with('/')) {
        if (Status status = list_keys(request, key, page); !status) return status;
      } else if (page.keys.size() < request.limit) {
        page.keys.push_back(std::move(key));
      } else {
        page.has_more = true;
      }
      if (page.has_more) break;
    }
    return {};
  }

  [[nodiscard]] Status remove_object(const std::string& key) const {
    if (unlink((root_ / key).c_str()) != 0 && errno != ENOENT && errno != ENOTDIR &&
        errno != EISDIR)
      return make_file_error("delete", root_ / key);
    fs::path directory = fs::path(key).parent_path();
    while (!directory.empty() && rmdir((root_ / directory).c_str()) == 0)
      directory = directory.parent_path();
    return sync_directories(key);
  }

  fs::path root_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_directory_store(platform::EventLoop& loop,
                                                          const fs::path& directory) {
  if (const Status status = platform::create_directories(directory / kIncomingDirectory); !status)
    return status.error();
  const ObjectDirectory object_directory(directory);
  object_directory.remove_abandoned_files();
  return create_threaded_store(loop, kDirectoryThreadCount, kDirectoryTimeout, object_directory);
}

}  // namespace cuckoo::objects
