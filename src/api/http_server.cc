#include "api/http_server.h"

#include <array>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "base/counters.h"
#include "base/log.h"
#include "runtime/acceptor.h"
#include "runtime/task_scope.h"

namespace caldera::api {
namespace {

namespace http = boost::beast::http;
using Parser = http::request_parser<http::string_body>;

constexpr Duration kCloseTimeout = 1s;

const Counter kConnectionsRejected("api_connections_rejected");

std::string format_header(const HttpResponse& response, bool keeps_alive) {
  http::response_header<> header;
  header.result(std::to_underlying(response.status));
  header.set(http::field::connection, keeps_alive ? "keep-alive" : "close");
  // Responses may hold secrets, and the dashboard needs nothing from other origins.
  header.set(http::field::cache_control, "no-store");
  header.set("Content-Security-Policy",
             "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'");
  header.set("X-Content-Type-Options", "nosniff");
  if (response.status != HttpStatus::kNoContent) {
    header.set(http::field::content_type, response.content_type);
    header.set(http::field::content_length, std::to_string(response.body.size()));
  }
  for (const auto& [name, value] : response.headers) {
    header.set(name, value);
  }
  return (std::ostringstream() << header).str();
}

// The server shares its process with a metadata node, which a handler's exception must not end.
Task<HttpResponse> call_handler(const HttpHandler& handler, const HttpRequest& request) {
  try {
    co_return co_await handler(request);
  } catch (const std::exception& exception) {
    log_error("api_handler_failed", {{"method", request.method},
                                     {"target", request.target},
                                     {"error", std::string(exception.what())}});
  }
  co_return make_error_response(HttpStatus::kInternalError, "internal",
                                "the handler failed: see api_handler_failed in the server's log");
}

class Connection {
 public:
  Connection(Stream& stream, const HttpLimits& limits,
             ConnectionScope::AuthenticationCallback mark_authenticated)
      : stream_(stream), limits_(limits), mark_authenticated_(std::move(mark_authenticated)) {}

  // Returns whether the connection can carry another request.
  Task<bool> serve_request(const HttpHandler& handler) {
    Parser parser;
    parser.header_limit(limits_.max_header_size);
    parser.body_limit(limits_.max_body_size);
    const auto error =
        co_await run_until_deadline(parse_request(parser), get_time() + limits_.request_timeout);
    if (!error || *error == http::error::end_of_stream) {
      co_return false;
    }
    if (*error) {
      co_return co_await send_response(describe_parse_error(*error), false);
    }
    auto& message = parser.get();
    const auto key = message.find("Idempotency-Key");
    const HttpRequest request{.method = message.method_string(),
                              .target = message.target(),
                              .authorization = message[http::field::authorization],
                              .idempotency_key = key == message.end()
                                                     ? std::nullopt
                                                     : std::optional<std::string>(key->value()),
                              .body = std::move(message.body()),
                              .peer = stream_.get_peer_name(),
                              .mark_authenticated = mark_authenticated_};
    std::optional<HttpResponse> response;
    if (message.method() == http::verb::get) {
      response = co_await run_until_closed(call_handler(handler, request));
    } else {
      response = co_await call_handler(handler, request);
    }
    if (!response) {
      co_return false;
    }
    co_return co_await send_response(*std::move(response), message.keep_alive(),
                                     message.method() != http::verb::head);
  }

 private:
  // Returns the result of `task`, or cancels it and returns nullopt if the client leaves.
  Task<std::optional<HttpResponse>> run_until_closed(Task<HttpResponse> task) {
    std::optional<HttpResponse> response;
    TaskScope scope;
    scope.spawn(store_result(std::move(task), response));
    if (!response) {
      scope.spawn(wait_until_closed());
    }
    if (scope.size() == 2) {
      co_await scope.wait_for_next();
    }
    co_return response;
  }

  // A client that has sent a further request counts as present, and that input stays in `input_`.
  Task<> wait_until_closed() {
    if (input_.empty() && !co_await receive_input()) {
      co_return;
    }
    co_await sleep_until(Instant::max());
  }

  Task<Status> receive_input() {
    std::array<std::byte, 4 * kKiB> bytes;
    while (true) {
      CO_ASSIGN_OR_RETURN(const size_t length, stream_.read_available(bytes));
      if (length != 0) {
        input_ += to_string_view(std::span(bytes).first(length));
        co_return Status();
      }
      co_await stream_.wait_readable();
    }
  }

  Task<boost::system::error_code> parse_request(Parser& parser) {
    boost::system::error_code error;
    while (!parser.is_done()) {
      if (input_.empty() || error == http::error::need_more) {
        // The parser's limits do not cover an incomplete chunk header or trailer.
        if (input_.size() > limits_.max_header_size + limits_.max_body_size) {
          co_return http::error::body_limit;
        }
        if (!co_await receive_input()) {
          co_return http::error::end_of_stream;
        }
      }
      input_.erase(0, parser.put(boost::asio::buffer(input_), error));
      if (error && error != http::error::need_more) {
        break;
      }
    }
    co_return error;
  }

  HttpResponse describe_parse_error(boost::system::error_code error) const {
    if (error == http::error::body_limit) {
      return make_error_response(HttpStatus::kContentTooLarge, "too_large",
                                 fmt::format("the body exceeds {} bytes", limits_.max_body_size));
    }
    if (error == http::error::header_limit) {
      return make_error_response(
          HttpStatus::kHeaderTooLarge, "too_large",
          fmt::format("the header exceeds {} bytes", limits_.max_header_size));
    }
    return make_error_response(
        {ErrorCode::kInvalidArgument, "invalid HTTP request: " + error.message()});
  }

  // Returns whether the connection can carry another request.
  Task<bool> send_response(HttpResponse response, bool keeps_alive, bool includes_body = true) {
    stream_.write(Buffer::copy_from(
        to_bytes(format_header(response, keeps_alive) + (includes_body ? response.body : ""))));
    const auto is_sent =
        co_await run_until_deadline(flush_output(), get_time() + limits_.response_timeout);
    if (is_sent && !keeps_alive) {
      co_await stream_.close_gracefully(kCloseTimeout);
    }
    co_return is_sent.has_value() && keeps_alive;
  }

  Task<Status> flush_output() {
    co_await stream_.wait_writable(0);
    co_return Status();
  }

  Stream& stream_;
  const HttpLimits& limits_;
  ConnectionScope::AuthenticationCallback mark_authenticated_;
  std::string input_;
};

Task<> serve_connection(std::unique_ptr<Stream> stream, const HttpHandler& handler,
                        const HttpLimits& limits,
                        ConnectionScope::AuthenticationCallback mark_authenticated) {
  Connection connection(*stream, limits, std::move(mark_authenticated));
  while (co_await connection.serve_request(handler)) {
  }
}

}  // namespace

Task<> serve_http(std::unique_ptr<Listener> listener, HttpHandler handler, HttpLimits limits) {
  ConnectionScope connections;
  co_await accept_connections(*listener, connections,
                              [&](std::unique_ptr<Stream> stream, auto callback) {
                                return serve_connection(std::move(stream), handler, limits,
                                                        std::move(callback));
                              },
                              {.max_handler_count = limits.max_connection_count,
                               .dropped_connections = &kConnectionsRejected});
}

}  // namespace caldera::api
