#include "support/fake_storage_node.h"

#include "base/checksum.h"
#include "protocol/geometry.h"

namespace caldera {
namespace {

bool are_rows_intact(ByteSpan rows, uint32_t fragment_seed) {
  if (rows.empty() || rows.size() % kRowSize != 0) {
    return false;
  }
  for (uint32_t row = 0; row < rows.size() / kRowSize; ++row) {
    if (!is_row_intact(rows.subspan(row * kRowSize, kRowSize), fragment_seed, row)) {
      return false;
    }
  }
  return true;
}

}  // namespace

FakeStorageNode::FakeStorageNode(Process& host_process, NodeId node_id, uint64_t capacity)
    : process(host_process), id(node_id), capacity_bytes(capacity) {
  process.start([this](Runtime runtime) { return create_server(runtime); });
}

proto::NodeSpace FakeStorageNode::get_space() const {
  uint64_t used_bytes = 0;
  for (const auto& [fragment, data] : fragments) {
    used_bytes += data.size();
  }
  proto::NodeSpace space;
  space.set_capacity_bytes(capacity_bytes);
  space.set_used_bytes(used_bytes);
  space.set_user_available_bytes(capacity_bytes - std::min(used_bytes, capacity_bytes));
  return space;
}

std::unique_ptr<rpc::Server> FakeStorageNode::create_server(Runtime runtime) {
  auto server = std::make_unique<rpc::Server>(runtime);
  for (const auto& [method, handler] :
       {std::pair(methods::kAppend, &FakeStorageNode::handle_append),
        std::pair(methods::kRead, &FakeStorageNode::handle_read)}) {
    server->handle(
        method, [this, handler](const rpc::IncomingMessage& request, rpc::Responder responder) {
          process.spawn(run_raw_handler(
              handler, {std::string(to_string_view(request.body)), request.retain_payload()},
              std::move(responder)));
        });
  }
  server->handle(methods::kPut, std::bind_front(&FakeStorageNode::handle_put, this));
  server->handle(methods::kVerify, std::bind_front(&FakeStorageNode::handle_verify, this));
  CALDERA_ASSERT(server->listen(process.get_address()).has_value());
  return server;
}

Status FakeStorageNode::check_space(uint64_t length) const {
  if (length > get_space().user_available_bytes()) {
    return make_error(ErrorCode::kNoSpace, "node {} has no space for length={}", id, length);
  }
  return {};
}

Task<> FakeStorageNode::run_raw_handler(RawHandler handler, rpc::Received<std::string> request,
                                        rpc::Responder responder) {
  if (const auto reply = co_await (this->*handler)(std::move(request))) {
    responder.send_response({.body = to_bytes(reply->body), .payload = to_span(reply->payload)});
  } else {
    responder.send_error(reply.error());
  }
}

FakeStorageNode::RawReplyTask FakeStorageNode::handle_append(rpc::Received<std::string> request) {
  ++write_count;
  co_await sleep_for(delay);
  CO_RETURN_IF_ERROR(check_space(request.payload.size()));
  AppendMessage message;
  CO_RETURN_IF_ERROR(parse_append_message(to_bytes(request.body), message));
  std::map<FragmentId, std::string> additions;
  ByteSpan payload = request.payload.get_bytes();
  for (const AppendExtent& extent : message.extents) {
    std::string& addition = additions[extent.fragment];
    const auto stored = fragments.find(extent.fragment);
    const size_t length = (stored == fragments.end() ? 0 : stored->second.size()) + addition.size();
    if (extent.offset != length) {
      co_return make_error(ErrorCode::kConflict, "offset={} length={}", extent.offset, length);
    }
    if (compute_checksum(payload.first(extent.length)) != extent.checksum) {
      co_return make_error(ErrorCode::kCorrupt, "checksum mismatch: fragment={}", extent.fragment);
    }
    addition += to_string_view(payload.first(extent.length));
    payload = payload.subspan(extent.length);
  }
  for (const auto& [fragment, addition] : additions) {
    fragments[fragment] += addition;
  }
  rpc::Reply<std::string> reply;
  append_record(reply.body, make_space_report(get_space()));
  co_return reply;
}

Task<Result<rpc::Reply<proto::WriteResponse>>> FakeStorageNode::handle_put(
    rpc::Received<proto::PutRequest> request) {
  ++write_count;
  co_await sleep_for(delay);
  CO_RETURN_IF_ERROR(check_space(request.payload.size()));
  const auto fragment = load_record<FragmentId>(to_bytes(request.body.fragment()));
  if (!are_rows_intact(request.payload.get_bytes(), request.body.fragment_seed())) {
    co_return make_error(ErrorCode::kCorrupt, "checksum mismatch: fragment={}", fragment);
  }
  fragments[fragment] = to_string_view(request.payload.get_bytes());
  fragment_seeds_[fragment] = request.body.fragment_seed();
  rpc::Reply<proto::WriteResponse> reply;
  *reply.body.mutable_space() = get_space();
  reply.body.set_incarnation(1);
  co_return reply;
}

FakeStorageNode::RawReplyTask FakeStorageNode::handle_read(rpc::Received<std::string> request) {
  ++read_count;
  last_read_end_time_ = std::max(last_read_end_time_, get_time()) + read_service_time;
  co_await sleep_until(last_read_end_time_ + delay);
  CO_ASSIGN_OR_RETURN(const ReadMessage message, parse_read_message(to_bytes(request.body)));
  const FragmentId fragment = message.header.fragment;
  const auto stored = fragments.find(fragment);
  rpc::Reply<std::string> reply;
  for (const ByteRange& range : message.ranges) {
    if (stored == fragments.end() ||
        (range.offset + range.length > stored->second.size() && message.header.is_salvage == 0)) {
      co_return make_error(ErrorCode::kNotFound, "fragment {} is absent or too short", fragment);
    }
    std::string data =
        stored->second.substr(std::min<size_t>(range.offset, stored->second.size()), range.length);
    data.resize(range.length);
    reply.payload.push_back(Buffer::copy_from(to_bytes(data)));
  }
  co_return reply;
}

Task<Result<proto::VerifyResponse>> FakeStorageNode::handle_verify(proto::VerifyRequest request) {
  CO_ASSIGN_OR_RETURN(const auto names, parse_records<FragmentId>(request.fragments()));
  proto::VerifyResponse response;
  *response.mutable_space() = get_space();
  for (const FragmentId& fragment : names) {
    verified_fragments.push_back(fragment);
    if (fragments.contains(fragment) && fragment_seeds_.contains(fragment) &&
        !are_rows_intact(to_bytes(fragments.at(fragment)), fragment_seeds_.at(fragment))) {
      append_record(*response.mutable_corrupt_fragments(), fragment);
    }
  }
  co_return response;
}

}  // namespace caldera
