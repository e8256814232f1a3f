#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>

#include <boost/container_hash/hash.hpp>
#include <cstdint>

namespace caldera {

// Spreads hash_value() of a key over all bits.
struct MixedHash {
  template <typename Key>
  uint64_t operator()(const Key& key) const {
    const absl::uint128 product = absl::uint128(boost::hash<Key>()(key)) * 0x9e3779b97f4a7c15;
    return absl::Uint128High64(product) ^ absl::Uint128Low64(product);
  }
};

// A hash map for tables that exceed the CPU cache. Unlike a HashMap it has prefetch(key), but its
// iteration order depends on its address, so no result may depend on that order.
template <typename Key, typename Value>
using LookupMap = absl::flat_hash_map<Key, Value, MixedHash, std::equal_to<Key>>;

}  // namespace caldera
