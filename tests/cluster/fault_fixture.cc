#include "cluster/fault_fixture.h"

#include "management/attachments.h"
#include "management/metadata_groups.h"
#include "management/volumes.h"

namespace caldera {

std::vector<nbd::Client*> FaultFixture::connect_new_volumes(
    const std::string& prefix, size_t count, uint64_t size_bytes,
    std::optional<std::string> shard_gateway) {
  std::vector<std::string> names(count);
  for (size_t index = 0; index < count; ++index) {
    names[index] = prefix + std::to_string(index);
  }
  EXPECT_TRUE(run(management::create_volumes_in_shard(cluster->make_context(), names, size_bytes,
                                                      {.gateway = std::move(shard_gateway)})));
  const auto attachments =
      run(management::attach_volumes(cluster->make_context(), names, {.gateway = "gateway-0"}));
  std::vector<nbd::Client*> clients;
  for (const management::Attachment& attachment : attachments.value()) {
    clients.push_back(&connect(nbd::parse_uri(attachment.uri).value()));
  }
  return clients;
}

bool FaultFixture::is_answered(nbd::Client& client, nbd::Command command, uint64_t offset,
                               uint32_t length) {
  const Reply& reply = start_request(client, command, offset, length, 'a');
  return cluster->run_until([&] { return reply.has_value(); }, 1min) && reply->has_value();
}

std::string FaultFixture::find_leader(size_t group_index) {
  const auto groups = run(management::list_metadata_groups(cluster->make_context()));
  return groups.value().at(group_index).leader.value();
}

}  // namespace caldera
