#include "protocol/ownership.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/shard.pb.h"

namespace caldera {
namespace {

using enum Ownership::Verdict;

constexpr ClientInstance kDirect{ClientId(0)};
constexpr ClientInstance kGuest{ClientId(1), 7};
constexpr ClientInstance kDuplicate{ClientId(1), 8'000'000};  // Of another relay.
constexpr ClientInstance kLaterDirect{ClientId(2)};

class OwnershipTest : public testing::Test {
 protected:
  Ownership::Verdict record_write(ClientInstance writer, bool is_rival_connected = false) {
    const Ownership::Verdict verdict = ownership.record_write(writer, is_rival_connected);
    EXPECT_TRUE(ownership.is_valid());
    return verdict;
  }

  Ownership ownership;
};

TEST_F(OwnershipTest, OwnersWriteFencesTheWaiters) {
  EXPECT_EQ(record_write(kGuest), kAccepted);
  EXPECT_TRUE(ownership.is_uncontended_owner(kGuest));
  EXPECT_EQ(record_write(kDuplicate), kWaiting);
  EXPECT_EQ(record_write(kDirect), kWaiting);
  EXPECT_FALSE(ownership.is_uncontended_owner(kGuest));
  EXPECT_EQ(record_write(kGuest), kAccepted);
  ownership.release_instance(kGuest);
  EXPECT_EQ(record_write(kDuplicate), kRefused);
  EXPECT_EQ(record_write(kDirect), kRefused);
}

TEST_F(OwnershipTest, FirstWriteAfterAReleaseFencesTheOtherWaitersButNotTheFormerOwner) {
  record_write(kDirect);
  record_write(kGuest);
  record_write(kDuplicate);
  ownership.release_instance(kDirect);
  EXPECT_EQ(record_write(kDuplicate), kAccepted);
  EXPECT_EQ(record_write(kGuest), kRefused);
  EXPECT_EQ(record_write(kDirect), kWaiting);
}

TEST_F(OwnershipTest, ReleaseForgetsAFencedGuestButNotAFencedDirectClient) {
  ownership.fenced = {kDirect, kGuest};
  ownership.release_instance(kDirect);
  ownership.release_instance(kGuest);
  EXPECT_EQ(ownership.fenced, std::set{kDirect});
}

TEST_F(OwnershipTest, OnlyALaterClientTakesOverFromADisconnectedOwner) {
  record_write(kDirect);
  ownership.min_takeover_client = kLaterDirect.client;
  EXPECT_EQ(record_write(kGuest), kWaiting);
  EXPECT_EQ(record_write(kLaterDirect, /*is_rival_connected=*/true), kWaiting);
  EXPECT_EQ(record_write(kLaterDirect), kAccepted);
  EXPECT_EQ(ownership.fenced, (std::set{kDirect, kGuest}));
}

TEST_F(OwnershipTest, AnyClientTakesOverFromALegacyWriterUntilThatWrites) {
  ownership = Ownership::from_legacy_writer(kLaterDirect.client);
  EXPECT_EQ(record_write(kDirect), kAccepted);
  ownership = Ownership::from_legacy_writer(kLaterDirect.client);
  EXPECT_EQ(record_write(kLaterDirect), kAccepted);
  EXPECT_EQ(record_write(kDirect), kWaiting);
}

TEST_F(OwnershipTest, HandoverOfFormatVersion4SelectsTheFirstWaiterOfTheClient) {
  record_write(kDirect);
  record_write(kDuplicate);
  record_write(kGuest);
  ASSERT_TRUE(ownership.hand_over_without_registry(kGuest.client));
  EXPECT_EQ(record_write(kDirect), kRefused);
  EXPECT_EQ(record_write(kGuest), kWaiting);
  EXPECT_EQ(record_write(kDuplicate), kAccepted);
}

TEST_F(OwnershipTest, HandoverOfFormatVersion4WithoutAWaiterLastsUntilAnInstanceWritesOrCloses) {
  ownership.fenced = {kGuest};
  ASSERT_TRUE(ownership.hand_over_without_registry(kGuest.client));
  EXPECT_EQ(record_write(kLaterDirect), kWaiting);
  const Ownership designated = ownership;
  EXPECT_EQ(record_write(kGuest), kAccepted);
  EXPECT_EQ(ownership.fenced, std::set{kLaterDirect});

  ownership = designated;
  ownership.release_instance(kGuest);
  EXPECT_EQ(record_write(kLaterDirect), kAccepted);
}

TEST_F(OwnershipTest, DesignationIsNeitherUsedNorReleasedByAFencedGuest) {
  ownership.fenced = {kDuplicate};
  ASSERT_TRUE(ownership.hand_over(kGuest.client));
  EXPECT_EQ(record_write(kDuplicate), kRefused);
  ownership.release_instance(kDuplicate);
  EXPECT_EQ(record_write(kLaterDirect), kWaiting);
  EXPECT_EQ(record_write(kGuest), kAccepted);
}

TEST_F(OwnershipTest, HandoverNeedsOneCandidateOfItsClientAndFencesTheOthers) {
  const ClientInstance other_guest{ClientId(3), 9};
  record_write(kDirect);
  record_write(kDuplicate);
  ownership.register_guest(kGuest);
  ownership.register_guest(other_guest);
  const Ownership previous = ownership;
  EXPECT_TRUE(has_error(ownership.hand_over(kGuest.client), ErrorCode::kConflict));
  EXPECT_TRUE(ownership == previous);

  ownership.release_instance(kDuplicate);
  ASSERT_TRUE(ownership.hand_over(kGuest.client));
  EXPECT_EQ(ownership.owner, kGuest);
  EXPECT_EQ(ownership.fenced, (std::set{kDirect, other_guest}));
}

TEST_F(OwnershipTest, HandoverKeepsAnOwnerThatRegisteredAfterItsClientsIdleGuest) {
  const ClientInstance other_guest{ClientId(3), 9};
  for (const ClientInstance guest : {kDuplicate, kGuest, other_guest}) {
    ownership.register_guest(guest);
  }
  record_write(kGuest);
  ownership = from_proto(to_proto(ownership));
  ASSERT_TRUE(ownership.hand_over(kGuest.client));
  EXPECT_EQ(ownership.owner, kGuest);
  EXPECT_EQ(ownership.fenced, (std::set{kDuplicate, other_guest}));
}

TEST_F(OwnershipTest, GuestsOfOneRelayRegisterInTheOrderOfTheirIds) {
  const ClientInstance replacement{kGuest.client, kGuest.id + 1};
  ownership.register_guest(replacement);
  ownership.register_guest(kGuest);
  record_write(kGuest);
  ASSERT_TRUE(ownership.hand_over(kGuest.client));
  EXPECT_EQ(ownership.owner, replacement);
}

TEST_F(OwnershipTest, HandoverSelectsAWaiterThatRegisteredBeforeItsClientsOwner) {
  ownership.register_guest(kGuest);
  ownership.register_guest(kDuplicate);
  record_write(kDuplicate);
  record_write(kGuest);
  ASSERT_TRUE(ownership.hand_over(kGuest.client));
  EXPECT_EQ(ownership.owner, kGuest);
  EXPECT_EQ(ownership.fenced, std::set{kDuplicate});
}

TEST_F(OwnershipTest, ContestedLockPassesToTheLastOpenGuest) {
  record_write(kDirect);
  ownership.register_guest(kGuest);
  record_write(kDuplicate);
  ownership.release_instance(kDirect);
  ownership.select_successor(/*had_owner=*/true);
  for (const ClientInstance writer : {kDuplicate, kGuest, kLaterDirect}) {
    EXPECT_EQ(record_write(writer), kWaiting);
  }
  ownership.release_instance(kDuplicate);
  ownership.select_successor(/*had_owner=*/false);
  EXPECT_EQ(record_write(kLaterDirect), kWaiting);
  EXPECT_EQ(record_write(kGuest, /*is_rival_connected=*/true), kWaiting);
  EXPECT_EQ(record_write(kGuest), kAccepted);
  EXPECT_EQ(ownership.fenced, std::set{kLaterDirect});
}

TEST_F(OwnershipTest, AcquisitionFencesNoWaiter) {
  ownership.waiters = {kGuest, kDuplicate};
  EXPECT_EQ(ownership.record_write(kDuplicate, false, /*has_data=*/false), kAccepted);
  EXPECT_FALSE(ownership.is_uncontended_owner(kDuplicate));
  ownership.release_instance(kDuplicate);
  EXPECT_EQ(record_write(kGuest), kAccepted);
}

TEST_F(OwnershipTest, NoGuestTakesOverFromAnInheritedOwnerOfItsClient) {
  record_write({kGuest.client});
  ownership.is_owner_inherited = true;
  EXPECT_EQ(record_write(kDuplicate), kWaiting);
}

TEST_F(OwnershipTest, OnlyANewGuestTakesOverFromADisconnectedOwnerOfItsClient) {
  record_write({kGuest.client});
  EXPECT_EQ(record_write(kDuplicate), kWaiting);
  ownership.min_takeover_client = kLaterDirect.client;
  EXPECT_EQ(record_write(kDuplicate), kWaiting);
  EXPECT_EQ(record_write(kGuest), kAccepted);
}

TEST_F(OwnershipTest, EvictsNoRecordAtTheLimit) {
  record_write(kDirect);
  for (uint64_t id = 1; id <= Ownership::kMaxRecordCount; ++id) {
    ASSERT_EQ(ownership.record_write({kGuest.client, id}, false), kWaiting);
  }
  EXPECT_EQ(record_write(kLaterDirect), kRefused);
  EXPECT_EQ(record_write(kDirect), kAccepted);
  EXPECT_TRUE(has_error(ownership.hand_over(kLaterDirect.client), ErrorCode::kConflict));
  ownership.remove_client(kGuest.client);
  EXPECT_TRUE(ownership.hand_over(kLaterDirect.client));
}

// The parameter tells whether format version 5 is active from the start. If not, it becomes active
// at step 20000, and the same number of steps follows.
class RandomOwnershipTest : public OwnershipTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Formats, RandomOwnershipTest, testing::Bool());

TEST_P(RandomOwnershipTest, TransitionsKeepItValidAndSurviveEncoding) {
  std::mt19937 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (size_t step = 0; step < 40000; ++step) {
    const bool has_registry = GetParam() || step >= 20000;
    const ClientInstance instance{ClientId(generator() % 3), generator() % 3};
    const uint64_t action = generator() % 9;
    const bool had_owner = ownership.owner.has_value();
    if (action == 0 && !has_registry) {
      ASSERT_TRUE(ownership.hand_over_without_registry(instance.client));
      ASSERT_EQ(ownership.owner.value().client, instance.client);
    } else if (action == 0) {
      const Ownership previous = ownership;
      ASSERT_TRUE(ownership.hand_over(instance.client)
                      ? ownership.owner.value().client == instance.client
                      : ownership == previous);
    } else if (action == 8 && has_registry && !instance.is_direct()) {
      ownership.register_guest(instance);
    } else if (action == 1) {
      ownership.remove_client(instance.client);
    } else if (action == 2) {
      ownership.release_instance(instance);
    } else if (action == 3 && ownership.owner && ownership.owner->is_direct()) {
      ownership.min_takeover_client = instance.client;
    } else if (record_write(instance, generator() % 2 == 0) == kAccepted) {
      ASSERT_TRUE(ownership.is_uncontended_owner(instance));
    }
    if (has_registry) {
      ownership.select_successor(had_owner);
    }
    ASSERT_TRUE(ownership.is_valid());
    ASSERT_TRUE(from_proto(to_proto(ownership)) == ownership);
  }
}

}  // namespace
}  // namespace caldera
