#include "management/clients.h"

#include "management/attachments.h"
#include "management/gateway_probe.h"
#include "management/volumes.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using ClientsTest = ClusterFixture;

// Has only the address 10.0.0.1, and accepts every connection.
class SingleAddressNetwork : public Network {
 public:
  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    if (address.host != "10.0.0.1") {
      return make_error(ErrorCode::kIo, "cannot bind {}", address);
    }
    return nullptr;
  }

  Task<Result<std::unique_ptr<Stream>>> connect(Address /*address*/) override { co_return nullptr; }
};

TEST_F(ClientsTest, ClientCommandsNeedFormatVersion4) {
  initial_format_version = kFormatVersion3;
  start_cluster();
  ASSERT_THAT(run(create_volumes, {"vm"}, kMiB), is_success());
  const auto needs_upgrade = is_error(ErrorCode::kUnsupported, "finalize-upgrade");

  EXPECT_THAT(run(attach_volumes, {"vm"}, {.is_read_only = true}), needs_upgrade);
  EXPECT_FALSE(run(get_volume_info, "vm").value().gateway);
  ASSERT_THAT(run(attach_volumes, {"vm"}, {}), is_success());
  EXPECT_THAT(run(hand_over_volume, "vm", ClientId(0)), needs_upgrade);
  EXPECT_THAT(run(revoke_volume_client, "vm", ClientId(0), true), needs_upgrade);
  EXPECT_THAT(run(revoke_snapshot_client, {"vm", "s"}, ClientId(0)), needs_upgrade);
  EXPECT_TRUE(run(get_volume_info, "vm").value().gateway);
}

TEST_F(ClientsTest, ReferenceToAnEarlierAttachmentChangesNothing) {
  start_cluster();
  ASSERT_THAT(run(create_volumes, {"vm"}, kMiB), is_success());
  const Attachment old_attachment = run(attach_volumes, {"vm"}, {}).value().front();
  const Attachment attachment = run(attach_volumes, {"vm"}, {.is_forced = true}).value().front();
  ASSERT_EQ(old_attachment.client, attachment.client);

  const ClientReference old_client(old_attachment.client, old_attachment.id);
  EXPECT_THAT(run(hand_over_volume, "vm", old_client), is_error(ErrorCode::kNotFound, "ended"));
  EXPECT_THAT(run(revoke_volume_client, "vm", old_client, true),
              is_error(ErrorCode::kNotFound, "ended"));
  EXPECT_THAT(run(revoke_volume_client, "vm", {attachment.client, attachment.id}, true),
              is_success());
}

TEST_F(ClientsTest, LocalAddressOfAnotherHostIsUnreachableAlthoughItAcceptsConnections) {
  SingleAddressNetwork network;
  const auto run_probe = [&](const char* nbd_address, const char* rpc_address) {
    return get_client_process().run(probe_gateway(network, nbd_address, rpc_address));
  };

  for (const char* const address : {"/run/caldera/nbd.sock", "127.0.0.1:10809", "[::1]:10809"}) {
    EXPECT_THAT(run_probe(address, "10.0.0.1:7400"), is_success());
    EXPECT_THAT(run_probe(address, "10.0.0.2:7400"), is_error(ErrorCode::kUnavailable, "10.0.0.2"));
  }
  EXPECT_THAT(run_probe("10.0.0.2:10809", "10.0.0.2:7400"), is_success());
}

}  // namespace
}  // namespace caldera::management
