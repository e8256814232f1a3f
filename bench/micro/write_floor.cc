// Measures the lowest latency that this machine allows for a write at queue depth 1: the same
// processes, TCP messages and durable disk writes as in Caldera, and no other work.
//
//   write_floor [DIRECTORY]    Without DIRECTORY, there are no disk writes.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <liburing.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/buffer.h"

namespace caldera {
namespace {

constexpr size_t kWriteCount = 500;
constexpr size_t kMessageSize = 512;

// A process forwards each request to the peers of one round after another.
struct Role {
  bool writes_to_disk = false;
  std::vector<std::vector<Role>> rounds;
};

// An unnamed, preallocated file with one durable write in flight.
class LogFile {
 public:
  explicit LogFile(const char* directory)
      : descriptor_(::open(directory, O_TMPFILE | O_RDWR | O_DIRECT | O_DSYNC, 0600)) {
    CALDERA_ASSERT(std::cmp_equal(::write(descriptor_, data_.data(), data_.size()), data_.size()));
    CALDERA_ASSERT(io_uring_queue_init(
                       1, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
  }

  void start_write() {
    io_uring_prep_write(io_uring_get_sqe(&ring_), descriptor_, data_.data(), kIoAlignment, offset_);
    offset_ += kIoAlignment;
    io_uring_submit(&ring_);
  }

  void wait_for_write() {
    io_uring_cqe* completion = nullptr;
    CALDERA_ASSERT(io_uring_wait_cqe(&ring_, &completion) == 0 && completion->res == kIoAlignment);
    io_uring_cqe_seen(&ring_, completion);
  }

 private:
  int descriptor_;
  Buffer data_ = Buffer::allocate_zeroed(kWriteCount * kIoAlignment);
  io_uring ring_{};
  uint64_t offset_ = 0;
};

void send_message(int socket) {
  const std::array<char, kMessageSize> message{};
  CALDERA_ASSERT(::send(socket, message.data(), kMessageSize, 0) == kMessageSize);
}

void receive_message(int socket) {
  std::array<char, kMessageSize> message{};
  CALDERA_ASSERT(::recv(socket, message.data(), kMessageSize, MSG_WAITALL) == kMessageSize);
}

std::pair<int, int> connect_over_loopback() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  const int client = ::socket(AF_INET, SOCK_STREAM, 0);
  CALDERA_ASSERT(listener >= 0 && client >= 0 && ::bind(listener, name, size) == 0 &&
                 ::listen(listener, 1) == 0 && ::getsockname(listener, name, &size) == 0 &&
                 ::connect(client, name, size) == 0);
  return {client, ::accept(listener, nullptr, nullptr)};
}

class Server {
 public:
  // Forks the processes of the peers, which exit after kWriteCount requests.
  Server(const Role& role, const char* directory) {
    for (const std::vector<Role>& peers : role.rounds) {
      std::vector<int>& sockets = rounds_.emplace_back();
      for (const Role& peer : peers) {
        sockets.push_back(fork_peer(peer, directory));
      }
    }
    if (role.writes_to_disk && directory != nullptr) {
      log_.emplace(directory);
    }
  }

  void handle_request() {
    if (log_) {
      log_->start_write();
    }
    for (const std::vector<int>& sockets : rounds_) {
      std::ranges::for_each(sockets, send_message);
      std::ranges::for_each(sockets | std::views::reverse, receive_message);
    }
    if (log_) {
      log_->wait_for_write();
    }
  }

 private:
  static int fork_peer(const Role& role, const char* directory) {
    const auto [parent_socket, child_socket] = connect_over_loopback();
    if (::fork() != 0) {
      ::close(child_socket);
      return parent_socket;
    }
    ::close(parent_socket);
    Server server(role, directory);
    for (size_t index = 0; index < kWriteCount; ++index) {
      receive_message(child_socket);
      server.handle_request();
      send_message(child_socket);
    }
    ::_exit(0);
  }

  std::vector<std::vector<int>> rounds_;
  std::optional<LogFile> log_;
};

}  // namespace
}  // namespace caldera

int main(int argc, char** argv) {
  using namespace caldera;
  const Role replica{.writes_to_disk = true};
  const Role leader{.writes_to_disk = true, .rounds = {std::vector(3, replica)}};
  const Role gateway{.rounds = {std::vector(11, replica), {leader}}};
  Server client({.rounds = {{gateway}}}, argc > 1 ? argv[1] : nullptr);
  std::vector<std::chrono::duration<double, std::micro>> latencies;
  for (size_t index = 0; index < kWriteCount; ++index) {
    const auto start_time = std::chrono::steady_clock::now();
    client.handle_request();
    latencies.emplace_back(std::chrono::steady_clock::now() - start_time);
  }
  std::ranges::sort(latencies);
  fmt::print("p50_us={:.0f} p99_us={:.0f}\n", latencies[kWriteCount / 2].count(),
             latencies[kWriteCount * 99 / 100].count());
}
