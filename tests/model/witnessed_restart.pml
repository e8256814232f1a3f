// Verify: spin -search -O2 -DSAFETY -E -m100000 witnessed_restart.pml
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_POSITION_CHECK   a candidate skips the absent member whatever the witnesses have stored
//   NO_OVERLAP          it asks too few witnesses to meet those of each acknowledgement
//   NO_BOOT_BINDING     it counts the vote of a boot that started after it began to ask them
//   NO_FULL_REPLICATION a change that too few witnesses have stored is acknowledged by a majority
//   COMPARES_INDEXES    a position names no timeline
//
// A recovery election that skips one of three replicas, on the evidence of three witnesses. The
// skipped replica may be dead, blank, partitioned or paused: it keeps taking steps, also as a
// leader, which keeps the acknowledgements of earlier boots. One replica's disk may return to any
// lower term and any log prefix, which also loses its votes. An entry consists of its term. Terms
// are unique, because a recovery election draws its increment, but a later one may be lower.
//
// Checked: the winner holds each entry that was acknowledged before it began to ask, and each one
// that was appended afterwards and then acknowledged. If it lacks one that was in flight, enough
// witnesses know that entry to halt it. Without an old disk, it holds every committed entry.
// raft_restart.pml has the other elections, and witnessed_commits.pml the replay of commits.

#define REPLICA_COUNT 3
#define WITNESS_COUNT 3
#define MAX_TERM 3
#define MAX_INDEX 2
#define MAX_RESTARTS 2
#define NOBODY REPLICA_COUNT
#define OLD_DISK 1

#ifdef NO_OVERLAP
#define ANSWER_COUNT 1
#else
#define ANSWER_COUNT 2
#endif

#define ENTRY(node, index) entries[(node) * (MAX_INDEX + 1) + (index)]
#define LAST_TERM(node) ENTRY(node, last_index[node])
#define PAIR(leader, follower) ((leader) * REPLICA_COUNT + (follower))
#define NEXT(node) (((node) + 1) % REPLICA_COUNT)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define IS_LOG_CURRENT(candidate, voter) (LAST_TERM(candidate) > LAST_TERM(voter) || \
    (LAST_TERM(candidate) == LAST_TERM(voter) && last_index[candidate] >= last_index[voter]))

// A position is an index and the term of its entry.
#define INCLUDES(node, witness) (ENTRY(node, witness_index[witness]) == witness_term[witness])
#define STORES(witness, node, index) (witness_index[witness] >= (index) && INCLUDES(node, witness))
#define IS_WITNESSED(node, index) \
    (STORES(0, node, index) + STORES(1, node, index) + STORES(2, node, index) >= 2)

#if defined(NO_POSITION_CHECK)
#define CONFIRMS(witness) true
#elif defined(COMPARES_INDEXES)
#define CONFIRMS(witness) (witness_index[witness] <= last_index[candidate])
#else
#define CONFIRMS(witness) INCLUDES(candidate, witness)
#endif

#ifdef NO_FULL_REPLICATION
#define IS_ON_ALL_REPLICAS(leader, index) true
#else
#define IS_ON_ALL_REPLICAS(leader, index) (match_index[PAIR(leader, NEXT(leader))] >= (index) && \
    match_index[PAIR(leader, NEXT(NEXT(leader)))] >= (index))
#endif

byte term[REPLICA_COUNT];
byte last_index[REPLICA_COUNT];
byte entries[REPLICA_COUNT * (MAX_INDEX + 1)];
bool is_recovering[REPLICA_COUNT];
bool is_leader[REPLICA_COUNT];
byte commit_index[REPLICA_COUNT];
byte match_index[REPLICA_COUNT * REPLICA_COUNT];

byte witness_index[WITNESS_COUNT];
byte witness_term[WITNESS_COUNT];

// The candidacy: two boots, and the witnesses that have confirmed the candidate's log.
byte candidate = NOBODY;
byte voter = NOBODY;
bool has_confirmed[WITNESS_COUNT];
byte in_flight_entry[MAX_INDEX + 1];  // Stored somewhere, and unacknowledged, at its start.

// History, and bounds on the faults.
bool has_leader[MAX_TERM + 1];
byte committed_entry[MAX_INDEX + 1];
byte acknowledged_entry[MAX_INDEX + 1];
bool is_rolled_back;
byte restart_count;

hidden byte i;
hidden byte j;

inline end_candidacy() {
  candidate = NOBODY;
  voter = NOBODY;
  for (i : 0 .. WITNESS_COUNT - 1) {
    has_confirmed[i] = false
  }
  for (i : 1 .. MAX_INDEX) {
    in_flight_entry[i] = 0
  }
  skip  // A d_step may not end with a loop.
}

inline step_down(node) {
  is_leader[node] = false;
  commit_index[node] = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    match_index[PAIR(node, i)] = 0
  }
}

inline become_leader(node, peer, new_term) {
  step_down(peer);
  step_down(node);
  term[node] = new_term;
  term[peer] = new_term;
  has_leader[new_term] = true;
  is_leader[node] = true
}

#define MAY_USE_TERM(new_term) (new_term > MAX(term[self], term[peer]) && !has_leader[new_term])
#define MAY_WIN(new_term) (candidate == self && voter == peer && IS_LOG_CURRENT(self, peer) && \
    has_confirmed[0] + has_confirmed[1] + has_confirmed[2] >= ANSWER_COUNT && \
    MAY_USE_TERM(new_term))

