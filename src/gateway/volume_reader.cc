#include "gateway/volume_reader.h"

#include "gateway/volume.h"

namespace caldera {
namespace {

BlockInterval get_block_interval(const nbd::Operation& operation) {
  return {operation.get_offset() / kBlockSize,
          divide_round_up(operation.get_offset() + operation.get_length(), kBlockSize)};
}

void complete_operation(nbd::Operation& operation, BufferChain& blocks) {
  operation.complete_read({blocks.data(), blocks.size()}, operation.get_offset() % kBlockSize);
}

}  // namespace

void VolumeReader::start_read(nbd::Operation operation) {
  if (!volume_.is_readable() || !volume_.check_not_revoked(client_)) {
    tasks_.spawn(read_with_retries(std::move(operation)));
    return;
  }
  Context& context = volume_.get_read_context();
  const std::shared_ptr<MapView>& view = volume_.get_lease()->view;
  const BlockInterval blocks = get_block_interval(operation);
  if (context.read_ahead.record_request(scan_, *view, blocks, block_count_)) {
    tasks_.spawn(read_from_window(std::move(operation)));
    return;
  }
  if (ReadList& free_reads = context.free_reads; free_reads.empty()) {
    reads_.emplace_front();
  } else {
    reads_.splice(reads_.begin(), free_reads, free_reads.begin());
  }
  Read& read = reads_.front();
  read.reader = this;
  read.position = reads_.begin();
  read.operation = std::move(operation);
  read.confirmation = EpochConfirmation(volume_);
  update_poller();
  read.start_read(view, blocks);
}

void VolumeReader::Read::handle_completion(Result<BufferChain> blocks) {
  if (blocks) {
    reader->scan_.block_count += blocks->size();
    reader->scan_.fragment_read_count += get_fragment_read_count();
    reader->complete_if_confirmed(
        {std::move(operation), std::move(confirmation), *std::move(blocks)});
  } else {
    confirmation = {};
    reader->tasks_.spawn(reader->read_with_retries(std::move(operation)));
  }
  reader->update_poller();
  ReadList& free_reads = reader->volume_.get_read_context().free_reads;
  free_reads.splice(free_reads.begin(), reader->reads_, position);
}

void VolumeReader::complete_if_confirmed(FetchedRead read) {
  if (read.confirmation.is_pending()) {
    unconfirmed_reads_.push_back(std::move(read));
    if (completions_.empty()) {
      completions_.spawn(complete_unconfirmed_reads());
    }
  } else if (read.confirmation.has_succeeded()) {
    complete_operation(read.operation, read.blocks);
  } else {
    tasks_.spawn(read_with_retries(std::move(read.operation)));
  }
}

Task<> VolumeReader::complete_unconfirmed_reads() {
  while (!unconfirmed_reads_.empty()) {
    const EpochConfirmation confirmation = unconfirmed_reads_.front().confirmation;
    co_await confirmation.wait_until_finished();
    for (const FetchedRead& read : unconfirmed_reads_) {
      read.operation.prefetch_request();
    }
    for (FetchedRead& read : std::exchange(unconfirmed_reads_, {})) {
      complete_if_confirmed(std::move(read));
    }
  }
}

// Call it while the read that starts or ends is in `reads_`.
void VolumeReader::update_poller() {
  Context& context = volume_.get_read_context();
  const uint64_t entry_count = volume_.get_map_context().head_usage.entry_count;
  const bool is_same_reader = std::exchange(context.last_reader, this) == this;
  const bool has_writes = std::exchange(context.last_tail_entry_count, entry_count) != entry_count;
  context.poller.record_event(reads_.size() == 1 && is_same_reader && !has_writes);
}

// A request that leaves with an append shares its system calls and wakeups at both ends. Only a
// volume with writes in flight waits for one, so a client at queue depth 1 never does.
Instant VolumeReader::Read::get_send_deadline(NodeId node) const {
  const Volume& volume = reader->volume_;
  return volume.get_lease() && volume.get_lease()->pending_entry_count > 0
             ? volume.get_write_path().get_read_send_deadline(node)
             : kEndOfIteration;
}

Task<> VolumeReader::read_from_window(nbd::Operation operation) {
  EpochConfirmation confirmation(volume_);
  BufferChain blocks = co_await volume_.get_read_context().read_ahead.take_blocks(
      *volume_.get_lease()->view, get_block_interval(operation));
  if (blocks.empty()) {
    co_await read_with_retries(std::move(operation));
  } else {
    complete_if_confirmed({std::move(operation), std::move(confirmation), std::move(blocks)});
  }
}

Task<> VolumeReader::read_with_retries(nbd::Operation operation) {
  co_await confirm_epoch(volume_);
  const auto [first_block, end_block] = get_block_interval(operation);
  Result<BufferChain> blocks = co_await volume_.read_blocks(first_block, end_block);
  if (const Status status = volume_.check_not_revoked(client_); !status) {
    blocks = std::unexpected(status.error());
  }
  blocks ? complete_operation(operation, *blocks) : operation.fail(blocks.error());
}

}  // namespace caldera
