#include "simulation/attachment_load.h"

#include "protocol/geometry.h"
#include "simulation/nbd_requests.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

using Outcome = VolumeModel::Outcome;

constexpr Duration kMaxConnectionOverlap = 1s;

}  // namespace

AttachmentLoad::AttachmentLoad(WorkloadContext& context, std::shared_ptr<VolumeModel> model,
                               Target target)
    : context_(context), model_(std::move(model)), target_(std::move(target)) {}

void AttachmentLoad::start() {
  tasks_.spawn(replace_connections(Access::kReadWrite));
  tasks_.spawn(replace_connections(target_.is_shared ? Access::kReadWrite : Access::kReadOnly));
  tasks_.spawn(query_block_status());
}

void AttachmentLoad::finish_revocation() {
  is_revoked_ = true;
  finish_handover();
}

void AttachmentLoad::finish_handover() {
  is_fenced_ = true;
  model_->fence_writes();
}

Task<bool> AttachmentLoad::write_once(CellRange range) {
  const auto connection = co_await open_connection();
  if (!connection) {
    co_return false;
  }
  co_return co_await send_write(*connection, nbd::Command::kWrite, range);
}

// Returns null if the gateway refuses the export.
Task<std::unique_ptr<AttachmentLoad::Connection>> AttachmentLoad::open_connection() {
  const Semaphore::Permit permit = co_await connect_lock_.acquire();
  const bool was_revoked = is_revoked_;
  const uint32_t cell_count = model_->get_cell_count();
  auto client = co_await connect_with_retries(context_.network, target_.uri);
  if (!client) {
    if (!is_revocation_requested_) {
      context_.report.record_violation("{}: connect: {}", target_.volume, client.error());
    }
    context_.report.increment_counter("client.connection_refused");
    co_return nullptr;
  }
  if (was_revoked) {
    context_.report.record_violation("{}: a revoked URI was accepted", target_.volume);
  }
  if ((*client)->get_size() < get_cell_offset(cell_count)) {
    context_.report.record_violation("{}: the export has size {}, expected at least {}",
                                     target_.volume, (*client)->get_size(),
                                     get_cell_offset(cell_count));
  }
  const uint64_t rank =
      uint64_t{target_.generation} << 32 | (target_.is_shared ? 0 : ++connection_count_);
  co_return std::make_unique<Connection>(*std::move(client), rank, cell_count);
}

Task<> AttachmentLoad::replace_connections(Access access) {
  SeededRandom& random = context_.random;
  TaskScope connections;
  while (auto connection = co_await open_connection()) {
    const Instant replacement_time =
        get_time() + random.draw_duration(10ms, context_.options.max_connection_lifetime);
    const Duration overlap = random.draw_bool(0.5) ? 0s : kMaxConnectionOverlap;
    connections.spawn(use_connection(std::move(connection), access, replacement_time + overlap));
    co_await connections.wait_for_next(replacement_time);
  }
  co_await connections.join();
}

// Sends bursts of requests. The last one starts at `end_time`, and is abandoned.
Task<> AttachmentLoad::use_connection(std::unique_ptr<Connection> connection, Access access,
                                      Instant end_time) {
  SeededRandom& random = context_.random;
  TaskScope queue;
  while (!connection->has_failed) {
    for (uint64_t depth = draw_between(random, 1, context_.options.queue_depth);
         queue.size() < depth && !connection->has_failed;) {
      queue.spawn(send_requests(*connection, access, draw_between(random, 1, 4)));
    }
    if (get_time() >= end_time) {
      co_await sleep_for(draw_log_uniform(random, 10us, 5ms));
      break;
    }
    const Duration interval = random.draw_duration(0s, context_.options.max_burst_interval);
    co_await sleep_until(std::min(get_time() + interval, end_time));
  }
  if (!queue.empty()) {
    context_.report.increment_counter("client.disconnect_with_requests_in_flight");
  }
}

Task<> AttachmentLoad::send_requests(Connection& connection, Access access,
                                     uint32_t request_count) {
  SeededRandom& random = context_.random;
  for (; request_count > 0 && !connection.has_failed; --request_count) {
    const CellRange range = draw_range(connection.cell_count);
    if (access == Access::kReadOnly || random.draw_bool(context_.options.read_probability)) {
      co_await send_read(connection, range);
    } else if (random.draw_bool(context_.options.discard_probability)) {
      co_await send_write(connection,
                          draw_one_of(random, {nbd::Command::kTrim, nbd::Command::kWriteZeroes}),
                          range);
    } else {
      co_await send_write(connection, nbd::Command::kWrite, range);
    }
  }
}

// A hole is a read of zeros. An allocated extent may hold anything.
Task<> AttachmentLoad::query_block_status() {
  while (!is_revoked_) {
    co_await sleep_for(context_.random.draw_duration(0s, 2 * context_.options.max_burst_interval));
    const uint32_t cell_count = model_->get_cell_count();
    const VolumeModel::Time start_time = model_->advance_time();
    const auto holes = co_await find_holes(context_.network, target_.uri,
                                           {draw_range(cell_count).begin, cell_count});
    if ((!holes && is_revocation_requested_) || context_.is_explained_read_error(holes) ||
        !context_.report.expect_success(holes, target_.volume + ": block status")) {
      co_return;
    }
    context_.report.increment_counter("client.block_status");
    for (const CellRange hole : *holes) {
      context_.report.expect_success(
          model_->check_read(hole, CellValues(hole.get_cell_count(), kZeros), start_time),
          target_.volume + ": block status");
    }
  }
}

