// Verify: spin -search -O2 -DSAFETY -E -m100000 raft_restart.pml
//
// Each of these macros disables one rule, and must produce a counterexample:
// COUNT_RECOVERING_VOTES, COUNT_RECOVERING_ACKS, ADMIT_WITHOUT_COMMIT, SKIP_SILENT_MEMBER,
// TRUST_BLANK_DISK, SKIP_UNCONFIRMED_VACANCY, SKIP_LEARNER, VACATE_LAST_COPY, REPLACE_SILENT_VOTER.
//
// The restart and vacancy rules of src/raft for three replicas, of which at most one has lost data
// at a time. Any replica may be silent for any number of steps, which covers pauses and partitions.
//
// Checked: each term has one leader, each index has one committed entry, and a leader holds every
// entry that an earlier term committed. An entry consists of its term and of the role that the
// configuration then gives replica MOVABLE; the other two always vote. An election is one step.
// A leader keeps the acknowledgements that it has received, so they can outlive the boot that sent
// them. A restart may roll the disk back to any lower term and any log prefix, and an operator may
// declare that replica lost.

#define REPLICA_COUNT 3
#define MAX_TERM 3
#define MAX_INDEX 3
#define MAX_RESTARTS 2
#define NOBODY REPLICA_COUNT

#define MOVABLE 2

// The roles of MOVABLE, in the order in which leaders assign them.
#define VOTER 0
#define VACATED 1
#define CONFIRMED_VACANT 2
#define LEARNER 3
#define ROLE_COUNT 4

#define ENTRY(node, index) entries[(node) * (MAX_INDEX + 1) + (index)]
#define LAST_ENTRY(node) ENTRY(node, last_index[node])
#define LAST_TERM(node) (LAST_ENTRY(node) / ROLE_COUNT)
#define ROLE(node) (LAST_ENTRY(node) % ROLE_COUNT)
#define IS_VOTER(observer, node) ((node) != MOVABLE || ROLE(observer) == VOTER)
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

// Whether a recovery election may end without an answer from the disk of `node`.
#if defined(SKIP_SILENT_MEMBER)
#define MAY_SKIP(candidate, node) true
#elif defined(TRUST_BLANK_DISK)
#define MAY_SKIP(candidate, node) is_recovering[node]  // It may run without its disk mounted.
#elif defined(SKIP_UNCONFIRMED_VACANCY)
#define MAY_SKIP(candidate, node) ((node) == MOVABLE && ROLE(candidate) == VACATED)
#elif defined(SKIP_LEARNER)
#define MAY_SKIP(candidate, node) ((node) == MOVABLE && ROLE(candidate) == LEARNER)
#else
#define MAY_SKIP(candidate, node) (damaged_node == (node) || \
    ((node) == MOVABLE && ROLE(candidate) == CONFIRMED_VACANT))
#endif

#ifdef VACATE_LAST_COPY
#define MAY_VACATE(leader, voter) true
#else
#define MAY_VACATE(leader, voter) HOLDS(leader, voter, commit_index[leader])
#endif

// Whether MOVABLE may complete a majority in place of the voter `node`.
#ifdef REPLACE_SILENT_VOTER
#define MAY_REPLACE(candidate, node) (!is_recovering[candidate] && !is_recovering[MOVABLE])
#else
#define MAY_REPLACE(candidate, node) (damaged_node == (node))
#endif

#define HOLDS(leader, node, index) (ACK_COUNTS(leader, node) && \
    (IS_VOTER(leader, node) || counts_replacement[leader]) && \
    ((node) == (leader) || match_index[PAIR(leader, node)] >= (index)))

byte term[REPLICA_COUNT];
byte last_index[REPLICA_COUNT];
byte entries[REPLICA_COUNT * (MAX_INDEX + 1)];
bool is_recovering[REPLICA_COUNT] = true;
bool is_leader[REPLICA_COUNT];
bool counts_replacement[REPLICA_COUNT];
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
byte replacement_term;  // A replaced voter is the one fault until it recovers in this term or later.
byte restart_count;

hidden byte i;

inline step_down(node) {
  is_leader[node] = false;
  counts_replacement[node] = false;
  commit_index[node] = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    match_index[PAIR(node, i)] = 0;
    admission_index[PAIR(node, i)] = 0;
    is_trusted[PAIR(node, i)] = false;
    knows_boot[PAIR(node, i)] = false
  }
}

