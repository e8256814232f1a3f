// The HTTP server on the simulated network.
#include "api/http_server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/simulator.h"

namespace caldera::api {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr HttpLimits kLimits{.max_connection_count = 2};

Task<> throw_after_delay() {
  co_await sleep_for(1ms);
  throw std::out_of_range("missing key");
}

Task<HttpResponse> echo_request(const HttpRequest& request) {
  if (request.target == "/throw") {
    co_await throw_after_delay();
  }
  co_return HttpResponse{.content_type = "text/plain",
                         .body = fmt::format("[{} {}]", request.target, request.body)};
}

Task<std::string> read_until_closed(Stream& stream) {
  std::string text;
  std::array<std::byte, 1> byte{};
  while (co_await stream.read_exactly(byte)) {
    text += to_string_view(byte);
  }
  co_await stream.end_output();
  co_await sleep_for(10ms);  // The server releases the connection when the end arrives.
  co_return text;
}

// Sends `text` in pieces of `piece_size` bytes, each followed by `delay`.
Task<std::string> exchange_text(Stream& stream, std::string_view text, size_t piece_size,
                                Duration delay = 1ms) {
  for (size_t offset = 0; offset < text.size(); offset += piece_size) {
    stream.write(Buffer::copy_from(to_bytes(text.substr(offset, piece_size))));
    co_await sleep_for(delay);
  }
  co_return co_await read_until_closed(stream);
}

class HttpServerTest : public testing::Test {
 protected:
  HttpServerTest() {
    auto listener =
        server.execute([&] { return server.get_runtime().network.listen(server.get_address()); });
    server.spawn(serve_http(std::move(listener).value(), echo_request, kLimits));
  }

  Stream& open_connection() {
    return *client.create<std::unique_ptr<Stream>>(
        client.run(client.get_runtime().network.connect(server.get_address())).value());
  }

  Simulator simulator{1};
  Process& server = simulator.add_process("server");
  Process& client = simulator.add_process("client");
};

TEST_F(HttpServerTest, ExceptionOfAHandlerFailsOnlyItsRequest) {
  constexpr std::string_view kRequests =
      "GET /throw HTTP/1.1\r\n\r\n"
      "POST /throw HTTP/1.1\r\n\r\n"
      "GET /next HTTP/1.1\r\nConnection: close\r\n\r\n";
  EXPECT_THAT(client.run(exchange_text(open_connection(), kRequests, kRequests.size())),
              testing::MatchesRegex("HTTP/1.1 500 .*HTTP/1.1 500 .*\\[/next \\]"));
}

TEST_F(HttpServerTest, AnswersPipelinedRequestsAtAnySplit) {
  constexpr std::string_view kRequests =
      "POST /a HTTP/1.1\r\nContent-Length: 3\r\n\r\none"
      "POST /b HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\ntw\r\n1\r\no\r\n0\r\n\r\n"
      "HEAD /c HTTP/1.1\r\nConnection: close\r\n\r\n";
  for (const size_t piece_size : {1, 7, 1000}) {
    EXPECT_THAT(client.run(exchange_text(open_connection(), kRequests, piece_size)),
                testing::MatchesRegex(".*\\[/a one\\]HTTP.*\\[/b two\\]HTTP.*close.*\r\n\r\n"));
  }
}

TEST_F(HttpServerTest, RejectsInvalidAndOversizedRequests) {
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const auto& [request, status] : std::vector<std::pair<std::string, std::string>>{
           {"not HTTP\r\n\r\n", "400"},
           {"POST / HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n", "413"},
           {chunked + "fffff\r\n", "413"},
           {chunked + "1;" + std::string(32 * kKiB, 'a'), "413"},
           {"GET /" + std::string(9 * kKiB, 'a'), "431"}}) {
    EXPECT_THAT(client.run(exchange_text(open_connection(), request, kKiB)),
                StartsWith("HTTP/1.1 " + status));
  }
}

TEST_F(HttpServerTest, ClosesConnectionOfSlowRequest) {
  constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";
  EXPECT_EQ(client.run(exchange_text(open_connection(), kRequest, 1, 1s)), "");
}

TEST_F(HttpServerTest, ReleasesAnsweredConnectionsThatTheClientKeepsOpen) {
  constexpr std::string_view kRequest = "GET /a HTTP/1.0\r\n\r\n";
  for (size_t index = 0; index < kLimits.max_connection_count; ++index) {
    Stream& stream = open_connection();
    client.execute([&] { stream.write(Buffer::copy_from(to_bytes(kRequest))); });
  }
  simulator.run_for(kLimits.request_timeout / 5);
  EXPECT_THAT(client.run(exchange_text(open_connection(), kRequest, kKiB)), HasSubstr("[/a ]"));
}

TEST_F(HttpServerTest, LimitsConnectionsUntilIdleOnesTimeOut) {
  constexpr std::string_view kRequest = "GET /a HTTP/1.0\r\n\r\n";
  open_connection();
  Stream& idle_stream = open_connection();
  EXPECT_EQ(client.run(exchange_text(open_connection(), kRequest, kKiB)), "");
  client.run(read_until_closed(idle_stream));
  EXPECT_THAT(client.run(exchange_text(open_connection(), kRequest, kKiB)), HasSubstr("[/a ]"));
}

}  // namespace
}  // namespace caldera::api
