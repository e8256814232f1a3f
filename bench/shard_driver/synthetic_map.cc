#include "synthetic_map.h"

#include <bit>

#include "blockmap/run_writer.h"
#include "chunk/object_io.h"
#include "management/attachments.h"
#include "management/targets.h"
#include "protocol/commit_message.h"
#include "protocol/export_name.h"
#include "protocol/shard_methods.h"
#include "runtime/semaphore.h"

namespace caldera::shard_driver {
namespace {

constexpr uint32_t kFirstSyntheticHost = 1000;
constexpr uint32_t kChunksPerRepairedChunk = 10;
constexpr uint32_t kRunCount = 4;
constexpr uint64_t kReadableBlockInterval = 16384;
constexpr uint64_t kScatteringPrime = 2'654'435'761;
constexpr uint64_t kBatchBlockCount = 65536;
constexpr size_t kConcurrentVolumeCount = 16;
// A repeated destage would conflict with its first attempt.
constexpr RetryOptions kSingleAttempt{.attempt_timeout = 5min};

// Each run has about an eighth of the entries of the one before it.
uint32_t get_run_index(uint64_t block) {
  return std::min<uint32_t>(std::countr_zero(block) / 3, kRunCount - 1);
}

Buffer make_readable_block(uint64_t block) {
  const std::vector<uint64_t> words(kBlockSize / sizeof(block), block);
  return Buffer::copy_from(std::as_bytes(std::span(words)));
}

// Holds one volume, and publishes one run at a time, as a gateway's destaging does.
class MapFiller {
 public:
  MapFiller(ObjectIo& io, Session& session) : io_(io), session_(session) {}

  Task<Status> open_volume(const management::Attachment& attachment) {
    CO_ASSIGN_OR_RETURN(const ExportName name,
                        parse_export_name(attachment.uri.substr(attachment.uri.rfind('/') + 1)));
    proto::OpenAttachmentRequest request;
    request.set_attachment(name.attachment.value);
    request.set_secret(name.secret);
    request.set_gateway(attachment.gateway);
    CO_ASSIGN_OR_RETURN(lease_, co_await session_.call(methods::kOpenAttachment, request));
    proto::LoadMapRequest header_request;
    header_request.set_map(lease_.map());
    CO_ASSIGN_OR_RETURN(const proto::MapHeader header,
                        co_await io_.cluster.call_shard(session_.get_shard(),
                                                        methods::kLoadMapHeader, header_request));
    if (header.version() != 0) {
      co_return make_error(ErrorCode::kConflict, "volume {} is not empty", attachment.name);
    }
    range_block_count_ = header.range_block_count();
    co_return Status();
  }

  Task<Status> write_entries() {
    for (uint64_t first = 0; first < get_block_count(); first += range_block_count_) {
      for (uint32_t run_index = 0; run_index < kRunCount; ++run_index) {
        CO_RETURN_IF_ERROR(co_await write_run(first, get_range_end(first), run_index));
      }
    }
    co_return Status();
  }

  Task<Status> write_chunk_table(uint32_t chunk_block_count) {
    for (uint64_t first = 0; first < get_block_count(); first += range_block_count_) {
      for (uint64_t block = first; block < get_range_end(first); block += chunk_block_count) {
        add_synthetic_chunk(chunk_block_count);
        // The identifiers of concurrently filled maps interleave, as those of a gateway's maps do.
        co_await yield_to_loop();
      }
      RunWriter writer(io_.writer, session_, proto::SPACE_CLASS_USER);
      const MapEntry entry{.first_block = first, .version = version_ + 1, .block_count = 1};
      CO_RETURN_IF_ERROR(co_await writer.add_entries({&entry, 1}));
      CO_RETURN_IF_ERROR(co_await publish_run(first, writer));
    }
    co_return Status();
  }

 private:
  uint64_t get_block_count() const { return lease_.size_bytes() / kBlockSize; }
  uint64_t get_range_end(uint64_t first_block) const {
    return std::min(first_block + range_block_count_, get_block_count());
  }

  // Scatters the run's blocks over full-sized chunks, so that no two entries can be joined.
  Task<Status> write_run(uint64_t first_block, uint64_t end_block, uint32_t run_index) {
    uint64_t entry_count = 0;
    for (uint64_t block = first_block; block < end_block; ++block) {
      entry_count += get_run_index(block) == run_index ? 1 : 0;
    }
    if (entry_count == 0) {
      co_return Status();
    }
    for (uint64_t slot = 0; slot < entry_count; slot += kMaxChunkBlockCount) {
      add_synthetic_chunk(std::min<uint64_t>(kMaxChunkBlockCount, entry_count - slot));
    }
    if (run_index == 0) {
      CO_RETURN_IF_ERROR(co_await add_readable_chunk(first_block, end_block));
    }
    RunWriter writer(io_.writer, session_, proto::SPACE_CLASS_USER);
    std::vector<MapEntry> entries;
    for (uint64_t block = first_block, entry_index = 0; block < end_block; ++block) {
      if (get_run_index(block) == run_index) {
        entries.push_back(
            make_entry(block, first_block, entry_index++ * kScatteringPrime % entry_count));
      }
      if ((block + 1) % kBatchBlockCount == 0 || block + 1 == end_block) {
        CO_RETURN_IF_ERROR(co_await writer.add_entries(entries));
        entries.clear();
        co_await yield_to_loop();
      }
    }
    co_return co_await publish_run(first_block, writer);
  }

