// Error values. Functions return Result<T> or Status; the data path throws no exceptions.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <string>
#include <utility>

namespace caldera {

// The numeric values are part of the wire format.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound = 2,
  kAlreadyExists = 3,
  kConflict = 4,  // A precondition on the current state does not hold. Nothing was changed.
  kPermissionDenied = 5,
  kFenced = 6,         // The epoch or attachment is no longer current.
  kSessionClosed = 7,  // No request of that session will be applied again.
  kNoSpace = 8,
  kCorrupt = 9,       // A checksum or a format check failed.
  kDataLost = 10,     // Fewer than 8 fragments of a stripe are intact.
  kIo = 11,           // A system call or a disk failed.
  kUnavailable = 12,  // The connection failed. The outcome of a request is unknown.
  kTimeout = 13,      // No reply arrived in time. The outcome of a request is unknown.
  kNotLeader = 14,    // The request was not applied. Error::detail may hold the leader's address.
  kBusy = 15,         // The request was not applied, and may succeed later.
  kUnsupported = 16,
  kOverloaded = 17,  // A queue was full. The request was not applied.
};

// Converts a code from a peer. An unknown `value` gives kUnavailable, whose outcome is unknown.
constexpr ErrorCode decode_error_code(uint32_t value) {
  constexpr auto kLastCode = static_cast<uint32_t>(ErrorCode::kOverloaded);
  return value >= 1 && value <= kLastCode ? static_cast<ErrorCode>(value) : ErrorCode::kUnavailable;
}

struct Error {
  ErrorCode code;
  std::string message;  // For people. Names the parameters and their values.
  std::string detail;   // For programs. Empty unless `code` documents it.
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

std::string format_message(fmt::string_view format, fmt::format_args arguments);

// Returns a value that converts to any failed Result.
template <typename... Args>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                  Args&&... arguments) {
  return std::unexpected(Error{code, format_message(format, fmt::make_format_args(arguments...))});
}

// Returns kIo, or kNoSpace for ENOSPC, with the message "`operation`: strerror(`error_number`)".
std::unexpected<Error> make_system_error(int error_number, std::string_view operation);

template <typename T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace caldera

template <>
struct fmt::formatter<caldera::Error> : fmt::formatter<std::string_view> {
  auto format(const caldera::Error& error, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(error.message, context);
  }
};

// NOLINTBEGIN(bugprone-macro-parentheses)
#define CALDERA_CONCAT_TOKENS(left, right) left##right
#define CALDERA_CONCAT(left, right) CALDERA_CONCAT_TOKENS(left, right)
#define CALDERA_CHECK(return_keyword, expression)                        \
  do {                                                                   \
    if (auto checked_result = (expression); !checked_result) {           \
      return_keyword std::unexpected(std::move(checked_result).error()); \
    }                                                                    \
  } while (false)
#define CALDERA_ASSIGN(return_keyword, result, target, expression) \
  auto result = (expression);                                      \
  if (!result) {                                                   \
    return_keyword std::unexpected(std::move(result).error());     \
  }                                                                \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Propagate the error of a Result to the caller. The CO_ forms are for coroutines.
#define RETURN_IF_ERROR(...) CALDERA_CHECK(return, (__VA_ARGS__))
#define CO_RETURN_IF_ERROR(...) CALDERA_CHECK(co_return, (__VA_ARGS__))
#define ASSIGN_OR_RETURN(target, ...) \
  CALDERA_ASSIGN(return, CALDERA_CONCAT(result_, __COUNTER__), target, (__VA_ARGS__))
#define CO_ASSIGN_OR_RETURN(target, ...) \
  CALDERA_ASSIGN(co_return, CALDERA_CONCAT(result_, __COUNTER__), target, (__VA_ARGS__))
