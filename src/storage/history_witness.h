// A storage node follows one history of each metadata group: see protocol/history.proto.
#pragma once

#include <span>

#include "protocol/history.pb.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Durably stores the position of `claim`, if the claim covers the one that is stored. Only then may
// the sender's garbage verdicts be executed. Fails with kPermissionDenied for another cluster.
// If the store has one of the fragments in `garbage`, the position may use the reserve for
// deletions.
Task<Result<proto::ClaimResponse>> evaluate_claim(FragmentStore& store, proto::HistoryClaim claim,
                                                  std::span<const FragmentId> garbage);

// Serves methods::kClaimHistory, whose `payload` is empty or has WitnessedCommits. It stores their
// fence, and with an accepted claim their entries, unless they are fenced or the disk is full. The
// reply has the stored commits, with their entries only if the claim has no position.
Task<Result<rpc::Reply<proto::ClaimResponse>>> answer_claim(FragmentStore& store,
                                                            proto::HistoryClaim claim,
                                                            Buffer payload);

}  // namespace caldera::storage
