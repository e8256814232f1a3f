// Verify:  spin -search -O2 -DSAFETY witnessed_commits.pml                (prints "errors: 0")
// Refute:  spin -DNO_REPLAY -search -O2 -DSAFETY witnessed_commits.pml    (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_REPLAY            a confirmation compares only the positions
//   NO_OVERLAP           a commit is acknowledged by too few witnesses to meet each confirmation
//   NO_BASE_POSITION     a witness replaces its commits without raising its position to their base
//   NO_FENCE             a witness still stores commits of the old leader after a confirmation
//   NO_REFUSAL_POSITION  a refusal is answered before its position is witnessed
//   NO_HOLDER_RETENTION  an unconfirmed leader closes a silent session
//   CLAIMS_PROPOSALS     the leader claims the position of a commit that Raft has not stored
//
// A leader proposes commits to one map, and at most one revocation of the map's holder. Witnesses
// store the unapplied commits during the Raft round. At any time a successor starts on any prefix
// of the log. The old leader keeps running, as one that was paused does.

#define WITNESS_COUNT 3
#define CONFIRMATION_SIZE 2
#define MAX_LENGTH 3
#define NO_REVOCATION (MAX_LENGTH + 1)

#ifdef NO_OVERLAP
#define COVER_SIZE 1
#else
#define COVER_SIZE 2
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT(array, value) ((array[0] >= value) + (array[1] >= value) + (array[2] >= value))

// The old leader. Each position but `revocation_position` is a commit.
byte revocation_position;
byte proposed_position;
byte applied_position;
byte covered_position[WITNESS_COUNT];

// The witnesses' disks.
byte known_position[WITNESS_COUNT];
byte stored_base[WITNESS_COUNT];
byte stored_last[WITNESS_COUNT];
bool is_fenced[WITNESS_COUNT];

// The successor.
bool is_restarted;
bool is_rolled_back;  // Its disks lack an applied command.
byte copy_position;
byte confirmation_count;
byte replay_position;
bool is_session_closed;
bool is_serving;
byte served_position;  // Of the last commit that its map has.

// What the gateway has been told.
byte acknowledged_position;
byte refused_position;
byte restart_acknowledged_position;  // The same when the successor started.
byte restart_refused_position;

#define IS_DETECTABLE (COUNT(known_position, copy_position + 1) > 0)
#define IS_CONSISTENT(acknowledged, refused) \
  (acknowledged <= served_position && (refused == 0 || refused > served_position))

inline check_answers() {
  // The successor's next publication halts it if IS_DETECTABLE.
  assert(!is_serving || IS_DETECTABLE || IS_CONSISTENT(acknowledged_position, refused_position))
}

active proctype run_old_leader() {
  byte position;
  select (revocation_position : 1 .. NO_REVOCATION);
end:
  do
  :: d_step { !is_restarted && proposed_position < MAX_LENGTH -> proposed_position++ }
  :: d_step { !is_restarted && applied_position < proposed_position -> applied_position++ }
  :: d_step {
       position = acknowledged_position + 1;
       if
       :: position <= applied_position && position < revocation_position &&
          COUNT(covered_position, position) >= COVER_SIZE -> acknowledged_position = position
       :: else
       fi;
       position = revocation_position + 1;
       if
#ifdef NO_REFUSAL_POSITION
       :: position <= applied_position && COUNT(covered_position, position) >= COVER_SIZE ->
#else
       :: position <= applied_position && COUNT(known_position, position) >= COVER_SIZE ->
#endif
          refused_position = position
       :: else
       fi;
       position = 0;
       check_answers()
     }
  od
}

active proctype run_successor() {
  atomic {
    select (copy_position : 0 .. proposed_position);
    is_restarted = true;
    is_rolled_back = copy_position < applied_position;
    restart_acknowledged_position = acknowledged_position;
    restart_refused_position = refused_position
  }
#ifdef NO_HOLDER_RETENTION
  if
  :: is_session_closed = true
  :: skip
  fi;
#endif
end:
  d_step {
    confirmation_count >= CONFIRMATION_SIZE ->
    is_serving = true;
    // A replay omits the revocation, so it applies the commits that this had refused.
    if
    :: copy_position >= revocation_position -> served_position = revocation_position - 1
    :: else -> served_position = (is_session_closed -> copy_position
                                                     : MAX(copy_position, replay_position))
    fi;
    // A halt that comes later suffices only for answers that come later.
    assert(IS_CONSISTENT(restart_acknowledged_position, restart_refused_position));
    check_answers()
  }
}

active [WITNESS_COUNT] proctype run_witness() {
  byte index = _pid - 2;
  bool has_confirmed;
  byte sent_base;
  byte sent_last;
end:
  do
  // Stores any message that the old leader may have sent.
  :: atomic {
       known_position[index] <= applied_position ->
       select (sent_base : known_position[index] .. applied_position);
       select (sent_last : sent_base .. proposed_position);
#ifdef CLAIMS_PROPOSALS
       known_position[index] = sent_last;
#else
#ifndef NO_BASE_POSITION
       known_position[index] = sent_base;
#endif
#endif
       if
       :: !is_fenced[index] || sent_base > copy_position ->
          stored_last[index] = MAX(stored_last[index], sent_last);
          stored_base[index] = MAX(stored_base[index], sent_base);
          covered_position[index] = MAX(covered_position[index], sent_last)
       :: else -> covered_position[index] = MAX(covered_position[index], sent_base)
       fi;
       sent_base = 0;
       sent_last = 0
     }
  // Answers the successor's query.
  :: d_step {
       is_restarted && !has_confirmed ->
       has_confirmed = true;
#ifndef NO_FENCE
       is_fenced[index] = true;
#endif
       if
       :: known_position[index] > copy_position -> assert(is_rolled_back)  // It halts.
       :: else ->
          confirmation_count++;
#ifndef NO_REPLAY
          if
          :: stored_base[index] <= copy_position ->
             replay_position = MAX(replay_position, stored_last[index])
          :: else
          fi
#endif
       fi
     }
  od
}
