// Signed, blocking requests to an S3 server, with path-style addresses.
#pragma once

#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/s3_address.h"
#include "runtime/clock.h"

namespace caldera::backup {

struct S3Options {
  std::string endpoint;  // "https://HOST[:PORT]" or "http://HOST[:PORT]".
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string authority_path;  // The certificates to trust. Empty for those of the system.
  // Limits how long a request is repeated, and how long one attempt may transfer nothing.
  Duration timeout = 30s;
};

// Makes a request fail if its object exists.
inline constexpr const char* kCreateOnlyHeader = "If-None-Match: *";

// Metadata with which a writer recognizes its own object.
inline constexpr const char* kUploadTagHeader = "x-amz-meta-caldera-upload";

struct S3Request {
  std::string method;
  S3Address address;
  std::map<std::string, std::string> query;  // libcurl 7.88 signs only sorted parameters correctly.
  std::vector<std::string> headers;
  std::string_view body;
  // If set, only a response with this root element is a success. S3 may send the status 200 before
  // it knows the result.
  std::string result_element;
};

struct S3Response {
  std::string body;
  std::string etag;
  std::string upload_tag;  // The value of kUploadTagHeader.
  uint64_t content_length = 0;
};

// Repeats `request` after connection failures and server errors, at least once, and then fails with
// kIo. Fails with kNotFound for a missing object or upload, kAlreadyExists only due to
// kCreateOnlyHeader, kNoSpace for a full bucket, and kPermissionDenied. Each thread keeps its
// connection.
Result<S3Response> send_s3_request(const S3Options& options, const S3Request& request,
                                   const std::stop_token& stop = {});

// Returns the text of all elements at `path`, such as "Error.Code". Fails with kIo.
Result<std::vector<std::string>> find_xml_values(const std::string& document,
                                                 const std::string& path);

}  // namespace caldera::backup
