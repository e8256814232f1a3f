#include "raft/checkpoint_transfer.h"

namespace caldera::raft {

Task<Status> send_checkpoint(Transport& transport, std::string address,
                             proto::CheckpointPiece identity,
                             std::unique_ptr<Checkpoint> checkpoint, proto::LogPrefix prefix) {
  while (std::optional<std::string> data = checkpoint->read_piece()) {
    proto::CheckpointPiece piece = identity;
    piece.set_data(*std::move(data));
    CO_RETURN_IF_ERROR(co_await transport.send_checkpoint_piece(address, std::move(piece)));
    identity.set_piece_index(identity.piece_index() + 1);
  }
  checkpoint.reset();
  *identity.mutable_end() = std::move(prefix);
  co_return co_await transport.send_checkpoint_piece(address, std::move(identity));
}

Result<std::optional<ReceivedCheckpoint>> CheckpointReceiver::add_piece(
    const proto::CheckpointPiece& piece) {
  if (piece.piece_index() == 0) {
    restorer_ = state_machine_.begin_restore();
    transfer_id_ = piece.transfer_id();
    next_piece_index_ = 0;
  }
  if (!restorer_ || piece.transfer_id() != transfer_id_ ||
      piece.piece_index() != next_piece_index_) {
    return make_error(ErrorCode::kConflict,
                      "checkpoint piece {} of transfer {:x} is out of sequence",
                      piece.piece_index(), piece.transfer_id());
  }
  if (piece.has_end()) {
    return ReceivedCheckpoint{piece.term(), piece.end(), std::move(restorer_)};
  }
  if (Status status = restorer_->add_piece(piece.data()); !status) {
    restorer_.reset();
    return std::unexpected(std::move(status).error());
  }
  ++next_piece_index_;
  return std::nullopt;
}

}  // namespace caldera::raft
