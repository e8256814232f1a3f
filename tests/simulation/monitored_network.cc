#include "simulation/monitored_network.h"

#include "base/hash_map.h"
#include "rpc/frame.h"

namespace caldera::simulation {
namespace {

// Finds the frames in one direction of a connection.
class FrameParser {
 public:
  // Calls `visit(header, body, payload)` for each frame that ends within `bytes`.
  template <typename Visitor>
  void parse_bytes(ByteSpan bytes, Visitor visit) {
    while (!bytes.empty()) {
      const size_t copied_size = std::min(get_frame_size() - frame_.size(), bytes.size());
      frame_ += to_string_view(bytes.first(copied_size));
      bytes = bytes.subspan(copied_size);
      if (frame_.size() == get_frame_size()) {
        const auto header = load_record<rpc::FrameHeader>(to_bytes(frame_));
        const std::string_view content = std::string_view(frame_).substr(sizeof(header));
        visit(header, content.substr(0, header.body_size), content.substr(header.body_size));
        frame_.clear();
      }
    }
  }

 private:
  size_t get_frame_size() const {
    if (frame_.size() < sizeof(rpc::FrameHeader)) {
      return sizeof(rpc::FrameHeader);
    }
    const auto header = load_record<rpc::FrameHeader>(to_bytes(frame_));
    return sizeof(header) + header.body_size + header.payload_size;
  }

  std::string frame_;  // The received part of the current frame.
};

class MonitoredStream final : public Stream {
 public:
  MonitoredStream(std::unique_ptr<Stream> stream, std::string host,
                  std::span<const RequestObserver> observers)
      : stream_(std::move(stream)), host_(std::move(host)), request_observers_(observers) {}
  ~MonitoredStream() override { flush(); }

  void notify_when_readable(Runnable& reader) override { stream_->notify_when_readable(reader); }
  bool is_closed_by_peer() const override { return stream_->is_closed_by_peer(); }
  bool is_output_acknowledged() const override { return stream_->is_output_acknowledged(); }
  std::string get_peer_name() const override { return stream_->get_peer_name(); }

  size_t get_queued_bytes() const override {
    return Stream::get_queued_bytes() + stream_->get_queued_bytes();
  }

  Task<> wait_writable(size_t queued_bytes_limit) override {
    flush();
    return stream_->wait_writable(queued_bytes_limit);
  }

  Task<> end_output() override {
    flush();
    return stream_->end_output();
  }

 private:
  Result<size_t> receive_bytes(MutableByteSpan destination) override {
    ASSIGN_OR_RETURN(const size_t size, stream_->read_available(destination));
    responses_.parse_bytes(destination.first(size),
                           std::bind_front(&MonitoredStream::observe_response, this));
    return size;
  }

  void send_output() override {
    for (const Buffer& buffer : get_output().get_buffers()) {
      requests_.parse_bytes(buffer.get_bytes(),
                            std::bind_front(&MonitoredStream::observe_request, this));
      stream_->write(buffer);
    }
    get_output().remove_prefix(get_output().get_size());
    stream_->flush();
  }

  Task<Result<DetachedStream>> detach_connection() override {
    flush();
    return stream_->detach();
  }

  void observe_request(const rpc::FrameHeader& header, std::string_view body,
                       std::string_view payload) {
    for (const RequestObserver& observe : request_observers_) {
      if (ResponseObserver observer = observe({host_, header.method_id, body, payload})) {
        observers_[header.request_id].push_back(std::move(observer));
      }
    }
  }

  void observe_response(const rpc::FrameHeader& header, std::string_view body,
                        std::string_view /*payload*/) {
    const auto position = observers_.find(header.request_id);
    if (position == observers_.end()) {
      return;
    }
    const auto result = header.kind == rpc::FrameKind::kResponse
                            ? Result<std::string_view>(body)
                            : std::unexpected(rpc::parse_error_body(to_bytes(body)));
    for (ResponseObserver& observe : position->second) {
      observe(result);
    }
    observers_.erase(position);
  }

  std::unique_ptr<Stream> stream_;
  std::string host_;
  std::span<const RequestObserver> request_observers_;
  FrameParser requests_;
  FrameParser responses_;
  HashMap<uint64_t, std::vector<ResponseObserver>> observers_;  // By request identifier.
};

}  // namespace

Task<Result<std::unique_ptr<Stream>>> MonitoredNetwork::connect(Address address) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await network_.connect(address));
  co_return std::make_unique<MonitoredStream>(std::move(stream), address.host, observers_);
}

}  // namespace caldera::simulation
