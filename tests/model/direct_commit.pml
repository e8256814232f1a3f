// Verify:  spin -search -O2 direct_commit.pml                  (prints "errors: 0")
// Refute:  spin -DNO_HANDOVER -search -O2 direct_commit.pml    (prints "errors: 1")
//
// A gateway sends one commit to all replicas. Each follower stores it outside its log. The gateway
// acknowledges it once the leader has accepted it and a majority has stored it. A forced attach
// races with it. An acknowledged commit must precede that fence in the committed log.
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_HANDOVER      a new leader does not append the stored commits of its voters first
//   NO_TERM_CHECK    the gateway counts replies of other terms than the leader's
//   NO_PENDING_CHECK the leader accepts the commit although an uncommitted fence precedes it
//   NO_FIRST_COMMIT  the leader accepts the commit before an entry of its term has committed
//
// Elections and the copying of a log are atomic here, and no disk is old: see raft_restart.pml.

#define REPLICA_COUNT 3
#define MAJORITY 2
#define MAX_TERM 3

// A log is a decimal number with one digit for each command. A repeated command has no effect.
#define COMMIT 1
#define FENCE 2
#define HAS(log, command) (log % 10 == command || log / 10 == command)
#define APPEND(log, command) log = (HAS(log, command) -> log : 10 * log + command)
#define IS_FENCED(log) (log == FENCE || log / 10 == FENCE)

byte terms[REPLICA_COUNT];
byte logs[REPLICA_COUNT];
byte last_terms[REPLICA_COUNT];  // Each term starts with an entry that is not in `logs`.
bool is_leader[REPLICA_COUNT];
bool has_stored[REPLICA_COUNT];
byte committed_log;
byte committed_terms[REPLICA_COUNT];  // The last term in which it has committed as leader.

// The gateway.
byte reply_terms[REPLICA_COUNT];
byte accepted_term;

#ifdef NO_TERM_CHECK
#define COUNTS(index) (reply_terms[index] != 0)
#else
#define COUNTS(index) (reply_terms[index] == accepted_term)
#endif
#define IS_ACKNOWLEDGED (accepted_term != 0 && COUNTS(0) + COUNTS(1) + COUNTS(2) >= MAJORITY)

#ifdef NO_PENDING_CHECK
#define ACCEPTS(log) (!HAS(committed_log, FENCE))
#else
#define ACCEPTS(log) (!HAS(log, FENCE))
#endif

#ifdef NO_FIRST_COMMIT
#define IS_SERVING is_leader[_pid]
#else
#define IS_SERVING (is_leader[_pid] && committed_terms[_pid] == terms[_pid])
#endif

#define RANK(index) (100 * last_terms[index] + logs[index])

inline interact_with(peer) {
  if
  // Wins an election with the vote of `peer`.
  :: d_step {
       terms[_pid] < MAX_TERM && terms[peer] <= terms[_pid] && RANK(_pid) >= RANK(peer) ->
       terms[_pid]++;
       terms[peer] = terms[_pid];
       last_terms[_pid] = terms[_pid];
       is_leader[_pid] = true;
       is_leader[peer] = false;
#ifndef NO_HANDOVER
       if
       :: has_stored[_pid] || has_stored[peer] -> APPEND(logs[_pid], COMMIT)
       :: else
       fi
#endif
     }
  :: d_step { terms[peer] > terms[_pid] -> terms[_pid] = terms[peer]; is_leader[_pid] = false }
  // Replicates its log, which a majority then holds.
  :: d_step {
       is_leader[_pid] && terms[peer] <= terms[_pid] ->
       terms[peer] = terms[_pid];
       last_terms[peer] = terms[_pid];
       is_leader[peer] = false;
       logs[peer] = logs[_pid];
       committed_log = logs[_pid];
       committed_terms[_pid] = terms[_pid]
     }
  fi
}

active [REPLICA_COUNT] proctype run_replica() {
  byte next = (_pid + 1) % REPLICA_COUNT;
  byte previous = (_pid + 2) % REPLICA_COUNT;
end:
  do
  :: interact_with(next)
  :: interact_with(previous)
  :: d_step { is_leader[_pid] -> APPEND(logs[_pid], FENCE) }
  // Receives the commit, any number of times.
  :: d_step { !is_leader[_pid] -> has_stored[_pid] = true; reply_terms[_pid] = terms[_pid] }
  :: d_step {
       IS_SERVING && ACCEPTS(logs[_pid]) ->
       APPEND(logs[_pid], COMMIT);
       has_stored[_pid] = true;
       reply_terms[_pid] = terms[_pid];
       accepted_term = terms[_pid]
     }
  :: assert(!IS_ACKNOWLEDGED || !IS_FENCED(committed_log))
  od
}
