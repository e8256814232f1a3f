// Hash containers whose iteration order depends only on their history, so a seeded simulation
// repeats. Keys provide hash_value(). Pointers must not be keys of a container that is iterated.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

namespace caldera {

// Insertion invalidates references to elements.
template <typename Key, typename Value>
using HashMap = boost::unordered_flat_map<Key, Value>;

template <typename Key>
using HashSet = boost::unordered_flat_set<Key>;

}  // namespace caldera
