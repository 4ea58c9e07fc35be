#pragma once

#include "store/client/store_client.h"
#include "store/client/take_catalog.h"

namespace cuckoo::store {

/// Implements StoreClient::erase_user().
Future<Result<UserErasure>> erase_user(TakeCatalog& catalog, std::string user_id);

}  // namespace cuckoo::store
