#pragma once

#include <cstdint>
#include <optional>

namespace caldera::cli {

// Draws on stderr if that is a terminal, and erases itself on destruction.
class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { erase_bar(); }

  void show_progress(uint64_t completed_bytes, uint64_t total_bytes);
  void erase_bar();

 private:
  std::optional<uint64_t> shown_percent_;
};

}  // namespace caldera::cli
