// Verify:  spin -search -O2 -E incarnations.pml                      (prints "errors: 0")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_INCARNATION_CHECK  the leader admits an edit that names a replaced incarnation
//   NO_DOWN_CHECK         the leader admits an edit with a fragment on a node that is down
//   NO_CHALLENGE_CHECK    any earlier challenge admits an edit
//   NO_PREDECESSOR_CHECK  a delayed announcement of a dead process replaces the incarnation
//   NO_PROPOSED_TABLE     an incarnation counts only once its log entry is applied
//   NO_ANNOUNCEMENT_WAIT  a node lists its references before the shard has logged its incarnation
//
// One shard, one storage node, and a writer with one fragment. An edit stands for a commit too.
// The last request of each process stays in the network, so it is delayed, repeated and lost. The node
// serves from its start, and any restart may roll its disk back.

#define PROCESS_COUNT 3
#define EDIT 255
#define NO_CHALLENGE 0

// The replicated state, and the log entries that are not yet applied: EDIT, or an incarnation.
byte logged;
bool is_referenced;
bool is_marked_missing;
chan entries = [2] of { byte };

// The leader.
byte proposed;
bool is_down;

// The storage node. Incarnations are compared only for equality, as random ones must be.
byte incarnation = 1;
bool has_fragment;
bool is_announced;
bool is_reconciled;

// The writer and the network.
byte named_incarnation;
byte received_challenge;
byte sent_challenge;
byte sent_predecessor[PROCESS_COUNT + 1];  // In the last announcement of each process.

bool has_answered_while_down;

#ifdef NO_PROPOSED_TABLE
#define CURRENT logged
#else
#define CURRENT (proposed != 0 -> proposed : logged)
#endif

#ifdef NO_INCARNATION_CHECK
#define IS_REPLACED false
#else
#define IS_REPLACED (CURRENT != 0 && CURRENT != named_incarnation)
#endif

#ifdef NO_DOWN_CHECK
#define NEEDS_VERIFICATION IS_REPLACED
#else
#define NEEDS_VERIFICATION (IS_REPLACED || is_down)
#endif

#define CHALLENGE (NEEDS_VERIFICATION -> 2 * CURRENT + is_down : NO_CHALLENGE)

#ifdef NO_CHALLENGE_CHECK
#define IS_VERIFIED (sent_challenge != NO_CHALLENGE)
#else
#define IS_VERIFIED (sent_challenge == CHALLENGE)
#endif

#ifdef NO_PREDECESSOR_CHECK
#define MAY_REPLACE(process) (process <= incarnation)
#else
#define MAY_REPLACE(process) \
  (process <= incarnation && (CURRENT == process || CURRENT == sent_predecessor[process]))
#endif

#ifdef NO_ANNOUNCEMENT_WAIT
#define MAY_LIST true
#else
#define MAY_LIST is_announced
#endif

inline apply_entry() {
  entries ? entry;
  if
  :: entry == EDIT -> is_referenced = true
  :: else ->
    logged = entry;
    is_announced = is_announced || entry == incarnation
  fi;
  entry = 0
}

inline receive_announcement(process) {
  proposed = process;
  if
  :: nfull(entries) -> entries ! process
  :: skip  // The proposal fails.
  fi
}

active proctype run_storage_node() {
  do
  :: atomic {
       incarnation < PROCESS_COUNT ->
       incarnation++;
       is_announced = false;
       is_reconciled = false;
       if
       :: has_fragment = false
       :: has_fragment = named_incarnation != 0  // The same disk, or the return of a newer one.
       fi
     }
  :: sent_predecessor[incarnation] = CURRENT
  :: d_step {
       MAY_LIST ->
       is_marked_missing = is_marked_missing || (is_referenced && !has_fragment);
       is_reconciled = true
     }
  od
}

active proctype run_writer() {
  d_step {
    has_fragment = true;
    named_incarnation = incarnation
  }
  do
  :: d_step {
       has_fragment ->
       sent_challenge = received_challenge;
       has_answered_while_down = is_down
     }
  od
}

active proctype run_shard() {
  byte entry;
  do
  :: atomic { MAY_REPLACE(1) -> receive_announcement(1) }
  :: atomic { MAY_REPLACE(2) -> receive_announcement(2) }
  :: atomic { MAY_REPLACE(3) -> receive_announcement(3) }
  :: d_step { named_incarnation != 0 -> received_challenge = CHALLENGE }
  :: atomic {
       named_incarnation != 0 && (!NEEDS_VERIFICATION || IS_VERIFIED) && len(entries) < 2 ->
       assert(!is_down || has_answered_while_down);
       entries ! EDIT
     }
  :: atomic { nempty(entries) -> apply_entry() }
  :: is_down = true
  :: atomic {  // A new leader applies a prefix of the entries, and the others are lost.
       do
       :: nempty(entries) -> apply_entry()
       :: break
       od;
       do
       :: entries ? _
       :: empty(entries) -> break
       od;
       proposed = 0
     }
  :: assert(!is_reconciled || !is_referenced || has_fragment || is_marked_missing)
  od
}
