#include <csignal>

#include "cli/commands/commands.h"
#include "runtime/uring/event_loop.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  caldera::raise_descriptor_limit();
  return caldera::cli::Command::run_program(caldera::cli::add_all_commands,
                                            {argv + 1, argv + argc});
}
