#include "cli/guest/relay_process.h"

#include <sys/stat.h>

#include <csignal>

#include "base/log.h"
#include "cli/files.h"
#include "cli/guest/domain_resumer.h"
#include "cli/guest/relay_writers.h"
#include "cli/guest/unix_socket_query.h"
#include "cli/pid_file.h"
#include "nbd/relay.h"
#include "rpc/tls_network.h"
#include "runtime/acceptor.h"
#include "runtime/uring/event_loop.h"
#include "runtime/uring/socket_stream.h"

namespace caldera::cli {
namespace {

constexpr Duration kSignalPollInterval = 500ms;

// A check makes the gateway open the volume, so checks become rare for a guest that stays off.
constexpr Duration kMinRevocationCheckInterval = 5s;
constexpr Duration kMaxRevocationCheckInterval = 1h;

// `relay add` can replace the authority while a guest is connected. `initial_starter` applies if
// the relay's file is unreadable.
std::unique_ptr<Stream> start_tls_with_current_authority(const Relay& relay,
                                                         const TlsStarter& initial_starter,
                                                         std::unique_ptr<Stream> transport,
                                                         const TlsServerRequirements& server) {
  const Result<TlsStarter> starter = rpc::create_client_tls_starter(
      relay.load_config().value_or(RelayConfig()).authority_certificate);
  return starter.value_or(initial_starter)(std::move(transport), server);
}

// The file is read for each connection, because a later attach adds a URI to it.
Result<nbd::RelayTarget> load_target(const Relay& relay, const std::string& export_name) {
  ASSIGN_OR_RETURN(const RelayConfig config, relay.load_config());
  nbd::RelayTarget target;
  ASSIGN_OR_RETURN(target.uri, config.find_uri(export_name));
  target.local_export_name = export_name.empty() ? std::to_string(config.uris.size()) : export_name;
  if (target.uri.uses_tls) {
    ASSIGN_OR_RETURN(TlsStarter starter,
                     rpc::create_client_tls_starter(config.authority_certificate));
    target.start_tls = std::bind_front(start_tls_with_current_authority, relay, std::move(starter));
  }
  return target;
}

class RelayServer {
 public:
  RelayServer(const Relay& relay, Network& network, const nbd::RelayWriters& writers)
      : relay_(relay),
        network_(network),
        first_relay_start_time_(writers.first_relay_start_time),
        domain_resumer_(writers, relay.get_socket_path()),
        nbd_relay_(network, std::bind_front(load_target, relay), writers,
                   std::bind_front(store_writers, relay)) {}

  // `signals` must be blocked.
  Task<Status> serve_until_idle_exit(uid_t socket_owner, sigset_t signals) {
    // It precedes the listener, so that no request after `relay start` counts as a resent one.
    nbd_relay_.watch_inherited_guests(is_guest_idle);
    CO_ASSIGN_OR_RETURN(const auto listener, network_.listen({.host = relay_.get_socket_path()}));
    CO_RETURN_IF_ERROR(relay_.set_socket_owner(socket_owner));
    log_info("relay starting", {{"name", relay_.name}, {"pid", getpid()}});
    TaskScope tasks;
    tasks.spawn(
        accept_connections(*listener, clients_, std::bind_front(&RelayServer::serve_client, this)));
    tasks.spawn(wait_for_signal_while_idle(signals));
    tasks.spawn(remove_files_once_revoked());
    co_await tasks.wait_for_next();
    co_return Status();
  }

 private:
  Task<> serve_client(std::unique_ptr<Stream> stream) {
    const auto& socket = dynamic_cast<uring::SocketStream&>(*stream);
    const std::string process = identify_process(socket.get_peer_process_id());
    if (read_start_time(socket.get_peer_process_id()) < first_relay_start_time_) {
      nbd_relay_.record_older_process(process);
    }
    const Status status = co_await nbd_relay_.serve_client(
        *stream, process, find_peer_socket(socket.get_inode_number()).value_or(0),
        [&] { domain_resumer_.record_connection(process); });
    if (!status && !has_error(status, ErrorCode::kUnavailable)) {
      log_warning("client disconnected", {{"error", status.error()}});
    }
  }

  // A guest loses its disk with the relay, so a signal is dropped while one is connected.
  Task<> wait_for_signal_while_idle(sigset_t signals) {
    for (const timespec no_wait{};;) {
      co_await sleep_for(kSignalPollInterval);
      if (sigtimedwait(&signals, nullptr, &no_wait) > 0) {
        if (clients_.empty() && !has_connected_guest(relay_)) {
          co_return;
        }
        log_warning("termination signal ignored", {{"client_count", clients_.size()}});
      }
    }
  }

  Task<> remove_files_once_revoked() {
    for (Duration interval = kMinRevocationCheckInterval;;) {
      const Instant check_time = get_time() + interval;
      co_await clients_.wait_for_next(check_time);
      if (get_time() < check_time || !clients_.empty()) {
        interval = kMinRevocationCheckInterval;
        continue;
      }
      const Result<nbd::RelayTarget> target = load_target(relay_, {});
      if (target && co_await nbd::is_target_revoked(network_, *target) && clients_.empty()) {
        log_info("relay removed, because its attachment is revoked", {{"name", relay_.name}});
        relay_.remove_files();
        co_return;
      }
      if (has_error(target, ErrorCode::kNotFound)) {  // Its files have been deleted.
        co_return;
      }
      interval = std::min(2 * interval, kMaxRevocationCheckInterval);
    }
  }

  const Relay& relay_;
  Network& network_;
  uint64_t first_relay_start_time_;
  DomainResumer domain_resumer_;
  nbd::Relay nbd_relay_;
  TaskScope clients_;
};

}  // namespace

Status run_relay(const Relay& relay) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  umask(S_IRWXG | S_IRWXO);  // Access to the socket is access to the volume.

  ASSIGN_OR_RETURN(const RelayConfig config, relay.load_config());
  ASSIGN_OR_RETURN(const FileDescriptor pid_file, acquire_pid_file(relay.get_pid_path()));
  ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  RelayServer server(relay, loop->get_network(), load_or_create_writers(relay));
  return loop->run(server.serve_until_idle_exit(config.socket_owner, signals));
}

}  // namespace caldera::cli
