// A read lease proves nothing if the gateway's clock has stopped, as in a paused virtual machine.
// Only a request that it sends after a read has arrived shows that no other gateway has written.
#pragma once

#include "gateway/volume.h"

namespace caldera {

// Resumes once the shard has confirmed the epoch of `volume` during the call, or `volume` has
// failed. A snapshot never changes, and needs no confirmation.
Task<> confirm_epoch(Volume& volume);

}  // namespace caldera
