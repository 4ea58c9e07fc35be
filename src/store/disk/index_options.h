#pragma once

#include <rocksdb/options.h>

namespace cuckoo::store {

/// The range of the take states and the user indexes, which have hashes of user ids.
inline constexpr std::string_view kFirstUserRecordKey = "t";
inline constexpr std::string_view kEndUserRecordKey = "w";
/// Tables of that range end at this size, so that a purge rewrites little besides its records.
inline constexpr uint64_t kUserRecordTableBytes = 2 << 20;

rocksdb::Options make_index_options(rocksdb::Env& environment);
rocksdb::ReadOptions make_scan_options();

}  // namespace cuckoo::store
