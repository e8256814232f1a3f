// SocketNetwork with host names, which a replacement of getaddrinfo() resolves.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <condition_variable>
#include <map>
#include <mutex>

#include "runtime/uring/event_loop.h"

namespace caldera {
namespace {

class FakeDns {
 public:
  enum class State { kAnswering, kFailing, kHanging };

  // Never destroyed, because lookup threads are detached.
  static FakeDns& get_instance() {
    static FakeDns& instance = *new FakeDns;
    return instance;
  }

  void set_record(const std::string& name, const std::string& ip) {
    const std::scoped_lock lock(mutex_);
    records_[name] = ip;
  }

  void set_state(State state) {
    const std::scoped_lock lock(mutex_);
    state_ = state;
    state_changed_.notify_all();
  }

  int get_answer_count(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    return answer_counts_[name];
  }

  std::optional<std::string> resolve_name(const std::string& name) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] { return state_ != State::kHanging; });
    if (state_ == State::kFailing) {
      return std::nullopt;
    }
    ++answer_counts_[name];
    return records_.at(name);
  }

 private:
  std::mutex mutex_;
  std::condition_variable state_changed_;
  State state_ = State::kAnswering;
  std::map<std::string, std::string> records_;
  std::map<std::string, int> answer_counts_;
};

// Each test has names of its own, because the process remembers them.
class HostNameTest : public testing::Test {
 protected:
  ~HostNameTest() override { dns.set_state(FakeDns::State::kAnswering); }

  // Uses a new loop, which has no recent lookup.
  static bool can_connect(const Address& address) {
    const auto client_loop = EventLoop::create().value();
    const auto stream = client_loop->run(
        run_until_deadline(client_loop->get_network().connect(address), get_time() + 20s));
    return stream && *stream;
  }

  FakeDns& dns = FakeDns::get_instance();
  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  Network& network = loop->get_network();
  std::unique_ptr<Listener> listener = network.listen({"127.0.0.1", 0}).value();
  uint16_t port = listener->get_address().port;
};

TEST_F(HostNameTest, ConnectsToLastKnownAddressWhileDnsFailsOrHangs) {
  dns.set_record("known.test", "127.0.0.1");
  ASSERT_TRUE(can_connect({"known.test", port}));
  const auto other_listener = network.listen({"127.0.0.1", 0}).value();
  for (const auto state : {FakeDns::State::kFailing, FakeDns::State::kHanging}) {
    dns.set_state(state);
    EXPECT_TRUE(can_connect({"known.test", other_listener->get_address().port}));
  }
}

TEST_F(HostNameTest, FollowsAChangedRecord) {
  dns.set_record("moved.test", "127.0.0.3");
  ASSERT_FALSE(can_connect({"moved.test", port}));
  dns.set_record("moved.test", "127.0.0.1");
  for (const Instant deadline = get_time() + 1min; !can_connect({"moved.test", port});) {
    ASSERT_LT(get_time(), deadline);
  }
}

TEST_F(HostNameTest, ConnectsToPrefetchedNameWhileDnsFails) {
  for (const char* name : {"first.test", "second.test"}) {
    dns.set_record(name, "127.0.0.1");
    network.prefetch_address({name, port});
  }
  // The lookups are sequential, so the second follows the completion of the first.
  for (const Instant deadline = get_time() + 20s; dns.get_answer_count("second.test") == 0;) {
    ASSERT_LT(get_time(), deadline);
    loop->run([]() -> Task<> { co_await sleep_for(1ms); }());
  }
  dns.set_state(FakeDns::State::kFailing);
  EXPECT_TRUE(can_connect({"first.test", port}));
}

TEST_F(HostNameTest, ListensOnAllAddressesOnlyForTheNameOnDebiansHostsLine) {
  dns.set_record("debian.test", "127.0.1.1");
  dns.set_record("loopback.test", "127.0.0.1");
  for (const std::string host : {"debian.test", "loopback.test", "127.0.1.1"}) {
    const auto named_listener = network.listen({host, 0}).value();
    EXPECT_TRUE(can_connect(named_listener->get_address())) << host;
    EXPECT_EQ(can_connect({"127.0.0.5", named_listener->get_address().port}), host == "debian.test")
        << host;
  }
}

}  // namespace
}  // namespace caldera

extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  static const auto original =
      reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if ((hints->ai_flags & AI_NUMERICHOST) != 0 || !std::string_view(name).ends_with(".test")) {
    return original(name, service, hints, result);
  }
  const std::optional<std::string> ip = caldera::FakeDns::get_instance().resolve_name(name);
  return ip ? original(ip->c_str(), service, hints, result) : EAI_AGAIN;
}
