#include "nbd/request_validation.h"

#include <optional>

namespace caldera::nbd {
namespace {

struct CommandRules {
  uint16_t allowed_flags = 0;  // Besides kCommandFua, which every command may carry.
  ReplyError out_of_range_error = ReplyError::kInvalid;
};

// Returns nullopt if `command` is unknown or was not negotiated.
std::optional<CommandRules> get_rules(Command command, Extensions extensions) {
  switch (command) {
    case Command::kRead:
      return CommandRules{.allowed_flags = extensions.has_structured_replies ? kCommandDontFragment
                                                                             : uint16_t{0}};
    case Command::kWrite:
      return CommandRules{.out_of_range_error = ReplyError::kNoSpace};
    case Command::kFlush:
    case Command::kTrim:
      return CommandRules{};
    case Command::kWriteZeroes:
      return CommandRules{.allowed_flags = kCommandNoHole | kCommandFastZero,
                          .out_of_range_error = ReplyError::kNoSpace};
    case Command::kBlockStatus:
      if (!extensions.has_allocation_context && !extensions.has_dirty_bitmap_context) {
        return std::nullopt;
      }
      return CommandRules{.allowed_flags = kCommandRequestOne};
    default:
      return std::nullopt;
  }
}

}  // namespace

ReplyError validate_request(const RequestHeader& request, const DeviceInfo& info,
                            Extensions extensions) {
  const Command command = request.get_command();
  const std::optional<CommandRules> rules = get_rules(command, extensions);
  const uint16_t common_flags =
      kCommandFua | (extensions.has_rate_limit_hints ? kCommandContinuation : 0);
  if (!rules || (request.flags & ~(rules->allowed_flags | common_flags)) != 0) {
    return ReplyError::kInvalid;
  }
  if (command == Command::kFlush) {
    return ReplyError::kNone;
  }
  if (is_modification(command) && info.is_read_only) {
    return ReplyError::kPermission;
  }
  if (request.length == 0 || (command == Command::kRead && request.length > kMaxPayloadSize)) {
    return ReplyError::kInvalid;
  }
  if (request.offset > info.size_bytes || request.length > info.size_bytes - request.offset) {
    return rules->out_of_range_error;
  }
  return ReplyError::kNone;
}

}  // namespace caldera::nbd
