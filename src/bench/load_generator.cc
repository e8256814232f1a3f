#include "bench/load_generator.h"

#include <algorithm>

namespace caldera::bench {
namespace {

constexpr size_t kTransferQueueDepth = 8;
constexpr size_t kTransferVolumeConcurrency = 2;
constexpr int kMaxOffsetDrawCount = 64;  // A small volume may have no range without a write.
constexpr Duration kDisconnectTimeout = 5s;
constexpr Duration kConnectTimeout = 60s;

// An open loop that is this far behind stops sending. Latency still counts from the intended time.
constexpr size_t kMaxOperationsInFlight = 16384;

template <typename Elements, typename Weight>
std::discrete_distribution<size_t> create_distribution(const Elements& elements, Weight weight) {
  std::vector<double> weights(elements.size());
  std::ranges::transform(elements, weights.begin(), weight);
  return {weights.begin(), weights.end()};
}

}  // namespace

LoadGenerator::LoadGenerator(Runtime runtime, Workload workload)
    : runtime_(runtime),
      workload_(std::move(workload)),
      unit_size_(workload_.get_unit_size()),
      size_indexes_(create_distribution(workload_.sizes, &RequestSize::weight)) {}

Task<Status> LoadGenerator::add_volume(nbd::Uri uri, Verifier& verifier, double rate_share,
                                       std::string label, History* history) {
  auto connection = std::make_unique<Connection>(runtime_.network, std::move(uri),
                                                 workload_.start_tls, workload_.reconnect_timeout);
  if (const Status status = co_await connection->connect(get_time() + kConnectTimeout); !status) {
    co_return make_error(status.error().code, "{}: {}", label, status.error().message);
  }
  const uint64_t size = connection->get_client().get_size();
  const uint32_t max_length = std::ranges::max(workload_.sizes, {}, &RequestSize::bytes).bytes;
  if (size < max_length) {
    co_return make_error(ErrorCode::kInvalidArgument, "{}: size {} is below the request size {}",
                         label, size, max_length);
  }
  volumes_.push_back({.connection = std::move(connection),
                      .size = round_down(size, unit_size_),
                      .label = std::move(label),
                      .rate_share = rate_share,
                      .units = {size / unit_size_, workload_.block_skew},
                      .verifier = verifier,
                      .history = history});
  co_return Status();
}

Task<Status> LoadGenerator::transfer_all_blocks(nbd::Command command) {
  for (Volume& volume : volumes_) {
    volume.next_offset = 0;
    for (size_t index = 0; index < kTransferQueueDepth; ++index) {
      while (operations_.size() >= kTransferQueueDepth * kTransferVolumeConcurrency) {
        co_await operations_.wait_for_next();
      }
      operations_.spawn(transfer_remaining_blocks(volume, command));
    }
  }
  co_await operations_.join();
  co_return status_;
}

Task<Result<PhaseStatistics>> LoadGenerator::run_phase(std::optional<double> rate) {
  statistics_ = {.target_rate = rate, .elapsed = workload_.duration};
  measurement_start_ = get_time() + workload_.warmup;
  phase_end_ = measurement_start_ + workload_.duration;
  if (rate) {
    co_await run_open_loop(*rate);
  } else {
    for (uint32_t index = 0; index < workload_.queue_depth; ++index) {
      for (Volume& volume : volumes_) {
        operations_.spawn(run_closed_loop(volume));
      }
    }
  }
  co_await operations_.join();
  measurement_start_ = Instant::max();
  CO_RETURN_IF_ERROR(status_);
  co_return std::move(statistics_);
}

Task<> LoadGenerator::disconnect_volumes() {
  const Instant deadline = get_time() + kDisconnectTimeout;
  for (Volume& volume : volumes_) {
    operations_.spawn(volume.connection->disconnect(deadline));
  }
  co_await operations_.join();
}

Task<> LoadGenerator::transfer_remaining_blocks(Volume& volume, nbd::Command command) {
  while (status_ && volume.next_offset < volume.size) {
    const uint64_t offset = volume.next_offset;
    const uint32_t length = std::min<uint64_t>(workload_.transfer_size, volume.size - offset);
    volume.next_offset += length;
    record_status(volume,
                  co_await (command == nbd::Command::kRead
                                ? read_range(volume, offset, length, get_time())
                                : write_range(volume, command, offset, length, get_time())));
  }
}

Task<> LoadGenerator::run_open_loop(double rate) {
  auto volume_indexes = create_distribution(volumes_, &Volume::rate_share);
  double total_share = 0;
  for (const Volume& volume : volumes_) {
    total_share += volume.rate_share;
  }
  std::exponential_distribution<double> gaps_ns(rate * total_share / workload_.burst_size / 1e9);
  for (Instant send_time = get_time(); status_;) {
    send_time += Duration(std::llround(gaps_ns(runtime_.random)));
    if (send_time >= phase_end_) {
      break;
    }
    if (send_time > get_time()) {
      co_await sleep_until(send_time);
    }
    while (operations_.size() >= kMaxOperationsInFlight) {
      co_await operations_.wait_for_next();
    }
    Volume& volume = volumes_[volume_indexes(runtime_.random)];
    for (uint32_t index = 0; index < workload_.burst_size; ++index) {
      operations_.spawn(run_operation(volume, send_time));
    }
  }
}

Task<> LoadGenerator::run_closed_loop(Volume& volume) {
  for (Instant now = get_time(); status_ && now < phase_end_; now = get_time()) {
    co_await run_operation(volume, now);
  }
}

uint64_t LoadGenerator::choose_offset(Volume& volume, uint32_t length, bool avoids_writes) const {
  const uint64_t last_offset = volume.size - length;
  if (workload_.is_sequential) {
    return volume.next_offset > last_offset ? 0 : volume.next_offset;
  }
  for (int draw_count = 1;; ++draw_count) {
    const uint64_t offset =
        std::min(volume.units.draw_index(runtime_.random) * unit_size_, last_offset);
    if (!avoids_writes || draw_count == kMaxOffsetDrawCount ||
        !volume.verifier.has_write_in_flight(offset, length)) {
      return offset;
    }
  }
}

Task<> LoadGenerator::run_operation(Volume& volume, Instant send_time) {
  const uint32_t length = workload_.sizes[size_indexes_(runtime_.random)].bytes;
  const double choice = runtime_.random.draw_fraction();
  const bool is_read = choice >= workload_.write_fraction + workload_.discard_fraction;
  const uint64_t offset = choose_offset(volume, length, !is_read && workload_.avoids_overlaps);
  volume.next_offset = offset + length;
  if (is_read) {
    record_status(volume, co_await read_range(volume, offset, length, send_time));
    co_return;
  }
  const auto command =
      choice < workload_.write_fraction ? nbd::Command::kWrite : nbd::Command::kWriteZeroes;
  record_status(volume, co_await write_range(volume, command, offset, length, send_time));
  record_request(&Latencies::writes, statistics_.written_bytes, length, send_time);
  if (length <= kMaxSmallWriteSize && send_time >= measurement_start_) {
    statistics_.small_writes.add((get_time() - send_time).count());
  }
  if (workload_.flush_interval != 0 && ++volume.write_count % workload_.flush_interval == 0) {
    record_status(volume, co_await flush_volume(volume));
    statistics_.flush_count += send_time >= measurement_start_ ? 1 : 0;
  }
}

Task<Status> LoadGenerator::read_range(Volume& volume, uint64_t offset, uint32_t length,
                                       Instant send_time) {
  const Verifier::Bounds bounds = volume.verifier.begin_read(offset, length);
  CO_ASSIGN_OR_RETURN(const Buffer data,
                      co_await volume.connection->call(nbd::Command::kRead, offset, length));
  record_request(&Latencies::reads, statistics_.read_bytes, length, send_time);
  CO_ASSIGN_OR_RETURN(const bool is_checked,
                      volume.verifier.end_read(offset, data.get_bytes(), bounds));
  statistics_.unverified_read_count += !is_checked && send_time >= measurement_start_ ? 1 : 0;
  co_return Status();
}

Task<Status> LoadGenerator::write_range(Volume& volume, nbd::Command command, uint64_t offset,
                                        uint32_t length, Instant send_time) const {
  Buffer data = Buffer::allocate(command == nbd::Command::kWrite ? length : 0);
  const Verifier::Write write = volume.verifier.begin_write(offset, length, data.get_bytes());
  const Instant start_time = get_time();
  CO_RETURN_IF_ERROR(co_await volume.connection->call(command, offset, length, data));
  const Instant reply_time = get_time();
  volume.verifier.end_write(write);
  for (uint32_t end = unit_size_; volume.history != nullptr && end <= length; end += unit_size_) {
    volume.history->records.push_back(
        {.export_index = volume.history->export_index,
         .unit_index = static_cast<uint32_t>((offset + end) / unit_size_ - 1),
         .last_word = data.empty()
                          ? 0
                          : load_record<uint64_t>(data.get_bytes().subspan(end - sizeof(uint64_t))),
         .intended_time = send_time.time_since_epoch() / 1ns,
         .send_time = start_time.time_since_epoch() / 1ns,
         .reply_time = reply_time.time_since_epoch() / 1ns});
  }
  co_return Status();
}

Task<Status> LoadGenerator::flush_volume(Volume& volume) {
  if (volume.connection->get_client().has_flag(nbd::kExportSendFlush)) {
    CO_RETURN_IF_ERROR(co_await volume.connection->call(nbd::Command::kFlush, 0, 0));
  }
  co_return Status();
}

void LoadGenerator::record_request(Histogram Latencies::* kind, uint64_t& byte_count,
                                   uint32_t length, Instant send_time) {
  if (send_time < measurement_start_) {
    return;
  }
  const Instant now = get_time();
  const size_t index = (send_time - measurement_start_) / kTimelineInterval;
  statistics_.timeline.resize(std::max(statistics_.timeline.size(), index + 1));
  (statistics_.timeline[index].*kind).add((now - send_time).count());
  statistics_.elapsed = std::max(statistics_.elapsed, now - measurement_start_);
  byte_count += length;
}

void LoadGenerator::record_status(const Volume& volume, const Status& status) {
  if (status_ && !status) {
    status_ = make_error(status.error().code, "{}: {}", volume.label, status.error());
  }
}

}  // namespace caldera::bench
