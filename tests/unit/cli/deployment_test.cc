#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <regex>

#include "cli/config/node_config.h"
#include "cli/credential_directory.h"
#include "cli/deployment/deployment_directory.h"
#include "cli/deployment/layout.h"
#include "os/files.h"
#include "unit/cli/directory_fixture.h"

namespace caldera::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Metadata node I shares its host and its rack with storage node I. The last line is 23 by default.
std::string make_inventory(int storage_count = 14, int rack_count = 5, int metadata_count = 7) {
  std::string text = "w worker 10.0.2.1:7401\ng gateway 10.0.2.1:7400 nbd_tls=required\n";
  for (int index = 0; index < metadata_count; ++index) {
    text += fmt::format("m{0} metadata h{0}:7401 rack=r{1}\n", index, index % rack_count);
  }
  for (int index = 0; index < storage_count; ++index) {
    text += fmt::format("s{0} storage h{0}:7400 rack=r{1} device=d\n", index, index % rack_count);
  }
  return text;
}

class DeploymentTest : public DirectoryFixture {
 protected:
  Result<Inventory> parse_inventory(std::string_view text) {
    EXPECT_TRUE(write_file(directory / "inventory", text));
    return load_inventory(directory / "inventory");
  }

  // Returns the warnings, or else the error message.
  std::vector<std::string> describe_layout(std::string_view text) {
    const auto warnings = check_layout(
        parse_inventory(text).value().nodes,
        [](const Address& address) { return address.host == "alias-of-h0" ? "h0" : address.host; });
    return warnings ? *warnings : std::vector{"refused: " + warnings.error().message};
  }
};

TEST_F(DeploymentTest, AcceptsByteOrderMarkCrlfQuotesAndComments) {
  const std::string text =
      "\xEF\xBB\xBFx\tstorage  [::1]:7 rack=12 disk_size=\"1.5 GiB\" # It's new.\n\n# a\n" +
      make_inventory();
  const Inventory inventory = parse_inventory(boost::replace_all_copy(text, "\n", "\r\n")).value();
  ASSERT_TRUE(create_deployment(directory, inventory));
  const StorageConfig config =
      load_toml_file(directory / "hosts/::1/x.toml", read_storage_config).value();
  EXPECT_EQ(config.options.rack, "12");
  EXPECT_EQ(config.disk.path, "/var/lib/caldera/x/disk");
  EXPECT_EQ(config.disk.create_size, 1536 * kMiB);
  EXPECT_EQ(config.options.metadata_addresses.size(), 7);
}

TEST_F(DeploymentTest, CountsLinesWithAnyLineEnd) {
  for (const char* line_end : {"\r", "\r\n"}) {
    const std::string text = boost::replace_all_copy("# a\n" + make_inventory(), "\n", line_end);
    EXPECT_EQ(parse_inventory(text).value().nodes.size(), 23);
    EXPECT_THAT(parse_inventory(text + "x").error().message, HasSubstr("inventory:25: "));
  }
}

TEST_F(DeploymentTest, AcceptsHostNamesWithDigits) {
  for (const char* host :
       {"1a", "10-0-1-1", "10.0.1.1.example", "node_1.example.", "[::ffff:10.0.0.1]"}) {
    EXPECT_TRUE(parse_inventory(make_inventory() + fmt::format("x worker {}:1", host))) << host;
  }
}

