// Starts generations, and fences earlier ones.
#include "base/log.h"
#include "raft/hosted_group.h"

namespace caldera::raft {

Task<Status> HostedGroup::start_generation(GenerationStart start) {
  if (start.generation <= get_known_generation() || start.generation > kMaxGeneration) {
    co_return make_error(ErrorCode::kConflict, "generation {} of group {} is not between {} and {}",
                         start.generation, id_, get_known_generation() + 1, kMaxGeneration);
  }
  if (const std::optional<Error>& damage = context_.store.get_damage()) {
    co_return std::unexpected(*damage);
  }
  if (is_installing()) {
    co_return make_error(ErrorCode::kBusy, "group {} is installing a checkpoint", id_);
  }
  generation_start_ = std::move(start);
  installation_ = {};
  context_.store.request_checkpoint();
  co_return co_await installation_.wait();
}

// An uncommitted entry here may have been committed, and acknowledged, by the lost replicas.
void HostedGroup::install_generation(GenerationStart start) {
  const std::vector<Entry> entries = replica_.get_state().log.get_entries(applied_index_ + 1);
  log_warning("raft_generation_started", {{"group", id_},
                                          {"generation", start.generation},
                                          {"last_index", applied_index_ + entries.size()},
                                          {"is_restore", start.restorer != nullptr}});
  replica_.start_generation(get_first_index(start.generation), get_time());
  update_leadership();
  is_suspended_ = true;
  if (start.restorer == nullptr) {
    for (const Entry& entry : entries) {
      ++applied_index_;
      if (entry.get_type() == EntryType::kCommand) {
        state_machine_.apply(applied_index_, entry.get_data());
      }
    }
  } else if (Status status = start.restorer->finish(); !status) {
    context_.store.fail(std::move(status).error());
  }
  applied_index_ = get_first_index(start.generation);
  state_machine_.apply(applied_index_, start.command);
  context_.store.raise_format_version(state_machine_.get_format_version());
}

uint32_t HostedGroup::get_known_generation() const {
  return std::max(announced_generation_, get_generation(replica_.get_state().log.get_last_index()));
}

// A replica of an earlier generation may answer, and so catch up, but nothing else.
bool HostedGroup::admit_generation(const Message& message) {
  if (message.header.generation > get_known_generation()) {
    announced_generation_ = message.header.generation;
    replica_.accept_new_generation();
  }
  return message.header.generation == get_known_generation() ||
         message.has_body<AppendResponse, VoteResponse, StaleTerm>();
}

}  // namespace caldera::raft
