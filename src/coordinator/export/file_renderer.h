#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace cuckoo::exporting {

/// How a file is divided into the chunks in which it is produced.
struct FileLayout {
  uint32_t chunk_count = 0;
  /// The offset at which each chunk ends. If this is empty, the sizes are not known in advance, and
  /// the chunks must be produced in order, once each.
  std::vector<uint64_t> chunk_ends;
  /// Whether several chunks can be produced at the same time.
  bool is_concurrent = false;

  /// Chunks of `chunk_bytes`, after a header that belongs to the first. The last can be shorter.
  static FileLayout make_uniform(uint64_t header_bytes, uint64_t body_bytes, uint64_t chunk_bytes) {
    FileLayout layout{.is_concurrent = true};
    do {
      layout.chunk_ends.push_back(header_bytes +
                                  std::min(body_bytes, ++layout.chunk_count * chunk_bytes));
    } while (layout.chunk_count * chunk_bytes < body_bytes);
    return layout;
  }
};

/// Renders a file whose bytes depend only on the take and the options, so that byte ranges from
/// different processes fit together.
class FileRenderer {
 public:
  virtual ~FileRenderer() = default;

  [[nodiscard]] virtual FileLayout get_layout() const = 0;
  /// Blocks.
  virtual Result<std::string> render_chunk(uint32_t chunk) = 0;
  /// Frees what only makes the next chunk faster. No chunk may be rendering.
  virtual void release_buffers() {}
};

}  // namespace cuckoo::exporting