// The model ends here: HistoryGuard's confirmation follows.
inline check_winner() {
  for (j : 1 .. MAX_INDEX) {
    assert(is_rolled_back || committed_entry[j] == 0 || committed_entry[j] == ENTRY(self, j));
    assert(acknowledged_entry[j] == 0 || acknowledged_entry[j] == ENTRY(self, j) ||
           ((in_flight_entry[j] >> acknowledged_entry[j]) & 1 &&
            !INCLUDES(self, 0) + !INCLUDES(self, 1) + !INCLUDES(self, 2) >= 2))
  }
  skip
}

inline win_by_witnesses(new_term) {
  check_winner();
  become_leader(self, peer, new_term);
  is_recovering[self] = false;
  is_recovering[peer] = false;
  end_candidacy()
}

// A follower halts instead of replacing an entry that it knows to be committed.
#define CONFLICTS(index) (commit_index[peer] >= index && ENTRY(peer, index) != ENTRY(self, index))

// The steps of replica `self` with `peer` as its partner.
proctype run_replica(byte self; byte peer) {
  do
  :: d_step {
    !is_leader[self] && !is_recovering[self] && !is_recovering[peer] && !is_rolled_back &&
        IS_LOG_CURRENT(self, peer) && MAY_USE_TERM(2) && candidate == NOBODY ->
    become_leader(self, peer, 2)
  }
  :: d_step {
    candidate == NOBODY && !is_leader[self] && !is_leader[peer] && IS_LOG_CURRENT(self, peer) &&
        (is_recovering[self] || is_recovering[peer]) && (MAY_USE_TERM(2) || MAY_USE_TERM(3)) ->
    candidate = self;
    voter = peer;
    for (j : 1 .. MAX_INDEX) {
      in_flight_entry[j] =
          (1 << ENTRY(0, j) | 1 << ENTRY(1, j) | 1 << ENTRY(2, j)) & ~(1 << acknowledged_entry[j])
    }
    skip
  }
  :: d_step { MAY_WIN(2) -> win_by_witnesses(2) }
  :: d_step { MAY_WIN(3) -> win_by_witnesses(3) }
  :: d_step {
    is_leader[self] && term[peer] <= term[self] && !CONFLICTS(1) && !CONFLICTS(2) &&
        LAST_TERM(self) == term[self] ->
    step_down(peer);
    term[peer] = term[self];
    last_index[peer] = last_index[self];
    for (j : 1 .. MAX_INDEX) {
      ENTRY(peer, j) = ENTRY(self, j)
    }
    match_index[PAIR(self, peer)] = (is_recovering[peer] -> 0 : last_index[self]);
    if
    :: candidate == peer -> end_candidacy()
    :: else
    fi
  }
  :: d_step {
    is_leader[self] && match_index[PAIR(self, peer)] > commit_index[self] ->
    commit_index[self] = match_index[PAIR(self, peer)];
    for (j : 1 .. commit_index[self]) {
      committed_entry[j] = ENTRY(self, j)
    }
    skip
  }
  od
}

inline publish_position(witness) {
  witness_index[witness] = commit_index[self];
  witness_term[witness] = ENTRY(self, commit_index[self])
}

#define MAY_PUBLISH(witness) (commit_index[self] > witness_index[witness] && INCLUDES(self, witness))

proctype run_node(byte self) {
  do
  :: d_step {
    is_leader[self] && last_index[self] < MAX_INDEX ->
    last_index[self]++;
    LAST_TERM(self) = term[self]
  }
  :: d_step { MAY_PUBLISH(0) -> publish_position(0) }
  :: d_step { MAY_PUBLISH(1) -> publish_position(1) }
  :: d_step { MAY_PUBLISH(2) -> publish_position(2) }
  :: d_step {
    commit_index[self] > 0 && (IS_WITNESSED(self, commit_index[self]) ||
                               IS_ON_ALL_REPLICAS(self, commit_index[self])) ->
    for (j : 1 .. commit_index[self]) {
      acknowledged_entry[j] = ENTRY(self, j)
    }
    skip
  }
  :: atomic {
    restart_count < MAX_RESTARTS ->
    d_step {
      restart_count++;
      is_recovering[self] = true;
      step_down(self);
      if
#ifdef NO_BOOT_BINDING
      :: candidate == self -> end_candidacy()
#else
      :: candidate == self || voter == self -> end_candidacy()
#endif
      :: else
      fi
    }
    do
    :: self == OLD_DISK && last_index[self] > 0 ->
       LAST_TERM(self) = 0;
       last_index[self]--;
       is_rolled_back = true
    :: self == OLD_DISK && term[self] > MAX(1, LAST_TERM(self)) ->
       term[self]--;
       is_rolled_back = true
    :: break
    od
  }
  od
}

proctype run_witness(byte witness) {
  do
  :: d_step { candidate != NOBODY && CONFIRMS(witness) -> has_confirmed[witness] = true }
  od
}

init {
  atomic {
    // The first leader is the replica with the old disk, or another one.
    if
    :: is_leader[0] = true
    :: is_leader[OLD_DISK] = true
    fi;
    has_leader[1] = true;
    for (i : 0 .. REPLICA_COUNT - 1) {
      term[i] = 1;
      run run_node(i);
      run run_witness(i);
      run run_replica(i, NEXT(i));
      run run_replica(i, NEXT(NEXT(i)))
    }
  }
}
