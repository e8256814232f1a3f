#include "backup/s3_client.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <condition_variable>
#include <mutex>
#include <sstream>

#include "backup/curl_library.h"
#include "base/assert.h"
#include "base/counters.h"
#include "base/percent_encoding.h"
#include "base/units.h"
#include "runtime/backoff.h"

namespace caldera::backup {
namespace {

// NOLINTBEGIN(google-runtime-int): libcurl's variadic functions take `long`.
using CurlNumber = long;
// NOLINTEND(google-runtime-int)

constexpr size_t kMaxResponseSize = 2 * kGiB;  // The limit of a protobuf message.
constexpr Backoff kRetryBackoff{50ms, 2s};

const Counter kRequests("s3_requests");

struct Attempt {
  CURLcode code = CURLE_OK;
  std::array<char, CURL_ERROR_SIZE> error_text{};
  CurlNumber http_status = 0;
  S3Response response;
};

std::string compute_sha256(std::string_view data) {
  std::array<unsigned char, 32> digest{};
  CALDERA_ASSERT(
      EVP_Digest(data.data(), data.size(), digest.data(), nullptr, EVP_sha256(), nullptr) == 1);
  std::string text;
  boost::algorithm::hex_lower(digest, std::back_inserter(text));
  return text;
}

std::string format_url(const S3Options& options, const S3Request& request) {
  std::string url = fmt::format("{}/{}", options.endpoint, request.address.bucket);
  if (!request.address.key.empty()) {
    url += "/" + percent_encode_path(request.address.key);
  }
  for (char separator = '?'; const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name,
                       boost::replace_all_copy(percent_encode_path(value), "/", "%2F"));
  }
  return url;
}

size_t append_body(const char* data, size_t /*size*/, size_t length, void* output) {
  std::string& body = *static_cast<std::string*>(output);
  if (body.size() + length > kMaxResponseSize) {
    return 0;
  }
  body.append(data, length);
  return length;
}

// Ends an attempt after a stop request, or after `timeout` without a single byte.
struct ProgressMonitor {
  static int check_progress(void* argument, curl_off_t /*download_total*/, curl_off_t downloaded,
                            curl_off_t /*upload_total*/, curl_off_t uploaded) {
    auto& monitor = *static_cast<ProgressMonitor*>(argument);
    const auto now = std::chrono::steady_clock::now();
    if (std::exchange(monitor.byte_count, downloaded + uploaded) != downloaded + uploaded) {
      monitor.progress_time = now;
    }
    monitor.has_timed_out = now - monitor.progress_time >= monitor.timeout;
    return monitor.has_timed_out || monitor.stop.stop_requested() ? 1 : 0;
  }

