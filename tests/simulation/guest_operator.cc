#include "simulation/guest_operator.h"

#include "management/attachments.h"
#include "simulation/nbd_requests.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

constexpr uint32_t kCellCount = Guest::kBlockCount * kCellsPerBlock;
constexpr Duration kMaxStepDelay = 500ms;
constexpr Duration kMaxSilence = 20s;  // Above the timeouts of leases and sessions.
constexpr Duration kDirectCloseTimeout = 3s;

}  // namespace

GuestOperator::GuestOperator(WorkloadContext& context, std::string volume)
    : context_(context), volume_(std::move(volume)), model_(CellValues(kCellCount, kZeros)) {
  const std::string& group = context.cluster.get_configuration().gateway.group.name;
  const NodeList gateways = context.cluster.get_nodes(NodeRole::kGateway);
  gateway_ = group.empty() ? draw_element(context.random, gateways)->get_name() : group;
}

void GuestOperator::start() {
  operations_.spawn([](GuestOperator& self) -> Task<> {
    self.context_.report.expect_success(co_await self.run_operations(), self.volume_);
  }(*this));
}

Task<Status> GuestOperator::delete_volume() {
  const Semaphore::Permit permit = co_await attach_lock_.acquire();
  operations_.cancel_all();
  delayed_requests_.cancel_all();
  owner_ = nullptr;
  const management::Context context = context_.cluster.make_context();
  CO_RETURN_IF_ERROR(co_await management::detach_volumes(context, {volume_}));
  co_return co_await management::delete_volumes(context, {volume_});
}

Task<Status> GuestOperator::run_operations() {
  {
    const Semaphore::Permit permit = co_await attach_lock_.acquire();
    CO_RETURN_IF_ERROR(co_await management::create_volumes(context_.cluster.make_context(),
                                                           {volume_}, get_cell_offset(kCellCount)));
  }
  CO_ASSIGN_OR_RETURN(nbd::Uri uri, co_await attach_client());
  owner_ = create_guest(std::move(uri), /*is_direct=*/false);
  owner_->permit_writes();
  owner_->start_requests();
  TaskScope mover;
  mover.spawn(move_volume_periodically());
  while (!is_stopping_) {
    if (!has_client_list_) {
      CO_ASSIGN_OR_RETURN(const auto volume, co_await load_volume_info());
      has_client_list_ = !volume.clients.empty();
    }
    CO_RETURN_IF_ERROR(
        co_await (has_client_list_ ? run_random_operation() : run_legacy_operation()));
  }
  co_await owner_->wait_for_write();
  co_await owner_->drain_requests();
  co_await owner_->send_read();
  co_return Status();
}

Task<Status> GuestOperator::run_random_operation() {
  const auto operation = draw_one_of(
      context_.random,
      {&GuestOperator::start_duplicate, &GuestOperator::cancel_migration,
       &GuestOperator::migrate_owner, &GuestOperator::migrate_owner,
       owner_->is_direct() ? &GuestOperator::restart_direct_owner : &GuestOperator::kill_owner,
       &GuestOperator::hand_over_ownership, &GuestOperator::revoke_owner});
  return (this->*operation)();
}

// Before format version 4, the shard stores only the owner's client, and a former one is displaced.
Task<Status> GuestOperator::run_legacy_operation() {
  const nbd::Uri former_uri = owner_->get_uri();
  CO_RETURN_IF_ERROR(co_await (context_.random.draw_bool(0.7) ? migrate_owner() : kill_owner()));
  record_operation("displaced_start");
  const GuestPointer guest = create_guest(former_uri, /*is_direct=*/false);
  guest->require_fencing();
  guest->start_requests();
  co_await guest->wait_for_write();
  co_await guest->close();
  co_return Status();
}

// The owner may be silent and disconnected while the duplicate waits, like a resumed source.
Task<Status> GuestOperator::start_duplicate() {
  record_operation("duplicate_start");
  CO_ASSIGN_OR_RETURN(GuestPointer duplicate, co_await connect_guest(true));
  const bool is_owner_silent = context_.random.draw_bool(0.6);
  if (is_owner_silent) {
    co_await owner_->drain_requests();
  } else {
    duplicate->permit_fencing();
  }
  duplicate->start_requests();
  if (is_owner_silent) {
    if (context_.random.draw_bool(0.5)) {
      owner_->drop_connection();
    }
    co_await sleep_for_random_duration(kMaxSilence);
    duplicate->permit_fencing();
    owner_->start_requests();
  }
  co_await duplicate->wait_for_write();
  co_await duplicate->send_read();
  co_await close_guest(std::move(duplicate));
  co_return Status();
}

