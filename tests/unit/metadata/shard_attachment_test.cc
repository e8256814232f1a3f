#include "metadata/shard/queries.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

class ShardAttachmentTest : public ShardMachineTest {
 protected:
  proto::AttachResponse attach_volume(const std::string& gateway, bool force = false) {
    auto request = make_attach_request(1, gateway);
    request.set_force(force);
    return apply_command(commands::kAttach, request).value();
  }

  Result<proto::OpenAttachmentResponse> open_attachment(SessionId session,
                                                        const proto::AttachResponse& attached) {
    return apply_command(commands::kOpenAttachment, make_open_request(session, attached));
  }

  uint64_t add_client() {
    auto request = make_attach_request(1, "gateway-0");
    request.mutable_items(0)->mutable_secret()->front() = 'x';
    request.set_tracks_clients(true);
    return apply_command(commands::kAttach, request)->attachments(0).client();
  }

  Result<proto::Empty> claim_attachment(uint64_t client) {
    proto::ClaimAttachmentRequest request;
    request.set_session(writer.session.value);
    *request.mutable_lease() = to_proto(writer.lease);
    request.set_client(client);
    return apply_command(commands::kClaimAttachment, request);
  }

  void expect_only_the_last_client_to_write(bool refuses_unknown_client) {
    ASSERT_TRUE(claim_attachment(0));
    for (size_t count = 0; count < 3 * kMaxDisplacedClientCount; ++count) {
      const uint64_t client = add_client();
      ASSERT_TRUE(claim_attachment(client));
      ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
      for (uint64_t other = 0; other <= client + (refuses_unknown_client ? 1 : 0); ++other) {
        EXPECT_EQ(has_error(claim_attachment(other), ErrorCode::kPermissionDenied),
                  other != client);
      }
    }
    EXPECT_EQ(get_state().attachments.get(writer.lease.attachment).clients.displaced.size(),
              kMaxDisplacedClientCount);
  }

  Writer writer = open_volume(1);
  proto::AttachResponse original = attach_volume("gateway-0");
};

TEST_F(ShardAttachmentTest, SameGatewayKeepsItsAttachmentAndAnotherIsRefused) {
  auto request = make_attach_request(1, "gateway-0");
  request.mutable_items(0)->mutable_secret()->front() = 'x';
  EXPECT_EQ(apply_command(commands::kAttach, request)->SerializeAsString(),
            original.SerializeAsString());
  const auto refused = attach_volume("gateway-1").attachments(0);
  EXPECT_EQ(get_error_code(refused.status()), ErrorCode::kConflict);
  EXPECT_EQ(refused.status().message(), "vm1 is attached at gateway-0");
  EXPECT_EQ(refused.secret(), "");
}

TEST_F(ShardAttachmentTest, BoundedStateKeepsEveryDisplacedClientOutAcrossCheckpoints) {
  activate_newest_format();
  ASSERT_TRUE(apply_command(commands::kReleaseLease, make_release_request(writer)));
  proto::TargetsRequest detach;
  detach.add_targets()->set_volume(1);
  ASSERT_TRUE(apply_command(commands::kDetach, detach));
  writer = open_volume(1);  // Unlike one of release 0.1.0, this attachment knows its last client.
  expect_only_the_last_client_to_write(/*refuses_unknown_client=*/true);
}

TEST_F(ShardAttachmentTest, BoundedStateKeepsDisplacedClientsOutOfAnUpgradedAttachment) {
  activate_format_and_reopen(writer);
  expect_only_the_last_client_to_write(/*refuses_unknown_client=*/false);
}

TEST_F(ShardAttachmentTest, AClaimOfAnEndedLeaseDisplacesNobody) {
  activate_format_and_reopen(writer);
  ASSERT_TRUE(claim_attachment(0));
  ASSERT_TRUE(apply_command(commands::kReleaseLease, make_release_request(writer)));
  EXPECT_TRUE(has_error(claim_attachment(add_client()), ErrorCode::kFenced));
  writer = open_volume(1);
  EXPECT_TRUE(claim_attachment(0));
}

TEST_F(ShardAttachmentTest, CommandsOfThePreviousReleaseVoidDisplacements) {
  ASSERT_TRUE(claim_attachment(add_client()));
  ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  EXPECT_TRUE(has_error(claim_attachment(0), ErrorCode::kPermissionDenied));
  attach_volume("gateway-0");
  EXPECT_TRUE(claim_attachment(0));

  ASSERT_TRUE(claim_attachment(add_client()));
  ASSERT_TRUE(open_attachment(writer.session, original));
  EXPECT_TRUE(claim_attachment(0));
}

TEST_F(ShardAttachmentTest, ClientWhoseRecordWasDroppedMayWriteAndKeepsItsNumber) {
  ASSERT_TRUE(claim_attachment(add_client()));
  ASSERT_TRUE(claim_attachment(add_client()));
  proto::shard_log::SetClients request;
  request.add_items()->set_attachment(original.attachments(0).attachment());
  ASSERT_TRUE(apply_command(commands::kSetClients, request));
  EXPECT_TRUE(claim_attachment(1));
  EXPECT_TRUE(claim_attachment(2));
  EXPECT_EQ(add_client(), 3);
}

