// Connects the commands and checkpoints of a shard to Raft. docs/formats/shard.md has the
// encodings.
#pragma once

#include <array>
#include <functional>

#include "metadata/shard/commands.h"
#include "raft/state_machine.h"

namespace caldera {

class ShardStateMachine final : public raft::StateMachine {
 public:
  using TimeSource = Instant (*)();

  explicit ShardStateMachine(ShardId shard, TimeSource read_clock = [] { return Instant(); });

  // Makes every machine of this process abort if a command violates check_invariants(). It is for
  // the simulation: in production, each check of a large state would stall the commits.
  static void enable_invariant_checks();

  const ShardState& get_state() const { return state_; }

  // Returns an upper bound for the time of the last applied commit to `map`.
  Instant get_last_commit_time(const MapState& map) const {
    return std::max(map.last_commit_time, restore_time_);
  }

  // `observer` may be nullptr.
  void set_observer(ShardObserver* observer) { state_.observer = observer; }

  std::string apply(uint64_t index, std::string_view command) override;
  std::unique_ptr<raft::Checkpoint> capture_checkpoint() override;
  std::unique_ptr<raft::CheckpointRestorer> begin_restore() override;
  FormatVersion get_format_version() const override { return state_.format_version; }
  FormatVersion get_command_version(std::string_view command) const override;
  uint64_t get_confirmed_index() const override {
    const bool has_had_volume = state_.last_identifier != 0;
    return has_had_volume ? state_.history.get_confirmed_index() : 0;
  }
  raft::ConfirmedIndexes predict_confirmed_indexes(
      std::span<const raft::LoggedCommand> unapplied_commands) const override;
  bool is_provisional() const override {
    const History& history = state_.history;
    return history.is_reconciling() || state_.applied_index == 0 ||
           (state_.last_identifier == 0 && history.needs_confirmation() &&
            history.get_confirmed_index() == 0);
  }

 private:
  using Handler = std::move_only_function<std::string(std::string_view)>;

  template <typename Request, typename Response>
  void add_handler(commands::Command<Request, Response> command);
  void assert_invariants_if_due();
  std::string call_handler(std::string_view command);
  std::string apply_commit(std::string_view command);

  ShardState state_;
  TimeSource read_clock_;
  Instant restore_time_ = read_clock_();
  uint64_t unchecked_command_count_ = 0;
  std::array<Handler, 256> handlers_;  // By command type.
};

// Returns the log entry that applies the command `type` to `request`.
std::string encode_command(uint8_t type, const google::protobuf::MessageLite& request,
                           FormatVersion version = kFormatVersion1);

// Both take a result of ShardStateMachine::apply(), and return its error if it has one.
Result<ByteSpan> get_result_body(std::string_view result);
Status decode_result(std::string_view result, google::protobuf::MessageLite& response);

}  // namespace caldera
