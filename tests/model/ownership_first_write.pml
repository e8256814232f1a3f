// Verify:  spin -search ownership_first_write.pml                 (prints "errors: 0")
// Refute:  spin -DWAIT_IF_HELD -search ownership_first_write.pml  (prints "errors: 1")
//
// Whether a lock can accept the first write of a migration's destination once the source has
// closed, and never apply it over a later write of the source. Without a macro, that write always
// waits for a handover, which is safe. Each of these macros must produce a counterexample:
//   ALWAYS_ACCEPT        the rule of the product: the write is accepted
//   WAIT_IF_HELD         it waits if it was pending while its relay had no connection
//   WAIT_IF_UNCONFIRMED  it waits unless the relay has confirmed, after the source's last write
//                        arrived and before that was acknowledged, that it has no write
//   REQUIRE_PROGRESS     asserts instead that a write that follows the source's last one never waits
//
// No step depends on a time. See journal/ownership.md.

// The location of the destination's first write.
mtype = {NOT_ISSUED, IN_QEMU, IN_RELAY, IN_TRANSIT, WAITING, FENCED};
mtype location = NOT_ISSUED;

bool is_source_open = true;
bool is_relay_connected = true;

// What the relay and the gateway can record.
bool was_held;
bool is_unconfirmed;

// History, for the assertions: the source has written since the destination issued its write.
bool is_overtaken;

#ifdef ALWAYS_ACCEPT
#define IS_ACCEPTED true
#elif defined(WAIT_IF_HELD)
#define IS_ACCEPTED (!was_held)
#elif defined(WAIT_IF_UNCONFIRMED)
#define IS_ACCEPTED (!is_unconfirmed)
#else
#define IS_ACCEPTED false
#endif

active proctype run_migration() {
end:
  do
  // The source writes.
  :: d_step {
       is_source_open ->
       is_overtaken = location != NOT_ISSUED;
       is_unconfirmed = !is_relay_connected || location == IN_RELAY || location == IN_TRANSIT;
       location = (location == WAITING -> FENCED : location)
     }
  :: is_source_open = false
  :: d_step { location == NOT_ISSUED -> location = IN_QEMU }
  :: d_step { location == IN_QEMU && is_relay_connected -> location = IN_RELAY }
  :: d_step { location == IN_RELAY && is_relay_connected -> location = IN_TRANSIT }
  :: d_step { location == IN_TRANSIT -> location = WAITING }
  // The relay is killed or cut off, and later reconnects.
  :: is_relay_connected = false
  :: d_step {
       !is_relay_connected ->
       is_relay_connected = true;
       was_held = was_held || (location != NOT_ISSUED && location != WAITING)
     }
  // The gateway decides.
  :: d_step {
       location == WAITING && !is_source_open ->
#ifdef REQUIRE_PROGRESS
       assert(IS_ACCEPTED || is_overtaken)
#else
       assert(!(IS_ACCEPTED && is_overtaken))
#endif
     }
  od
}
