#include "simulation/monitored_network.h"

#include "base/hash_map.h"
#include "rpc/frame.h"

namespace caldera::simulation {
namespace {

// Finds the frames in one direction of a connection.
class FrameParser {
 public:
  // Calls `visit(header, body)` for each frame whose body ends within `bytes`.
  template <typename Visitor>
  void parse_bytes(ByteSpan bytes, Visitor visit) {
    while (!bytes.empty()) {
      const size_t skipped_size = std::min(unseen_payload_size_, bytes.size());
      unseen_payload_size_ -= skipped_size;
      bytes = bytes.subspan(skipped_size);
      const size_t copied_size = std::min(get_prefix_size() - prefix_.size(), bytes.size());
      prefix_ += to_string_view(bytes.first(copied_size));
      bytes = bytes.subspan(copied_size);
      if (prefix_.size() == get_prefix_size()) {
        const auto header = load_record<rpc::FrameHeader>(to_bytes(prefix_));
        visit(header, std::string_view(prefix_).substr(sizeof(header)));
        unseen_payload_size_ = header.payload_size;
        prefix_.clear();
      }
    }
  }

 private:
  size_t get_prefix_size() const {
    return sizeof(rpc::FrameHeader) +
           (prefix_.size() < sizeof(rpc::FrameHeader)
                ? 0
                : load_record<rpc::FrameHeader>(to_bytes(prefix_)).body_size);
  }

  std::string prefix_;  // The header and the body of the current frame.
  size_t unseen_payload_size_ = 0;
};

class MonitoredStream final : public Stream {
 public:
  MonitoredStream(std::unique_ptr<Stream> stream, std::string host, ProtocolMonitor& monitor)
      : stream_(std::move(stream)), host_(std::move(host)), monitor_(monitor) {}

  Result<size_t> read_available(MutableByteSpan destination) override {
    ASSIGN_OR_RETURN(const size_t size, stream_->read_available(destination));
    input_.parse_bytes(destination.first(size),
                       std::bind_front(&MonitoredStream::observe_response, this));
    return size;
  }

  void write(Buffer buffer) override {
    output_.parse_bytes(buffer.get_bytes(),
                        std::bind_front(&MonitoredStream::observe_request, this));
    stream_->write(std::move(buffer));
  }

  Task<> wait_readable() override { return stream_->wait_readable(); }
  bool is_output_acknowledged() const override { return stream_->is_output_acknowledged(); }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  Task<> wait_writable(size_t limit) override { return stream_->wait_writable(limit); }
  Task<> end_output() override { return stream_->end_output(); }
  Task<Result<DetachedStream>> detach() override { return stream_->detach(); }
  std::string get_peer_name() const override { return stream_->get_peer_name(); }

 private:
  void observe_request(const rpc::FrameHeader& header, std::string_view body) {
    if (auto observer =
            monitor_.observe_request({host_, header.method_id, body, header.payload_size})) {
      observers_.emplace(header.request_id, std::move(observer));
    }
  }

  void observe_response(const rpc::FrameHeader& header, std::string_view body) {
    const auto position = observers_.find(header.request_id);
    if (position == observers_.end()) {
      return;
    }
    position->second(
        header.kind == rpc::FrameKind::kResponse
            ? Result<std::string_view>(body)
            : std::unexpected(rpc::parse_error_body(Buffer::copy_from(to_bytes(body)))));
    observers_.erase(position);
  }

  std::unique_ptr<Stream> stream_;
  std::string host_;
  ProtocolMonitor& monitor_;
  FrameParser input_;
  FrameParser output_;
  HashMap<uint64_t, ProtocolMonitor::ResponseObserver> observers_;  // By request identifier.
};

}  // namespace

Task<Result<std::unique_ptr<Stream>>> MonitoredNetwork::connect(Address address) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await network_.connect(address));
  co_return std::make_unique<MonitoredStream>(std::move(stream), address.host, monitor_);
}

}  // namespace caldera::simulation
