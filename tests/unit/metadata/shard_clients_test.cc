#include "protocol/client_tag.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

// Client 0 has attached before format version 4.
class ShardClientsTest : public ShardMachineTest {
 protected:
  void SetUp() override { activate_format_and_reopen(writer); }

  proto::AttachResponse::Attachment add_client(bool is_read_only = false) {
    auto request = make_attach_request(1, "gateway-0");
    request.mutable_items(0)->mutable_secret()->front() = 'x';
    request.set_is_read_only(is_read_only);
    return apply_command(commands::kAttach, request)->attachments(0);
  }

  Result<proto::Empty> store_ownership(const Ownership& ownership) {
    proto::StoreOwnershipRequest request;
    request.set_session(writer.session.value);
    *request.mutable_lease() = to_proto(writer.lease);
    *request.mutable_ownership() = to_proto(ownership);
    return apply_command(commands::kStoreOwnership, request);
  }

  std::optional<ErrorCode> apply_to_client(auto command, uint64_t client, bool is_forced = false) {
    proto::ClientRequest request;
    request.add_targets()->set_volume(1);
    request.set_client(client);
    request.set_force(is_forced);
    return get_error_code(apply_command(command, request));
  }

  const AttachmentClients& get_clients() const {
    return get_state().attachments.get(writer.lease.attachment).clients;
  }

  static Ownership make_ownership(uint64_t revision, uint64_t client) {
    return {.revision = revision, .owner = ClientInstance{ClientId(client)}};
  }

  Writer writer = open_volume(1);
};

TEST_F(ShardClientsTest, StoresOnlyAValidAndNewerOwnership) {
  add_client();
  ASSERT_TRUE(store_ownership(make_ownership(2, 1)));
  EXPECT_TRUE(store_ownership(make_ownership(1, 0)));
  Ownership invalid = make_ownership(3, 0);
  invalid.fenced = {*invalid.owner};
  EXPECT_TRUE(has_error(store_ownership(invalid), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(get_clients().ownership == make_ownership(2, 1));
}

TEST_F(ShardClientsTest, HandoverRejectsTheCommitsAndStoresOfThePreviousLease) {
  add_client();
  ASSERT_TRUE(store_ownership(make_ownership(1, 0)));
  ASSERT_EQ(apply_to_client(commands::kHandOver, 1), std::nullopt);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 0)}), kFenced);
  EXPECT_TRUE(has_error(store_ownership(make_ownership(9, 0)), ErrorCode::kFenced));
  EXPECT_EQ(get_clients().ownership.owner, ClientInstance{ClientId(1)});
  EXPECT_TRUE(get_clients().ownership.fenced.contains({ClientId(0)}));
}

TEST_F(ShardClientsTest, HandoverNeedsAListedClientThatMayWrite) {
  add_client(/*is_read_only=*/true);
  EXPECT_EQ(apply_to_client(commands::kHandOver, 1), ErrorCode::kConflict);
  EXPECT_EQ(apply_to_client(commands::kHandOver, 2), ErrorCode::kNotFound);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 0)}), kApplied);
}

TEST_F(ShardClientsTest, RevocationOfAConnectedOwnerNeedsForceAndOfTheLastClientDetaches) {
  ASSERT_TRUE(store_ownership(make_ownership(1, 0)));
  EXPECT_TRUE(add_client().has_owner());
  auto detach = make_targets_request(1);
  detach.set_requires_no_owner(true);
  EXPECT_EQ(get_error_code(apply_command(commands::kDetach, detach)), ErrorCode::kConflict);
  EXPECT_EQ(apply_to_client(commands::kRevokeClient, 0), ErrorCode::kConflict);
  ASSERT_EQ(apply_to_client(commands::kRevokeClient, 0, /*is_forced=*/true), std::nullopt);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 0)}), kFenced);
  EXPECT_EQ(get_clients().ownership.owner, std::nullopt);
  ASSERT_EQ(apply_to_client(commands::kRevokeClient, 1), std::nullopt);
  EXPECT_EQ(get_state().attachments.find(writer.lease.attachment), nullptr);
}

TEST_F(ShardClientsTest, RevocationMakesRoomAtTheLimitAndReusesNoNumber) {
  for (size_t count = 1; count < AttachmentClients::kMaxListedCount; ++count) {
    ASSERT_EQ(get_error_code(add_client().status()), std::nullopt);
  }
  EXPECT_THAT(add_client().status().message(), testing::HasSubstr("detach --client"));
  ASSERT_EQ(apply_to_client(commands::kRevokeClient, 5), std::nullopt);
  EXPECT_EQ(get_client_number(ClientId(add_client().client())),
            ClientId(AttachmentClients::kMaxListedCount));
}

TEST_F(ShardClientsTest, CheckpointKeepsClientsAndOwnership) {
  add_client(/*is_read_only=*/true);
  add_client();
  add_client();
  Ownership ownership = make_ownership(1, 0);
  ownership.min_takeover_client = ClientId(4);
  ownership.waiters = {{ClientId(2), 7}};
  ownership.fenced = {{ClientId(2), 8}};
  ASSERT_TRUE(store_ownership(ownership));
  ASSERT_EQ(apply_to_client(commands::kRevokeClient, 3), std::nullopt);
  ++ownership.revision;
  ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  EXPECT_TRUE(get_clients().ownership == ownership);
  EXPECT_EQ(get_clients().listed.size(), 3);
  EXPECT_TRUE(get_clients().listed.at(ClientId(1)).is_read_only);
}

TEST_F(ShardClientsTest, LateClaimOfFormatVersion3DoesNotFollowAStoredOwnership) {
  add_client();
  ASSERT_TRUE(store_ownership(make_ownership(1, 0)));
  proto::ClaimAttachmentRequest request;
  request.set_session(writer.session.value);
  *request.mutable_lease() = to_proto(writer.lease);
  request.set_client(1);
  EXPECT_TRUE(has_error(apply_command(commands::kClaimAttachment, request), ErrorCode::kFenced));
}

}  // namespace
}  // namespace caldera::shard_test