CellRange AttachmentLoad::draw_range(uint32_t cell_count) {
  SeededRandom& random = context_.random;
  const WorkloadOptions& options = context_.options;
  const uint32_t hot_cell_count = std::min(options.hot_block_count * kCellsPerBlock, cell_count);
  const uint32_t max_block_count = random.draw_bool(0.15) ? options.max_request_block_count : 1;
  uint64_t begin = random.draw_below(random.draw_bool(0.6) ? hot_cell_count : cell_count);
  uint64_t length = draw_between(random, 1, max_block_count * kCellsPerBlock);
  if (!random.draw_bool(options.unaligned_probability)) {
    begin = round_down(begin, kCellsPerBlock);
    length = round_up(length, kCellsPerBlock);
  }
  return {static_cast<uint32_t>(begin), std::min<uint32_t>(begin + length, cell_count)};
}

Task<> AttachmentLoad::send_read(Connection& connection, CellRange range) {
  Report& report = context_.report;
  const bool was_revoked = is_revoked_;
  const VolumeModel::Time start_time = model_->advance_time();
  const auto reply =
      co_await connection.client->call(nbd::Command::kRead, range.get_offset(), range.get_length());
  report.record_event("read ended: volume={} cells={}..{} rank={:x} start_time={} result={}",
                      target_.volume, range.begin, range.end, connection.rank, start_time,
                      reply ? "ok" : reply.error().message);
  if (has_error(reply, ErrorCode::kUnavailable)) {
    connection.has_failed = true;
  } else if (has_error(reply, ErrorCode::kPermissionDenied) && is_revocation_requested_) {
    report.increment_counter("client.read_fenced");
  } else if (context_.is_explained_read_error(reply, range)) {
    report.increment_counter("client.read_without_cells");
  } else if (reply && was_revoked) {
    report.record_violation("{}: a read succeeded on a revoked attachment", target_.volume);
  } else if (report.expect_success(reply, target_.volume + ": read")) {
    report.increment_counter("client.read");
    const auto values = decode_cells(range, reply->get_bytes());
    if (report.expect_success(values, target_.volume)) {
      report.expect_success(model_->check_read(range, *values, start_time), target_.volume);
    }
  }
}

Task<bool> AttachmentLoad::send_write(Connection& connection, nbd::Command command,
                                      CellRange range) {
  Report& report = context_.report;
  const WriteId id = command == nbd::Command::kWrite ? ++context_.last_write_id : kZeros;
  const bool must_be_rejected = is_fenced_ || connection.rank < highest_acknowledged_rank_;
  highest_sent_rank_ = std::max(highest_sent_rank_, connection.rank);
  VolumeModel::Write& write = model_->start_write(id, range, connection.rank);
  if (must_be_rejected) {
    write.outcome = Outcome::kRejected;
  }
  report.record_event("write started: volume={} cells={}..{} rank={:x} start_time={} id={}",
                      target_.volume, range.begin, range.end, connection.rank, write.start_time,
                      id);
  const auto reply =
      co_await connection.client->call(command, range.get_offset(), range.get_length(),
                                       id == kZeros ? Buffer() : encode_cells(range, id));
  report.record_event("write ended: volume={} start_time={} id={} result={}", target_.volume,
                      write.start_time, id, reply ? "ok" : reply.error().message);
  const Outcome outcome = classify_reply(reply, range, connection.rank);
  if (outcome == Outcome::kUnknown) {
    connection.has_failed = true;
  } else if (!must_be_rejected) {
    report.expect_success(model_->finish_write(write, outcome), target_.volume);
  } else if (reply) {
    report.record_violation("{}: write {} of a fenced writer was acknowledged", target_.volume, id);
  }
  co_return reply.has_value();
}

Outcome AttachmentLoad::classify_reply(const Result<Buffer>& reply, CellRange range,
                                       VolumeModel::WriterRank rank) {
  Report& report = context_.report;
  if (reply) {
    report.increment_counter("client.write");
    highest_acknowledged_rank_ = std::max(highest_acknowledged_rank_, rank);
    return Outcome::kAcknowledged;
  }
  const ErrorCode code = reply.error().code;
  if (code == ErrorCode::kUnavailable) {
    report.increment_counter("client.write_with_unknown_outcome");
    return Outcome::kUnknown;
  }
  if (code == ErrorCode::kPermissionDenied &&
      (is_revocation_requested_ || rank < highest_sent_rank_)) {
    report.increment_counter(rank < highest_sent_rank_ ? "client.write_on_older_connection"
                                                       : "client.write_fenced");
    return Outcome::kRejected;
  }
  if (code == ErrorCode::kNoSpace && context_.may_run_out_of_space()) {
    report.increment_counter("client.write_without_space");
  } else if (!context_.is_explained_read_error(reply, range)) {
    report.record_violation("{}: write: {}", target_.volume, reply.error());
  }
  return Outcome::kFailed;
}

}  // namespace caldera::simulation