TEST_F(DeploymentTest, ErrorsNameLineKeyAndValue) {
  const std::pair<std::string, std::string> cases[] = {
      {"x storage", "\"x storage\": expected NAME ROLE HOST:PORT"},
      {"x disk a:1", "role = \"disk\""},
      {"x worker a", "address = \"a\""},
      {"x worker ../a:1", "address = \"../a:1\""},
      {"x worker 10.0.1.300:1", "address = \"10.0.1.300:1\": expected an IPv4 address"},
      {"x worker 10.0.120:1", "address = \"10.0.120:1\": expected an IPv4 address"},
      {"x worker 10.0.1.010:1", "address = \"10.0.1.010:1\": expected an IPv4 address"},
      {"x worker 10.0.1.1O:1", "address = \"10.0.1.1O:1\": expected an IPv4 address"},
      {"x worker 10.O.1.1:1", "address = \"10.O.1.1:1\": expected an IPv4 address"},
      {"x worker 0x7f000001:1", "address = \"0x7f000001:1\": expected an IPv4 address"},
      {"x worker a..b:1", "address = \"a..b:1\": expected an IP address or a DNS name"},
      {"x worker [fd00:::1]:1", "address = \"[fd00:::1]:1\": expected an IP address"},
      {"x metadata a:1 api_address=10.0.01.1:2", "api_address = \"10.0.01.1:2\": expected an IPv4"},
      {"x gateway a:1 nbd_listen_addresses=/s,10.1:2",
       "nbd_listen_addresses = [ \"/s\", \"10.1:2\" ]: expected an IPv4"},
      {"x metadata a:1 data_dir=\u201c/d\u201d", "\u201c is a typographic quote"},
      {"x metadata a:1 data_dir=/d\u00a0rack=r0", "\"\\xa0\" is an invisible character"},
      {"x metadata a:1 data_dir=~/d", "data_dir = \"~/d\": expected the full path"},
      {"x storage a:1 device=$DISK", "device = \"$DISK\": expected the full path"},
      {"../x worker a:1", "name = \"../x\""},
      {"admin worker a:1", "name = \"admin\""},
      {"x worker a:1 rack", "setting \"rack\""},
      {"x worker a:1 name=y", "setting \"name=y\": key name is already set"},
      {"x worker a:1 log_level='info", "the quote ' is not closed"},
      {"x worker a:1 max_jobs=1", "unknown key \"max_jobs\""},
      {"x storage a:1 disk_size=1X", "disk_size = \"1X\": expected a size"},
      {"x storage a:1", "key disk_size is missing"},
      {"s0 worker a:1", "name s0 is already used at"},
      {"x worker h0:7400", "address h0:7400 of host h0 is already used at"},
      {"x gateway 10.0.2.1:1", "address 10.0.2.1:10809 of host 10.0.2.1 is already used at"},
      {"x worker H0.:7400", "address h0:7400 of host h0 is already used at"},
      {"x storage H0.:1 device=d", "disk d of host h0 is already used at"},
      {"x storage a:1 device=d rack='r0\u00a0'", "rack = \"r0\\xa0\": expected printable ASCII"},
      {"x metadata a:1 host=\u0430", "host = \"\u0430\": expected printable ASCII at byte 1"},
      {"x storage h0:1 device=./d", "disk d of host h0 is already used at"}};
  for (const auto& [line, message] : cases) {
    const Result<Inventory> inventory = parse_inventory(make_inventory() + line);
    ASSERT_TRUE(has_error(inventory, ErrorCode::kInvalidArgument)) << line;
    EXPECT_THAT(inventory.error().message, HasSubstr("inventory:24: " + message));
  }
}

TEST_F(DeploymentTest, RefusesLayoutsThatBreakAGuarantee) {
  using boost::replace_all_copy;
  const std::pair<std::string, std::string> cases[] = {
      {make_inventory(10) + "x storage h0:1 rack=r0 device=e", "10 storage hosts are too few"},
      {make_inventory(14, 3) + "x storage a:1 rack=r3 device=d", "only 10 of a stripe's 11"},
      {make_inventory(10) + "x storage H0.:1 rack=R0 device=e", "10 storage hosts are too few"},
      {make_inventory(9) + "x storage [::a]:1 device=d\ny storage [0::A]:2 device=e",
       "10 storage hosts are too few"},
      {make_inventory() + "x storage alias-of-h0:1 rack=r0 device=e", "on the same machine"},
      {make_inventory() + "x worker LocalHost:1",
       "inventory:24: LocalHost:1 is a loopback address"},
      {make_inventory() + "x worker 127.0.0.1:1", "which w at 10.0.2.1:7401 cannot reach"},
      {make_inventory(14, 5, 1), "node count is 1"},
      {make_inventory(14, 5, 5), "m0 shares host h0 with s0: that needs 7 metadata nodes"},
      {replace_all_copy(make_inventory(), "h5:7401", "h0:7402"), "m5 shares host h0 with m0"},
      {replace_all_copy(make_inventory(), "h1:7401 rack=r1", "h1:7401 rack=r2"), "host h1 in rack"},
      {make_inventory() + "x storage h0:1 host=a rack=r0 device=e", "on the same machine h0"},
      {make_inventory(14, 5, 0) + "a metadata a:1 rack=r\nb metadata b:1 rack=r\nc metadata c:1",
       "rack \"r\" has 2 of 3 metadata nodes"},
      {make_inventory() + "a gateway a:1 group=e group_address=e:1 nbd_tls=required\n"
                          "b gateway b:1 group=e group_address=e:1 nbd_tls=off",
       "nbd_tls = \"off\", but a of the same group has \"required\""},
      {replace_all_copy(make_inventory(), "w worker", "#"), "no node has the role worker"}};
  for (const auto& [text, reason] : cases) {
    EXPECT_THAT(describe_layout(text),
                ElementsAre(testing::AllOf(HasSubstr("refused: "), HasSubstr(reason))));
  }
}

TEST_F(DeploymentTest, WarnsOfLayoutsWithoutSlack) {
  EXPECT_THAT(describe_layout(make_inventory()), IsEmpty());
  EXPECT_THAT(describe_layout(make_inventory() + "x storage a:1 device=d"),
              ElementsAre(HasSubstr("no rack is set for x:")));
  EXPECT_THAT(describe_layout(std::regex_replace(make_inventory(), std::regex(" rack=r."), "")),
              ElementsAre(HasSubstr("no rack is set for any node")));
  EXPECT_THAT(describe_layout(make_inventory(12, 1)),
              ElementsAre(HasSubstr("more than 1 of them"), HasSubstr("fewer than 4 racks")));
}

