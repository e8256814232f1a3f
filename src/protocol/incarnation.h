#pragma once

#include <array>
#include <cstdint>

#include "protocol/geometry.h"

namespace caldera {

// A random value that identifies one start of a storage node, after which its disk may lack what
// it had stored. Only equality has a meaning. A node of release 0.3.0 has the incarnation 0.
using Incarnation = uint32_t;

// For each fragment of an object, the incarnation that reported it as durable.
using FragmentIncarnations = std::array<Incarnation, kFragmentCount>;

}  // namespace caldera
