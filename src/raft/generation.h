// An operator can continue a group from one replica, or from a backup, in a new generation. Its log
// indexes and terms start above all that an earlier generation can reach.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "raft/state_machine.h"

namespace caldera::raft {

inline constexpr uint32_t kGenerationShift = 52;
inline constexpr uint32_t kMaxGeneration = 2047;

constexpr uint64_t get_first_index(uint32_t generation) {
  return uint64_t{generation} << kGenerationShift;
}

constexpr uint32_t get_generation(uint64_t index) { return index >> kGenerationShift; }

struct GenerationStart {
  uint32_t generation = 0;
  // Holds all pieces of the state to continue from. If null, that is the replica's whole log.
  std::unique_ptr<CheckpointRestorer> restorer;
  std::string command;  // Applied to that state, at the first index of the generation.
  // See Group::get_position_limit(). The result of `get_position` after the whole log raises it.
  std::optional<uint64_t> position_limit;
  std::function<uint64_t()> get_position;
};

}  // namespace caldera::raft
