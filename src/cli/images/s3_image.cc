#include "cli/images/s3_image.h"

#include <algorithm>
#include <optional>
#include <random>

#include "backup/s3_store.h"
#include "base/checksum.h"
#include "runtime/uring/termination_signal.h"

namespace caldera::cli {
namespace {

using backup::S3Options;
using backup::S3Response;
using backup::send_s3_request;

constexpr uint64_t kMinPartSize = 16 * kMiB;
constexpr uint64_t kMaxPartCount = 10'000;
constexpr uint64_t kMaxObjectSize = 5 * kTiB;

// The event loop cannot report a signal while its thread sends the request.
template <typename Function>
std::invoke_result_t<Function, std::stop_token> call_until_interrupted(Function send_request) {
  const std::stop_token stop = get_termination_token();
  auto response = send_request(stop);
  return stop.stop_requested() ? make_interruption_error() : std::move(response);
}

Result<S3Response> send_until_interrupted(const S3Options& options,
                                          const backup::S3Request& request) {
  return call_until_interrupted(
      [&](const std::stop_token& stop) { return send_s3_request(options, request, stop); });
}

Status check_names_object(const S3Address& address) {
  if (address.key.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a bucket, expected s3://BUCKET/OBJECT",
                      format_s3_address(address));
  }
  return {};
}

// Some servers ignore If-None-Match, so exports that complete the same object exclude each other:
// each creates an entry in this directory, and continues only if a listing then shows no other.
std::string format_lock_directory(const S3Address& address) {
  return address.key + ".caldera-lock";
}

Status check_no_other_lock(const S3Options& options, const S3Address& address,
                           const std::string& own_entry = "") {
  const auto store = backup::make_s3_store(options, {address.bucket});
  const std::string directory = format_lock_directory(address);
  ASSIGN_OR_RETURN(const auto entries, call_until_interrupted([&](const std::stop_token& stop) {
                     return store->list_directory(directory, stop);
                   }));
  for (const auto& [entry, etag] : entries) {
    if (entry != own_entry) {
      return make_error(ErrorCode::kAlreadyExists,
                        "another export is completing {}; if none is running, delete {}/{}",
                        format_s3_address(address), store->format_address(directory), entry);
    }
  }
  return {};
}

Status check_object_absent(const S3Options& options, const S3Address& address) {
  const auto object = send_until_interrupted(options, {"HEAD", address});
  if (has_error(object, ErrorCode::kNotFound)) {
    return {};
  }
  RETURN_IF_ERROR(object);
  return make_error(ErrorCode::kAlreadyExists, "{} already exists", format_s3_address(address));
}

class MultipartUpload final : public OutputStream {
 public:
  MultipartUpload(S3Options options, S3Address address, std::string upload_id,
                  std::string upload_tag, uint64_t part_size)
      : options_(std::move(options)),
        address_(std::move(address)),
        upload_id_(std::move(upload_id)),
        upload_tag_(std::move(upload_tag)),
        part_size_(part_size) {}

  ~MultipartUpload() override {
    if (is_committed_ && lock_address_ &&
        send_until_interrupted(options_, {"DELETE", *lock_address_})) {
      return;
    }
    options_.timeout = 2s;
    if (!is_committed_) {
      std::ignore = send_s3_request(options_, {"DELETE", address_, {{"uploadId", upload_id_}}});
    }
    if (lock_address_) {
      std::ignore = send_s3_request(options_, {"DELETE", *lock_address_});
    }
  }

  Status append_bytes(ByteSpan bytes) override {
    while (!bytes.empty()) {
      if (part_.size() == part_size_) {
        RETURN_IF_ERROR(upload_part());
      }
      const size_t length = std::min(bytes.size(), part_size_ - part_.size());
      part_.append(to_string_view(bytes.first(length)));
      bytes = bytes.subspan(length);
    }
    return {};
  }

  Status commit() override {
    RETURN_IF_ERROR(upload_part());
    RETURN_IF_ERROR(acquire_lock());
    RETURN_IF_ERROR(check_object_absent(options_, address_));
    RETURN_IF_ERROR(complete_upload());
    is_committed_ = true;
    return {};
  }

 private:
  Status acquire_lock() {
    const std::string entry = fmt::format("{:08x}", compute_checksum(to_bytes(upload_id_)));
    lock_address_ = S3Address{address_.bucket, format_lock_directory(address_) + "/" + entry};
    RETURN_IF_ERROR(send_until_interrupted(options_, {"PUT", *lock_address_}));
    return check_no_other_lock(options_, address_, entry);
  }

