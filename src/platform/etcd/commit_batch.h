#pragma once

#include "cluster/commit_batcher.h"
#include "platform/etcd/client.h"

namespace cuckoo::etcd {

/// The CommitBatcher::Sender of a real etcd, which nests `transactions` in one request.
Future<Result<cluster::CommitBatcher::BatchResult>> send_commit_batch(
    Client& client, const std::vector<cluster::Transaction>& transactions, Duration timeout);

}  // namespace cuckoo::etcd
