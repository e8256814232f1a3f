// Verify: spin -search -O2 -DSAFETY -E -m100000 raft_restart.pml
//
// Each of these macros disables one rule, and must produce a counterexample:
// COUNT_RECOVERING_VOTES, COUNT_RECOVERING_ACKS, ADMIT_WITHOUT_COMMIT, RECOVER_WITH_MAJORITY.
//
// The restart rules of src/raft for three replicas, of which at most one has lost data at a time.
//
// Checked: each term has one leader, each index has one committed entry, and a leader holds every
// entry that an earlier term committed. An entry is identified by its index and term. An election
// is one step. A leader keeps the acknowledgements that it has received, so they can outlive the
// boot that sent them. A restart may roll the disk back to any lower term and any log prefix.
// A voter that misses the grace period counts as failed, so the model has no grace period.

#define REPLICA_COUNT 3
#define MAX_TERM 3
#define MAX_INDEX 3
#define MAX_RESTARTS 2
#define NOBODY REPLICA_COUNT

#define ENTRY(node, index) entries[(node) * (MAX_INDEX + 1) + (index)]
#define LAST_TERM(node) ENTRY(node, last_index[node])
#define PAIR(leader, follower) ((leader) * REPLICA_COUNT + (follower))
#define NEXT(node) (((node) + 1) % REPLICA_COUNT)

#define GRANTS(voter, candidate) (term[voter] <= term[candidate] && \
    (LAST_TERM(candidate) > LAST_TERM(voter) || \
     (LAST_TERM(candidate) == LAST_TERM(voter) && last_index[candidate] >= last_index[voter])))

#ifdef COUNT_RECOVERING_VOTES
#define VOTE_COUNTS(node) true
#else
#define VOTE_COUNTS(node) (!is_recovering[node])
#endif

#ifdef COUNT_RECOVERING_ACKS
#define ACK_COUNTS(leader, node) true
#else
#define ACK_COUNTS(leader, node) is_trusted[PAIR(leader, node)]
#endif

#ifdef ADMIT_WITHOUT_COMMIT
#define IS_ADMITTED(leader, node) (last_index[leader] > 0)
#else
#define IS_ADMITTED(leader, node) (commit_index[leader] >= admission_index[PAIR(leader, node)])
#endif

#define HOLDS(leader, node, index) (ACK_COUNTS(leader, node) && \
    ((node) == (leader) || match_index[PAIR(leader, node)] >= (index)))

byte term[REPLICA_COUNT];
byte last_index[REPLICA_COUNT];
byte entries[REPLICA_COUNT * (MAX_INDEX + 1)];
bool is_recovering[REPLICA_COUNT] = true;
bool is_leader[REPLICA_COUNT];
byte commit_index[REPLICA_COUNT];

// What each leader knows about each replica.
byte match_index[REPLICA_COUNT * REPLICA_COUNT];
byte admission_index[REPLICA_COUNT * REPLICA_COUNT];
bool is_trusted[REPLICA_COUNT * REPLICA_COUNT];
bool knows_boot[REPLICA_COUNT * REPLICA_COUNT];

// History, and bounds on the faults.
bool has_leader[MAX_TERM + 1];
byte committed_entry[MAX_INDEX + 1];
byte commit_term[MAX_INDEX + 1];
byte damaged_node = NOBODY;
byte restart_count;

hidden byte i;

inline step_down(node) {
  is_leader[node] = false;
  commit_index[node] = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    match_index[PAIR(node, i)] = 0;
    admission_index[PAIR(node, i)] = 0;
    is_trusted[PAIR(node, i)] = false;
    knows_boot[PAIR(node, i)] = false
  }
}

inline append_entry(node) {
  last_index[node]++;
  ENTRY(node, last_index[node]) = term[node]
}

inline finish_recovery(node) {
  is_recovering[node] = false;
  damaged_node = (damaged_node == node -> NOBODY : damaged_node)
}

inline grant_vote(voter, candidate) {
  step_down(voter);
  term[voter] = term[candidate] + 1
}

inline become_leader(node) {
  term[node]++;
  assert(!has_leader[term[node]]);
  has_leader[term[node]] = true;
  for (i : 1 .. MAX_INDEX) {
    assert(committed_entry[i] == 0 || commit_term[i] > term[node] ||
           ENTRY(node, i) == committed_entry[i])
  }
  is_leader[node] = true;
  is_trusted[PAIR(node, node)] = !is_recovering[node];
  append_entry(node)
}

