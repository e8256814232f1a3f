#include "relay/descriptor_store.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>

#include "base/log.h"
#include "os/files.h"
#include "os/process.h"
#include "relay/host.h"

namespace caldera::relay {
namespace {

constexpr Duration kStoreTimeout = 10s;
constexpr Duration kStartPollInterval = 2ms;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kRemovalCheckInterval = 1s;

constexpr size_t kMaxPartSize = 252;  // The kernel's limit is 253 descriptors in a message.

// Release 0.4.0 sets neither, and takes each message for a whole list.
constexpr uint8_t kHasNextPartFlag = 1;
constexpr uint8_t kAcceptsPartsFlag = 2;

struct DescriptorList {
  std::vector<FileDescriptor> descriptors;
  bool accepts_parts = false;  // Its sender does.
};

struct Message {
  uint8_t payload = 0;
  iovec range{&payload, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxPartSize * sizeof(int))> control{};
  msghdr header{.msg_iov = &range,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

bool send_part(const FileDescriptor& socket, std::span<const int> descriptors, bool has_next_part) {
  Message message;
  message.payload = kAcceptsPartsFlag | (has_next_part ? kHasNextPartFlag : 0);
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(descriptors.size_bytes());
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::ranges::copy(descriptors, reinterpret_cast<int*>(CMSG_DATA(control)));
  message.header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
  return sendmsg(socket.get_value(), &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) == 1;
}

bool send_descriptors(const FileDescriptor& socket, std::span<const int> descriptors) {
  for (; descriptors.size() > kMaxPartSize; descriptors = descriptors.subspan(kMaxPartSize)) {
    if (!send_part(socket, descriptors.first(kMaxPartSize), /*has_next_part=*/true)) {
      return false;
    }
  }
  return send_part(socket, descriptors, /*has_next_part=*/false);
}

Result<DescriptorList> receive_descriptors(const FileDescriptor& socket) {
  for (DescriptorList list;;) {
    Message message;
    if (TEMP_FAILURE_RETRY(recvmsg(socket.get_value(), &message.header, MSG_CMSG_CLOEXEC)) != 1) {
      return make_error(ErrorCode::kUnavailable, "the descriptor store's connection has ended");
    }
    if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header)) {
      const size_t count = (control->cmsg_len - CMSG_LEN(0)) / sizeof(int);
      for (const int value : std::span(reinterpret_cast<const int*>(CMSG_DATA(control)), count)) {
        list.descriptors.emplace_back(value);
      }
    }
    if ((message.payload & kHasNextPartFlag) == 0) {
      list.accepts_parts = (message.payload & kAcceptsPartsFlag) != 0;
      return list;
    }
  }
}

// A relay connects to its store before it greets a client, unless it is of release 0.3.0.
bool is_relay_serving_without_store(const Relay& relay, const FileDescriptor& listener) {
  const Result<FileDescriptor> socket = connect_unix_socket(relay.get_socket_path(), 1s);
  if (!socket) {
    return false;
  }
  std::array<pollfd, 2> requests{{{.fd = listener.get_value(), .events = POLLIN},
                                  {.fd = socket->get_value(), .events = POLLIN}}};
  char greeting = 0;
  return poll(requests.data(), requests.size(), kRemovalCheckInterval / 1ms) > 0 &&
         requests[0].revents == 0 && recv(socket->get_value(), &greeting, 1, MSG_DONTWAIT) == 1;
}

Result<FileDescriptor> listen_on_path(const std::filesystem::path& path) {
  RETURN_IF_ERROR(validate_socket_path(path));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof(address.sun_path));
  unlink(path.c_str());
  FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (bind(listener.get_value(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener.get_value(), SOMAXCONN) != 0) {
    return make_file_error("listen on", path);
  }
  return listener;
}

}  // namespace

Status run_descriptor_store(const Relay& relay) {
  umask(S_IRWXG | S_IRWXO);
  RETURN_IF_ERROR(relay.load_config());
  const std::filesystem::path path = relay.get_descriptor_store_path();
  ASSIGN_OR_RETURN(const FileDescriptor listener, listen_on_path(path));
  std::vector<FileDescriptor> descriptors;
  while (is_present(path)) {
    pollfd request{.fd = listener.get_value(), .events = POLLIN};
    if (poll(&request, 1, kRemovalCheckInterval / 1ms) <= 0) {
      if (is_relay_serving_without_store(relay, listener)) {
        break;  // The guests reconnect once their sockets are closed.
      }
      continue;
    }
    const FileDescriptor connection(accept4(listener.get_value(), nullptr, nullptr, SOCK_CLOEXEC));
    std::vector<int> values(descriptors.size());
    std::ranges::transform(descriptors, values.begin(), &FileDescriptor::get_value);
    if (!send_descriptors(connection, values)) {
      continue;
    }
    while (Result<DescriptorList> list = receive_descriptors(connection)) {
      descriptors = std::move(list->descriptors);
    }
    if (descriptors.empty()) {
      break;
    }
  }
  return {};
}

std::vector<FileDescriptor> DescriptorStoreClient::recover_descriptors() {
  return connect_to_store(/*timeout=*/{}).value_or(std::vector<FileDescriptor>());
}

void DescriptorStoreClient::store_descriptors(std::vector<int> descriptors) {
  descriptors_ = std::move(descriptors);
  const size_t count = std::min(descriptors_.size(), accepts_parts_ ? SIZE_MAX : kMaxPartSize);
  if (connection_ && !send_descriptors(*connection_, std::span(descriptors_).first(count))) {
    shutdown(connection_->get_value(), SHUT_RDWR);  // The supervisor then connects again.
  }
}

Task<> DescriptorStoreClient::start_store() {
  supervisor_.spawn(supervise_store());
  if (!connection_) {
    co_await attempt_finished_.wait();
  }
}

Result<std::vector<FileDescriptor>> DescriptorStoreClient::connect_to_store(Duration timeout) {
  ASSIGN_OR_RETURN(FileDescriptor connection,
                   connect_unix_socket(relay_.get_descriptor_store_path(), timeout));
  ASSIGN_OR_RETURN(DescriptorList list, receive_descriptors(connection));
  accepts_parts_ = list.accepts_parts;
  connection_ = std::make_shared<FileDescriptor>(std::move(connection));
  return std::move(list.descriptors);
}

Task<Status> DescriptorStoreClient::spawn_store() {
  if (store_pid_ != 0) {
    waitpid(store_pid_, nullptr, WNOHANG);
  }
  // An upgrade may have replaced the executable's file.
  CO_ASSIGN_OR_RETURN(const ProcessHandle process,
                      ProcessHandle::spawn({"/proc/self/exe", "relay", "hold", relay_.name},
                                           relay_.get_log_path()));
  store_pid_ = process.get_pid();
  while (!connect_to_store(kStoreTimeout)) {
    if (process.wait_for_exit({})) {
      co_return make_error(ErrorCode::kUnavailable, "process {} has exited", store_pid_);
    }
    co_await sleep_for(kStartPollInterval);
  }
  co_return Status();
}

Task<> DescriptorStoreClient::supervise_store() {
  while (true) {
    Status status;
    if (!connection_ && !connect_to_store(kStoreTimeout)) {
      status = co_await spawn_store();
    }
    attempt_finished_.notify_all();
    if (status) {
      store_descriptors(descriptors_);
      co_await ring_.wait_readable(connection_->get_value(), connection_);
      connection_.reset();
    } else {
      log_warning("descriptor store not started", {{"error", status.error()}});
      co_await sleep_for(kRetryDelay);
    }
  }
}

}  // namespace caldera::relay
