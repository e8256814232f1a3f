#include "cli/machine_keys.h"

#include <gtest/gtest.h>

#include "metadata/cluster/domain_resolver.h"

namespace caldera::cli {
namespace {

using Keys = std::vector<uint64_t>;

bool is_same_machine(const Keys& left, const Keys& right) {
  const std::array reports{DomainReport{NodeId(1), "a", "a", left},
                           DomainReport{NodeId(2), "b", "b", right}};
  const std::vector<FailureDomains> domains = resolve_failure_domains(reports);
  EXPECT_EQ(domains[0].host == domains[1].host, domains[0].rack == domains[1].rack);
  return domains[0].host == domains[1].host;
}

Keys make_keys(const std::string& ip, std::vector<std::string> other_ips = {},
               bool has_explicit_host = false) {
  other_ips.insert(other_ips.end(), {"127.0.0.1", "172.17.0.1"});
  return make_machine_keys("boot", ip, other_ips, has_explicit_host);
}

TEST(MachineKeysTest, AddressesOfOneNetworkNamespaceAreOneMachine) {
  EXPECT_TRUE(is_same_machine(make_keys("10.0.0.1"), make_keys("10.1.0.1", {"10.0.0.1"})));
  EXPECT_TRUE(is_same_machine(make_keys("10.0.0.1"), make_keys("10.0.0.1", {}, true)));
}

TEST(MachineKeysTest, NetworkNamespacesAndClonesWithOneBootIdAreSeparate) {
  EXPECT_FALSE(is_same_machine(make_keys("10.0.0.1"), make_keys("10.0.0.2")));
}

TEST(MachineKeysTest, EachLoopbackAddressIsAMachineUnlessHostIsSet) {
  EXPECT_FALSE(is_same_machine(make_keys("127.0.0.1"), make_keys("127.0.0.2")));
  EXPECT_FALSE(is_same_machine(make_keys("127.0.0.1", {"10.0.0.1"}), make_keys("10.0.0.1")));
  EXPECT_FALSE(is_same_machine(make_keys("127.0.0.1", {}, true), make_keys("127.0.0.1", {}, true)));
  EXPECT_TRUE(is_same_machine(detect_machine_keys({"127.1", 1}, false),
                              detect_machine_keys({"::ffff:127.0.0.1", 2}, false)));
}

}  // namespace
}  // namespace caldera::cli
