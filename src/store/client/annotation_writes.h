#pragma once

#include "store/client/store_client.h"

// Calls for one take should not overlap on one node: they would only delay each other.

namespace cuckoo::store {

/// Replaces the take's mix if `accepts_current` is true for the one that it replaces, and otherwise
/// fails with kConflict. Once this has succeeded, only a save that has seen `mix` replaces it.
Future<Status> save_mix(StoreClient& client, TakeId take_id, std::string mix,
                        std::function<bool(const std::string&)> accepts_current);

/// Returns the generation for a new link, once that is as durable as a revocation that has
/// succeeded. Otherwise a restore could lose it, and revoke_all_links() would then start it again.
Future<Result<uint32_t>> confirm_link_generation(StoreClient& client, TakeId take_id);
/// Fails with kConflict if kMaxRevokedLinks other links of `generation` are revoked.
Future<Status> revoke_link(StoreClient& client, TakeId take_id, uint32_t generation,
                           uint64_t link_id);
/// Revokes the links of the current generation, and starts the next one.
Future<Status> revoke_all_links(StoreClient& client, TakeId take_id);

}  // namespace cuckoo::store
