#include "chunk/copysets.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/units.h"

namespace caldera {
namespace {

std::vector<CopysetMember> make_members(uint32_t node_count, uint32_t rack_count) {
  std::vector<CopysetMember> members(node_count);
  for (uint32_t index = 0; index < node_count; ++index) {
    members[index] = {{make_node_id(HostId(index + 1), 1), index % rack_count}, kTiB};
  }
  return members;
}

std::map<NodeId, size_t> count_memberships(std::span<const CopysetMember> members) {
  std::map<NodeId, size_t> counts;
  for (const Copyset& copyset : derive_copysets(members)) {
    for (const NodeId node : copyset) {
      ++counts[node];
    }
  }
  return counts;
}

TEST(CopysetsTest, ShuffleMatchesTheTestVectors) {
  EXPECT_EQ(compute_shuffle_key(NodeId(0), 0), 0xe220a8397b1dcdaf);
  EXPECT_EQ(compute_shuffle_key(NodeId(16385), 2), 0xe1d5cb69c4f22ba8);
  const std::vector<Copyset> copysets = derive_copysets(make_members(40, 1));
  std::vector<uint32_t> hosts;
  for (const NodeId node : copysets.at(2)) {
    hosts.push_back(get_host_id(node).value);
  }
  EXPECT_EQ(hosts,
            (std::vector<uint32_t>{9, 5, 29, 35, 14, 31, 39, 17, 4, 40, 20, 36, 18, 1, 32, 7}));
}

TEST(CopysetsTest, MemberOrderHasNoEffect) {
  std::vector<CopysetMember> members = make_members(100, 7);
  const std::vector<Copyset> expected = derive_copysets(members);
  std::ranges::reverse(members);
  EXPECT_EQ(derive_copysets(members), expected);
}

TEST(CopysetsTest, MembershipsFollowCapacity) {
  std::vector<CopysetMember> members = make_members(1000, 25);
  for (size_t index = 0; index < members.size(); index += 2) {
    members[index].capacity_bytes *= 3;
  }
  std::map<NodeId, size_t> counts = count_memberships(members);
  for (const CopysetMember& member : members) {
    EXPECT_NEAR(counts[member.location.node], member.capacity_bytes == kTiB ? 2 : 6, 1);
  }
}

TEST(CopysetsTest, DisksOfOneHostNeverShareACopyset) {
  std::vector<CopysetMember> members(48);
  for (uint32_t index = 0; index < members.size(); ++index) {
    members[index] = {{make_node_id(HostId(index % 12 + 1), index), 0}, kTiB};
  }
  for (const Copyset& copyset : derive_copysets(members)) {
    std::set<HostId> hosts;
    std::ranges::transform(copyset, std::inserter(hosts, hosts.end()), get_host_id);
    EXPECT_EQ(hosts.size(), 12);
    EXPECT_EQ(copyset.size(), 12);
  }
  EXPECT_EQ(count_memberships(members).size(), members.size());
}

}  // namespace
}  // namespace caldera
