#pragma once

#include <cstdint>
#include <string>

namespace cuckoo::random_faults {

enum class StoreFaults : uint8_t {
  /// One at a time, of up to 10 s.
  kShort,
  /// Overlapping silences of any number of stores, of up to an hour, around damage to one disk.
  kLongOutages,
};

enum class ArchiveFaults : uint8_t {
  kNoArchive,
  /// Failed, delayed and corrupt requests, and outages of up to two minutes.
  kShort,
  /// Those, and an outage of a day.
  kLongOutage,
};

/// Returns the text of a small workload with concurrent mixer, store, coordinator and client
/// faults, all within what the promises cover: no room loses three mixers, and at most one disk
/// loses data.
std::string generate_workload(uint64_t seed, StoreFaults store_faults = StoreFaults::kShort,
                              ArchiveFaults archive_faults = ArchiveFaults::kNoArchive);

}  // namespace cuckoo::random_faults
