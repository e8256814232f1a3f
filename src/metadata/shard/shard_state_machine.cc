#include "metadata/shard/shard_state_machine.h"

#include <algorithm>
#include <atomic>

#include "base/protobuf.h"
#include "base/scope_exit.h"
#include "metadata/shard/checkpoint.h"
#include "metadata/shard/invariants.h"
#include "metadata/shard/moved_volumes.h"
#include "metadata/shard/response_cache.h"
#include "protocol/request_id.h"

namespace caldera {
namespace {

constexpr size_t kCommandHeaderSize = 2;
constexpr char kRedirectSeparator = '\0';

// A state with more maps and objects is checked after proportionally more commands.
constexpr uint64_t kCheckedItemsPerCommand = 64;

std::atomic<bool> checks_invariants = false;

constexpr uint8_t kWrapperType = commands::kExpireLeases.type;

// Release 0.1.0 would stop at these types, so format version 1 puts them in a WrappedCommand.
constexpr std::array kWrappedTypes{commands::kChangeHistory.type, commands::kClaimAttachment.type,
                                   commands::kReleaseSources.type, commands::kRetainSources.type,
                                   commands::kSetClients.type};

bool is_proposed_while_halted(uint8_t type) {
  using namespace commands;
  constexpr std::array kTypes{kCloseSession.type, kConfirmUnpins.type, kDropUnusedRanges.type,
                              kExpireLeases.type, kMarkMissing.type};
  return std::ranges::count(kTypes, type) != 0;
}

std::string encode_entry(uint8_t type, const google::protobuf::MessageLite& request,
                         FormatVersion version) {
  std::string command{static_cast<char>(version), static_cast<char>(type)};
  request.AppendToString(&command);
  return command;
}

std::string encode_error(const Error& error) {
  return static_cast<char>(error.code) + error.message;
}

// A repeated request must get the redirect of the first, wherever its volumes are by then.
std::string encode_redirect(const Error& error, FormatVersion version) {
  return version < kFormatVersion5 ? encode_error(error)
                                   : encode_error(error) + kRedirectSeparator + error.detail;
}

template <typename Response>
std::string encode_result(const Result<Response>& response) {
  if (!response) {
    return encode_error(response.error());
  }
  std::string result(1, '\0');
  response->AppendToString(&result);
  return result;
}

// A step of the cluster group's operation must never expire, so its `operation` orders it instead.
template <typename Request>
uint64_t find_request_index(const Request& request) {
  if constexpr (requires { request.request_index(); }) {
    return request.request_index();
  } else if constexpr (requires { request.request_id(); } && !requires { request.operation(); }) {
    return get_request_index(request.request_id());
  } else {
    return 0;
  }
}

// Format version 1 wraps its changes, and does not advance the position for every command.
std::optional<proto::ChangeHistoryRequest> parse_history_change(std::string_view command) {
  proto::ChangeHistoryRequest change;
  if (static_cast<uint8_t>(command.at(0)) < kFormatVersion2) {
    return std::nullopt;
  }
  if (command.at(1) == commands::kChangeHistory.type &&
      !parse_message(to_bytes(command.substr(kCommandHeaderSize)), change)) {
    return std::nullopt;
  }
  return change;
}

}  // namespace

ShardStateMachine::ShardStateMachine(ShardId shard, TimeSource read_clock)
    : state_(shard), read_clock_(read_clock) {
  std::apply([this](auto... command) { (add_handler(command), ...); }, commands::kAllCommands);
  handlers_[commands::kVersion1CommitType] = [this](std::string_view body) {
    const auto request = parse_message<proto::CommitRequest>(to_bytes(body));
    return request ? apply_commit(encode_commit(*request)) : encode_error(request.error());
  };
  CALDERA_ASSERT(handlers_[kCommitCommandType] == nullptr);
}

template <typename Request, typename Response>
void ShardStateMachine::add_handler(commands::Command<Request, Response> command) {
  CALDERA_ASSERT(handlers_[command.type] == nullptr);
  // Parsing into the same message each time reuses its memory.
  handlers_[command.type] = [this, command, request = Request()](std::string_view body) mutable {
    if (const Status status = parse_message(to_bytes(body), request); !status) {
      return encode_error(status.error());
    }
    state_.request_index =
        state_.format_version >= kFormatVersion3 ? find_request_index(request) : 0;
    const ScopeExit reset_request_index([this] { state_.request_index = 0; });
    const auto apply_command = [&] {
      const Status status = check_volumes_present(state_, request);
      return status ? encode_result(command.apply(state_, request))
                    : encode_redirect(status.error(), state_.format_version);
    };
    if constexpr (requires { request.request_id(); }) {
      if (!request.request_id().empty()) {
        auto result = apply_once(state_, command.type, request.request_id(), apply_command);
        return result ? *std::move(result) : encode_error(result.error());
      }
    }
    return apply_command();
  };
}

void ShardStateMachine::enable_invariant_checks() { checks_invariants = true; }

void ShardStateMachine::assert_invariants_if_due() {
  if (!checks_invariants) {
    return;
  }
  const uint64_t item_count =
      state_.maps.size() + state_.tail_entry_count + state_.references.get_chunk_count();
  if (++unchecked_command_count_ * kCheckedItemsPerCommand >= item_count) {
    unchecked_command_count_ = 0;
    if (const Status status = check_invariants(state_); !status) {
      fail_assertion(status.error().message.c_str(), std::source_location::current());
    }
  }
}

std::string ShardStateMachine::apply(uint64_t index, std::string_view command) {
  // A replica stops before it stores a command of a newer release.
  CALDERA_ASSERT(get_command_version(command) <= kNewestFormatVersion);
  const ScopeExit check_state([this] { assert_invariants_if_due(); });
  state_.applied_index = index;
  if (state_.format_version < kFormatVersion2 && is_proposed_while_halted(command[1])) {
    state_.history.skip_index(index);
  } else {
    state_.history.advance_to_index(index);
  }
  if (command[1] == kWrapperType) {
    const auto wrapper = parse_message<proto::shard_log::WrappedCommand>(
        to_bytes(command.substr(kCommandHeaderSize)));
    if (wrapper && !wrapper->command().empty()) {
      return call_handler(wrapper->command());
    }
  }
  return call_handler(command);
}

std::string ShardStateMachine::call_handler(std::string_view command) {
  if (command[1] == kCommitCommandType) {
    return apply_commit(command);
  }
  Handler& handler = handlers_[static_cast<uint8_t>(command.at(1))];
  CALDERA_ASSERT(handler != nullptr);
  return handler(command.substr(kCommandHeaderSize));
}

std::string ShardStateMachine::apply_commit(std::string_view command) {
  state_.apply_time = read_clock_();
  std::string result(1, '\0');
  const Result<CommitView> commit = CommitView::parse(to_bytes(command));
  const Status status =
      commit ? commands::commit_entries(state_, *commit, result) : std::unexpected(commit.error());
  if (!status) {
    return encode_error(status.error());
  }
  return result;
}

std::unique_ptr<raft::Checkpoint> ShardStateMachine::capture_checkpoint() {
  return make_checkpoint_writer(state_);
}

std::unique_ptr<raft::CheckpointRestorer> ShardStateMachine::begin_restore() {
  restore_time_ = read_clock_();
  return make_checkpoint_restorer(state_);
}

FormatVersion ShardStateMachine::get_command_version(std::string_view command) const {
  CALDERA_ASSERT(command.size() >= kCommandHeaderSize);
  return static_cast<uint8_t>(command[0]);
}

raft::ConfirmedIndexes ShardStateMachine::predict_confirmed_indexes(
    std::span<const raft::LoggedCommand> unapplied_commands) const {
  return state_.history.predict_confirmed_indexes(unapplied_commands, parse_history_change);
}

std::string encode_command(uint8_t type, const google::protobuf::MessageLite& request,
                           FormatVersion version) {
  std::string command = encode_entry(type, request, version);
  if (version >= kFormatVersion2 || std::ranges::count(kWrappedTypes, type) == 0) {
    return command;
  }
  proto::shard_log::WrappedCommand wrapper;
  wrapper.set_command(std::move(command));
  return encode_entry(kWrapperType, wrapper, version);
}

Result<ByteSpan> get_result_body(std::string_view result) {
  CALDERA_ASSERT(!result.empty());
  const std::string_view body = result.substr(1);
  if (result[0] != '\0') {
    const auto code = static_cast<ErrorCode>(result[0]);
    const size_t end = code == kVolumeMoved ? body.find(kRedirectSeparator) : body.npos;
    return std::unexpected(Error{code, std::string(body.substr(0, end)),
                                 std::string(end == body.npos ? "" : body.substr(end + 1))});
  }
  return to_bytes(body);
}

Status decode_result(std::string_view result, google::protobuf::MessageLite& response) {
  ASSIGN_OR_RETURN(const ByteSpan body, get_result_body(result));
  CALDERA_ASSERT(parse_message(body, response));
  return {};
}

}  // namespace caldera