TEST_F(DeploymentTest, JoinWritesOnlyNewAndChangedNodes) {
  const Inventory first = parse_inventory(make_inventory()).value();
  EXPECT_TRUE(has_error(update_deployment(directory, first), ErrorCode::kNotFound));
  EXPECT_EQ(create_deployment(directory, first).value().size(), first.nodes.size());
  EXPECT_TRUE(has_error(create_deployment(directory, first), ErrorCode::kAlreadyExists));
  const rpc::Credentials expected = rpc::load_credentials(directory / "hosts/h0/m0.pem").value();

  const Inventory second = parse_inventory(boost::replace_first_copy(make_inventory(15), "h0:7401",
                                                                     "h0:7401 api_address=h0:7480"))
                               .value();
  const std::vector<NodeFiles> changes = update_deployment(directory, second).value();
  ASSERT_EQ(changes.size(), 2);
  EXPECT_FALSE(changes[0].is_new);
  EXPECT_TRUE(load_toml_file(changes[0].config_path, read_metadata_config).value().api);
  EXPECT_EQ(rpc::load_credentials(directory / "hosts/h0/m0.pem")->private_key,
            expected.private_key);

  const std::filesystem::path new_path = directory / "hosts/h14/s14.pem";
  EXPECT_TRUE(changes[1].is_new);
  EXPECT_EQ(rpc::load_credentials(new_path)->authority_certificate, expected.authority_certificate);
  EXPECT_EQ(std::filesystem::status(new_path).permissions(), std::filesystem::perms(0600));
}

TEST_F(DeploymentTest, JoinReplacesCredentialsWithoutARole) {
  const Inventory inventory = parse_inventory(make_inventory()).value();
  ASSERT_TRUE(create_deployment(directory, inventory));
  const auto authority = rpc::load_credentials(directory / "credentials/authority.pem").value();
  for (const auto& [name, role] : {std::pair{"admin.pem", Role::kAdmin},
                                   {"hosts/h0/m0.pem", Role::kMetadata},
                                   {"hosts/h0/s0.pem", Role::kStorage},
                                   {"hosts/10.0.2.1/g.pem", Role::kGateway}}) {
    EXPECT_EQ(load_identity(directory / name).value().role, role) << name;
    const auto old = rpc::issue_credentials(authority, "old", Role::kNone).value();
    ASSERT_TRUE(write_file(directory / name, rpc::format_credentials(old)));
    ASSERT_TRUE(update_deployment(directory, inventory));
    EXPECT_EQ(load_identity(directory / name).value().role, role) << name;
  }
}

TEST_F(DeploymentTest, JoinIssuesACertificateForANewHostName) {
  ASSERT_TRUE(create_deployment(directory, parse_inventory(make_inventory()).value()));
  const std::filesystem::path path = directory / "hosts/10.0.2.1/g.pem";
  const std::string previous_certificate = rpc::load_credentials(path)->certificate;
  const std::string text = boost::replace_first_copy(make_inventory(), "nbd_tls",
                                                     "group=e group_address=e.example:1 nbd_tls");
  EXPECT_EQ(update_deployment(directory, parse_inventory(text).value()).value().size(), 1);
  EXPECT_NE(rpc::load_credentials(path)->certificate, previous_certificate);
}

TEST_F(DeploymentTest, JoinKeepsAllPreviousHostsOfAGateway) {
  ASSERT_TRUE(create_deployment(directory, parse_inventory(make_inventory()).value()));
  for (const char* address : {"e.example:1", "[fd00::1]:1", "10.9.9.9:1", "f.example:1"}) {
    const std::string text = boost::replace_first_copy(
        make_inventory(), "nbd_tls", fmt::format("group=e group_address={} nbd_tls", address));
    ASSERT_TRUE(update_deployment(directory, parse_inventory(text).value()));
  }
  const auto credentials = rpc::load_credentials(directory / "hosts/10.0.2.1/g.pem").value();
  for (const char* host : {"10.0.2.1", "e.example", "fd00::1", "10.9.9.9", "f.example"}) {
    EXPECT_TRUE(rpc::certifies_host(credentials, host)) << host;
  }
}

TEST_F(DeploymentTest, JoinAddsAndReplacesMetadataNodesButNotAllOfThem) {
  const auto join = [&](const std::string& text) {
    return update_deployment(directory, parse_inventory(text).value());
  };
  ASSERT_TRUE(create_deployment(directory, parse_inventory(make_inventory()).value()));
  EXPECT_THAT(describe_layout(make_inventory(14, 5, 8)), IsEmpty());
  EXPECT_EQ(join(make_inventory(14, 5, 8)).value().size(), 1);
  EXPECT_TRUE(
      join(boost::replace_first_copy(make_inventory(), "m0 metadata h0", "m9 metadata h9")));
  EXPECT_TRUE(has_error(join(boost::replace_all_copy(make_inventory(), ":7401", ":7402")),
                        ErrorCode::kConflict));
}

}  // namespace
}  // namespace caldera::cli
