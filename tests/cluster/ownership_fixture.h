#pragma once

#include "cluster/fault_fixture.h"
#include "management/attachments.h"
#include "management/clients.h"
#include "management/volumes.h"
#include "protocol/client_tag.h"

namespace caldera {

// Steps for the tests of the ownership lock of kVolume.
class OwnershipFixture : public FaultFixture {
 protected:
  enum class Restart { kNone, kGateway, kLeader, kAll };

  void restart_nodes(NodeRole role) {
    for (simulation::Node* node : cluster->get_nodes(role)) {
      node->process.crash();
      node->process.restart();
    }
  }

  void restart_nodes(Restart restart) {
    if (restart == Restart::kLeader) {
      Process& leader =
          cluster->get_node(find_leader(parse_export_name(volume_uri.export_name)->shard.value))
              .process;
      leader.crash();
      leader.restart();
    } else if (restart != Restart::kNone) {
      restart_nodes(NodeRole::kGateway);
    }
    if (restart == Restart::kAll) {
      restart_nodes(NodeRole::kMetadata);
    }
    run_for(1s);
  }

  static ClientId get_client(const nbd::Uri& uri) {
    return get_client_number(parse_export_name(uri.export_name)->client);
  }

  Status hand_over(const nbd::Uri& uri) {
    return run(management::hand_over_volume(cluster->make_context(), kVolume, get_client(uri)));
  }

  Status revoke_client(const nbd::Uri& uri, bool is_forced) {
    return run(management::revoke_volume_client(cluster->make_context(), kVolume, get_client(uri),
                                                is_forced));
  }

  // Returns once the gateway has closed the connection.
  void disconnect(nbd::Client& client) {
    wait_for_reply(start_request(client, nbd::Command::kDisconnect, 0, 0));
  }

  // Writes block 0, and expects no reply.
  const Reply& start_waiting_write(nbd::Client& client, char value) {
    const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, value);
    run_for(20s);
    EXPECT_FALSE(reply.has_value());
    return reply;
  }

  bool is_refused(const Reply& reply) {
    return has_error(wait_for_reply(reply), ErrorCode::kPermissionDenied);
  }

  bool is_write_refused(nbd::Client& client) {
    return has_error(write_block(client, 0, '!'), ErrorCode::kPermissionDenied);
  }
};

}  // namespace caldera
