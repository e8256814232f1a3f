// Reports SIGTERM and SIGINT to event loops and to blocking calls.
#pragma once

#include <stop_token>

namespace caldera {

// From the first call on, these signals no longer terminate the process.
void install_termination_handler();

// Returns an eventfd that stays readable once the handler has run. Unlike a signalfd, it needs no
// signal mask, which every thread would have to set and child processes would inherit.
int get_termination_event();

// Returns a token that gets a stop request at that time. The first call starts a thread.
std::stop_token get_termination_token();

}  // namespace caldera
