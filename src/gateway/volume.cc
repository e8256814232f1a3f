#include "gateway/volume.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/holder_methods.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr Backoff kOpenBackoff{2ms, 100ms};
constexpr size_t kHolderTokenSize = 16;
constexpr uint64_t kMaxZeroCheckBlockCount = 8192;

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kBusy || error.code == ErrorCode::kSessionClosed;
}

Task<> store_and_notify(Task<Status> task, std::optional<Status>& status, WaitQueue& waiters) {
  status = co_await std::move(task);
  waiters.notify_all();
}

}  // namespace

Volume::Volume(ExportName export_name, Random& random)
    : export_name_(std::move(export_name)), holder_token_(kHolderTokenSize, 0) {
  random.generate_secret(std::as_writable_bytes(std::span(holder_token_)));
}

Task<> Volume::run(const VolumeContext& context, std::function<bool()> is_in_use,
                   std::function<void()> handle_open) {
  context_ = &context;
  co_await yield_to_ready_tasks();  // The first open then also serves refresh_description().
  Instant last_use_time = get_time();
  while (!failure_) {
    if (!lease_ || lease_->is_ended || finished_open_count_ < required_open_count_) {
      const uint64_t open_count = ++started_open_count_;
      Task<Status> open = opened_epoch_ == Epoch() ? open_first_lease() : open_lease();
      if (Status status = co_await std::move(open)) {
        finished_open_count_ = open_count;
        handle_open();
      } else if (location_.follow_redirect(status.error())) {
        if (lease_) {
          lease_->end();
        }
      } else if (is_transient(status.error())) {
        co_await sleep_for(kOpenBackoff.get_delay(open_count - finished_open_count_));
      } else {
        failure_ = std::move(status.error());
      }
      state_changed_->notify_all();
      continue;
    }
    co_await state_changed_->wait_for(context_->options.idle_volume_timeout / 2);
    const auto format_version = context_->maps.io.cluster.get_format_version();
    if ((!has_client_list() && format_version >= kFormatVersion4) ||
        (!description_.has_guest_registry() && format_version >= kFormatVersion5)) {
      required_open_count_ = started_open_count_ + 1;
    }
    if (is_in_use()) {
      last_use_time = get_time();
    } else if (get_time() - last_use_time >= context_->options.idle_volume_timeout) {
      failure_ = Error{ErrorCode::kFenced, "the volume was idle, and has been closed"};
    }
  }
  if (lease_) {
    log_info("volume closed",
             {{"name", description_.name(), LogField::kQuoted}, {"error", *failure_}});
    release_lease();
  }
  state_changed_->notify_all();
  notify_ownership_waiters();
}

void Volume::release_lease() {
  lease_->end();
  lease_->session->start_release(lease_->attachment, lease_->epoch);
  known_version_ = lease_->known_version;
  lease_ = nullptr;
}

Task<Result<proto::OpenAttachmentResponse>> Volume::refresh_description() {
  const uint64_t required_count = required_open_count_ = started_open_count_ + 1;
  state_changed_->notify_all();
  while (!failure_ && finished_open_count_ < required_count) {
    co_await state_changed_->wait();
  }
  if (failure_) {
    co_return std::unexpected(*failure_);
  }
  co_return description_;
}

Task<Result<proto::OpenAttachmentResponse>> Volume::refresh_description(ExportName name) {
  TaskScope search;
  search.spawn(locate_attachment(std::move(name)));
  co_return co_await refresh_description();
}

// Follows the redirects from the shard of `name` with a query that changes nothing.
Task<> Volume::locate_attachment(ExportName name) {
  AttachmentLocation location(name);
  proto::HolderRequest request;
  request.mutable_sender()->set_secret(name.secret);
  while (opened_epoch_ == Epoch() && location.get_shard() != get_shard()) {
    request.mutable_sender()->set_attachment(location.get_attachment().value);
    const auto response = co_await context_->maps.io.cluster.call_shard(
        location.get_shard(), methods::kCheckHolder, request);
    if (response) {
      alternative_location_ = location;
      state_changed_->notify_all();
    }
    if (response || !location.follow_redirect(response.error())) {
      break;
    }
  }
}

// As open_lease(). Until the shard answers, `alternative_location_` ends it with kBusy.
Task<Status> Volume::open_first_lease() {
  std::optional<Status> status;
  TaskScope open;
  open.spawn(store_and_notify(open_lease(), status, *state_changed_));
  while (!status) {
    if (const auto location = std::exchange(alternative_location_, std::nullopt);
        location && location->get_shard() != get_shard() && opened_epoch_ == Epoch()) {
      location_ = *location;
      co_return make_error(ErrorCode::kBusy, "the attachment is in shard {}", get_shard());
    }
    co_await state_changed_->wait();
  }
  co_return *std::move(status);
}

bool Volume::is_readable() const { return !failure_ && lease_ && !lease_->is_ended; }

bool Volume::has_read_lease() const {
  return is_readable() && lease_->session->get_session().has_lease();
}

Task<Result<BufferChain>> Volume::read_blocks(uint64_t first_block, uint64_t end_block) {
  return read_view(&MapView::read_blocks, first_block, end_block);
}

Task<Result<LocationList>> Volume::find_locations(uint64_t first_block, uint64_t end_block) {
  return read_view(&MapView::find_locations, first_block, end_block);
}

Task<bool> Volume::is_known_zero(uint64_t first_block, uint64_t end_block) {
  if (end_block - first_block > kMaxZeroCheckBlockCount) {
    co_return false;
  }
  const Result<LocationList> locations = co_await find_locations(first_block, end_block);
  co_return locations&& std::ranges::all_of(
      *locations, [](const Location& location) { return location.entry.kind == EntryKind::kZero; });
}

