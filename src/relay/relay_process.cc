#include "relay/relay_process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/signalfd.h>
#include <sys/stat.h>

#include <csignal>
#include <random>

#include "base/log.h"
#include "base/scope_exit.h"
#include "os/files.h"
#include "os/pid_file.h"
#include "relay/descriptor_store.h"
#include "relay/device_supervisor.h"
#include "relay/domain_resumer.h"
#include "relay/logged_stream.h"
#include "relay/relay_control.h"
#include "rpc/tls_network.h"
#include "runtime/acceptor.h"
#include "runtime/uring/event_loop.h"
#include "runtime/uring/socket_network.h"
#include "runtime/uring/socket_stream.h"

namespace caldera::relay {
namespace {

// For the end of a connection that its guest has just closed.
constexpr Duration kSignalDelay = 100ms;
// The next relay repeats a release that is still unconfirmed at the exit.
constexpr Duration kFinalReleaseTimeout = 3s;
constexpr Duration kReconnectionPollInterval = 1s;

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
Result<RelayTarget> load_target(const Relay& relay, const std::string& export_name) {
  ASSIGN_OR_RETURN(const RelayConfig config, relay.load_config());
  RelayTarget target;
  ASSIGN_OR_RETURN(target.uri, config.find_uri(export_name));
  target.local_export_name = export_name.empty() ? std::to_string(config.uris.size()) : export_name;
  for (size_t number = 2; number <= config.uris.size(); ++number) {
    if (target.local_export_name == std::to_string(number)) {
      target.previous_export_name = std::to_string(number - 1);
    }
  }
  target.gateways = {relay.load_known_gateways(),
                     std::bind_front(&Relay::store_known_gateways, relay), relay.load_cluster_tag(),
                     std::bind_front(&Relay::store_cluster_tag, relay)};
  ASSIGN_OR_RETURN(TlsStarter starter,
                   create_tls_starter(target.uri, config.authority_certificate));
  if (starter) {
    target.start_tls = std::bind_front(start_tls_with_current_authority, relay, std::move(starter));
  }
  return target;
}

bool is_disconnected_domain(const GuestRecord& guest) {
  return guest.uses_default_export && !guest.is_closed && guest.lost_connection_count > 0;
}

// A command that holds the lock may be waiting for this process, which therefore must not block.
std::optional<FileDescriptor> try_lock_relay_directory() {
  FileDescriptor directory(open(get_relay_directory().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || flock(directory.get_value(), LOCK_EX | LOCK_NB) != 0) {
    return std::nullopt;
  }
  return directory;
}

GuestConnection make_guest_connection(LoggedStream& stream) {
  return {stream, &stream.get_log().get_write_ids(),
          std::bind_front(&LoggedStream::has_received_disconnect, &stream)};
}

class RelayProcess {
 public:
  RelayProcess(const Relay& relay, Network& network, RelayState state)
      : relay_(relay),
        network_(network),
        ring_(dynamic_cast<uring::SocketNetwork&>(network).get_ring()),
        descriptor_store_(relay, ring_),
        nbd_relay_(network, std::bind_front(load_target, relay), std::move(state)),
        device_supervisor_(relay, nbd_relay_, std::bind_front(&RelayProcess::resume_device, this)) {
  }

  // `signals` must be blocked.
  Task<Status> serve_until_idle_exit(uid_t socket_owner, sigset_t signals) {
    CO_ASSIGN_OR_RETURN(const auto listener, network_.listen({.host = relay_.get_socket_path()}));
    CO_RETURN_IF_ERROR(relay_.set_socket_owner(socket_owner));
    log_info("relay starting", {{"name", relay_.name}, {"pid", getpid()}});
    ring_.disable_iowait();
    resume_clients();
    watch_recorded_processes();
    co_await descriptor_store_.start_store();
    device_supervisor_.ensure_running();
    TaskScope resumer;
    resumer.spawn(resume_disconnected_domains());
    TaskScope tasks;
    tasks.spawn(accept_connections(*listener, clients_,
                                   std::bind_front(&RelayProcess::serve_client, this)));
    tasks.spawn(wait_for_signal_while_idle(signals));
    tasks.spawn(remove_files_once_revoked());
    co_await tasks.wait_for_next();
    co_return Status();
  }

 private:
  Task<> serve_client(std::unique_ptr<Stream> stream) {
    auto& socket_stream = dynamic_cast<uring::SocketStream&>(*stream);
    FileDescriptor socket(fcntl(socket_stream.get_descriptor(), F_DUPFD_CLOEXEC, 0));
    if (!socket.is_open()) {
      co_return;
    }
    PeerProcess peer = identify_peer(socket);
    const ScopeExit unregister([&] { unregister_stream(stream.get()); });
    const StreamReplacer replace_stream =
        [&](const ConnectionSettings& settings) -> GuestConnection {
      device_supervisor_.ensure_running();
      // The guest must not see the end of the handshake before the store has the connection.
      auto log = ConnectionLog::create(settings, stream->peek_input(0).value_or(ByteSpan()),
                                       socket_stream.get_output());
      if (!log) {
        log_warning("connection will end with the relay", {{"error", log.error()}});
        return {*stream};
      }
      auto logged_stream =
          std::make_unique<LoggedStream>(ring_, std::move(socket), *std::move(log));
      streams_.push_back(logged_stream.get());
      store_streams();
      GuestConnection connection = make_guest_connection(*logged_stream);
      stream = std::move(logged_stream);
      return connection;
    };
    const Status status = co_await nbd_relay_.serve_client(*stream, peer.id, replace_stream);
    finish_client(status, std::move(peer));
  }

  void resume_clients() {
    std::vector<FileDescriptor> descriptors = descriptor_store_.recover_descriptors();
    std::vector<std::unique_ptr<LoggedStream>> streams;
    for (size_t index = 0; index + 1 < descriptors.size(); index += 2) {
      if (auto log = ConnectionLog::recover(std::move(descriptors[index + 1]))) {
        streams.push_back(
            std::make_unique<LoggedStream>(ring_, std::move(descriptors[index]), *std::move(log)));
        streams_.push_back(streams.back().get());
      } else {
        log_warning("connection not resumed", {{"error", log.error()}});
      }
    }
    store_streams();
    for (std::unique_ptr<LoggedStream>& stream : streams) {
      clients_.spawn(resume_client(std::move(stream)));
    }
  }

  void resume_device(FileDescriptor socket, uint64_t instance_id) {
    OutputQueue no_output;
    auto log = ConnectionLog::create({.instance_id = instance_id}, {}, no_output);
    if (!log) {
      log_warning("connection not resumed", {{"error", log.error()}});
      return;
    }
    auto stream = std::make_unique<LoggedStream>(ring_, std::move(socket), *std::move(log));
    streams_.push_back(stream.get());
    store_streams();
    clients_.spawn(resume_client(std::move(stream)));
  }

  Task<> resume_client(std::unique_ptr<LoggedStream> stream) {
    const ScopeExit unregister([&] { unregister_stream(stream.get()); });
    PeerProcess peer = identify_peer(stream->get_socket());
    const Status status = co_await nbd_relay_.resume_client(make_guest_connection(*stream),
                                                            stream->get_log().get_settings());
    finish_client(status, std::move(peer));
  }

  void finish_client(const Status& status, PeerProcess peer) {
    if (!status && !has_error(status, ErrorCode::kUnavailable)) {
      log_warning("client disconnected", {{"error", status.error()}});
    }
    const auto may_reconnect = [&](const GuestRecord& guest) {
      return guest.lost_connection_count > 0 && guest.process.is_same_process(peer.id);
    };
    if (peer.pidfd.is_open() && std::ranges::any_of(nbd_relay_.get_guests(), may_reconnect)) {
      exit_watchers_.spawn(watch_process(peer.id, std::move(peer.pidfd)));
    }
  }

  void unregister_stream(const Stream* stream) {
    if (std::erase(streams_, stream) > 0) {
      store_streams();
    }
  }

  void store_streams() {
    std::vector<int> descriptors;
    for (const LoggedStream* stream : streams_) {
      descriptors.push_back(stream->get_socket().get_value());
      descriptors.push_back(stream->get_log().get_memory().get_value());
    }
    descriptor_store_.store_descriptors(std::move(descriptors));
  }

  void watch_recorded_processes() {
    for (const GuestRecord& guest : GuestRecords(nbd_relay_.get_guests())) {
      if (Result<FileDescriptor> pidfd = open_process(guest.process)) {
        exit_watchers_.spawn(watch_process(guest.process, *std::move(pidfd)));
      } else if (has_error(pidfd, ErrorCode::kNotFound)) {
        nbd_relay_.record_exit(guest.process);
      } else {
        nbd_relay_.withdraw_registration(guest.instance_id);
      }
    }
  }

  Task<> watch_process(ProcessId process, FileDescriptor descriptor) {
    const auto is_same_process = std::bind_front(&ProcessId::is_same_process, process);
    if (std::ranges::any_of(watched_processes_, is_same_process)) {
      co_return;
    }
    watched_processes_.push_back(process);
    const auto pidfd = std::make_shared<FileDescriptor>(std::move(descriptor));
    while (co_await ring_.wait_readable(pidfd->get_value(), pidfd) < 0) {
      co_await sleep_for(kReconnectionPollInterval);
    }
    std::erase_if(watched_processes_, is_same_process);
    nbd_relay_.record_exit(process);
  }

  Task<> resume_disconnected_domains() {
    while (std::ranges::any_of(nbd_relay_.get_guests(), is_disconnected_domain)) {
      if (!domain_resumer_) {
        domain_resumer_.emplace(relay_);
      }
      co_await sleep_for(kReconnectionPollInterval);
    }
    if (domain_resumer_) {
      domain_resumer_->record_reconnection();
    }
  }

  // A guest's requests would wait until the next start, so a signal is dropped while one runs.
  Task<> wait_for_signal_while_idle(sigset_t signals) {
    const auto descriptor =
        std::make_shared<FileDescriptor>(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
    const auto is_idle = [&] { return clients_.empty() && !has_connected_guest(relay_); };
    for (const timespec no_wait{};;) {
      co_await ring_.wait_readable(descriptor->get_value(), descriptor);
      co_await sleep_for(kSignalDelay);
      if (sigtimedwait(&signals, nullptr, &no_wait) <= 0) {
        continue;
      }
      if (is_idle()) {
        co_await nbd_relay_.wait_for_releases(get_time() + kFinalReleaseTimeout);
      }
      if (is_idle()) {
        co_return;
      }
      log_warning("termination signal ignored", {{"client_count", clients_.size()}});
    }
  }

  // A single client can be revoked, so the last URI does not represent the others.
  Task<bool> are_all_uris_revoked(size_t uri_count) {
    for (size_t number = uri_count; number > 0; --number) {
      const Result<RelayTarget> target = load_target(relay_, std::to_string(number));
      if (!target || !co_await is_target_revoked(network_, *target)) {
        co_return false;
      }
    }
    co_return uri_count > 0;
  }

  size_t count_uris() const { return relay_.load_config().value_or(RelayConfig()).uris.size(); }

  Task<> remove_files_once_revoked() {
    for (Duration interval = kMinRevocationCheckInterval;;) {
      const Instant check_time = get_time() + interval;
      co_await clients_.wait_for_next(check_time);
      if (get_time() < check_time || !clients_.empty()) {
        interval = kMinRevocationCheckInterval;
        continue;
      }
      const size_t uri_count = count_uris();
      // The record of a revoked guest keeps it from reaching a later relay of this name or link.
      if (co_await are_all_uris_revoked(uri_count) && clients_.empty() &&
          !has_running_guest(relay_)) {
        if (const auto lock = try_lock_relay_directory(); lock && count_uris() == uri_count) {
          log_info("relay removed, because its attachment is revoked", {{"name", relay_.name}});
          relay_.remove_files();
          co_return;
        }
      }
      if (has_error(relay_.load_config(), ErrorCode::kNotFound)) {  // Its files have been deleted.
        co_return;
      }
      interval = std::min(2 * interval, kMaxRevocationCheckInterval);
    }
  }

  const Relay& relay_;
  Network& network_;
  uring::Ring& ring_;
  DescriptorStoreClient descriptor_store_;
  std::vector<const LoggedStream*> streams_;
  std::vector<ProcessId> watched_processes_;
  std::optional<DomainResumer> domain_resumer_;
  RelayServer nbd_relay_;
  DeviceSupervisor device_supervisor_;
  TaskScope exit_watchers_;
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
  ASSIGN_OR_RETURN(GuestRecords guests, load_guests(relay));
  std::ignore = store_guests(relay, guests);  // Reserves the file's space before a guest needs it.
  std::random_device entropy;
  RelayProcess server(
      relay, loop->get_network(),
      {.guests = std::move(guests),
       .store_guests = std::bind_front(store_guests, relay),
       .next_instance_id = std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(entropy)});
  return loop->run(server.serve_until_idle_exit(config.socket_owner, signals));
}

}  // namespace caldera::relay
