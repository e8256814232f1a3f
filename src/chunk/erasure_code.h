// Systematic 8+3 Reed-Solomon coding with a Cauchy matrix. The matrix is part of the disk format.
#pragma once

#include <array>

#include "base/buffer.h"
#include "chunk/fragment_mask.h"

namespace caldera {

// One Buffer for each fragment index. Those of absent fragments are empty.
using FragmentBuffers = std::array<Buffer, kFragmentCount>;

// The start of one cell for each fragment index.
using Stripe = std::array<std::byte*, kFragmentCount>;

// Computes the 3 parity cells from the 8 data cells. Each cell has `length` bytes.
void encode_stripe(const Stripe& stripe, size_t length);

// Computes the cells in `targets` from the cells in `sources`, which must have exactly 8 bits set.
// Targets that are also sources are left unchanged.
void reconstruct_stripe(const Stripe& stripe, size_t length, FragmentMask sources,
                        FragmentMask targets);

}  // namespace caldera