// Opens the attachment again, which only refreshes the description while the lease is current.
Task<Status> Volume::open_lease() {
  if (lease_ && lease_->is_ended) {
    co_await lease_->session->release_lease(lease_->attachment, lease_->epoch);
    if (lease_->handover.is_started) {
      const std::shared_ptr<MapView> view = co_await wait_for_handover(*lease_, *state_changed_);
      buffered_items_ = view->get_tail().take_buffered_items();
    }
  }
  CO_ASSIGN_OR_RETURN(const auto session, co_await context_->sessions.get_session(get_shard()));
  proto::OpenAttachmentRequest request;
  request.set_attachment(location_.get_attachment().value);
  request.set_secret(export_name_.secret);
  request.set_gateway(context_->options.name);
  request.set_group(context_->options.group.name);
  request.set_nbd_address(context_->options.group.member_address);
  request.set_holder_token(holder_token_);
  request.set_is_resume(finished_open_count_ > 0);
  request.set_last_epoch(opened_epoch_.value);
  // The identifier of another shard's map would make this shard halt.
  if (!lease_ || lease_->session->get_session().get_shard() == get_shard()) {
    *request.mutable_known_version() = get_known_version();
  }
  CO_ASSIGN_OR_RETURN(auto opened, co_await session->open_attachment(request, state_changed_));
  opened_epoch_ = Epoch(opened.description.epoch());
  limiter_.set_limits(opened.description.limits());
  if (lease_ && lease_->session == session && lease_->epoch == opened.lease->epoch) {
    set_description(std::move(opened.description));
    co_return Status();
  }
  if (lease_) {
    lease_->end();
  }
  if (Status status = co_await load_view(*opened.lease, opened.description); !status) {
    // A move drops a map without entries, and the next open shows whether that happened.
    if (opened.lease->is_ended || has_error(status, ErrorCode::kNotFound)) {
      co_return make_error(ErrorCode::kBusy, "the lease ended while its map was loading");
    }
    session->start_release(opened.lease->attachment, opened.lease->epoch);
    co_return status;
  }
  if (lease_) {
    lease_->final_version = opened.lease->sent_version;
    opened.lease->handover.delay = lease_->handover.delay;
  } else if (!request.is_resume()) {
    is_first_holder_ = opened.description.is_first_lease();
    write_records_.add_encoded_records(
        std::exchange(*opened.description.mutable_write_records(), {}));
  }
  lease_ = std::move(opened.lease);
  set_description(std::move(opened.description));
  log_info("volume opened",
           {{"name", description_.name(), LogField::kQuoted}, {"epoch", lease_->epoch}});
  co_return Status();
}

Task<Status> Volume::load_view(AttachmentLease& lease,
                               const proto::OpenAttachmentResponse& description) {
  const MapId map(description.map());
  if (description.has_snapshot_version()) {
    const MapReference snapshot{get_shard(), map, Version(description.snapshot_version())};
    CO_ASSIGN_OR_RETURN(lease.view, co_await MapView::load_snapshot(context_->maps, snapshot));
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(lease.view, co_await MapView::load_head(context_->maps, get_shard(), map));
  if (lease.view->get_epoch() != lease.epoch) {
    lease.end();
    co_return make_error(ErrorCode::kFenced, "epoch {} has been replaced", lease.epoch);
  }
  lease.known_version.set_map(map.value);
  lease.known_version.set_version(lease.view->get_tail().get_last_version().value);
  lease.view->get_tail().adopt_buffered_items(std::exchange(buffered_items_, {}));
  lease.sent_version = lease.view->get_tail().get_last_version();
  context_->write_path.get_destager().add_lease(lease.shared_from_this());
  co_return Status();
}

Task<Result<std::shared_ptr<AttachmentLease>>> Volume::wait_for_lease() {
  while (!failure_ && (!lease_ || lease_->is_ended)) {
    co_await state_changed_->wait();
  }
  if (failure_) {
    co_return std::unexpected(*failure_);
  }
  co_return lease_;
}

Task<> Volume::wait_for_view() {
  while (!failure_ && (!lease_ || (lease_->is_ended && !lease_->handover.view))) {
    co_await state_changed_->wait();
  }
}

template <typename T>
Task<Result<T>> Volume::read_view(Task<Result<T>> (MapView::*read)(uint64_t, uint64_t),
                                  uint64_t first_block, uint64_t end_block) {
  while (true) {
    co_await wait_for_view();
    if (const std::shared_ptr<AttachmentLease> released = lease_;
        released && released->handover.view) {
      const std::shared_ptr<MapView> view = released->handover.view;
      // After a failure, the next lease determines the error.
      if (Result<T> result = co_await (*view.*read)(first_block, end_block)) {
        if (co_await confirm_handover(*released)) {
          co_return result;
        }
      }
    }
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<AttachmentLease> lease, co_await wait_for_lease());
    Result<T> result = co_await (*lease->view.*read)(first_block, end_block);
    if (has_error(result, ErrorCode::kFenced)) {
      lease->end();
    } else if (!result) {
      // The error may only mean that the volume has been moved, or detached and deleted.
      const uint64_t number = lease->session->request_confirmation();
      while (!lease->is_ended && !lease->session->is_confirmation_finished(number)) {
        co_await lease->session->wait_for_confirmation();
      }
    }
    if (result || !lease->is_ended) {
      co_return result;
    }
  }
}

}  // namespace caldera