// The winner of a recovery election counts the boots that voted for it.
inline trust_voter(leader, voter) {
  is_trusted[PAIR(leader, voter)] = true;
  knows_boot[PAIR(leader, voter)] = true;
  admission_index[PAIR(leader, voter)] = last_index[leader]
}

// One append and its response.
inline replicate_log(leader, follower) {
  step_down(follower);
  term[follower] = term[leader];
  if
  :: !knows_boot[PAIR(leader, follower)] ->
    knows_boot[PAIR(leader, follower)] = true;
    match_index[PAIR(leader, follower)] = 0;
    is_trusted[PAIR(leader, follower)] = !is_recovering[follower];
    admission_index[PAIR(leader, follower)] =
        (is_recovering[follower] -> last_index[leader] + 1 : 0)
  :: else ->
    last_index[follower] = last_index[leader];
    for (i : 1 .. MAX_INDEX) {
      ENTRY(follower, i) = ENTRY(leader, i)
    }
    match_index[PAIR(leader, follower)] = last_index[leader];
    if
    :: IS_ADMITTED(leader, follower) ->
      admission_index[PAIR(leader, follower)] = 0;
      is_trusted[PAIR(leader, follower)] = true;
      finish_recovery(follower)
    :: else
    fi
  fi
}

inline commit_log(leader) {
  commit_index[leader] = last_index[leader];
  is_trusted[PAIR(leader, leader)] = true;
  finish_recovery(leader);
  for (i : 1 .. last_index[leader]) {
    assert(committed_entry[i] == 0 || committed_entry[i] == ENTRY(leader, i));
    commit_term[i] = (committed_entry[i] == 0 -> term[leader] : commit_term[i]);
    committed_entry[i] = ENTRY(leader, i)
  }
  skip  // A d_step may not end with a loop.
}

inline restart_node(node) {
  restart_count++;
  is_recovering[node] = true;
  step_down(node);
  for (i : 0 .. REPLICA_COUNT - 1) {
    knows_boot[PAIR(i, node)] = false
  }
}

inline roll_back_disk(node) {
  do
  :: last_index[node] > 0 -> LAST_TERM(node) = 0; last_index[node]--; damaged_node = node
  :: term[node] > LAST_TERM(node) -> term[node]--; damaged_node = node
  :: break
  od
}

#define CAN_STAND (!is_leader[self] && term[self] < MAX_TERM && last_index[self] < MAX_INDEX)

// The steps of replica `self` with `peer` as its partner and `third` as the remaining replica.
proctype run_replica(byte self; byte peer; byte third) {
  do
  :: d_step {
    CAN_STAND && GRANTS(peer, self) && VOTE_COUNTS(self) && VOTE_COUNTS(peer) ->
    grant_vote(peer, self);
    become_leader(self)
  }
  :: d_step {
    CAN_STAND && GRANTS(peer, self) && GRANTS(third, self) ->
    grant_vote(peer, self);
    grant_vote(third, self);
    become_leader(self);
    if
    :: !is_recovering[peer] && (!is_recovering[self] || !is_recovering[third]) -> skip
    :: else ->
      is_trusted[PAIR(self, self)] = true;
      trust_voter(self, peer);
      trust_voter(self, third)
    fi
  }
#ifdef RECOVER_WITH_MAJORITY
  :: d_step {
    CAN_STAND && GRANTS(peer, self) && is_recovering[self] && is_recovering[peer] ->
    grant_vote(peer, self);
    become_leader(self);
    is_trusted[PAIR(self, self)] = true;
    trust_voter(self, peer)
  }
#endif
  :: d_step { term[peer] > term[self] -> step_down(self); term[self] = term[peer] }
  :: d_step { is_leader[self] && last_index[self] < MAX_INDEX -> append_entry(self) }
  :: d_step { is_leader[self] && term[peer] <= term[self] -> replicate_log(self, peer) }
  :: d_step {
    is_leader[self] && HOLDS(self, peer, last_index[self]) &&
        (HOLDS(self, self, last_index[self]) || HOLDS(self, third, last_index[self])) ->
    commit_log(self)
  }
  :: atomic {
    restart_count < MAX_RESTARTS ->
    restart_node(self);
    if
    :: damaged_node == NOBODY || damaged_node == self -> roll_back_disk(self)
    :: else
    fi
  }
  od
}

init {
  atomic {
    for (i : 0 .. REPLICA_COUNT - 1) {
      run run_replica(i, NEXT(i), NEXT(NEXT(i)));
      run run_replica(i, NEXT(NEXT(i)), NEXT(i))
    }
  }
}
