#include "gateway/writer_arbiter.h"

#include <algorithm>

#include "base/log.h"

namespace caldera {

void WriterArbiter::add_connection(Connection& connection) {
  connection.serial = ++last_serial_;
  connections_.push_back(connection);
}

bool WriterArbiter::has_connected_writer() const {
  return std::ranges::any_of(connections_, [&](const Connection& connection) {
    return connection.has_written && connection.serial >= writer_serial_;
  });
}

Task<Status> WriterArbiter::elect_writer(Connection& connection) {
  if (!connection.claim && connection.client != volume_.get_writing_client()) {
    claims_.spawn(claim_attachment(connection.client, connection.claim.emplace()));
  }
  if (connection.claim) {
    CO_RETURN_IF_ERROR(co_await connection.claim->wait());
  }
  if (connection.client != volume_.get_writing_client()) {
    co_return make_error(ErrorCode::kPermissionDenied, "client {} has been displaced",
                         connection.client);
  }
  if (connection.serial < writer_serial_) {
    // This may be the destination of a live migration whose source has reconnected.
    const bool must_reconnect = !connection.has_written && may_writer_have_reconnected_;
    co_return make_error(must_reconnect ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                         "a newer connection has written the volume");
  }
  if (!is_writer(connection)) {
    connection.has_written = true;
    writer_serial_ = connection.serial;
    ++term_;
    // Besides the writer and the connection that it overtakes, there must be one that it replaced.
    may_writer_have_reconnected_ =
        !volume_.is_first_holder() || last_serial_ - disconnect_count_ > 2;
  }
  co_return Status();
}

Task<> WriterArbiter::claim_attachment(ClientId client, Future<Status> result) {
  const Semaphore::Permit lock = co_await claim_lock_.acquire();
  if (client == volume_.get_writing_client()) {
    result.set_value({});
    co_return;
  }
  // A later client that has not written may be the destination of a live migration.
  std::set<ClientId> earlier_clients;
  for (const Connection& connection : connections_) {
    if (connection.client < client) {
      earlier_clients.insert(connection.client);
    }
  }
  Status status = co_await volume_.claim_attachment(client, std::move(earlier_clients));
  if (status) {
    writer_serial_ = 0;
    log_info("writer changed",
             {{"name", volume_.get_description().name(), LogField::kQuoted}, {"client", client}});
  } else {
    log_info("writer refused", {{"name", volume_.get_description().name(), LogField::kQuoted},
                                {"error", status.error()}});
  }
  result.set_value(std::move(status));
}

}  // namespace caldera
