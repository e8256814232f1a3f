// Verify:  spin -search -O1 -E read_confirmation.pml                 (prints "errors: 0")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_FOLLOWER_REPORT   the leader's report alone confirms the session
//   NO_TERM_CHECK        a follower's report counts in any term
//   NO_NONCE_CHECK       a report counts although the leader does not count that boot
//   NO_REVOCATION_CHECK  the leader reports although it has revoked a lease of the session
//   NO_HISTORY_CHECK     the leader reports although the witnesses have not confirmed its history
//   JOIN_STARTED_ROUND   a read accepts a round that started before its arrival
//
// A gateway without a clock asks each of 3 replicas for its term. The replicas answer in any order,
// between any other steps. A read that arrives after the revocation of the lease must not be
// confirmed. Any restart may roll a disk back, and any majority may win a recovery election.
// Elections and commits are atomic: raft_restart.pml has their steps. No two leaders have the same
// term, because a recovery election draws a random one. It may be lower than an earlier one.

#define REPLICA_COUNT 3
#define MAX_TERM 3
#define MAX_RESTART_COUNT 2

byte term[REPLICA_COUNT] = 1;
byte nonce[REPLICA_COUNT] = 1;
bool is_recovering[REPLICA_COUNT];
bool has_revocation[REPLICA_COUNT];
bool is_leader[REPLICA_COUNT];
bool is_history_current[REPLICA_COUNT];
byte restart_count;
bool is_term_used[MAX_TERM + 1];

// The boot of `follower` that `leader` counts in its quorums, or 0.
byte counted_nonces[REPLICA_COUNT * REPLICA_COUNT];
#define COUNTED(leader, follower) counted_nonces[(leader) * REPLICA_COUNT + (follower)]
#define THIRD(first, second) (3 - (first) - (second))
#define ACKNOWLEDGES(leader, follower) \
  (term[follower] == term[leader] && COUNTED(leader, follower) == nonce[follower])

bool is_revoked;  // The revocation was acknowledged, so another gateway may have written.

// The gateway's round. A term of 0 is no report.
bool has_read;
bool is_read_stale;
byte reported_term[REPLICA_COUNT];
byte reported_nonce[REPLICA_COUNT];
byte reported_counted_nonces[REPLICA_COUNT * REPLICA_COUNT];
#define REPORTED_COUNTED(leader, follower) \
  reported_counted_nonces[(leader) * REPLICA_COUNT + (follower)]
bool has_leader_report[REPLICA_COUNT];

#ifdef NO_TERM_CHECK
#define HAS_TERM(leader, follower) (reported_term[follower] != 0)
#else
#define HAS_TERM(leader, follower) (reported_term[follower] == reported_term[leader])
#endif

#ifdef NO_NONCE_CHECK
#define HAS_NONCE(leader, follower) true
#else
#define HAS_NONCE(leader, follower) (reported_nonce[follower] == REPORTED_COUNTED(leader, follower))
#endif

#ifdef NO_FOLLOWER_REPORT
#define CONFIRMS(leader, follower) has_leader_report[leader]
#else
#define CONFIRMS(leader, follower) \
  (has_leader_report[leader] && HAS_TERM(leader, follower) && HAS_NONCE(leader, follower))
#endif

#ifdef NO_REVOCATION_CHECK
#define KEEPS_LEASES(leader) true
#else
#define KEEPS_LEASES(leader) (!has_revocation[leader])
#endif

#ifdef NO_HISTORY_CHECK
#define IS_SERVING(leader) true
#else
#define IS_SERVING(leader) is_history_current[leader]
#endif

#ifdef JOIN_STARTED_ROUND
#define IS_ROUND_STARTED true
#else
#define IS_ROUND_STARTED has_read
#endif

inline step_down(replica) {
  is_leader[replica] = false;
  is_history_current[replica] = false;
  COUNTED(replica, (replica + 1) % REPLICA_COUNT) = 0;
  COUNTED(replica, (replica + 2) % REPLICA_COUNT) = 0
}

// A recovery election waits for the third replica, unless that is lost, so it no longer leads. The
// witnesses then detect a lost revocation.
inline elect_leader(new_term) {
  d_step {
    !is_term_used[new_term] && term[self] < new_term && term[peer] < new_term &&
    has_revocation[self] >= has_revocation[peer] && is_recovering[self] == is_recovering[peer] ->
    step_down(self);
    step_down(peer);
    if
    :: is_recovering[self] -> step_down(THIRD(self, peer))
    :: else
    fi;
    is_term_used[new_term] = true;
    term[self] = new_term;
    term[peer] = new_term;
    is_leader[self] = true;
    is_history_current[self] = has_revocation[self] || !is_revoked;
    is_recovering[self] = false;
    is_recovering[peer] = false;
    has_revocation[peer] = has_revocation[self];
    COUNTED(self, peer) = nonce[peer]
  }
}

// The steps that replica `self` takes with replica `peer`.
proctype run_pair(byte self; byte peer) {
  do
  :: elect_leader(2)
  :: elect_leader(3)
  :: d_step {  // Replication. A recovering follower is admitted by a quorum without it.
       is_leader[self] && term[peer] <= term[self] && !ACKNOWLEDGES(self, peer) &&
       has_revocation[self] >= has_revocation[peer] &&
       (!is_recovering[peer] || ACKNOWLEDGES(self, THIRD(self, peer))) ->
       step_down(peer);
       term[peer] = term[self];
       is_recovering[peer] = false;
       has_revocation[peer] = has_revocation[self];
       COUNTED(self, peer) = nonce[peer]
     }
  :: d_step {  // The revocation commits.
       !is_revoked && is_history_current[self] && ACKNOWLEDGES(self, peer) ->
       has_revocation[self] = true;
       has_revocation[peer] = true;
       is_revoked = true
     }
  :: d_step { has_read && CONFIRMS(self, peer) -> assert(!is_read_stale) }
  od
}

inline restart(replica) {
  restart_count++;
  step_down(replica);
  nonce[replica]++;
  is_recovering[replica] = true
}

proctype run_replica(byte self) {
  do
  :: d_step { restart_count < MAX_RESTART_COUNT -> restart(self) }
  :: d_step {  // A restart on an old disk.
       restart_count < MAX_RESTART_COUNT ->
       restart(self);
       term[self] = 1;
       has_revocation[self] = false
     }
  :: d_step {  // The report.
       IS_ROUND_STARTED && reported_term[self] == 0 &&
       (!is_leader[self] || (KEEPS_LEASES(self) && IS_SERVING(self))) ->
       reported_term[self] = term[self];
       reported_nonce[self] = nonce[self];
       has_leader_report[self] = is_leader[self];
       REPORTED_COUNTED(self, (self + 1) % REPLICA_COUNT) = COUNTED(self, (self + 1) % REPLICA_COUNT);
       REPORTED_COUNTED(self, (self + 2) % REPLICA_COUNT) = COUNTED(self, (self + 2) % REPLICA_COUNT)
     }
  od
}

init {
  byte replica;
  atomic {
    is_leader[0] = true;
    is_history_current[0] = true;
    COUNTED(0, 1) = 1;
    COUNTED(0, 2) = 1;
    for (replica : 0 .. REPLICA_COUNT - 1) {
      run run_replica(replica);
      run run_pair(replica, (replica + 1) % REPLICA_COUNT);
      run run_pair(replica, (replica + 2) % REPLICA_COUNT)
    }
  }
  d_step {
    has_read = true;
    is_read_stale = is_revoked
  }
}
