// The methods of Volume for its copy of the attachment's clients and Ownership.
#include <algorithm>

#include "base/log.h"
#include "gateway/epoch_confirmation.h"
#include "gateway/volume.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

template <typename Request>
Task<Result<proto::Empty>> call_under_lease(AttachmentLease& lease,
                                            rpc::Method<Request, proto::Empty> method,
                                            Request request) {
  request.mutable_lease()->set_attachment(lease.attachment.value);
  request.mutable_lease()->set_epoch(lease.epoch.value);
  co_return co_await lease.session->get_session().call(method, request,
                                                       {.hedge_delay = kDataPathHedgeDelay});
}

void log_transition(const std::string& name, const Ownership& previous, const Ownership& next) {
  const auto log_instance = [&](std::string_view message, ClientInstance instance) {
    log_info(message, {{"name", name, LogField::kQuoted}, {"client", instance.client}});
  };
  if (next.owner && next.owner != previous.owner) {
    log_instance("ownership acquired", *next.owner);
  } else if (previous.owner && !next.owner) {
    log_instance("ownership released", *previous.owner);
  }
  if (next.is_contested && !previous.is_contested) {
    log_warning("several guests could succeed the owner, so writes wait for a handover",
                {{"name", name, LogField::kQuoted}});
  }
  if (next.waiters.size() > previous.waiters.size()) {
    log_instance("write waits for the owner", next.waiters.back());
  }
  for (const ClientInstance instance : next.fenced) {
    if (!previous.fenced.contains(instance)) {
      log_instance("client fenced", instance);
    }
  }
}

}  // namespace

bool Volume::is_read_only(ClientId client) const {
  return description_.has_snapshot_version() ||
         std::ranges::binary_search(description_.read_only_clients(), client.value);
}

Status Volume::check_not_revoked(ClientId client) const {
  if (has_client_list() && !std::ranges::binary_search(description_.clients(), client.value)) {
    return make_error(ErrorCode::kFenced, "client {} has been revoked", client);
  }
  return {};
}

Status Volume::check_not_fenced(ClientInstance instance) const {
  if (ownership_.fenced.contains(instance) ||
      (instance.id == Ownership::kInheritedGuestId &&
       ownership_.fenced.contains({instance.client})) ||
      is_client_displaced(description_.displaced_clients(), instance.client)) {
    return make_error(ErrorCode::kFenced, "client {} has been fenced", instance.client);
  }
  return check_not_revoked(instance.client);
}

Task<Status> Volume::update_ownership(OwnershipTransition transition) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<AttachmentLease> lease, co_await wait_for_lease());
    const Ownership previous = ownership_;
    Ownership next = previous;
    transition(next);
    if (description_.has_guest_registry()) {
      next.select_successor(previous.owner.has_value());
    }
    if (next == previous && !must_store_ownership()) {
      // A handover or another holder may have replaced `previous` without this gateway's knowledge.
      const EpochConfirmation confirmation(*this);
      co_await confirmation.wait_until_finished();
      if (confirmation.has_succeeded()) {
        co_return Status();
      }
      continue;
    }
    CALDERA_ASSERT(next.is_valid());
    const bool is_stored = has_client_list();
    next.revision += is_stored ? 1 : 0;
    const Status status = co_await store_ownership(*lease, next);
    if (has_error(status, ErrorCode::kPermissionDenied)) {
      co_return status;
    }
    if (!status) {
      lease->end();  // The outcome is unknown, and the next lease shows it.
    } else if (lease == lease_ && next.revision >= ownership_.revision) {
      log_transition(description_.name(), previous, next);
      ownership_ = std::move(next);
      is_ownership_stored_ = is_stored;
      notify_ownership_waiters();
      co_return Status();
    }
  }
}

// Before format version 4, the shard stores only the owner's client, and displaces the last one.
Task<Status> Volume::store_ownership(AttachmentLease& lease, const Ownership& ownership) {
  if (has_client_list()) {
    proto::StoreOwnershipRequest request;
    *request.mutable_ownership() = to_proto(ownership);
    CO_RETURN_IF_ERROR(co_await call_under_lease(lease, methods::kStoreOwnership, request));
  } else if (ownership.owner && ownership.owner->client != get_legacy_writer()) {
    proto::ClaimAttachmentRequest request;
    request.set_client(ownership.owner->client.value);
    CO_RETURN_IF_ERROR(co_await call_under_lease(lease, methods::kClaimAttachment, request));
    CO_RETURN_IF_ERROR(co_await refresh_description());
  }
  co_return Status();
}

std::optional<ClientId> Volume::get_legacy_writer() const {
  return description_.has_writing_client() ? std::optional(ClientId(description_.writing_client()))
                                           : std::nullopt;
}

void Volume::set_description(proto::OpenAttachmentResponse description) {
  description_ = std::move(description);
  if (description_.ownership().revision() > ownership_.revision) {
    ownership_ = from_proto(description_.ownership());
    is_ownership_stored_ = true;
    notify_ownership_waiters();
  } else if (finished_open_count_ == 0) {
    ownership_ = Ownership::from_legacy_writer(get_legacy_writer());
  }
}

void Volume::notify_ownership_waiters() {
  ++ownership_notification_count_;
  ownership_waiters_.notify_all();
}

Task<> Volume::wait_for_ownership_notification(uint64_t known_count) {
  while (ownership_notification_count_ == known_count) {
    co_await ownership_waiters_.wait();
  }
}

}  // namespace caldera
