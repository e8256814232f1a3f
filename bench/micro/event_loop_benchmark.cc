// Compares ways to wait, receive and send. Every 2.5 ms a client sends 56 KiB to each of 11 server
// processes, which reply with 64 bytes. Prints CPU time and latency for each round.
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <vector>

constexpr int kServerCount = 11, kRoundCount = 120, kRequestSize = 56 << 10, kReplySize = 64;
constexpr int kBufferSize = 128 << 10, kBufferCount = 16;
std::string variant;
alignas(4096) char buffers[kBufferCount][kBufferSize], buffer_ring_memory[4096];

double read_clock_us(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

struct Loop {
  std::vector<int> sockets;
  io_uring ring;
  io_uring_buf_ring* buffer_ring = reinterpret_cast<io_uring_buf_ring*>(buffer_ring_memory);
  int poller = epoll_create1(0);

  explicit Loop(std::vector<int> descriptors) : sockets(descriptors) {
    io_uring_queue_init(64, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    sched_param parameters{};
    sched_setscheduler(0, variant == "sched_batch" ? SCHED_BATCH : SCHED_OTHER, &parameters);
    if (is_registered()) {
      io_uring_register_files(&ring, sockets.data(), sockets.size());
      io_uring_register_ring_fd(&ring);
    }
    if (is_multishot()) {
      buffer_ring->tail = 0;
      io_uring_buf_reg registration{.ring_addr = (uint64_t)buffer_ring,
                                    .ring_entries = kBufferCount};
      io_uring_register_buf_ring(&ring, &registration, 0);
      for (int index = 0; index < kBufferCount; ++index) {
        provide_buffer(index);
      }
    }
    for (size_t index = 0; index < sockets.size(); ++index) {
      if (variant == "epoll") {
        epoll_event event{EPOLLIN | EPOLLET, {.fd = sockets[index]}};
        epoll_ctl(poller, EPOLL_CTL_ADD, sockets[index], &event);
        continue;
      }
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      if (is_multishot()) {
        io_uring_prep_recv_multishot(entry, is_registered() ? index : sockets[index], nullptr, 0,
                                     0);
        entry->flags = IOSQE_BUFFER_SELECT | (is_registered() ? IOSQE_FIXED_FILE : 0);
      } else {
        io_uring_prep_poll_multishot(entry, sockets[index], POLLIN);
      }
      entry->user_data = sockets[index];
    }
  }
  ~Loop() {
    io_uring_queue_exit(&ring);
    close(poller);
    for (int socket : sockets) {
      close(socket);
    }
  }

  bool is_registered() const { return variant == "all_registered"; }
  bool is_multishot() const { return variant == "multishot_receive" || is_registered(); }

  void provide_buffer(int index) {
    auto& buffer = reinterpret_cast<io_uring_buf*>(buffer_ring)[buffer_ring->tail % kBufferCount];
    buffer.addr = (uint64_t)buffers[index], buffer.len = kBufferSize, buffer.bid = index;
    io_uring_buf_ring_advance(buffer_ring, 1);
  }

  void send_to_all(int size) {
    for (size_t index = 0; index < sockets.size(); ++index) {
      if (variant == "ring_send" || is_registered()) {
        io_uring_sqe* entry = io_uring_get_sqe(&ring);
        io_uring_prep_send(entry, is_registered() ? index : sockets[index], buffers[0], size,
                           MSG_WAITALL);
        entry->flags = IOSQE_CQE_SKIP_SUCCESS | (is_registered() ? IOSQE_FIXED_FILE : 0);
      } else {
        send(sockets[index], buffers[0], size, 0);
      }
    }
  }

  void receive_from_all(int size) {
    unsigned count = variant == "coalesced" ? sockets.size() : 1;
    for (int remaining = size * sockets.size(); remaining > 0; count = 1) {
      if (variant == "epoll") {
        epoll_event events[16];
        for (int index = epoll_wait(poller, events, 16, 250); index-- > 0;) {
          remaining -=
              std::max<int>(recv(events[index].data.fd, buffers[0], kBufferSize, MSG_DONTWAIT), 0);
        }
        continue;
      }
      __kernel_timespec timeout{0, 250'000'000};
      io_uring_cqe* completion;
      if (variant == "no_timeout") {
        io_uring_submit_and_wait(&ring, 1);
      } else {
        io_uring_submit_and_wait_timeout(&ring, &completion, count, &timeout, nullptr);
      }
      for (; io_uring_peek_cqe(&ring, &completion) == 0; io_uring_cqe_seen(&ring, completion)) {
        if (completion->res < 0) {
          std::abort();
        }
        if (!is_multishot()) {
          remaining -=
              std::max<int>(recv(completion->user_data, buffers[0], kBufferSize, MSG_DONTWAIT), 0);
        } else if (completion->res > 0) {
          remaining -= completion->res;
          provide_buffer(completion->flags >> IORING_CQE_BUFFER_SHIFT);
        }
      }
    }
  }
};

// Returns the client's CPU time, the servers' CPU time and the median latency.
std::vector<double> measure_variant() {
  const int listener = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  const auto set_options = [&](int socket) {
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    if (variant == "reno") {
      setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    }
  };
  set_options(listener);
  if (bind(listener, (sockaddr*)&address, size) || listen(listener, 16) ||
      getsockname(listener, (sockaddr*)&address, &size)) {
    std::abort();
  }
  std::vector<int> sockets, pids;
  for (int index = 0; index < kServerCount; ++index) {
    set_options(sockets.emplace_back(socket(AF_INET, SOCK_STREAM, 0)));
    connect(sockets.back(), (sockaddr*)&address, size);
    const int accepted = accept(listener, nullptr, nullptr);
    if (pids.emplace_back(fork()) == 0) {
      alarm(10);
      for (Loop loop({accepted});; loop.send_to_all(kReplySize)) {
        loop.receive_from_all(kRequestSize);
      }
    }
    close(accepted);
  }
  close(listener);
  const auto read_server_time_us = [&] {
    double sum = 0;
    for (clockid_t clock; int pid : pids) {
      clock_getcpuclockid(pid, &clock);
      sum += read_clock_us(clock);
    }
    return sum;
  };
  Loop loop(sockets);
  std::vector<double> latencies;
  double client_us = 0, server_us = 0;
  for (int round = -20; round < kRoundCount; ++round) {
    if (round == 0) {
      client_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID), server_us = read_server_time_us();
    }
    const double start_us = read_clock_us(CLOCK_MONOTONIC);
    loop.send_to_all(kRequestSize);
    loop.receive_from_all(kReplySize);
    usleep(std::max(2500 - latencies.emplace_back(read_clock_us(CLOCK_MONOTONIC) - start_us), 1.0));
  }
  std::ranges::sort(latencies);
  const std::vector result{(read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - client_us) / kRoundCount,
                           (read_server_time_us() - server_us) / kRoundCount,
                           latencies[latencies.size() / 2]};
  for (int pid : pids) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
  return result;
}

int main() {
  std::map<std::string, std::vector<double>[3]> results;
  for (int repetition = 0; repetition < 7; ++repetition) {
    for (const char* name : {"poll", "epoll", "multishot_receive", "ring_send", "all_registered",
                             "coalesced", "no_timeout", "reno", "sched_batch"}) {
      variant = name;
      const std::vector<double> result = measure_variant();
      for (int index = 0; index < 3; ++index) {
        results[name][index].push_back(result[index]);
      }
    }
  }
  std::puts("variant: client_us, server_us, latency_us, each as median (minimum-maximum)");
  for (auto& [name, columns] : results) {
    std::printf("%-18s", name.c_str());
    for (auto& values : columns) {
      std::ranges::sort(values);
      std::printf(" | %.0f (%.0f-%.0f)", values[3], values[0], values[6]);
    }
    std::puts("");
  }
}
