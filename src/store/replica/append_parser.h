#pragma once

#include "store/client/blob_format.h"

namespace cuckoo::store {

struct ParsedAppend {
  /// Its chunks have no `blob`.
  pb::AppendRequest request;
  /// One for each chunk.
  std::vector<std::string_view> blobs;
};

/// Parses a pb::AppendRequest without copying its blobs, which point into `bytes`.
std::optional<ParsedAppend> parse_append_request(std::string_view bytes);

}  // namespace cuckoo::store
