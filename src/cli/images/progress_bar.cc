#include "cli/images/progress_bar.h"

#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "cli/size.h"

namespace caldera::cli {

void ProgressBar::show_progress(uint64_t completed_bytes, uint64_t total_bytes) {
  constexpr size_t kWidth = 40;
  const uint64_t percent = completed_bytes * 100 / std::max<uint64_t>(total_bytes, 1);
  if (percent != shown_percent_ && isatty(STDERR_FILENO) != 0) {
    shown_percent_ = percent;
    std::cerr << fmt::format("\r[{:{}}] {:3}% of {}", std::string(percent * kWidth / 100, '#'),
                             kWidth, percent, format_size(total_bytes));
  }
}

void ProgressBar::erase_bar() {
  if (std::exchange(shown_percent_, std::nullopt)) {
    std::cerr << "\r\033[K";
  }
}

}  // namespace caldera::cli
