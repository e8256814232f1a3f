#include "cli/credential_directory.h"

#include <map>

#include "api/tokens.h"
#include "management/names.h"
#include "os/files.h"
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

Result<Role> infer_role(std::string_view name) {
  if (name == "client") {  // The administrator of `dev up`.
    return Role::kAdmin;
  }
  const Result<Role> role = parse_role(name.substr(0, name.find_last_not_of("-0123456789") + 1));
  if (!role) {
    return make_error(ErrorCode::kInvalidArgument,
                      "credential name {:?} implies no role: pass --role with admin, metadata, "
                      "storage, gateway or worker",
                      name);
  }
  return *role;
}

}  // namespace

Status create_credential_files(const std::filesystem::path& directory,
                               const std::vector<std::string>& names,
                               const std::vector<std::string>& hosts, std::optional<Role> role) {
  const std::filesystem::path authority_path = directory / kAuthorityFileName;
  const bool has_authority = is_present(authority_path);
  if (const auto nested_directory = directory / kCredentialsDirectoryName;
      !has_authority && is_present(nested_directory / kAuthorityFileName)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} has no {}, and a new authority would not belong to its cluster: pass --dir {}",
        directory.string(), kAuthorityFileName, nested_directory.string());
  }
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
    ASSIGN_OR_RETURN(const Role issued_role, role ? Result<Role>(*role) : infer_role(name));
    ASSIGN_OR_RETURN(files[path], rpc::issue_credentials(authority, name, issued_role, hosts));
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

Result<Identity> load_identity(const std::filesystem::path& credentials_path) {
  ASSIGN_OR_RETURN(const rpc::Credentials credentials, rpc::load_credentials(credentials_path));
  return rpc::read_identity(credentials);
}

Result<Role> check_credential_role(const std::filesystem::path& credentials_path,
                                   Role required_role) {
  ASSIGN_OR_RETURN(const Identity identity, load_identity(credentials_path));
  if (!can_act_as(identity.role, required_role)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: the credentials {0} have the role {1}, expected {2}. "
                      "Issue others with 'caldera credentials create NAME --role {2} --dir DIR'",
                      credentials_path.string(), format_role(identity.role),
                      format_role(required_role));
  }
  return identity.role;
}

}  // namespace caldera::cli