inline append_entry(node, role) {
  ENTRY(node, last_index[node] + 1) = term[node] * ROLE_COUNT + role;
  last_index[node]++
}

inline finish_recovery(node) {
  is_recovering[node] = false;
  damaged_node = (damaged_node == node && term[node] >= replacement_term -> NOBODY : damaged_node)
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
  if
  :: last_index[node] < MAX_INDEX -> append_entry(node, ROLE(node))
  :: else  // This leader commits nothing.
  fi
}

// The winner of a recovery election counts the boots that voted for it.
inline trust_voter(leader, voter) {
  is_trusted[PAIR(leader, voter)] = true;
  knows_boot[PAIR(leader, voter)] = true;
  admission_index[PAIR(leader, voter)] = last_index[leader] + (LAST_TERM(leader) != term[leader])
}

inline win_recovery_election(leader, voter) {
  grant_vote(voter, leader);
  become_leader(leader);
  is_trusted[PAIR(leader, leader)] = true;
  trust_voter(leader, voter)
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
  fi;
  counts_replacement[leader] = counts_replacement[leader] && ROLE(leader) != VOTER &&
      !is_trusted[PAIR(leader, 1 - leader)]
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
  :: last_index[node] > 0 -> LAST_ENTRY(node) = 0; last_index[node]--; damaged_node = node
  :: term[node] > LAST_TERM(node) -> term[node]--; damaged_node = node
  :: break
  od
}

// Replicas 0 and 1 are symmetric, so replica 1 need not be the first leader.
#define CAN_STAND (!is_leader[self] && term[self] < MAX_TERM && IS_VOTER(self, self) && \
    (self != 1 || has_leader[1]))
#define CAN_APPEND (is_leader[self] && last_index[self] < MAX_INDEX)
#define CAN_CHANGE_ROLE (CAN_APPEND && third == MOVABLE && commit_index[self] > 0 && \
    ENTRY(self, commit_index[self]) == LAST_ENTRY(self))
#define HAS_MAJORITY (CAN_STAND && GRANTS(peer, self) && IS_VOTER(self, peer))

// The steps of replica `self` with `peer` as its partner and `third` as the remaining replica.
proctype run_replica(byte self; byte peer; byte third) {
  do
  :: d_step {
    HAS_MAJORITY && VOTE_COUNTS(self) && VOTE_COUNTS(peer) ->
    grant_vote(peer, self);
    become_leader(self)
  }
  :: d_step {
    HAS_MAJORITY && GRANTS(third, self) ->
    grant_vote(third, self);
    win_recovery_election(self, peer);
    trust_voter(self, third)
  }
  :: d_step {
    // The refusal of a replica that cannot be a candidate blocks nothing.
    HAS_MAJORITY &&
        (MAY_SKIP(self, third) || (!IS_VOTER(third, third) && term[third] <= term[self])) ->
    win_recovery_election(self, peer)
  }
  :: d_step {
    CAN_STAND && GRANTS(peer, self) && !IS_VOTER(self, peer) && MAY_REPLACE(self, third) ->
    win_recovery_election(self, peer);
    replacement_term = term[self];
    counts_replacement[self] = true
  }
  :: d_step {
    CAN_CHANGE_ROLE && (ROLE(self) != VOTER || MAY_VACATE(self, peer)) ->
    append_entry(self, (ROLE(self) + 1) % ROLE_COUNT)
  }
  :: d_step { term[peer] > term[self] -> step_down(self); term[self] = term[peer] }
  :: d_step { CAN_APPEND -> append_entry(self, ROLE(self)) }
  :: d_step { is_leader[self] && term[peer] <= term[self] -> replicate_log(self, peer) }
  :: d_step {
    is_leader[self] && LAST_TERM(self) == term[self] && HOLDS(self, peer, last_index[self]) &&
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
    // Starting with a vacancy reaches a promotion within MAX_INDEX entries.
    if
    :: ENTRY(0, 0) = VOTER
    :: ENTRY(0, 0) = CONFIRMED_VACANT
    fi;
    for (i : 0 .. REPLICA_COUNT - 1) {
      ENTRY(i, 0) = ENTRY(0, 0);
      run run_replica(i, NEXT(i), NEXT(NEXT(i)));
      run run_replica(i, NEXT(NEXT(i)), NEXT(i))
    }
  }
}
