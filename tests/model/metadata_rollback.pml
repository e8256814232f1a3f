// Verify:  spin -search -O2 metadata_rollback.pml                   (prints "errors: 0")
// Refute:  spin -DNO_TIMELINES -search -O2 metadata_rollback.pml    (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_CLAIM_CHECK       a node executes the verdicts of any history
//   NO_TIMELINES         a forked history continues with the positions of the lost one
//   NO_DURABLE_POSITION  a node forgets its position when it restarts
//   NO_WITNESS_QUORUM    a shard serves after one confirmation
//
// One shard continues from a copy of all of its disks. Each position after the copy has referenced a
// new fragment on every node, which the fork considers garbage. reclamation.pml covers the verdicts
// within one history.

#define WITNESS_COUNT 3
#define MAJORITY 2
#define MAX_LENGTH 3

#ifdef NO_WITNESS_QUORUM
#define QUORUM_SIZE 1
#else
#define QUORUM_SIZE MAJORITY
#endif

#ifdef NO_TIMELINES
#define TIMELINE_START (copy_position + 1)
#else
#define TIMELINE_START 100
#endif

#define FORK_POSITION (TIMELINE_START + fork_length)
#define FORK_INCLUDES(position) \
  (position <= copy_position || (position >= TIMELINE_START && position <= FORK_POSITION))

#ifdef NO_CLAIM_CHECK
#define ACCEPTS_FORK(position) true
#else
#define ACCEPTS_FORK(position) FORK_INCLUDES(position)
#endif

// The metadata.
byte original_position;
byte copy_position;
bool is_forked;
byte fork_length;
byte confirmation_count;

// History, for the assertions: the nodes that have stored a position after the copy.
byte informed_count;

active proctype run_shard() {
  select (copy_position : 0 .. MAX_LENGTH);
end:
  do
  :: d_step { !is_forked && original_position < MAX_LENGTH -> original_position++ }
  :: d_step { !is_forked && original_position >= copy_position -> is_forked = true }
  // A fork grows before it serves, by elections and expired sessions.
  :: d_step { is_forked && fork_length < MAX_LENGTH -> fork_length++ }
  // Serves a read.
  :: d_step { confirmation_count >= QUORUM_SIZE -> assert(informed_count < MAJORITY) }
  od
}

active [WITNESS_COUNT] proctype run_node() {
  byte known_position;
  bool is_informed;
  bool has_confirmed;
end:
  do
  // Accepts a claim of the original history.
  :: d_step {
       !is_forked && known_position < original_position ->
       known_position = original_position;
       informed_count = informed_count + (!is_informed && known_position > copy_position);
       is_informed = known_position > copy_position
     }
#ifdef NO_DURABLE_POSITION
  :: d_step { known_position != 0 -> known_position = 0 }
#endif
  // Answers the query after the cold start.
  :: d_step {
       is_forked && !has_confirmed && FORK_INCLUDES(known_position) ->
       has_confirmed = true;
       confirmation_count++
     }
  // Executes a verdict of the fork.
  :: d_step {
       confirmation_count >= QUORUM_SIZE && ACCEPTS_FORK(known_position) ->
       assert(!is_informed);
       known_position = FORK_POSITION
     }
  od
}
