#pragma once

#include "store/client/store_client.h"

// Calls for one take should not overlap on one node: they would only delay each other.

namespace cuckoo::store {

/// Replaces the take's mix, at most once, if `accepts_current` is true for the one that it
/// replaces, and otherwise fails with kConflict. With any error but kUnknownOutcome, no reader ever
/// sees `mix`. An error of `check_access` ends the call. It gets every revocation that precedes the
/// replaced mix.
Future<Status> save_mix(StoreClient& client, TakeId take_id, std::string mix,
                        std::function<bool(const std::string&)> accepts_current,
                        std::function<Status(const pb::TakeAnnotations&)> check_access = nullptr);

struct LinkGeneration {
  uint32_t number = 0;
  uint64_t nonce = 0;
};

/// Returns the generation for a new link, once that is as durable as a revocation that has
/// succeeded. Otherwise a restore from the archive could lose it.
Future<Result<LinkGeneration>> confirm_link_generation(StoreClient& client, TakeId take_id);
/// Fails with kConflict if kMaxRevokedLinks other links of the current generation are revoked.
Future<Status> revoke_link(StoreClient& client, TakeId take_id, uint32_t generation,
                           uint64_t link_id, uint64_t generation_nonce = 0);
/// Revokes the links of the current generation, and starts the next one.
Future<Status> revoke_all_links(StoreClient& client, TakeId take_id);

}  // namespace cuckoo::store
