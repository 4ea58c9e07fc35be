#pragma once

#include <filesystem>

#include "objects/object_store.h"
#include "platform/event_loop.h"

namespace cuckoo::objects {

struct S3Options {
  /// http[s]://HOST[:PORT]/BUCKET[/PREFIX]. Plain HTTP is allowed only on loopback.
  std::string url;
  std::string region = "us-east-1";
  /// ACCESS_KEY_ID:SECRET_ACCESS_KEY.
  std::string credentials;
  /// PEM authorities. Empty: the system's.
  std::filesystem::path ca_file;
  /// For a request that makes no progress.
  Duration timeout = 20s;
};

/// Sends no request. Fails with kInvalidArgument if `options.url` is malformed.
Result<std::unique_ptr<ObjectStore>> open_s3_store(platform::EventLoop& loop, S3Options options);

}  // namespace cuckoo::objects
