#pragma once

#include "client/api_client/api_client.h"
#include "harness/history/records.h"

namespace cuckoo::load {

/// Reads the manifest and every frame of a finished take. A `revision` of 0 stands for the newest.
Future<Result<history::TakeContent>> read_take(api_client::ApiClient api, TakeId take_id,
                                               uint32_t revision = 0);

/// Streams a take's rendered mix through a share link, from the coordinator that created the
/// link, and writes it to `output` unless that is null.
Future<Status> download_mix(api_client::ApiClient api, http::Client& http_client, TakeId take_id,
                            std::ostream* output);

}  // namespace cuckoo::load
