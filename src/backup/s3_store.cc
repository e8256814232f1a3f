#include "backup/s3_store.h"

namespace caldera::backup {
namespace {

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Options options, S3Address address)
      : options_(std::move(options)), address_(std::move(address)) {}

  std::string format_address(const std::string& name) const override {
    return format_s3_address(name.empty() ? address_ : get_address(name));
  }

  Status create_object(const std::string& name, std::string_view contents,
                       std::stop_token stop) override {
    RETURN_IF_ERROR(send_s3_request(
        options_, {"PUT", get_address(name), {}, {kCreateOnlyHeader}, contents}, stop));
    return {};
  }

  Status replace_object(const std::string& name, std::string_view contents,
                        std::stop_token stop) override {
    RETURN_IF_ERROR(send_s3_request(options_, {"PUT", get_address(name), {}, {}, contents}, stop));
    return {};
  }

  Result<std::string> read_object(const std::string& name, std::stop_token stop) override {
    ASSIGN_OR_RETURN(S3Response response,
                     send_s3_request(options_, {"GET", get_address(name)}, stop));
    return std::move(response.body);
  }

  Result<EtagsByName> list_directory(const std::string& directory, std::stop_token stop) override {
    const std::string prefix = get_address(directory).key + "/";
    S3Request request{
        "GET", {address_.bucket}, {{"delimiter", "/"}, {"list-type", "2"}, {"prefix", prefix}}};
    request.result_element = "ListBucketResult";
    EtagsByName entries;
    while (true) {
      ASSIGN_OR_RETURN(const S3Response page, send_s3_request(options_, request, stop));
      const auto find_values = [&](const std::string& path) {
        return find_xml_values(page.body, "ListBucketResult." + path);
      };
      ASSIGN_OR_RETURN(auto keys, find_values("Contents.Key"));
      ASSIGN_OR_RETURN(auto etags, find_values("Contents.ETag"));
      ASSIGN_OR_RETURN(const auto directories, find_values("CommonPrefixes.Prefix"));
      keys.insert(keys.end(), directories.begin(), directories.end());
      etags.resize(keys.size());
      for (size_t index = 0; index < keys.size(); ++index) {
        if (const std::string& key = keys[index]; key.starts_with(prefix)) {
          entries.emplace(key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size()),
                          std::move(etags[index]));
        }
      }
      ASSIGN_OR_RETURN(const auto is_truncated, find_values("IsTruncated"));
      if (is_truncated == std::vector<std::string>{"false"}) {
        return entries;
      }
      ASSIGN_OR_RETURN(const auto tokens, find_values("NextContinuationToken"));
      if (tokens.empty() || tokens.front() == request.query["continuation-token"]) {
        return make_error(ErrorCode::kIo, "the listing of {} is incomplete, and has no next page",
                          format_address(directory));
      }
      request.query["continuation-token"] = tokens.front();
    }
  }

  Status delete_object(const std::string& name, std::stop_token stop) override {
    const auto response = send_s3_request(options_, {"DELETE", get_address(name)}, stop);
    return response || has_error(response, ErrorCode::kNotFound)
               ? Status()
               : std::unexpected(response.error());
  }

 private:
  S3Address get_address(const std::string& name) const {
    return {address_.bucket, address_.key.empty() ? name : address_.key + "/" + name};
  }

  S3Options options_;
  S3Address address_;
};

}  // namespace

std::shared_ptr<ObjectStore> make_s3_store(S3Options options, S3Address address) {
  return std::make_shared<S3Store>(std::move(options), std::move(address));
}

}  // namespace caldera::backup
