#pragma once

#include "client/api_client/api_client.h"
#include "harness/history/records.h"
#include "harness/load/run_context.h"

namespace cuckoo::load {

/// Closes the rooms of `history`, whose clients have been stopped, and reads their takes into it.
/// Resolves once all are read, or once none has finished for `timeout`. `scheduler` and the API
/// clients must belong to one host that still runs.
Future<> read_abandoned_rooms(const RunContext& run, Scheduler& scheduler, Random& random,
                              std::function<api_client::ApiClient()> create_api_client,
                              Duration timeout, history::History& history);

}  // namespace cuckoo::load
