#include "relay/connection_log.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <atomic>

namespace caldera::relay {
namespace {

// A relay continues the connections of earlier releases, so a new layout needs a conversion.
constexpr uint64_t kLayoutVersion = 1;

// Above the writes that the relay accepts from one connection. Unused pages take no memory.
constexpr size_t kAreaSize = 512 * kMiB;
constexpr size_t kHeaderSize = 4 * kKiB;
constexpr size_t kMinCompactionSize = 128 * kKiB;
constexpr size_t kMaxUnansweredRequestCount = WriteId::kSlotCount / 2;

// The magic number of an answered request is replaced with the number of the batch of replies that
// answers it. The request counts as answered once that batch is committed, so all marks of a batch
// take effect together. A batch number has this bit, which the magic number lacks.
constexpr uint32_t kBatchFlag = 1U << 31;
static_assert((nbd::kRequestMagic & kBatchFlag) == 0);

// Returns the size of the first request of `input` with its payload, or 0 if it is incomplete.
size_t get_request_size(ByteSpan input) {
  if (input.size() < sizeof(nbd::RequestHeader)) {
    return 0;
  }
  const auto header = load_record<nbd::RequestHeader>(input);
  const size_t size =
      sizeof(header) + (header.get_command() == nbd::Command::kWrite ? header.length.value() : 0);
  return size <= input.size() ? size : 0;
}

}  // namespace

struct ConnectionLog::State {
  uint64_t input_area_index;
  uint64_t received_size;  // Without `last_receive`.
  uint64_t batch_count;
  uint64_t output_size;
  uint64_t sent_size;  // Without `last_send`.
  mmsghdr last_receive;
  mmsghdr last_send;

