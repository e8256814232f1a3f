#include "simulation/guest.h"

#include "simulation/nbd_requests.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

using Outcome = VolumeModel::Outcome;

// Resending overlapping writes could reorder them, so each queue writes its own blocks.
constexpr uint32_t kBlocksPerQueue = 2;
constexpr CellRange kAllCells{0, Guest::kBlockCount* kCellsPerBlock};
constexpr Duration kMinReplyTimeout = 4s;
constexpr Duration kMaxReplyTimeout = 32s;
constexpr Duration kMaxRequestDelay = 5s;

// Acts like a proxy that holds a request, and keeps its connection to the gateway open.
Task<> send_after_delay(std::shared_ptr<nbd::Client> connection, Task<Result<Buffer>> request,
                        Duration delay) {
  co_await sleep_for(delay);
  std::ignore = co_await run_until_deadline(std::move(request), get_time() + kMaxRequestDelay);
  connection->abort("the delayed request has ended");
}

}  // namespace

Guest::Guest(WorkloadContext& context, VolumeModel& model, TaskScope& delayed_requests,
             Identity identity)
    : context_(context),
      model_(model),
      delayed_requests_(delayed_requests),
      identity_(std::move(identity)),
      name_(fmt::format("{} guest {}", is_direct() ? "direct" : "relay", identity_.rank)),
      must_acquire_(!is_direct() && context.random.draw_bool(0.7)),
      connector_(context.network, identity_.uri, nullptr, /*selects_allocation_context=*/false,
                 nbd::KnownGateways()) {
  connection_dropper_.spawn(drop_connections_periodically());
}

void Guest::start_requests() {
  is_draining_ = false;
  for (uint32_t block = 0; block < kBlockCount; block += kBlocksPerQueue) {
    requests_.spawn(send_requests(block, kBlocksPerQueue));
  }
}

Task<> Guest::drain_requests() {
  is_draining_ = true;
  return requests_.join();
}

void Guest::abort_requests() {
  requests_.cancel_all();
  drop_connection();
}

void Guest::drop_connection() {
  if (connection_) {
    std::exchange(connection_, nullptr)->abort("the guest has dropped the connection");
  }
}

Task<> Guest::close() {
  context_.report.record_event("guest closes: name={}", name_);
  connection_dropper_.cancel_all();
  if (!requests_.empty()) {
    abort_requests();
  }
  if (!is_direct()) {
    const auto reply = co_await call(nbd::Command::kReleaseOwnership, identity_.instance_id);
    if (!may_be_revoked_ || !has_error(reply, ErrorCode::kPermissionDenied)) {
      context_.report.expect_success(reply, name_ + ": release");
    }
  } else {
    // The read shows that the connection is alive.
    co_await send_read();
    if (const ConnectionPointer connection = connection_) {
      TaskScope request;
      request.spawn(connection->disconnect());
      co_await request.wait_for_next(get_time() + kMinReplyTimeout);
    }
  }
  drop_connection();
}

Task<> Guest::wait_for_write() {
  for (const VolumeModel::Time now = model_.advance_time(); last_answered_start_time_ < now;) {
    co_await write_answered_.wait();
  }
}

void Guest::permit_writes() {
  may_write_ = true;
  for (VolumeModel::Write* write : unanswered_writes_) {
    write->outcome = Outcome::kUnknown;
  }
}

void Guest::restore_ownership(VolumeModel::WriterRank rank) {
  identity_.rank = rank;
  may_be_fenced_ = false;
  permit_writes();
}

void Guest::require_fencing() {
  may_write_ = false;
  may_be_fenced_ = true;
  for (VolumeModel::Write* write : unanswered_writes_) {
    write->end_time = std::min(write->end_time, model_.advance_time());
  }
}

void Guest::require_revocation() {
  require_fencing();
  may_be_revoked_ = is_revoked_ = true;
}

Task<> Guest::send_requests(uint32_t first_block, uint32_t block_count) {
  SeededRandom& random = context_.random;
  while (!is_draining_) {
    if (random.draw_bool(0.4)) {
      co_await send_read();
    } else {
      const uint32_t begin = (first_block + random.draw_below(block_count)) * kCellsPerBlock;
      co_await send_write({begin, begin + kCellsPerBlock});
    }
    if (!is_draining_) {
      co_await sleep_for(draw_log_uniform(random, 100us, 500ms));
    }
  }
}

Task<> Guest::send_read() {
  Report& report = context_.report;
  const bool was_revoked = is_revoked_;
  const VolumeModel::Time start_time = model_.advance_time();
  const auto reply = co_await call(nbd::Command::kRead, 0, kAllCells.get_length());
  if (has_error(reply, ErrorCode::kPermissionDenied) && may_be_revoked_) {
    report.increment_counter("guest.read_refused");
  } else if (reply && was_revoked) {
    record_violation("a read succeeded after the revocation");
  } else if (!context_.is_explained_read_error(reply, kAllCells) &&
             report.expect_success(reply, name_ + ": read")) {
    const auto values = decode_cells(kAllCells, reply->get_bytes());
    if (report.expect_success(values, name_)) {
      report.expect_success(model_.check_read(kAllCells, *values, start_time), name_);
    }
  }
}