  const std::stop_token& stop;
  Duration timeout;
  curl_off_t byte_count = 0;
  std::chrono::steady_clock::time_point progress_time = std::chrono::steady_clock::now();
  bool has_timed_out = false;
};

Attempt attempt_request(const CurlLibrary& curl, const S3Options& options, const S3Request& request,
                        const curl_slist* headers, const std::stop_token& stop) {
  thread_local const std::unique_ptr<CURL, decltype(curl.easy_cleanup)> handle(curl.easy_init(),
                                                                               curl.easy_cleanup);
  CALDERA_ASSERT(handle != nullptr);
  Attempt attempt;
  const auto set_option = [&](CURLoption option, auto value) {
    if (attempt.code == CURLE_OK) {
      attempt.code = curl.easy_setopt(handle.get(), option, value);
    }
  };
  const CurlNumber timeout_seconds = std::max<CurlNumber>(options.timeout / 1s, 1);
  set_option(CURLOPT_URL, format_url(options, request).c_str());
  set_option(CURLOPT_PROTOCOLS_STR, "http,https");
  set_option(CURLOPT_PROXY, "");  // The environment must not redirect the requests.
  set_option(CURLOPT_NOSIGNAL, CurlNumber{1});
  set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options.region).c_str());
  set_option(CURLOPT_USERNAME, options.access_key_id.c_str());
  set_option(CURLOPT_PASSWORD, options.secret_access_key.c_str());
  if (!options.authority_path.empty()) {
    set_option(CURLOPT_CAINFO, options.authority_path.c_str());
    set_option(CURLOPT_CAPATH, nullptr);  // Its default adds the system's certificates.
  }
  set_option(CURLOPT_HTTPHEADER, headers);
  set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set_option(CURLOPT_NOBODY, CurlNumber{request.method == "HEAD"});
  if (request.method == "PUT" || request.method == "POST") {
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set_option(CURLOPT_POSTFIELDS, request.body.empty() ? "" : &request.body.front());
  }
  set_option(CURLOPT_CONNECTTIMEOUT, timeout_seconds);
  set_option(CURLOPT_WRITEFUNCTION, append_body);
  set_option(CURLOPT_WRITEDATA, &attempt.response.body);
  set_option(CURLOPT_NOPROGRESS, CurlNumber{0});
  ProgressMonitor monitor{stop, timeout_seconds * 1s};
  set_option(CURLOPT_XFERINFOFUNCTION, ProgressMonitor::check_progress);
  set_option(CURLOPT_XFERINFODATA, &monitor);
  set_option(CURLOPT_ERRORBUFFER, attempt.error_text.data());
  if (attempt.code == CURLE_OK) {
    kRequests.add();
    attempt.code = curl.easy_perform(handle.get());
  }
  if (monitor.has_timed_out) {
    attempt.error_text = {};
    attempt.code = CURLE_OPERATION_TIMEDOUT;
  }
  curl.easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &attempt.http_status);
  curl_off_t content_length = 0;
  curl.easy_getinfo(handle.get(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_length);
  attempt.response.content_length = std::max<curl_off_t>(content_length, 0);
  const auto get_header = [&](const char* name) -> std::string {
    curl_header* header = nullptr;
    return curl.easy_header(handle.get(), name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK
               ? header->value
               : "";
  };
  attempt.response.etag = get_header("ETag");
  attempt.response.upload_tag = get_header(kUploadTagHeader);
  curl.easy_reset(handle.get());
  return attempt;
}

// Returns kBusy for a failure that a retry may avoid. The message omits the body of the response,
// which may contain the access key.
Error make_request_error(const CurlLibrary& curl, const S3Request& request,
                         const Attempt& attempt) {
  if (attempt.code != CURLE_OK) {
    const bool is_permanent = attempt.code == CURLE_PEER_FAILED_VERIFICATION ||
                              attempt.code == CURLE_SSL_CACERT_BADFILE ||
                              attempt.code == CURLE_URL_MALFORMAT ||
                              attempt.code == CURLE_WRITE_ERROR;
    return {is_permanent ? ErrorCode::kIo : ErrorCode::kBusy,
            fmt::format("the connection failed: {}", attempt.error_text[0] != '\0'
                                                         ? attempt.error_text.data()
                                                         : curl.easy_strerror(attempt.code))};
  }
  const auto codes = find_xml_values(attempt.response.body, "Error.Code");
  const std::string code = codes && !codes->empty() ? codes->front().substr(0, 64) : "";
  const CurlNumber status = attempt.http_status;
  const auto describe = [&](ErrorCode error_code, std::string_view cause) {
    return Error{error_code, fmt::format("{} (HTTP {}, code {:?})", cause, status, code)};
  };
  if (status == 507 || code.contains("Quota")) {
    return describe(ErrorCode::kNoSpace, "the bucket is full");
  }
  if ((status == 412 || code == "PreconditionFailed") &&
      std::ranges::count(request.headers, kCreateOnlyHeader) > 0) {
    return describe(ErrorCode::kAlreadyExists, "another object has that name");
  }
  if ((status < 500 && code == "NoSuchKey") || (status == 404 && request.method == "HEAD")) {
    return describe(ErrorCode::kNotFound, "the object is missing");
  }
  if (code == "NoSuchUpload") {
    return describe(ErrorCode::kNotFound, "the upload has ended");
  }
  if (status >= 500 || status == 409 || status == 429 || code == "RequestTimeout" ||
      status / 100 == 2) {
    return describe(ErrorCode::kBusy, "the server failed");
  }
  if (status == 401 || status == 403) {
    return describe(ErrorCode::kPermissionDenied, "the server denied access");
  }
  return describe(ErrorCode::kIo, code == "NoSuchBucket" ? "the bucket does not exist"
                                                         : "the server refused the request");
}

bool has_succeeded(const S3Request& request, const Attempt& attempt) {
  if (attempt.code != CURLE_OK || attempt.http_status / 100 != 2) {
    return false;
  }
  if (request.result_element.empty()) {
    return true;
  }
  const auto results = find_xml_values(attempt.response.body, request.result_element);
  return results && !results->empty();
}

// Returns false after a stop request.
bool sleep_unless_stopped(Duration duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

void collect_values(const boost::property_tree::ptree& element, std::string_view path,
                    std::vector<std::string>& values) {
  const size_t length = path.find('.');
  for (const auto& [name, child] : element) {
    if (name == path) {
      values.push_back(child.data());
    } else if (name == path.substr(0, length)) {
      collect_values(child, path.substr(length + 1), values);
    }
  }
}

}  // namespace

Result<S3Response> send_s3_request(const S3Options& options, const S3Request& request,
                                   const std::stop_token& stop) {
  ASSIGN_OR_RETURN(const CurlLibrary* const curl, load_curl_library());
  // The server compares the body with this digest, so it never stores a damaged upload.
  const std::string digest_header = "x-amz-content-sha256: " + compute_sha256(request.body);
  const std::unique_ptr<curl_slist, decltype(curl->slist_free_all)> headers(
      curl->slist_append(nullptr, digest_header.c_str()), curl->slist_free_all);
  curl->slist_append(headers.get(), "Content-Type: application/octet-stream");
  for (const std::string& header : request.headers) {
    curl->slist_append(headers.get(), header.c_str());
  }
  const auto deadline = std::chrono::steady_clock::now() + options.timeout;
  for (size_t failure_count = 1;; ++failure_count) {
    Attempt attempt = attempt_request(*curl, options, request, headers.get(), stop);
    if (has_succeeded(request, attempt)) {
      return std::move(attempt.response);
    }
    const Error error = make_request_error(*curl, request, attempt);
    if (error.code != ErrorCode::kBusy ||
        (failure_count > 1 && std::chrono::steady_clock::now() >= deadline) ||
        !sleep_unless_stopped(kRetryBackoff.get_delay(failure_count), stop)) {
      return make_error(error.code == ErrorCode::kBusy ? ErrorCode::kIo : error.code,
                        "{} {} at {}: {}", request.method, format_s3_address(request.address),
                        options.endpoint, error);
    }
  }
}

Result<std::vector<std::string>> find_xml_values(const std::string& document,
                                                 const std::string& path) {
  boost::property_tree::ptree root;
  try {
    std::istringstream stream(document);
    boost::property_tree::read_xml(stream, root);
  } catch (const boost::property_tree::xml_parser_error& error) {
    return make_error(ErrorCode::kIo, "the S3 server's response is not XML: {}", error.message());
  }
  std::vector<std::string> values;
  collect_values(root, path, values);
  return values;
}

}  // namespace caldera::backup
