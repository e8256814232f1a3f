// Blocking, sequential input and output, for what is not a seekable file.
#pragma once

#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "runtime/clock.h"

namespace caldera::cli {

// In place of a file name: the standard input or output.
inline constexpr std::string_view kStandardStreamName = "-";

class OutputStream {
 public:
  virtual ~OutputStream() = default;

  virtual Status append_bytes(ByteSpan bytes) = 0;

  // Follows the last byte. Without it, the stream removes what it can.
  virtual Status commit() = 0;
};

// The result of a transfer, and of a stream's blocking call, after a termination signal.
std::unexpected<Error> make_interruption_error();

// A wait for the standard input or output then fails after `timeout` without a byte.
void set_standard_stream_timeout(Duration timeout);

// Both fail with kInvalidArgument for a terminal.
Result<std::unique_ptr<OutputStream>> open_standard_output();
Status check_standard_input();

// Fills `destination` unless the input ends, and returns the number of bytes.
Result<size_t> read_standard_input(MutableByteSpan destination);

}  // namespace caldera::cli
