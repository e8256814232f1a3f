#include <gmock/gmock.h>

#include "cli/config/node_config.h"
#include "cli/credential_directory.h"
#include "os/files.h"
#include "unit/cli/directory_fixture.h"

namespace caldera::cli {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class ConfigTest : public DirectoryFixture {
 protected:
  void SetUp() override {
    DirectoryFixture::SetUp();
    ASSERT_TRUE(create_credential_files(directory, {"node"}, {}, Role::kAdmin));
  }

  // Loads the keys of every role, with `overrides` added or replaced.
  template <typename Config>
  Result<Config> load_config(Config (*read_config)(TomlReader&),
                             std::map<std::string, std::string> overrides) {
    overrides.insert({{"name", "'n1'"},
                      {"address", "'10.0.0.1:7400'"},
                      {"metadata_addresses", "['10.0.0.1:7400', 'b.example:7400']"},
                      {"credentials", "'node.pem'"}});
    std::string text = "\xEF\xBB\xBF# A byte order mark and CRLF.\r\n";
    for (const auto& [key, value] : overrides) {
      text += fmt::format("{} = {}\r\n", key, value);
    }
    EXPECT_TRUE(write_file(directory / "node.toml", text));
    return load_toml_file(directory / "node.toml", read_config);
  }
};

TEST_F(ConfigTest, StorageDefaultsDeriveFromTheAddress) {
  const StorageConfig config =
      load_config(read_storage_config, {{"data_dir", "'data'"}, {"disk_size", "'1.5 GiB'"}})
          .value();
  EXPECT_EQ(config.disk.path, directory / "data/disk");
  EXPECT_EQ(config.disk.create_size, 1536 * kMiB);
  EXPECT_EQ(config.options.listen_address, (Address{"10.0.0.1", 7400}));
  EXPECT_EQ(config.options.host, "10.0.0.1");
  EXPECT_EQ(config.options.rack, "10.0.0.1");
  EXPECT_EQ(config.options.metadata_addresses.size(), 2);
}

TEST_F(ConfigTest, DeviceIsNeverCreatedAndExcludesAFile) {
  EXPECT_EQ(load_config(read_storage_config, {{"device", "'device'"}}).value().disk.create_size, 0);
  EXPECT_THAT(load_config(read_storage_config, {{"device", "'device'"}, {"disk_size", "1"}})
                  .error()
                  .message,
              HasSubstr("disk_size = 1: expected no such key"));
}

TEST_F(ConfigTest, GatewayListensOnTcpAndUnixSockets) {
  const GatewayConfig config =
      load_config(read_gateway_config, {{"nbd_address", "'g.example:10809'"},
                                        {"nbd_listen_addresses", "['[::]:10809', '/run/g.sock']"},
                                        {"nbd_tls", "'off'"},
                                        {"write_buffer_size", "8388608"}})
          .value();
  EXPECT_EQ(config.options.nbd_addresses, (std::vector<Address>{{"::", 10809}, {"/run/g.sock"}}));
  EXPECT_EQ(config.options.gateway.write_buffer_size, 8 * kMiB);
}

TEST_F(ConfigTest, PlaintextNbdIsTheDefaultOnlyOnLocalListeners) {
  const auto load_gateway = [&](const std::string& listeners) {
    return load_config(read_gateway_config,
                       {{"nbd_address", "'127.0.0.1:1'"}, {"nbd_listen_addresses", listeners}});
  };
  EXPECT_FALSE(load_gateway("['127.9.0.1:1', '[::1]:1', 'localhost:2', '/run/g.sock']")
                   .value()
                   .options.requires_nbd_tls);
  for (const char* listeners : {"'10.0.0.1:1'", "'127.example:1'", "['/run/g.sock', '[::]:1']"}) {
    EXPECT_THAT(load_gateway(listeners).error().message, HasSubstr("key nbd_tls is missing"));
  }
}

TEST_F(ConfigTest, ErrorsNameFileKeyAndValue) {
  const std::pair<std::string, std::string> cases[] = {
      {"name", "\"a b\""},
      {"name", "true"},
      {"address", "\"10.0.0.1:99999\""},
      {"address", "\"0.0.0.0:7400\""},
      {"metadata_addresses", "[ \"a:1\", \"a:1\" ]"},
      {"metadata_addresses", "[]"},
      {"credentials", "\"absent.pem\""},
      {"source_host", "\"localhost\""},
      {"log_level", "\"verbose\""},
      {"max_job_count", "-1"},
      {"max_job_count", "1.5"},
      {"repair_bytes_per_second", "\"1X\""}};
  for (const auto& [key, value] : cases) {
    const Result<WorkerConfig> config = load_config(read_worker_config, {{key, value}});
    ASSERT_TRUE(has_error(config, ErrorCode::kInvalidArgument)) << key;
    EXPECT_THAT(config.error().message,
                AllOf(HasSubstr(directory / "node.toml"), HasSubstr(key), HasSubstr(value)));
  }
}

TEST_F(ConfigTest, MisspelledKeyIsReportedBeforeTheMissingOne) {
  EXPECT_THAT(load_config(read_metadata_config, {}).error().message,
              HasSubstr("key data_dir is missing"));
  EXPECT_THAT(load_config(read_metadata_config, {{"datadir", "'d'"}}).error().message,
              testing::EndsWith("node.toml: unknown key \"datadir\""));
}

TEST_F(ConfigTest, MetadataNodeThatJoinsNeedNotBeListed) {
  const auto config =
      load_config(read_metadata_config, {{"data_dir", "'d'"}, {"address", "'c:1'"}});
  EXPECT_EQ(config.value().options.initial_members.size(), 2);
}

TEST_F(ConfigTest, SyntaxErrorNamesTheLine) {
  EXPECT_THAT(load_config(read_worker_config, {{"a", "1G"}}).error().message,
              HasSubstr("node.toml:2:"));
}

TEST_F(ConfigTest, CredentialsShareOneAuthorityAndAreNeverReplaced) {
  for (const char* name : {"authority.pem", "node.pem"}) {
    EXPECT_EQ(std::filesystem::status(directory / name).permissions(),
              std::filesystem::perms(0600));
  }
  const rpc::Credentials first = rpc::load_credentials(directory / "node.pem").value();
  for (const char* name : {"node", "authority", "../escape"}) {
    EXPECT_FALSE(create_credential_files(directory, {"second", name}, {}, Role::kAdmin));
    EXPECT_FALSE(is_present(directory / "second.pem"));
  }
  ASSERT_TRUE(create_credential_files(directory, {"second"}, {}, Role::kAdmin));
  EXPECT_EQ(rpc::load_credentials(directory / "second.pem").value().authority_certificate,
            first.authority_certificate);
}

}  // namespace
}  // namespace caldera::cli
