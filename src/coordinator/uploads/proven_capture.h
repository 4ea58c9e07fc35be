#pragma once

#include "protocol/api/api.pb.h"
#include "protocol/capture_proof.pb.h"
#include "store/client/store_client.h"

namespace cuckoo::coordinator {

/// Extends the description of `take`, which no room has sealed, by what `proof` shows of the
/// uploader. Returns the same extension for the stores, or nothing if `take` has it already.
std::optional<store::ProvenCapture> apply_capture_proof(const pb::CaptureProof& proof,
                                                        const pb::UploadClaims& claims,
                                                        api::Take& take);

}  // namespace cuckoo::coordinator
