#pragma once

#include "store/client/store_client.h"
#include "store/client/take_catalog.h"

namespace cuckoo::store {

/// Implements StoreClient::erase_user().
Future<Result<UserErasure>> erase_user(TakeCatalog& catalog, std::string user_id);

/// Has every store of the placement map purge the erased user's audio from its files, and returns
/// those that have not confirmed that after `timeout`. Call it after erase_user().
Future<RemainingCopies> find_unpurged_stores(TakeCatalog& catalog, std::string user_id,
                                             Duration timeout);

/// Gives a take that the stores do not know a tombstone, if a mixer, a phone or a disk can still
/// bring it. Returns true if it did. The take's room must be unable to start it any more.
Future<Result<bool>> delete_unseen_take(TakeCatalog& catalog, TakeId take_id);

}  // namespace cuckoo::store
