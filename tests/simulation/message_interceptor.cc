#include "simulation/message_interceptor.h"

#include "protocol/forwarding_methods.h"
#include "rpc/frame.h"

namespace caldera::simulation {

MessageInterceptor::MessageInterceptor(Cluster& cluster, Handler handler,
                                       bool includes_metadata_peers)
    : links_(cluster.get_simulator().get_links()),
      handler_(std::move(handler)),
      includes_metadata_peers_(includes_metadata_peers) {
  for (const Node& node : cluster.get_nodes()) {
    if (node.disk != nullptr) {
      (node.role == NodeRole::kMetadata ? metadata_hosts_ : storage_hosts_).insert(node.get_name());
    }
  }
  links_.set_output_filter(std::bind_front(&MessageInterceptor::split_frames, this));
}

MessageInterceptor::~MessageInterceptor() { links_.set_output_filter({}); }

// An RPC stream is flushed only between frames.
void MessageInterceptor::split_frames(const Connection& connection, size_t side, Buffer bytes) {
  if (!storage_hosts_.contains(connection->get_host(1)) &&
      (!metadata_hosts_.contains(connection->get_host(1)) ||
       (!includes_metadata_peers_ && metadata_hosts_.contains(connection->get_host(0))))) {
    connection->write(side, std::move(bytes));
    return;
  }
  for (size_t offset = 0; offset < bytes.size();) {
    const auto header = load_record<rpc::FrameHeader>(bytes.get_bytes().subspan(offset));
    const size_t frame_size = sizeof(header) + header.get_content_size();
    intercept_frame(connection, side, bytes.get_slice(offset, frame_size));
    offset += frame_size;
  }
}

void MessageInterceptor::intercept_frame(const Connection& connection, size_t side,
                                         const Buffer& frame) {
  const auto header = load_record<rpc::FrameHeader>(frame.get_bytes());
  const ByteSpan body = frame.get_bytes().subspan(sizeof(header), header.body_size);
  InterceptedMessage message{.client_host = connection->get_host(0),
                             .server_host = connection->get_host(1),
                             .is_request = header.kind == rpc::FrameKind::kRequest,
                             .method_id = header.method_id,
                             .deliver = [=] { connection->write(side, frame); }};
  if (message.is_request) {
    message.request_body = to_string_view(body);
    if (header.method_id == methods::kForwardRequest.id) {
      const auto forwarded = parse_message<proto::ForwardRequest>(message.request_body);
      message.method_id = forwarded.method_id();
      message.request_body = forwarded.request();
    }
    if (header.request_id != rpc::kNotificationId) {
      method_ids_[{connection, header.request_id}] = message.method_id;
    }
  } else if (const auto request = method_ids_.extract({connection, header.request_id})) {
    message.method_id = request.mapped();
    if (header.kind == rpc::FrameKind::kError) {
      message.error = rpc::parse_error_body(body);
    }
  } else {
    message.deliver();
    return;
  }
  handler_(std::move(message));
}

}  // namespace caldera::simulation