TEST_F(ShardAttachmentTest, OpenNeedsTheSecretAndTheGateway) {
  auto wrong_secret = original;
  wrong_secret.mutable_attachments(0)->mutable_secret()->back() ^= 1;
  auto wrong_gateway = original;
  wrong_gateway.mutable_attachments(0)->set_gateway("gateway-1");
  EXPECT_TRUE(has_error(open_attachment(open_session(), wrong_secret), ErrorCode::kFenced));
  EXPECT_TRUE(has_error(open_attachment(open_session(), wrong_gateway), ErrorCode::kFenced));
  EXPECT_EQ(open_attachment(writer.session, original)->epoch(), writer.lease.epoch.value);
}

TEST_F(ShardAttachmentTest, ForceFencesAtOnceAndTheNewHolderWaitsForTheRelease) {
  const auto forced = attach_volume("gateway-1", true);
  EXPECT_EQ(attach_volume("gateway-1", true).SerializeAsString(), forced.SerializeAsString());
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 0)}), kFenced);
  EXPECT_TRUE(has_error(open_attachment(writer.session, original), ErrorCode::kFenced));
  const SessionId session = open_session();
  EXPECT_TRUE(has_error(open_attachment(session, forced), ErrorCode::kBusy));
  ASSERT_TRUE(apply_command(commands::kReleaseLease, make_release_request(writer)));
  const auto opened = open_attachment(session, forced);
  EXPECT_GT(opened->epoch(), writer.lease.epoch.value);
}

TEST_F(ShardAttachmentTest, ExpiredLeaseStaysListedUntilItIsReleased) {
  const SessionId session = open_session();
  EXPECT_TRUE(has_error(open_attachment(session, original), ErrorCode::kBusy));
  proto::shard_log::ExpireLeases request;
  request.set_session(writer.session.value);
  *request.add_leases() = to_proto(writer.lease);
  ASSERT_TRUE(apply_command(commands::kExpireLeases, request));
  EXPECT_TRUE(open_attachment(session, original));
  EXPECT_TRUE(get_state().sessions.get(writer.session).revoked_leases.contains(writer.lease));
  ASSERT_TRUE(apply_command(commands::kReleaseLease, make_release_request(writer)));
  EXPECT_TRUE(get_state().sessions.get(writer.session).revoked_leases.empty());
  EXPECT_EQ(get_map(writer).holder, session);
}

TEST_F(ShardAttachmentTest, OnlyTheLastHolderCanResume) {
  close_session(writer.session);
  const auto open_and_close = [&](const std::string& holder_token, bool is_resume) {
    const SessionId session = open_session();
    auto request = make_open_request(session, original);
    request.set_holder_token(holder_token);
    request.set_is_resume(is_resume);
    auto response = apply_command(commands::kOpenAttachment, request);
    close_session(session);
    return response;
  };
  EXPECT_TRUE(open_and_close("first", false));
  EXPECT_TRUE(open_and_close("first", true));
  EXPECT_TRUE(open_and_close("second", false));
  EXPECT_TRUE(has_error(open_and_close("first", true), ErrorCode::kFenced));
}

TEST_F(ShardAttachmentTest, DelayedReleaseDoesNotEndALaterLease) {
  ASSERT_TRUE(apply_command(commands::kReleaseLease, make_release_request(writer)));
  ASSERT_TRUE(open_attachment(writer.session, original));
  ASSERT_TRUE(apply_command(commands::kReleaseLease, make_release_request(writer)));
  EXPECT_EQ(get_map(writer).holder, writer.session);
}

TEST_F(ShardAttachmentTest, DelayedDetachDoesNotRemoveALaterAttachment) {
  auto request = make_targets_request(1);
  request.set_request_id("request-1");
  ASSERT_TRUE(apply_command(commands::kDetach, request));
  attach_volume("gateway-1");
  ASSERT_TRUE(apply_command(commands::kDetach, request));
  EXPECT_EQ(queries::list_volumes(get_state(), {}, 10)->volumes(0).gateway(), "gateway-1");
}

TEST_F(ShardAttachmentTest, SnapshotLeaseDoesNotFenceTheVolume) {
  commit_entries(writer, 1, {make_journal_entry(0, 0)});
  create_snapshot(1, "daily");
  const auto attached =
      apply_command(commands::kAttach, make_attach_request(1, "gateway-1", "daily"));
  const auto opened = open_attachment(open_session(), attached.value());
  EXPECT_EQ(opened->name(), "vm1@daily");
  EXPECT_EQ(opened->snapshot_version(), 1);
  EXPECT_THAT(queries::list_snapshots(get_state(), {}, 10)->SerializeAsString(),
              testing::Not(testing::HasSubstr(attached->attachments(0).secret())));
  ASSERT_TRUE(apply_command(commands::kDetach, make_targets_request(1, "daily")));
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 1)}), kApplied);
}

}  // namespace
}  // namespace caldera::shard_test