// The destination exits, possibly with a write that waits, and the source resumes.
Task<Status> GuestOperator::cancel_migration() {
  record_operation("cancelled_migration");
  CO_ASSIGN_OR_RETURN(GuestPointer destination, co_await connect_guest(true));
  co_await owner_->drain_requests();
  if (context_.random.draw_bool(0.7)) {
    destination->start_requests();
    co_await sleep_for_random_duration(kMaxStepDelay);
  }
  destination->abort_requests();
  destination->permit_fencing();
  owner_->start_requests();
  co_await sleep_for_random_duration(kMaxStepDelay);
  if (!destination->is_direct()) {
    co_await close_guest(std::move(destination));
  }
  co_return Status();
}

Task<Status> GuestOperator::migrate_owner() {
  record_operation("migration");
  CO_ASSIGN_OR_RETURN(GuestPointer destination, co_await connect_guest(true));
  co_await owner_->drain_requests();
  if (!has_client_list_) {  // A restarted gateway lets it take over from a disconnected source.
    owner_->permit_fencing();
    destination->permit_writes();
  }
  const bool starts_before_close = context_.random.draw_bool(0.7);
  if (starts_before_close) {
    destination->start_requests();
    co_await sleep_for_random_duration(kMaxStepDelay);
  }
  destination->permit_writes();
  co_await owner_->close();
  if (!starts_before_close) {
    destination->start_requests();
  }
  bool is_source_reusable = has_client_list_;
  if (owner_->is_direct()) {
    CO_ASSIGN_OR_RETURN(const bool is_handed_over, co_await hand_over_after_timeout(*destination));
    record_operation(is_handed_over ? "lost_disconnect" : "release_by_disconnect");
    is_source_reusable = !is_handed_over;
  }
  const GuestPointer source = co_await replace_owner(std::move(destination));
  if (is_source_reusable && source->get_uri().export_name != owner_->get_uri().export_name) {
    unused_uris_.push_back(source->get_uri());
  }
  co_return Status();
}

// The owner's last writes may arrive after its successor has begun to wait.
Task<Status> GuestOperator::kill_owner() {
  record_operation("kill");
  CO_ASSIGN_OR_RETURN(GuestPointer successor, co_await connect_guest(true));
  co_await sleep_for_random_duration(kMaxStepDelay);
  owner_->abort_requests();
  if (!has_client_list_) {
    owner_->permit_fencing();
    successor->permit_writes();
  }
  successor->start_requests();
  co_await sleep_for_random_duration(kMaxStepDelay);
  successor->permit_writes();
  co_await owner_->close();
  co_await replace_owner(std::move(successor));
  co_return Status();
}

// The owner sends no DISC. Its own URI must work, and so must a new one after the gateway has seen
// the close.
Task<Status> GuestOperator::restart_direct_owner() {
  record_operation("direct_crash");
  co_await sleep_for_random_duration(kMaxStepDelay);
  owner_->abort_requests();
  co_await sleep_for_random_duration(kMaxStepDelay);
  CO_ASSIGN_OR_RETURN(const auto volume, co_await load_volume_info());
  const bool is_new_client =
      std::ranges::any_of(volume.clients, &management::ClientInfo::is_disconnected) &&
      context_.random.draw_bool(0.7);
  nbd::Uri uri = owner_->get_uri();
  if (is_new_client) {
    CO_ASSIGN_OR_RETURN(uri, co_await attach_client());
  }
  GuestPointer successor =
      create_guest(std::move(uri), !is_new_client || context_.random.draw_bool(0.5));
  successor->permit_writes();
  successor->start_requests();
  if (is_new_client) {
    CO_ASSIGN_OR_RETURN(const bool is_handed_over, co_await hand_over_after_timeout(*successor));
    record_operation(is_handed_over ? "late_reconnection" : "takeover_by_new_client");
  }
  co_await replace_owner(std::move(successor));
  co_return Status();
}

