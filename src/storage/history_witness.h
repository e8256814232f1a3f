// A storage node follows one history of each metadata group: see protocol/history.proto.
#pragma once

#include "protocol/history.pb.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Durably stores the position of `claim`, if the claim covers the one that is stored. Only then may
// the sender's garbage verdicts be executed. Fails with kPermissionDenied for another cluster.
// `is_urgent` means that acknowledgements of writes wait for the response.
Task<Result<proto::ClaimResponse>> evaluate_claim(FragmentStore& store, proto::HistoryClaim claim,
                                                  bool is_urgent = false);

}  // namespace caldera::storage
