#include "cli/images/byte_streams.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>

#include "base/scope_exit.h"
#include "runtime/uring/termination_signal.h"

namespace caldera::cli {
namespace {

int stream_timeout_ms = -1;  // As for poll().

// The event loop cannot report a signal while its thread waits here.
Status wait_for_descriptor(int descriptor, int16_t events) {
  std::array entries{pollfd{.fd = get_termination_event(), .events = POLLIN},
                     pollfd{.fd = descriptor, .events = events}};
  int ready_count = 0;
  while ((ready_count = poll(entries.data(), entries.size(), stream_timeout_ms)) < 0) {
    if (errno != EINTR) {
      return make_system_error(errno, "cannot wait for a standard stream");
    }
  }
  if (ready_count == 0) {
    return make_error(ErrorCode::kTimeout,
                      "the standard {} has transferred nothing for {} s: use a longer --timeout",
                      descriptor == STDIN_FILENO ? "input" : "output", stream_timeout_ms / 1000);
  }
  return entries.front().revents == 0 ? Status() : make_interruption_error();
}

class StandardOutput final : public OutputStream {
 public:
  Status append_bytes(ByteSpan bytes) override {
    // A blocking write would wait until the reader has taken all of `bytes`. Other processes may
    // share the flag.
    const int flags = fcntl(STDOUT_FILENO, F_GETFL);
    fcntl(STDOUT_FILENO, F_SETFL, flags | O_NONBLOCK);
    const ScopeExit restore_flags([&] { fcntl(STDOUT_FILENO, F_SETFL, flags); });
    while (!bytes.empty()) {
      RETURN_IF_ERROR(wait_for_descriptor(STDOUT_FILENO, POLLOUT));
      const ssize_t byte_count = write(STDOUT_FILENO, bytes.data(), bytes.size());
      if (byte_count < 0 && errno == EAGAIN) {
        continue;
      }
      if (byte_count < 0) {
        return make_system_error(errno, "cannot write the standard output");
      }
      bytes = bytes.subspan(byte_count);
    }
    return {};
  }

  // A pipe cannot be synchronized.
  Status commit() override {
    if (fsync(STDOUT_FILENO) != 0 && errno != EINVAL) {
      return make_system_error(errno, "cannot sync the standard output");
    }
    return {};
  }
};

Status check_not_terminal(int descriptor, std::string_view stream_name) {
  if (isatty(descriptor) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "FILE is \"-\", and the standard {} is a terminal: redirect it", stream_name);
  }
  return {};
}

}  // namespace

std::unexpected<Error> make_interruption_error() {
  return make_error(ErrorCode::kUnavailable, "interrupted by a signal");
}

void set_standard_stream_timeout(Duration timeout) {
  stream_timeout_ms = static_cast<int>(std::min<int64_t>(timeout / 1ms, INT_MAX));
}

Result<std::unique_ptr<OutputStream>> open_standard_output() {
  RETURN_IF_ERROR(check_not_terminal(STDOUT_FILENO, "output"));
  return std::make_unique<StandardOutput>();
}

Status check_standard_input() { return check_not_terminal(STDIN_FILENO, "input"); }

Result<size_t> read_standard_input(MutableByteSpan destination) {
  size_t size = 0;
  while (size < destination.size()) {
    RETURN_IF_ERROR(wait_for_descriptor(STDIN_FILENO, POLLIN));
    const ssize_t byte_count = read(STDIN_FILENO, &destination[size], destination.size() - size);
    if (byte_count < 0 && errno == EAGAIN) {
      continue;
    }
    if (byte_count < 0) {
      return make_system_error(errno, "cannot read the standard input");
    }
    if (byte_count == 0) {
      break;
    }
    size += byte_count;
  }
  return size;
}

}  // namespace caldera::cli
