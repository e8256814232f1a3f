#include "cli/nbd_tls.h"

#include "cli/config/cluster_access.h"
#include "rpc/tls_network.h"

namespace caldera::cli {

Result<std::string> load_authority_certificate(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const std::string config_path, options.get_config_path());
  ASSIGN_OR_RETURN(const ClusterAccess access, load_toml_file(config_path, read_cluster_access));
  ASSIGN_OR_RETURN(const auto credentials, rpc::load_credentials(access.credentials_path));
  return credentials.authority_certificate;
}

Result<TlsStarter> load_nbd_tls_starter(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const std::string authority_certificate, load_authority_certificate(options));
  return rpc::create_client_tls_starter(authority_certificate);
}

}  // namespace caldera::cli
