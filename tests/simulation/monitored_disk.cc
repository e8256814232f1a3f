#include "simulation/monitored_disk.h"

namespace caldera::simulation {

void MonitoredDisk::start_request(Command command, uint64_t offset, BufferChain buffers,
                                  DiskCompletion& completion) {
  if (command == Command::kWrite || command == Command::kDurableWrite) {
    record_write(offset, get_total_size(buffers),
                 command == Command::kWrite ? Durability::kVolatile : Durability::kDurable);
  }
  disk_.start_request(command, offset, std::move(buffers), completion);
}

void MonitoredDisk::record_write(uint64_t offset, size_t length, Durability durability) {
  std::shared_ptr<Batch> batch;
  if (durability == Durability::kDurable) {
    if (!last_batch_ || last_batch_->time != simulator_.get_time()) {
      last_batch_ = std::make_shared<Batch>(simulator_.get_time());
    }
    batch = last_batch_;
    batch->ranges.emplace_back(offset, length);
  }
  for (uint64_t page = offset / kIoAlignment; page < (offset + length) / kIoAlignment; ++page) {
    batches_[page] = batch;
  }
  last_write_ends_[durability] = offset + length;
}

std::string MonitoredDisk::read_batch(uint64_t offset) const {
  std::string content;
  if (const auto batch = batches_.find(offset / kIoAlignment);
      batch != batches_.end() && batch->second) {
    for (const auto& [start, length] : batch->second->ranges) {
      content += to_string_view(disk_.read_directly(start, length).get_bytes());
    }
  }
  return content;
}

MonitoredDisk::Image MonitoredDisk::save_image() const {
  return {disk_.save_image(), simulator_.get_time(), batches_, has_multiple_bit_flips};
}

void MonitoredDisk::restore_image(Image image) {
  disk_.restore_image(std::move(image.content));
  batches_ = std::move(image.batches);
  has_multiple_bit_flips = image.has_multiple_bit_flips;
}

MonitoredDisk::Image MonitoredDisk::make_blank_image() const {
  return {.content = {.size = disk_.get_size()}};
}

}  // namespace caldera::simulation
