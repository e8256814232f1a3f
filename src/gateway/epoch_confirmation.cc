#include "gateway/epoch_confirmation.h"

#include "gateway/volume.h"

namespace caldera {

EpochConfirmation::EpochConfirmation(const Volume& volume)
    : lease_(volume.get_lease()), number_(lease_->session->request_confirmation()) {}

bool EpochConfirmation::is_pending() const {
  return !lease_->is_ended && !lease_->session->is_confirmation_finished(number_);
}

Task<> EpochConfirmation::wait_until_finished() const {
  while (is_pending()) {
    co_await lease_->session->wait_for_confirmation();
  }
}

Task<> confirm_epoch(Volume& volume) {
  while (true) {
    co_await volume.wait_for_view();
    if (!volume.get_lease() || volume.get_lease()->is_ended) {
      co_return;
    }
    const EpochConfirmation confirmation(volume);
    co_await confirmation.wait_until_finished();
    if (confirmation.has_succeeded()) {
      co_return;
    }
  }
}

}  // namespace caldera