Task<> Guest::send_write(CellRange range) {
  Report& report = context_.report;
  VolumeModel::Write& write = model_.start_write(++context_.last_write_id, range, identity_.rank);
  write.outcome = may_write_ ? Outcome::kUnknown : Outcome::kRejected;
  unanswered_writes_.push_back(&write);
  report.record_event("guest write started: name={} cells={}..{} id={}", name_, range.begin,
                      range.end, write.id);
  Result<Buffer> reply;
  if (must_acquire_) {
    reply = co_await call(nbd::Command::kAcquireOwnership, 0);
    must_acquire_ &= !reply;
  }
  bool was_resent = false;
  if (reply) {
    reply = co_await call(nbd::Command::kWrite, range.get_offset(), range.get_length(),
                          encode_cells(range, write.id), &was_resent);
  }
  report.record_event("guest write ended: name={} id={} result={}", name_, write.id,
                      reply ? "ok" : reply.error().message);
  report.expect_success(model_.finish_write(write, classify_reply(reply, write, was_resent)),
                        name_);
  std::erase(unanswered_writes_, &write);
  last_answered_start_time_ = std::max(last_answered_start_time_, write.start_time);
  write_answered_.notify_all();
}

Outcome Guest::classify_reply(const Result<Buffer>& reply, const VolumeModel::Write& write,
                              bool was_resent) {
  const bool must_be_rejected = write.outcome == Outcome::kRejected;
  if (has_error(reply, ErrorCode::kPermissionDenied)) {
    if (!may_be_fenced_) {
      record_violation("write {} was refused, although the guest must not be fenced", write.id);
    }
    context_.report.increment_counter("guest.write_refused");
    return was_resent && !must_be_rejected ? Outcome::kFailed : Outcome::kRejected;
  }
  if (must_be_rejected) {
    record_violation("write {} ended with '{}', although the guest must not be the owner", write.id,
                     reply ? "ok" : reply.error().message);
  } else if (reply) {
    context_.report.increment_counter("guest.write");
    has_written_ = true;
    return Outcome::kAcknowledged;
  } else if (!(has_error(reply, ErrorCode::kNoSpace) && context_.may_run_out_of_space()) &&
             !context_.is_explained_read_error(reply, write.range)) {
    record_violation("write {}: {}", write.id, reply.error());
  }
  return Outcome::kFailed;
}

// A direct client's first write that a proxy holds cannot be told from that of a live client.
bool Guest::draw_delay(nbd::Command command) {
  return command != nbd::Command::kRead && (!is_direct() || has_written_) &&
         context_.random.draw_bool(0.1);
}

Task<> Guest::drop_connections_periodically() {
  while (true) {
    co_await sleep_for(draw_log_uniform(context_.random, 10ms, 20s));
    drop_connection();
  }
}

Task<Result<Buffer>> Guest::call(nbd::Command command, uint64_t offset, uint32_t length,
                                 Buffer data, bool* was_resent) {
  for (Duration timeout = kMinReplyTimeout;;) {
    CO_ASSIGN_OR_RETURN(ConnectionPointer connection, co_await ensure_connection());
    Task<Result<Buffer>> request = connection->call(command, offset, length, data);
    if (draw_delay(command)) {
      context_.report.increment_counter("guest.delayed_request");
      connection_ = nullptr;
      delayed_requests_.spawn(
          send_after_delay(connection, std::move(request),
                           draw_log_uniform(context_.random, 1ms, kMaxRequestDelay)));
    } else if (auto reply = co_await run_until_deadline(std::move(request), get_time() + timeout);
               !reply) {
      timeout = std::min(2 * timeout, kMaxReplyTimeout);
    } else if (connection == connection_ && !has_error(*reply, ErrorCode::kUnavailable)) {
      co_return *std::move(reply);
    }
    if (was_resent != nullptr) {
      *was_resent = true;
    }
    if (std::exchange(connection, nullptr) == connection_) {
      drop_connection();
    }
    co_await sleep_for(draw_log_uniform(context_.random, 100us, 100ms));
  }
}

Task<Result<Guest::ConnectionPointer>> Guest::ensure_connection() {
  const Semaphore::Permit permit = co_await connect_lock_.acquire();
  if (!connection_) {
    const bool was_revoked = is_revoked_;
    auto connection =
        co_await retry_while_unavailable<ConnectionPointer>([this] { return open_connection(); });
    if (!connection) {
      if (!may_be_revoked_) {
        record_violation("connect: {}", connection.error());
      }
      co_return make_error(ErrorCode::kPermissionDenied, "{}", connection.error());
    }
    if (was_revoked) {
      record_violation("a handshake succeeded after the revocation");
    }
    connection_ = *std::move(connection);
  }
  co_return connection_;
}

Task<Result<Guest::ConnectionPointer>> Guest::open_connection() {
  if (is_direct()) {
    CO_ASSIGN_OR_RETURN(auto client,
                        co_await nbd::Client::connect(context_.network, identity_.uri));
    co_return ConnectionPointer(std::move(client));
  }
  CO_ASSIGN_OR_RETURN(const auto connection, co_await open_relay_connection());
  const auto reply =
      co_await connection.client->call(nbd::Command::kIdentifyInstance, identity_.instance_id, 0);
  if (!may_be_fenced_ || !has_error(reply, ErrorCode::kPermissionDenied)) {
    CO_RETURN_IF_ERROR(reply);
  }
  if (reply && identity_.instance_id % 4 != 0) {  // The others have a relay of release 0.4.0.
    CO_RETURN_IF_ERROR(co_await connection.client->call(nbd::Command::kRegisterInstance, 0, 0));
  }
  co_return connection.client;
}

// It sometimes leaves a running holder, as after a false suspicion.
Task<Result<nbd::Connector::Connection>> Guest::open_relay_connection() {
  CO_ASSIGN_OR_RETURN(const auto connection, co_await connector_.connect(Instant::max()));
  if (!connector_.can_fail_over(connection) || !context_.random.draw_bool(0.3)) {
    co_return connection;
  }
  context_.report.increment_counter("guest.connection_to_other_gateway");
  co_return co_await connector_.connect_to_other_gateway(connection,
                                                         draw_between(context_.random, 0, 3));
}

}  // namespace caldera::simulation