  MapEntry make_entry(uint64_t block, uint64_t first_block, uint64_t slot) const {
    const bool is_readable = block % kReadableBlockInterval == 1;
    return {.first_block = block,
            .version = version_ + 1,
            .object = (is_readable ? chunks_.back() : chunks_[slot / kMaxChunkBlockCount]).chunk.id,
            .object_offset =
                static_cast<uint32_t>(is_readable ? (block - first_block) / kReadableBlockInterval
                                                  : slot % kMaxChunkBlockCount),
            .block_count = 1,
            .kind = EntryKind::kChunk};
  }

  Task<Status> add_readable_chunk(uint64_t first_block, uint64_t end_block) {
    std::vector<Buffer> blocks;
    for (uint64_t block = first_block + 1; block < end_block; block += kReadableBlockInterval) {
      blocks.push_back(make_readable_block(block));
    }
    CO_ASSIGN_OR_RETURN(WrittenChunk written,
                        co_await io_.writer.write_chunk(session_, blocks, proto::SPACE_CLASS_USER));
    chunks_.push_back(std::move(written));
    co_return Status();
  }

  // Fragment I is on a random disk of the Ith of 11 disjoint groups of hosts.
  void add_synthetic_chunk(uint32_t block_count) {
    constexpr uint32_t kGroupSize = kSyntheticHostCount / kFragmentCount * kDisksPerSyntheticHost;
    Random& random = io_.cluster.get_runtime().random;
    auto& [chunk, reservations, node_spaces] = chunks_.emplace_back();
    chunk.id = reservations.emplace_back(session_.reserve_object()).get_id();
    chunk.block_count = block_count;
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      chunk.placement[index] =
          get_synthetic_node(index * kGroupSize + random.draw_below(kGroupSize));
    }
    if (chunks_.size() % kChunksPerRepairedChunk == 0) {
      chunk.replace_fragment(0, chunk.placement[0],
                             reservations.emplace_back(session_.reserve_object()).get_id());
    }
  }

  // A run needs a version of its own, so this first commits one entry for it to replace.
  Task<Status> publish_run(uint64_t first_block, RunWriter& writer) {
    CO_RETURN_IF_ERROR(co_await commit_zero_entry(first_block));
    CO_ASSIGN_OR_RETURN(const WrittenRun written, co_await writer.finish(version_, version_ + 1));
    proto::DestageRequest request;
    request.set_map(lease_.map());
    request.set_epoch(lease_.epoch());
    request.set_base_version(version_.value);
    request.set_last_version(version_.value + 1);
    proto::Range& range = *request.add_additions();
    range.set_index(first_block / range_block_count_);
    *range.add_runs() = to_proto(written.run);
    for (const auto& list : {std::cref(chunks_), std::cref(written.page_chunks)}) {
      for (const WrittenChunk& added : list.get()) {
        *range.add_chunks() = to_proto(added.chunk);
      }
    }
    CO_RETURN_IF_ERROR(
        co_await session_.call(methods::kDestage, std::move(request), kSingleAttempt));
    version_ = version_ + 1;
    chunks_.clear();
    co_return Status();
  }

  // If the shard rejects the entry, it also rejects the destage.
  Task<Result<CommitResults>> commit_zero_entry(uint64_t block) {
    CommitBuilder commit(session_.get_shard(), session_.get_id());
    commit.add_map({MapId(lease_.map()), Epoch(lease_.epoch()), version_});
    commit.add_entry({.first_block = block, .block_count = 1});
    co_return co_await io_.cluster.commit(commit.finish(/*watermark=*/0));
  }

  ObjectIo& io_;
  Session& session_;
  proto::OpenAttachmentResponse lease_;
  uint64_t range_block_count_ = 0;
  Version version_;
  std::vector<WrittenChunk> chunks_;  // Of the run that is being written.
};

using FillFunction = std::function<Task<Status>(MapFiller&)>;

Task<Status> fill_volume(ObjectIo& io, Session& session, Semaphore& slots,
                         const management::Attachment& attachment, const FillFunction& fill_map) {
  const Semaphore::Permit permit = co_await slots.acquire();
  MapFiller filler(io, session);
  CO_RETURN_IF_ERROR(co_await filler.open_volume(attachment));
  co_return co_await fill_map(filler);
}

Task<Status> fill_volumes(management::Context context, std::vector<std::string> volumes,
                          FillFunction fill_map) {
  CO_ASSIGN_OR_RETURN(const auto targets, co_await management::resolve_volumes(context, volumes));
  CO_ASSIGN_OR_RETURN(const auto attachments,
                      co_await management::attach_volumes(context, volumes, {}));
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await Session::open(context.cluster, targets.front().shard, "driver"));
  context.cluster.track_storage_nodes();
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  ObjectIo io(context.cluster);
  Semaphore slots(kConcurrentVolumeCount);
  std::vector<Task<Status>> tasks;
  tasks.reserve(attachments.size());
  for (const management::Attachment& attachment : attachments) {
    tasks.push_back(fill_volume(io, *session, slots, attachment, fill_map));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
  CO_RETURN_IF_ERROR(co_await session->close(context.deadline));
  co_return co_await management::detach_volumes(context, volumes);
}

}  // namespace

NodeId get_synthetic_node(uint32_t index) {
  return make_node_id(HostId(kFirstSyntheticHost + index / kDisksPerSyntheticHost),
                      1 + index % kDisksPerSyntheticHost);
}

Task<Status> write_entries(management::Context context, std::string volume) {
  return fill_volumes(context, {std::move(volume)}, &MapFiller::write_entries);
}

Task<Status> write_chunk_tables(management::Context context, std::vector<std::string> volumes,
                                uint32_t chunk_block_count) {
  return fill_volumes(context, std::move(volumes), [=](MapFiller& filler) {
    return filler.write_chunk_table(chunk_block_count);
  });
}

}  // namespace caldera::shard_driver