  uint32_t get_next_batch_mark() const { return kBatchFlag | static_cast<uint32_t>(batch_count); }
};

struct ConnectionLog::Layout {
  uint64_t version;
  ConnectionSettings settings;
  std::atomic<uint64_t> state_index;
  std::array<State, 2> states;
  alignas(kHeaderSize) std::array<std::array<std::byte, kAreaSize>, 2> input_areas;
  std::array<std::byte, kAreaSize> output_area;
  WriteIdTable::Storage write_ids;
};

ConnectionLog::ConnectionLog(FileDescriptor memory, Layout& layout)
    : memory_(std::move(memory)), layout_(layout), write_ids_(layout.write_ids) {}

ConnectionLog::State& ConnectionLog::get_state() const {
  return layout_.states[layout_.state_index];
}

void ConnectionLog::update_state(auto modify) {
  const uint64_t next_index = 1 - layout_.state_index;
  State& state = layout_.states[next_index] = get_state();
  state.received_size += std::exchange(state.last_receive.msg_len, 0);
  state.sent_size += std::exchange(state.last_send.msg_len, 0);
  modify(state);
  layout_.state_index.store(next_index, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

Result<std::unique_ptr<ConnectionLog>> ConnectionLog::map_memory(FileDescriptor memory) {
  static_assert(sizeof(ConnectionSettings) == 16 && sizeof(State) == 168, "see kLayoutVersion");
  void* const address =
      mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get_value(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "cannot map a connection log");
  }
  std::unique_ptr<ConnectionLog> log(
      new ConnectionLog(std::move(memory), *static_cast<Layout*>(address)));
  madvise(address, sizeof(Layout), MADV_DONTDUMP);
  // SIGKILL interrupts a page fault, and the kernel would then not store a byte count.
  if (mlock(address, kHeaderSize) != 0) {
    return make_system_error(errno, "cannot lock the header of a connection log");
  }
  return log;
}

Result<std::unique_ptr<ConnectionLog>> ConnectionLog::create(const ConnectionSettings& settings,
                                                             ByteSpan input, OutputQueue& output) {
  FileDescriptor memory(memfd_create("caldera-connection", MFD_CLOEXEC));
  if (!memory.is_open() || ftruncate(memory.get_value(), sizeof(Layout)) != 0) {
    return make_system_error(errno, "cannot create a connection log");
  }
  ASSIGN_OR_RETURN(auto log, map_memory(std::move(memory)));
  log->layout_.version = kLayoutVersion;
  log->layout_.settings = settings;
  log->get_state().received_size = input.size();
  std::ranges::copy(input, log->get_input().begin());
  log->get_state().output_size = output.get_size();
  output.move_prefix({log->layout_.output_area.data(), output.get_size()});
  return log;
}

Result<std::unique_ptr<ConnectionLog>> ConnectionLog::recover(FileDescriptor memory) {
  ASSIGN_OR_RETURN(auto log, map_memory(std::move(memory)));
  if (log->layout_.version != kLayoutVersion) {
    return make_error(ErrorCode::kUnsupported, "a connection log has layout version {}, not {}",
                      log->layout_.version, kLayoutVersion);
  }
  log->compact_input();
  log->read_size_ = 0;
  log->write_ids_.recover_slots(log->list_unanswered_cookies());
  return log;
}

// The first slices of a write start before its payload is complete.
std::set<uint64_t> ConnectionLog::list_unanswered_cookies() {
  index_requests();
  std::set<uint64_t> cookies;
  for (const auto& [cookie, offset] : request_offsets_) {
    cookies.insert(cookie);
  }
  if (const ByteSpan partial_request = get_input().subspan(indexed_size_);
      partial_request.size() >= sizeof(nbd::RequestHeader)) {
    cookies.insert(load_record<nbd::RequestHeader>(partial_request).cookie);
  }
  return cookies;
}

ConnectionLog::~ConnectionLog() { munmap(&layout_, sizeof(Layout)); }

ConnectionSettings ConnectionLog::get_settings() const { return layout_.settings; }

MutableByteSpan ConnectionLog::get_input() const {
  const State& state = get_state();
  return {layout_.input_areas[state.input_area_index].data(),
          state.received_size + state.last_receive.msg_len};
}

size_t ConnectionLog::get_unsent_size() const {
  const State& state = get_state();
  return state.output_size - state.sent_size - state.last_send.msg_len;
}

bool ConnectionLog::is_full(size_t size) const {
  return get_input().size() - answered_size_ + size > kAreaSize;
}

bool ConnectionLog::has_disconnect_request() {
  index_requests();
  return std::ranges::any_of(request_offsets_, [&](const auto& entry) {
    return load_record<nbd::RequestHeader>(get_input().subspan(entry.second)).get_command() ==
           nbd::Command::kDisconnect;
  });
}

ssize_t ConnectionLog::receive_input(const FileDescriptor& socket, size_t max_size) {
  if (answered_size_ >= std::max(kMinCompactionSize, get_input().size() / 4 * 3) ||
      get_input().size() + max_size > kAreaSize) {
    compact_input();
  }
  update_state([](State&) {});
  const MutableByteSpan input = get_input();
  // A request stays here for good if its client's duplicate cookies have hidden its reply.
  if (input.size() + max_size > kAreaSize || request_offsets_.size() > kMaxUnansweredRequestCount) {
    errno = ENOBUFS;
    return -1;
  }
  iovec range{input.data() + input.size(), max_size};
  mmsghdr& message = get_state().last_receive;
  message.msg_hdr = {.msg_iov = &range, .msg_iovlen = 1};
  const int result = recvmmsg(socket.get_value(), &message, 1, MSG_DONTWAIT, nullptr);
  message.msg_hdr = {};
  return result < 0 ? ssize_t{result} : ssize_t{message.msg_len};
}

ssize_t ConnectionLog::send_output(const FileDescriptor& socket) {
  update_state([](State&) {});
  iovec range{layout_.output_area.data() + get_state().sent_size, get_unsent_size()};
  mmsghdr& message = get_state().last_send;
  message.msg_hdr = {.msg_iov = &range, .msg_iovlen = 1};
  const int result = sendmmsg(socket.get_value(), &message, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  message.msg_hdr = {};
  return result < 0 ? ssize_t{result} : ssize_t{message.msg_len};
}

size_t ConnectionLog::read_input(MutableByteSpan destination) {
  const ByteSpan unread_input = get_input().subspan(read_size_);
  const size_t byte_count = std::min(unread_input.size(), destination.size());
  copy_bytes(unread_input.first(byte_count), destination);
  read_size_ += byte_count;
  return byte_count;
}

void ConnectionLog::add_replies(OutputQueue& replies) {
  CALDERA_ASSERT(get_unsent_size() == 0 && replies.get_size() <= kAreaSize);
  const MutableByteSpan output(layout_.output_area.data(), replies.get_size());
  replies.move_prefix(output);
  index_requests();
  std::vector<uint64_t> answered_cookies;
  for (size_t offset = 0; offset + sizeof(nbd::SimpleReplyHeader) <= output.size();) {
    if (!write_ids_.empty()) {
      answered_cookies.push_back(
          load_record<nbd::SimpleReplyHeader>(output.subspan(offset)).cookie);
    }
    offset += mark_answered_request(ByteSpan(layout_.output_area).subspan(offset));
  }
  update_state([&](State& state) {
    ++state.batch_count;
    state.output_size = output.size();
    state.sent_size = 0;
  });
  for (const uint64_t cookie : answered_cookies) {
    write_ids_.free_slots(cookie);
  }
}

void ConnectionLog::index_requests() {
  const ByteSpan input = get_input();
  while (const size_t size = get_request_size(input.subspan(indexed_size_))) {
    const auto header = load_record<nbd::RequestHeader>(input.subspan(indexed_size_));
    request_offsets_.emplace(header.cookie, indexed_size_);
    indexed_size_ += size;
  }
}

size_t ConnectionLog::mark_answered_request(ByteSpan reply) {
  const auto header = load_record<nbd::SimpleReplyHeader>(reply);  // A chunk has its cookie there.
  const auto [entry, last] = request_offsets_.equal_range(header.cookie);
  if (entry == last) {
    return reply.size();  // The client has used one cookie for reads of different lengths.
  }
  const MutableByteSpan request_bytes = get_input().subspan(entry->second);
  const auto request = load_record<nbd::RequestHeader>(request_bytes);
  copy_bytes(get_record_bytes(nbd::BigUint32(get_state().get_next_batch_mark())), request_bytes);
  answered_size_ += get_request_size(request_bytes);
  request_offsets_.erase(entry);
  if (header.magic == nbd::kChunkMagic) {  // A reply has one chunk, since memory is never scarce.
    return sizeof(nbd::ChunkHeader) + load_record<nbd::ChunkHeader>(reply).length;
  }
  const bool has_data = header.error == 0 && request.get_command() == nbd::Command::kRead;
  return sizeof(header) + (has_data ? request.length.value() : 0);
}

// Copies the unanswered requests to the other area, and reverts the marks of an uncommitted batch.
void ConnectionLog::compact_input() {
  ByteSpan input = get_input();
  const size_t unread_size = input.size() - read_size_;
  const MutableByteSpan area = layout_.input_areas[1 - get_state().input_area_index];
  size_t new_size = 0;
  while (const size_t size = get_request_size(input)) {
    const uint32_t magic = load_record<nbd::BigUint32>(input);
    const bool is_uncommitted = magic == get_state().get_next_batch_mark();
    if (is_uncommitted || (magic & kBatchFlag) == 0) {
      copy_bytes(input.first(size), area.subspan(new_size));
      copy_bytes(get_record_bytes(nbd::BigUint32(is_uncommitted ? nbd::kRequestMagic : magic)),
                 area.subspan(new_size));
      new_size += size;
    }
    input = input.subspan(size);
  }
  copy_bytes(input, area.subspan(new_size));
  new_size += input.size();
  update_state([&](State& state) {
    state.input_area_index = 1 - state.input_area_index;
    state.received_size = new_size;
  });
  request_offsets_.clear();
  indexed_size_ = answered_size_ = 0;
  read_size_ = new_size - std::min(new_size, unread_size);
}

void ConnectionLog::release_unused_memory() {
  if (answered_size_ > 0) {
    compact_input();
  }
  const auto release_area = [&](size_t area_index, size_t used_size) {
    fallocate(memory_.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              kHeaderSize + area_index * kAreaSize + used_size, kAreaSize - used_size);
  };
  const State& state = get_state();
  release_area(state.input_area_index, get_input().size());
  release_area(1 - state.input_area_index, 0);
  release_area(layout_.input_areas.size(), get_unsent_size() > 0 ? state.output_size : 0);
}

}  // namespace caldera::relay
