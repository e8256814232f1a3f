#include "chunk/copysets.h"

#include <gtest/gtest.h>

#include <algorithm>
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

// 12 disks in each host, and 24 hosts in each rack.
std::vector<CopysetMember> make_server_members(uint32_t host_count) {
  std::vector<CopysetMember> members;
  for (uint32_t index = 0; index < 12 * host_count; ++index) {
    const uint32_t host = index / 12;
    members.push_back({{make_node_id(HostId(host + 1), index % 12 + 1), host / 24}, 16 * kTiB});
  }
  return members;
}

size_t count_new_memberships(std::span<const Copyset> before, std::span<const Copyset> after) {
  size_t count = 0;
  for (size_t index = 0; index < after.size(); ++index) {
    count += std::ranges::count_if(after[index], [&](NodeId node) {
      return index >= before.size() || std::ranges::count(before[index], node) == 0;
    });
  }
  return count;
}

// Requires at least 16 racks.
void expect_spread_and_balanced(std::span<const Copyset> copysets,
                                std::span<const CopysetMember> members) {
  std::map<NodeId, uint32_t> rack_indexes;
  for (const CopysetMember& member : members) {
    rack_indexes[member.location.node] = member.location.rack_index;
  }
  std::map<NodeId, size_t> counts;
  for (const Copyset& copyset : copysets) {
    std::set<uint32_t> racks;
    for (const NodeId node : copyset) {
      racks.insert(rack_indexes.at(node));
      ++counts[node];
    }
    ASSERT_EQ(racks.size(), kCopysetSize);
  }
  for (const CopysetMember& member : members) {
    ASSERT_NEAR(counts[member.location.node], kCopysetsPerNode, 1);
  }
}

TEST(CopysetsTest, ReplacedDiskChangesOnlyItsOwnMemberships) {
  std::vector<CopysetMember> members = make_server_members(600);
  std::vector<Copyset> stored = adapt_copysets(derive_copysets(members), members);
  ASSERT_EQ(count_new_memberships(stored, adapt_copysets(stored, members)), 0);

  for (uint32_t index = 0; index < 10; ++index) {
    NodeId& node = members[index * 701].location.node;
    node = make_node_id(get_host_id(node), 100 + index);
    const std::vector<Copyset> adapted = adapt_copysets(stored, members);
    EXPECT_LE(count_new_memberships(stored, adapted), kCopysetsPerNode + 1);
    stored = adapted;
  }
  expect_spread_and_balanced(stored, members);
}

TEST(CopysetsTest, NewRacksGetTheirShareBySingleReplacements) {
  const std::vector<Copyset> stored = derive_copysets(make_server_members(600));
  const std::vector<CopysetMember> members = make_server_members(696);

  const std::vector<Copyset> adapted = adapt_copysets(stored, members);

  expect_spread_and_balanced(adapted, members);
  EXPECT_LE(count_new_memberships(stored, adapted), 2 * kCopysetsPerNode * 96 * 12);
  EXPECT_EQ(count_new_memberships(adapted, adapt_copysets(adapted, members)), 0);
}

TEST(CopysetsTest, StoredCopysetsAreSpreadOverLaterRacks) {
  const std::vector<CopysetMember> members = make_members(80, 16);
  for (const uint32_t previous_rack_count : {1, 4, 80}) {
    const std::vector<Copyset> stored = derive_copysets(make_members(80, previous_rack_count));

    const std::vector<Copyset> adapted = adapt_copysets(stored, members);

    expect_spread_and_balanced(adapted, members);
    EXPECT_EQ(adapt_copysets(adapted, members), adapted);
  }
}

TEST(CopysetsTest, RackWithOneHostChangesNoStoredCopyset) {
  std::vector<CopysetMember> members = make_members(80, 4);
  members.front().location.rack_index = 4;
  const std::vector<Copyset> stored = adapt_copysets(derive_copysets(members), members);
  EXPECT_EQ(adapt_copysets(stored, members), stored);
}

TEST(CopysetsTest, RemovedRacksLeaveNoVacancies) {
  const std::vector<Copyset> stored = derive_copysets(make_server_members(600));
  const std::vector<CopysetMember> members = make_server_members(480);
  expect_spread_and_balanced(adapt_copysets(stored, members), members);
}

TEST(CopysetsTest, StoredCopysetWithRepeatedHostsIsRepaired) {
  const std::vector<CopysetMember> members = make_server_members(480);
  std::vector<Copyset> stored = derive_copysets(members);
  stored[0].assign(kCopysetSize, stored[0][0]);
  stored[1] = {NodeId(1)};
  expect_spread_and_balanced(adapt_copysets(stored, members), members);
}

TEST(CopysetsTest, EncodingHas16LittleEndianIdentifiersForEachCopyset) {
  const std::vector<Copyset> copysets{{NodeId(0x0201), NodeId(3)}, Copyset(16, NodeId(4))};
  const std::string bytes = encode_copysets(copysets);
  ASSERT_EQ(bytes.size(), 128);
  EXPECT_EQ(bytes.substr(0, 9), std::string("\x01\x02\0\0\x03\0\0\0\0", 9));
  EXPECT_EQ(decode_copysets(bytes).value(), copysets);
  EXPECT_FALSE(decode_copysets(bytes.substr(1)));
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