// The owner is running, or is a migration's source that resumes afterwards.
Task<Status> GuestOperator::hand_over_ownership() {
  record_operation("handover");
  CO_ASSIGN_OR_RETURN(GuestPointer successor, co_await connect_guest(false));
  const bool is_migration = context_.random.draw_bool(0.5);
  if (is_migration) {
    co_await owner_->drain_requests();
    successor->start_requests();
  }
  co_await sleep_for_random_duration(kMaxStepDelay);
  owner_->permit_fencing();
  successor->permit_writes();
  CO_RETURN_IF_ERROR(co_await hand_over_volume(*successor));
  owner_->require_fencing();
  (is_migration ? owner_ : successor)->start_requests();
  GuestPointer former_owner = co_await replace_owner(std::move(successor));
  co_await former_owner->wait_for_write();
  co_await former_owner->send_read();
  // With format version 4, the outcome for a relay's guest depends on the time of the finalization.
  const bool has_known_outcome =
      former_owner->is_direct() ||
      context_.cluster.get_configuration().metadata.cluster.initial_format_version !=
          kFormatVersion4;
  if (context_.random.draw_bool(0.5) && has_known_outcome) {
    co_return co_await reverse_handover(std::move(former_owner));
  }
  co_await close_guest(std::move(former_owner));
  co_return Status();
}

// The delayed copies of the writes that were refused must not be applied afterwards. A relay's
// guest stays fenced, and a new one of its client becomes the owner.
Task<Status> GuestOperator::reverse_handover(GuestPointer former_owner) {
  record_operation("reversed_handover");
  co_await former_owner->drain_requests();
  owner_->permit_fencing();
  CO_RETURN_IF_ERROR(co_await hand_over_volume(*former_owner));
  owner_->require_fencing();
  GuestPointer fenced_guest;
  if (former_owner->is_direct()) {
    former_owner->restore_ownership(++guest_count_);
  } else {
    fenced_guest = std::move(former_owner);
    fenced_guest->start_requests();
    co_await fenced_guest->wait_for_write();
    former_owner = create_guest(fenced_guest->get_uri(), /*is_direct=*/false);
    former_owner->permit_writes();
  }
  co_await sleep_for_random_duration(4 * kMaxStepDelay);
  former_owner->start_requests();
  co_await close_guest(co_await replace_owner(std::move(former_owner)));
  if (fenced_guest) {
    co_await close_guest(std::move(fenced_guest));
  }
  co_return Status();
}

Task<Status> GuestOperator::revoke_owner() {
  record_operation("revocation");
  CO_ASSIGN_OR_RETURN(GuestPointer successor, co_await connect_guest(false));
  if (!owner_->is_direct() &&
      !has_error(co_await revoke_client(*owner_, /*is_forced=*/false), ErrorCode::kConflict)) {
    co_return make_error(ErrorCode::kCorrupt, "revoking the owner did not require force");
  }
  co_await sleep_for_random_duration(kMaxStepDelay);
  owner_->permit_revocation();
  CO_RETURN_IF_ERROR(co_await revoke_client(*owner_, /*is_forced=*/true));
  owner_->require_revocation();
  co_await owner_->send_read();
  successor->permit_writes();
  successor->start_requests();
  const GuestPointer former_owner = co_await replace_owner(std::move(successor));
  co_await former_owner->wait_for_write();
  former_owner->drop_connection();
  co_await former_owner->send_read();
  co_return Status();
}

Task<> GuestOperator::move_volume_periodically() {
  const NodeList gateways = context_.cluster.get_nodes(NodeRole::kGateway);
  while (!is_stopping_) {
    co_await sleep_for(context_.random.draw_duration(0s, context_.options.max_operation_interval));
    const bool is_in_default_group =
        context_.cluster.get_configuration().gateway.group.name.empty();
    if (is_in_default_group && !has_client_list_) {
      continue;
    }
    const Status status =
        co_await management::move_volumes(context_.cluster.make_context(), {volume_},
                                          draw_element(context_.random, gateways)->get_name());
    // A default group refuses before the first open of format version 4, and for a direct owner.
    if (!status && !status.error().message.ends_with("is down") &&
        !(is_in_default_group && has_error(status, ErrorCode::kConflict))) {
      context_.report.expect_success(status, volume_ + ": move");
    }
  }
}