  Status complete_upload() {
    const std::string body =
        fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", part_list_);
    const std::stop_token stop = get_termination_token();
    const auto response = send_s3_request(options_,
                                          {"POST",
                                           address_,
                                           {{"uploadId", upload_id_}},
                                           {backup::kCreateOnlyHeader},
                                           body,
                                           "CompleteMultipartUploadResult"},
                                          stop);
    // An attempt whose response was lost may have completed it, and so have ended the upload.
    // Some servers check kCreateOnlyHeader first.
    const bool has_ended = has_error(response, ErrorCode::kNotFound);
    if (has_ended || has_error(response, ErrorCode::kAlreadyExists)) {
      const auto object = send_s3_request(options_, {"HEAD", address_}, stop);
      if (object && object->content_length == uploaded_bytes_ &&
          (object->upload_tag.empty() ? has_ended : object->upload_tag == upload_tag_)) {
        return {};
      }
    }
    if (!response && stop.stop_requested()) {
      const Error error = make_interruption_error().error();
      return make_error(error.code, "{}; the server may have completed {}", error.message,
                        format_s3_address(address_));
    }
    RETURN_IF_ERROR(response);
    return {};
  }

  Status upload_part() {
    const std::string number = std::to_string(part_count_ + 1);
    ASSIGN_OR_RETURN(
        const S3Response response,
        send_until_interrupted(
            options_,
            {"PUT", address_, {{"partNumber", number}, {"uploadId", upload_id_}}, {}, part_}));
    ++part_count_;
    uploaded_bytes_ += part_.size();
    part_list_ += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", number,
                              response.etag);
    part_.clear();
    return {};
  }

  S3Options options_;
  S3Address address_;
  std::string upload_id_;
  std::string upload_tag_;
  uint64_t part_size_;
  std::string part_;
  uint32_t part_count_ = 0;
  std::string part_list_;
  uint64_t uploaded_bytes_ = 0;
  std::optional<S3Address> lock_address_;
  bool is_committed_ = false;
};

Result<size_t> read_range(const S3Options& options, const S3Address& address,
                          const S3Response& object, uint64_t offset, MutableByteSpan destination) {
  const size_t length = std::min(destination.size(), object.content_length - offset);
  if (length == 0) {
    return 0;
  }
  const std::string range = fmt::format("Range: bytes={}-{}", offset, offset + length - 1);
  ASSIGN_OR_RETURN(const S3Response response,
                   send_until_interrupted(options, {"GET", address, {}, {range}}));
  if (response.etag != object.etag || response.body.size() != length) {
    return make_error(ErrorCode::kIo, "{} was modified while it was read",
                      format_s3_address(address));
  }
  copy_bytes(to_bytes(response.body), destination);
  return length;
}

}  // namespace

Result<S3Image> open_s3_image(const S3Options& options, const S3Address& address) {
  RETURN_IF_ERROR(check_names_object(address));
  ASSIGN_OR_RETURN(const S3Response object, send_until_interrupted(options, {"HEAD", address}));
  return S3Image{object.content_length, std::bind_front(read_range, options, address, object)};
}

Result<std::unique_ptr<OutputStream>> create_s3_image(const S3Options& options,
                                                      const S3Address& address,
                                                      uint64_t size_bytes) {
  RETURN_IF_ERROR(check_names_object(address));
  if (size_bytes > kMaxObjectSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the image has {} bytes, and an S3 object at most {}: use 'caldera backup "
                      "create'",
                      size_bytes, kMaxObjectSize);
  }
  RETURN_IF_ERROR(check_object_absent(options, address));
  RETURN_IF_ERROR(check_no_other_lock(options, address));
  std::random_device random;
  const std::string tag = fmt::format("{:08x}{:08x}", random(), random());
  ASSIGN_OR_RETURN(
      const S3Response response,
      send_until_interrupted(options, {"POST",
                                       address,
                                       {{"uploads", ""}},
                                       {fmt::format("{}: {}", backup::kUploadTagHeader, tag)},
                                       {},
                                       "InitiateMultipartUploadResult"}));
  ASSIGN_OR_RETURN(const auto ids, backup::find_xml_values(
                                       response.body, "InitiateMultipartUploadResult.UploadId"));
  if (ids.empty()) {
    return make_error(ErrorCode::kIo, "the server started no upload of {}",
                      format_s3_address(address));
  }
  return std::make_unique<MultipartUpload>(
      options, address, ids.front(), tag,
      std::max(kMinPartSize, divide_round_up(size_bytes, kMaxPartCount)));
}

}  // namespace caldera::cli
