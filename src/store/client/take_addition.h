#pragma once

#include "store/client/store_client.h"
#include "store/client/take_catalog.h"

namespace cuckoo::store {

/// Implements StoreClient::add_to_take().
Future<Status> add_to_take(TakeCatalog& catalog, const TakeAddition& addition);

Status validate_addition(const TakeAddition& addition);

}  // namespace cuckoo::store
