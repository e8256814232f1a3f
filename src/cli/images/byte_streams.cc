#include "cli/images/byte_streams.h"

#include <unistd.h>

#include <cerrno>

namespace caldera::cli {
namespace {

class StandardOutput final : public OutputStream {
 public:
  Status append_bytes(ByteSpan bytes) override {
    while (!bytes.empty()) {
      const ssize_t byte_count = write(STDOUT_FILENO, bytes.data(), bytes.size());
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

Result<std::unique_ptr<OutputStream>> open_standard_output() {
  RETURN_IF_ERROR(check_not_terminal(STDOUT_FILENO, "output"));
  return std::make_unique<StandardOutput>();
}

Status check_standard_input() { return check_not_terminal(STDIN_FILENO, "input"); }

Result<size_t> read_standard_input(MutableByteSpan destination) {
  size_t size = 0;
  while (size < destination.size()) {
    const ssize_t byte_count = read(STDIN_FILENO, &destination[size], destination.size() - size);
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
