#include "cli/credential_directory.h"

#include <map>

#include "api/tokens.h"
#include "cli/files.h"
#include "management/names.h"
#include "rpc/credentials.h"

namespace caldera::cli {
namespace {

Status save_credentials(const rpc::Credentials& credentials, const std::filesystem::path& path) {
  return write_file(path, rpc::format_credentials(credentials), kPrivateFileMode);
}

Status create_missing_api_files(const std::filesystem::path& directory,
                                const rpc::Credentials& authority) {
  for (const char* file_name : kTokenFileNames) {
    if (!is_present(directory / file_name)) {
      ASSIGN_OR_RETURN(const std::string token, api::generate_token());
      RETURN_IF_ERROR(write_file(directory / file_name, token + "\n", kPrivateFileMode));
    }
  }
  const std::filesystem::path path = directory / "authority.crt";
  return is_present(path) ? Status() : write_file(path, authority.certificate, kPrivateFileMode);
}

}  // namespace

Status create_credential_files(const std::filesystem::path& directory,
                               const std::vector<std::string>& names,
                               const std::vector<std::string>& hosts) {
  const std::filesystem::path authority_path = directory / kAuthorityFileName;
  const bool has_authority = is_present(authority_path);
  ASSIGN_OR_RETURN(const rpc::Credentials authority, has_authority
                                                         ? rpc::load_credentials(authority_path)
                                                         : rpc::generate_authority());
  std::map<std::filesystem::path, rpc::Credentials> files;
  for (const std::string& name : names) {
    RETURN_IF_ERROR(management::validate_name("credential", name));
    const std::filesystem::path path = directory / (name + ".pem");
    if (path == authority_path) {
      return make_error(ErrorCode::kInvalidArgument, "credential name {:?} is reserved", name);
    }
    if (is_present(path)) {
      return make_error(ErrorCode::kAlreadyExists, "{} already exists", path.string());
    }
    ASSIGN_OR_RETURN(files[path], rpc::issue_credentials(authority, name, hosts));
  }

  RETURN_IF_ERROR(ensure_directory(directory));
  if (!has_authority) {
    RETURN_IF_ERROR(save_credentials(authority, authority_path));
  }
  for (const auto& [path, credentials] : files) {
    RETURN_IF_ERROR(save_credentials(credentials, path));
  }
  return create_missing_api_files(directory, authority);
}

}  // namespace caldera::cli