Task<Result<nbd::Uri>> GuestOperator::attach_client() {
  const Semaphore::Permit permit = co_await attach_lock_.acquire();
  CO_ASSIGN_OR_RETURN(
      const auto attachments,
      co_await management::attach_volumes(context_.cluster.make_context(), {volume_}, {gateway_}));
  if (!has_client_list_ &&
      context_.cluster.get_configuration().metadata.cluster.initial_format_version <
          kFormatVersion4) {
    first_direct_client_ = attachments.front().client + 1;
  }
  co_return nbd::parse_uri(attachments.front().uri);
}

GuestOperator::GuestPointer GuestOperator::create_guest(nbd::Uri uri, bool is_direct) {
  const VolumeModel::WriterRank rank = ++guest_count_;
  context_.report.record_event("guest created: rank={} client={} is_direct={}", rank,
                               parse_client_number(uri), is_direct);
  return std::make_unique<Guest>(context_, model_, delayed_requests_,
                                 Guest::Identity{std::move(uri), is_direct ? 0 : rank, rank});
}

Task<Result<GuestOperator::GuestPointer>> GuestOperator::connect_guest(bool may_share_client) {
  SeededRandom& random = context_.random;
  const bool is_direct = has_client_list_ && random.draw_bool(0.35);
  nbd::Uri uri;
  if (may_share_client && has_client_list_ && !is_direct && !owner_->is_direct() &&
      random.draw_bool(0.25)) {
    uri = owner_->get_uri();
  } else if (!unused_uris_.empty() && random.draw_bool(0.6) &&
             (!is_direct || parse_client_number(unused_uris_.back()) >= first_direct_client_)) {
    uri = std::move(unused_uris_.back());
    unused_uris_.pop_back();
  } else {
    CO_ASSIGN_OR_RETURN(uri, co_await attach_client());
  }
  GuestPointer guest = create_guest(std::move(uri), is_direct);
  co_await guest->send_read();
  // Until then, it could take over from a direct owner that has lost its connection.
  co_await owner_->wait_for_write();
  co_return guest;
}

Task<GuestOperator::GuestPointer> GuestOperator::replace_owner(GuestPointer successor) {
  co_await successor->wait_for_write();
  if (successor->has_written()) {
    owner_->require_fencing();
  }
  co_return std::exchange(owner_, std::move(successor));
}

Task<Result<bool>> GuestOperator::hand_over_after_timeout(Guest& successor) {
  TaskScope write;
  write.spawn(successor.wait_for_write());
  co_await write.wait_for_next(get_time() + kDirectCloseTimeout);
  if (write.empty()) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(co_await hand_over_volume(successor));
  co_return true;
}

// A direct client stays fenced, but a relay's next guest is a new instance.
Task<> GuestOperator::close_guest(GuestPointer guest) {
  co_await guest->close();
  if (!guest->is_direct() && guest->get_uri().export_name != owner_->get_uri().export_name) {
    unused_uris_.push_back(guest->get_uri());
  }
}

Task<Status> GuestOperator::hand_over_volume(const Guest& guest) {
  return management::hand_over_volume(context_.cluster.make_context(), volume_,
                                      parse_client_number(guest.get_uri()));
}

Task<Status> GuestOperator::revoke_client(const Guest& guest, bool is_forced) {
  return management::revoke_volume_client(context_.cluster.make_context(), volume_,
                                          parse_client_number(guest.get_uri()), is_forced);
}

Task<Result<management::VolumeInfo>> GuestOperator::load_volume_info() {
  return management::get_volume_info(context_.cluster.make_context(), volume_);
}

Task<> GuestOperator::sleep_for_random_duration(Duration max_duration) {
  co_await sleep_for(draw_log_uniform(context_.random, 100us, max_duration));
}

void GuestOperator::record_operation(std::string_view operation) {
  context_.report.record_event("guest operation: {} {}", operation, volume_);
  context_.report.increment_counter(fmt::format("guest.{}", operation));
}

}  // namespace caldera::simulation
