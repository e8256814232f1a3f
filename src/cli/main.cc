#include <sys/resource.h>

#include <csignal>

#include "cli/commands/commands.h"

namespace {

// A node or a client of a large cluster has thousands of connections.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  return caldera::cli::Command::run_program(caldera::cli::add_all_commands,
                                            {argv + 1, argv + argc});
}
