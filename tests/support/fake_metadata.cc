#include "support/fake_metadata.h"

#include "base/format_version.h"
#include "protocol/cluster_methods.h"
#include "protocol/shard_methods.h"
#include "protocol/sources.h"

namespace caldera {
namespace {

Task<Result<proto::FindSourcesResponse>> find_no_sources(proto::FindSourcesRequest /*request*/) {
  co_return proto::FindSourcesResponse();
}

}  // namespace

FakeMetadata::FakeMetadata(Process& host_process) : process(host_process) {
  proto::GroupLayout& shard = *view.add_shards();
  shard.set_id(kShard.value);
  shard.add_replica_addresses(format_address(process.get_address()));
  process.start([this](Runtime runtime) { return create_server(runtime); });
}

std::unique_ptr<rpc::Server> FakeMetadata::create_server(Runtime runtime) {
  auto server = std::make_unique<rpc::Server>(runtime);
  view.set_format_version(kNewestFormatVersion);
  server->handle(methods::kGetClusterView, std::bind_front(&FakeMetadata::handle_get_view, this));
  server->handle(methods::kOpenSession, std::bind_front(&FakeMetadata::handle_open, this));
  server->handle(methods::kRenewSession, std::bind_front(&FakeMetadata::handle_renew, this));
  server->handle(methods::kCloseSession, std::bind_front(&FakeMetadata::handle_close, this));
  server->handle(methods::kFindSources, &find_no_sources);
  CALDERA_ASSERT(server->listen(process.get_address()).has_value());
  return server;
}

Task<Result<proto::ClusterView>> FakeMetadata::handle_get_view(
    proto::GetClusterViewRequest request) {
  last_view_request = std::move(request);
  if (before_view_request) {
    before_view_request();
  }
  co_return view;
}

Task<Result<proto::OpenSessionResponse>> FakeMetadata::handle_open(
    proto::OpenSessionRequest /*request*/) {
  proto::OpenSessionResponse response;
  response.set_session(++session_count_);
  open_sessions.emplace(SessionId(response.session()), 0);
  co_return response;
}

Task<Result<proto::RenewSessionResponse>> FakeMetadata::handle_renew(
    proto::RenewSessionRequest request) {
  const auto session = open_sessions.find(SessionId(request.session()));
  if (session == open_sessions.end()) {
    co_return make_error(ErrorCode::kSessionClosed, "session {} is closed", request.session());
  }
  session->second = request.watermark();
  if (!request.skips_delay()) {
    co_await sleep_for(kLeaseDuration / 8);
  }
  proto::RenewSessionResponse response;
  response.set_lease_duration_ms(kLeaseDuration.count());
  co_return response;
}

Task<Result<proto::Empty>> FakeMetadata::handle_close(proto::CloseSessionRequest request) {
  open_sessions.erase(SessionId(request.session()));
  co_return proto::Empty();
}

}  // namespace caldera
