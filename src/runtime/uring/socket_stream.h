#pragma once

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "runtime/network.h"
#include "runtime/uring/ring.h"

namespace caldera::uring {

class SocketInput;
class SocketOutput;

// A Stream on a connected socket. An idle one holds no buffer.
class SocketStream final : public Stream {
 public:
  // `unread_input` precedes the bytes of `socket`.
  SocketStream(Ring& ring, FileDescriptor socket, std::string peer_name, Buffer unread_input = {});
  ~SocketStream() override;

  Result<size_t> read_available(MutableByteSpan destination) override;
  Task<> wait_readable() override;
  void write(Buffer buffer) override;
  size_t get_queued_bytes() const override;
  bool is_output_acknowledged() const override;
  void enable_abortive_close() override;
  Task<> wait_writable(size_t queued_bytes_limit) override;
  Task<> end_output() override;
  Task<Result<DetachedStream>> detach() override;
  std::string get_peer_name() const override { return peer_name_; }

 private:
  // Shared with the operations in flight, which may outlive this object.
  std::shared_ptr<FileDescriptor> socket_;
  std::shared_ptr<SocketInput> input_;
  std::shared_ptr<SocketOutput> output_;
  std::string peer_name_;
};

}  // namespace caldera::uring
