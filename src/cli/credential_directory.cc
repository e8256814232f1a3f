#include "cli/credential_directory.h"

#include <map>

#include "cli/files.h"
#include "management/names.h"
#include "rpc/credentials.h"

namespace caldera::cli {

Status create_credential_files(const std::filesystem::path& directory,
                               const std::vector<std::string>& names) {
  const std::filesystem::path authority_path = directory / "authority.pem";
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
    ASSIGN_OR_RETURN(files[path], rpc::issue_credentials(authority, name));
  }

  RETURN_IF_ERROR(ensure_directory(directory));
  if (!has_authority) {
    RETURN_IF_ERROR(rpc::save_credentials(authority, authority_path));
  }
  for (const auto& [path, credentials] : files) {
    RETURN_IF_ERROR(rpc::save_credentials(credentials, path));
  }
  return {};
}

}  // namespace caldera::cli
