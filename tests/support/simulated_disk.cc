#include "support/simulated_disk.h"

#include <array>
#include <memory>

namespace caldera {
namespace {

constexpr size_t kPageSize = kIoAlignment;

}  // namespace

SimulatedDisk::SimulatedDisk(EventQueue& events, uint64_t seed, SimulatedDiskOptions options)
    : events_(events), random_(seed), options_(options), image_{.size = options.size} {}

void SimulatedDisk::start_request(Command command, uint64_t offset, BufferChain buffers,
                                  DiskCompletion& completion) {
  const size_t alignment = command == Command::kRead ? options_.sector_size : kIoAlignment;
  CALDERA_ASSERT(offset % alignment == 0);
  for (const Buffer& buffer : buffers) {
    CALDERA_ASSERT((buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % alignment == 0);
  }
  if (command == Command::kRead) {
    start_read(offset, std::move(buffers), completion);
  } else if (command == Command::kSync) {
    start_sync(completion);
  } else {
    start_write({offset, std::move(buffers)},
                command == Command::kWrite ? Durability::kVolatile : Durability::kDurable,
                completion);
  }
}

void SimulatedDisk::start_read(uint64_t offset, BufferChain buffers, DiskCompletion& completion) {
  const size_t length = get_total_size(buffers);
  ++counters_.read_count;
  counters_.read_bytes += length;
  auto read = [this, offset, length, buffers = std::move(buffers)]() -> Status {
    if (are_reads_failing_ || offset > image_.size || length > image_.size - offset ||
        image_.unreadable_sectors.lower_bound(offset) !=
            image_.unreadable_sectors.lower_bound(offset + length)) {
      return make_error(ErrorCode::kIo, "read failed: offset={} length={} disk_size={}", offset,
                        length, image_.size);
    }
    uint64_t buffer_offset = offset;
    for (const Buffer& buffer : buffers) {
      copy_content(buffer_offset, buffer.get_bytes());
      buffer_offset += buffer.size();
    }
    return {};
  };
  start_operation(completion, std::move(read), read_delay_ + reserve_bandwidth(length));
}

void SimulatedDisk::start_write(PendingWrite write, Durability durability,
                                DiskCompletion& completion) {
  const size_t length = get_total_size(write.data);
  CALDERA_ASSERT(write.offset + length <= image_.size);
  if (has_failed_) {
    completion.complete_request(check_writable());
    return;
  }
  counters_.written_bytes += length;
  const uint64_t write_id = ++counters_.write_count;
  pending_writes_.emplace(write_id, std::move(write));
  start_operation(
      completion,
      [this, write_id, durability] {
        Status status = check_writable();
        apply_write(pending_writes_.extract(write_id).mapped(),
                    status ? durability : Durability::kVolatile);
        return status;
      },
      reserve_bandwidth(length));
}

void SimulatedDisk::start_sync(DiskCompletion& completion) {
  ++counters_.sync_count;
  start_operation(completion, [this, last_sequence = applied_write_count_]() -> Status {
    RETURN_IF_ERROR(check_writable());
    for (auto& [page_index, versions] : volatile_pages_) {
      std::erase_if(versions, [&](const PageVersion& version) {
        return version.overwrite_sequence <= last_sequence;
      });
    }
    std::erase_if(volatile_pages_, [](const auto& entry) { return entry.second.empty(); });
    return {};
  });
}

Task<Status> SimulatedDisk::grow(uint64_t size) {
  DiskAwaiter completion;
  start_operation(completion, [this, size]() -> Status {
    if (size > std::max(image_.size, options_.max_size)) {
      return make_error(ErrorCode::kNoSpace, "cannot grow the disk: size={} max_size={}", size,
                        options_.max_size);
    }
    image_.size = std::max(image_.size, size);
    return {};
  });
  co_return co_await completion;
}

void SimulatedDisk::close() {
  for (const auto& [write_id, write] : std::exchange(pending_writes_, {})) {
    apply_write(write, Durability::kVolatile);
  }
  ++close_count_;
  has_failed_ = false;
}

void SimulatedDisk::lose_power() {
  close();
  // The rate varies so that both complete writes and complete losses are likely.
  static constexpr std::array kDamageProbabilities = {0.0, 0.1, 0.5, 1.0};
  const double probability = kDamageProbabilities[random_.draw_below(kDamageProbabilities.size())];
  for (const auto& [page_index, versions] : std::exchange(volatile_pages_, {})) {
    if (!random_.draw_bool(probability)) {
      continue;
    }
    if (random_.draw_bool(0.5)) {
      set_page(page_index, versions.front().content.get_bytes());
    } else {
      revert_sectors(page_index, versions);
    }
  }
}

void SimulatedDisk::set_latency(Duration minimum, Duration maximum) {
  options_.min_latency = minimum;
  options_.max_latency = maximum;
}

void SimulatedDisk::corrupt_byte(uint64_t offset) {
  const Buffer content = read_directly(offset, 1);
  *content.data() ^= static_cast<std::byte>(1U << random_.draw_below(8));
  write_directly(offset, content.get_bytes());
}

void SimulatedDisk::corrupt_random_byte() {
  if (!image_.pages.empty()) {
    const auto page = std::next(image_.pages.begin(), random_.draw_below(image_.pages.size()));
    corrupt_byte(page->first * kPageSize + random_.draw_below(kPageSize));
  }
}

void SimulatedDisk::make_sector_unreadable(uint64_t offset) {
  image_.unreadable_sectors.insert(round_down(offset, options_.sector_size));
}

Buffer SimulatedDisk::read_directly(uint64_t offset, size_t length) const {
  Buffer result = Buffer::allocate(length);
  copy_content(offset, result.get_bytes());
  return result;
}

void SimulatedDisk::copy_content(uint64_t offset, MutableByteSpan output) const {
  while (!output.empty()) {
    const size_t step = std::min(output.size(), kPageSize - offset % kPageSize);
    copy_bytes(get_page(offset / kPageSize).get_bytes().subspan(offset % kPageSize, step), output);
    output = output.subspan(step);
    offset += step;
  }
}

void SimulatedDisk::write_directly(uint64_t offset, ByteSpan bytes) {
  const uint64_t start = round_down(offset, kPageSize);
  const Buffer pages = read_directly(start, round_up(offset + bytes.size(), kPageSize) - start);
  copy_bytes(bytes, pages.get_bytes().subspan(offset - start));
  apply_write({start, {pages}}, Durability::kDurable);
}

void SimulatedDisk::restore_image(Image image) {
  close();
  volatile_pages_.clear();
  image_ = std::move(image);
}

void SimulatedDisk::start_operation(DiskCompletion& completion,
                                    std::move_only_function<Status()> action,
                                    Duration extra_delay) {
  auto link = std::make_unique<DiskCompletion::Link>();
  link->attach_completion(completion);
  const Duration latency =
      extra_delay + random_.draw_duration(options_.min_latency, options_.max_latency);
  events_.schedule_at(events_.get_time() + latency, [this, link = std::move(link),
                                                     close_count = close_count_,
                                                     action = std::move(action)]() mutable {
    link->finish_request(
        close_count == close_count_ ? action() : make_error(ErrorCode::kIo, "the disk was closed"));
  });
}

Duration SimulatedDisk::reserve_bandwidth(uint64_t length) {
  if (!bandwidth_) {
    return {};
  }
  bandwidth_->idle_time = std::max(bandwidth_->idle_time, events_.get_time()) +
                          Duration(1s) * length / bandwidth_->bytes_per_second;
  return bandwidth_->idle_time - events_.get_time();
}

Status SimulatedDisk::check_writable() {
  has_failed_ |= std::exchange(is_failure_pending_, false);
  if (has_failed_) {
    return make_error(ErrorCode::kIo, "injected write failure");
  }
  return {};
}

void SimulatedDisk::apply_write(const PendingWrite& write, Durability durability) {
  ++applied_write_count_;
  uint64_t page_index = write.offset / kPageSize;
  for (const Buffer& buffer : write.data) {
    for (size_t offset = 0; offset < buffer.size(); offset += kPageSize, ++page_index) {
      if (durability == Durability::kDurable) {
        volatile_pages_.erase(page_index);
      } else {
        volatile_pages_[page_index].push_back({applied_write_count_, get_page(page_index)});
      }
      set_page(page_index, buffer.get_bytes().subspan(offset, kPageSize));
    }
  }
  std::set<uint64_t>& sectors = image_.unreadable_sectors;
  sectors.erase(sectors.lower_bound(write.offset), sectors.lower_bound(page_index * kPageSize));
}

Buffer SimulatedDisk::get_page(uint64_t page_index) const {
  const auto page = image_.pages.find(page_index);
  return page == image_.pages.end() ? zero_page_ : page->second;
}

void SimulatedDisk::set_page(uint64_t page_index, ByteSpan content) {
  if (std::memcmp(content.data(), zero_page_.data(), kPageSize) == 0) {
    image_.pages.erase(page_index);
  } else {
    image_.pages[page_index] = Buffer::copy_from(content);
  }
}

void SimulatedDisk::revert_sectors(uint64_t page_index, const std::vector<PageVersion>& versions) {
  const Buffer page = Buffer::copy_from(get_page(page_index).get_bytes());
  for (size_t offset = 0; offset < kPageSize; offset += options_.sector_size) {
    if (random_.draw_bool(0.5)) {
      continue;
    }
    const Buffer& old_page = versions[random_.draw_below(versions.size())].content;
    const size_t kept_length =
        random_.draw_bool(0.25) ? random_.draw_below(options_.sector_size) : 0;
    const size_t start = offset + kept_length;
    copy_bytes(old_page.get_bytes().subspan(start, options_.sector_size - kept_length),
               page.get_bytes().subspan(start));
  }
  set_page(page_index, page.get_bytes());
}

}  // namespace caldera
