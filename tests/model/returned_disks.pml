// Verify:  spin -search -O2 -m100000 returned_disks.pml                      (prints "errors: 0")
// Refute:  spin -DNO_ABANDONMENT -search -O2 -m100000 returned_disks.pml     (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_ABANDONMENT         an unconfirmed fork takes part in elections like any other log
//   NO_QUORUM_PROOF        one contradicting log makes a replica abandon its fork
//   NO_CONFIRMATION_CHECK  a replica also abandons entries that may have been acknowledged
//   NO_IGNORED_LEADER      a returned replica accepts the entries of an unconfirmed leader
//   NO_ELECTION_RECORD     it accepts them unless that leader has a quorum without it
//   COUNT_HOLDERS          it counts the holders of its entry instead of reading that record
//   NO_NEEDED_LEADER       it never accepts them, which blocks a group without old disks
//
// Any replicas of one group start on copies of their disks, and later on the current disks again,
// at once or one at a time. From then on, every election is a recovery election. Before the copies
// are made, replica 2 may be declared lost, and then vacated. It may then complete the
// election of one voter while the other is declared lost. A replica may miss the reports of all
// members but the leader. Every term is unique. The witnesses confirm exactly the logs that have
// each acknowledged command: metadata_rollback.pml covers them. The commit index of a fork's first
// leader counts as 0, which abandons the most.

#define REPLICA_COUNT 3
#define QUORUM_SIZE 2
#define MAX_LENGTH 3
#define MAX_TERM 3
#define NONE 255

// An entry is twice its term, plus 1 for a command that a confirmed leader has proposed.
#define TERM(entry) ((entry) / 2)
#define IS_COMMAND(entry) ((entry) % 2 == 1)

typedef Disk {
  byte entries[MAX_LENGTH + 1];  // Index 0, and those after the last entry, hold 0.
  byte length;
  byte commit_index
}

// The mounted disks, and then the copies or the unmounted current disks.
Disk disks[2 * REPLICA_COUNT];
bool is_substituted[REPLICA_COUNT];
bool has_copies;
bool has_mounted_copies;
bool had_partial_return;  // Or a voter was declared lost while copies were mounted.
bool is_lost;     // Replica 2 no longer answers.
bool is_vacated;  // It is no voter either.
byte term;
byte voter_masks[MAX_TERM + 1];  // The ElectionRecord of each term, or 0.
byte leader = NONE;
bool is_confirmed;

// History, for the assertions: the last acknowledged command.
byte acknowledged_index;
byte acknowledged_entry;

// Valid within one step.
hidden byte i, j, count, value;
hidden byte divergent_index, other_index, confirmed_index, other_confirmed_index;
hidden byte must_abandon, must_ignore;

#define LAST(r) disks[r].entries[disks[r].length]
#define RANK(r) (TERM(LAST(r)) * (MAX_LENGTH + 1) + disks[r].length)
#define HOLDS(r, index, entry) (disks[r].entries[index] == entry)
#define COUNT(predicate) (predicate(0) + predicate(1) + predicate(2))
#define IS_SUBSTITUTED(r) is_substituted[r]
#define HOLDS_ACKNOWLEDGED(r) HOLDS(r, acknowledged_index, acknowledged_entry)
#define CURRENT_HOLDS_ACKNOWLEDGED(r) HOLDS_ACKNOWLEDGED(r + REPLICA_COUNT * is_substituted[r])
#define IS_RUNNING(r) (r != 2 || !is_lost)
#define HOLDS_LEADER_LOG(r) (IS_RUNNING(r) && HOLDS(r, disks[leader].length, LAST(leader)))
#define FOLLOWS_LEADER(r) (IS_RUNNING(r) && HOLDS(leader, disks[r].length, LAST(r)))
#define HOLDS_DIVERGENT_ENTRY(r) \
  (IS_RUNNING(r) && HOLDS(r, divergent_index, disks[_pid].entries[divergent_index]))
#define HAS_ELECTED_FORK(r) \
  (HOLDS_DIVERGENT_ENTRY(r) && (voter_masks[TERM(disks[leader].entries[divergent_index])] >> r) & 1)
#define GRANTS_VOTE(r) (IS_RUNNING(r) && RANK(r) <= RANK(_pid))
#define REQUIRED_VOTE_COUNT (has_mounted_copies -> COUNT(IS_RUNNING) : QUORUM_SIZE)

inline copy_disk(target, source) {
  for (j : 1 .. MAX_LENGTH) { disks[target].entries[j] = disks[source].entries[j] }
  disks[target].length = disks[source].length;
  disks[target].commit_index = disks[source].commit_index
}

inline erase_disk(r) {
  for (j : 1 .. MAX_LENGTH) { disks[r].entries[j] = 0 }
  disks[r].length = 0;
  disks[r].commit_index = 0
}

inline swap_values(first, second) {
  value = first;
  first = second;
  second = value
}

inline exchange_disk(r) {
  for (j : 1 .. MAX_LENGTH) { swap_values(disks[r].entries[j], disks[r + REPLICA_COUNT].entries[j]) }
  swap_values(disks[r].length, disks[r + REPLICA_COUNT].length);
  swap_values(disks[r].commit_index, disks[r + REPLICA_COUNT].commit_index);
  is_substituted[r] = !is_substituted[r];
  if
  :: !is_substituted[r] -> erase_disk(r + REPLICA_COUNT)
  :: else
  fi
}

inline end_term() {
  leader = NONE;
  is_confirmed = false
}

inline append_entry(entry) {
  disks[_pid].length++;
  LAST(_pid) = entry
}

// Sets `result` to 0 if one log is a prefix of the other.
inline find_divergent_index(other, result) {
  result = 0;
  for (j : 1 .. MAX_LENGTH) {
    if
    :: result == 0 && j <= disks[_pid].length && j <= disks[other].length &&
       disks[_pid].entries[j] != disks[other].entries[j] -> result = j
    :: else
    fi
  }
}

inline find_confirmed_index(r, result) {
  result = 0;
  for (j : 1 .. MAX_LENGTH) { result = (IS_COMMAND(disks[r].entries[j]) -> j : result) }
}

// With three replicas, a quorum of others is both, so they must share the divergent entry.
inline check_fork() {
  count = 0;
  divergent_index = 0;
  find_confirmed_index(_pid, confirmed_index);
  for (i : 0 .. REPLICA_COUNT - 1) {
    find_divergent_index(i, other_index);
    find_confirmed_index(i, other_confirmed_index);
    if
    :: IS_RUNNING(i) && other_index != 0 &&
       (disks[_pid].commit_index >= other_index || RANK(_pid) > RANK(i)) &&
#ifndef NO_CONFIRMATION_CHECK
       !IS_COMMAND(LAST(_pid)) &&
       (confirmed_index < other_index ||
        (other_confirmed_index >= other_index &&
         disks[i].entries[other_confirmed_index] > disks[_pid].entries[confirmed_index])) &&
#endif
       (count == 0 || (other_index == divergent_index && HOLDS(i, other_index, value))) ->
       count++;
       divergent_index = other_index;
       value = disks[i].entries[other_index]
    :: else
    fi
  }
#if defined(NO_ABANDONMENT)
  must_abandon = false
#elif defined(NO_QUORUM_PROOF)
  must_abandon = count >= 1
#else
  must_abandon = count >= QUORUM_SIZE
#endif
}

inline check_leader(has_reports) {
  must_ignore = divergent_index > disks[_pid].commit_index && divergent_index <= confirmed_index &&
                !is_confirmed && other_confirmed_index < divergent_index;
#define HAS_OTHER_QUORUM (has_reports && COUNT(FOLLOWS_LEADER) >= QUORUM_SIZE)
#if defined(NO_IGNORED_LEADER)
  must_ignore = false
#elif defined(NO_ELECTION_RECORD)
  must_ignore = must_ignore && HAS_OTHER_QUORUM
#elif defined(COUNT_HOLDERS)
  count = (has_reports -> COUNT(HOLDS_DIVERGENT_ENTRY) : 1);
  must_ignore = must_ignore && (HAS_OTHER_QUORUM || REPLICA_COUNT - is_vacated - count < QUORUM_SIZE)
#elif !defined(NO_NEEDED_LEADER)
  must_ignore = must_ignore && (HAS_OTHER_QUORUM || HAS_ELECTED_FORK(_pid) ||
                                (has_reports && COUNT(HAS_ELECTED_FORK) != 0))
#endif
}

inline abandon_fork() {
  // Without any exchanged disk, no replica may lose a committed entry.
  assert(has_mounted_copies || disks[_pid].commit_index < divergent_index);
  erase_disk(_pid)
}

// The invariant. Disks that return in stages can lower the number of copies, but not to 0.
inline check_acknowledged_command() {
  assert(COUNT(CURRENT_HOLDS_ACKNOWLEDGED) >= (had_partial_return -> 1 : QUORUM_SIZE))
}

inline start_term(voter_mask) {
  term++;
  voter_masks[term] = voter_mask;
  leader = _pid;
  append_entry(2 * term);
  // The current disks continue without an operator.
  assert(COUNT(IS_SUBSTITUTED) != 0 || had_partial_return || HOLDS_ACKNOWLEDGED(_pid))
}

inline receive_log(has_reports) {
  check_fork();
  if
  :: must_abandon && has_reports -> abandon_fork()
  :: else ->
     find_divergent_index(leader, divergent_index);
     find_confirmed_index(leader, other_confirmed_index);
     check_leader(has_reports);
     if
     :: divergent_index != 0 && divergent_index <= disks[_pid].commit_index -> end_term()
     // Without any exchanged disk, no replica may ignore a leader that needs it.
     :: must_ignore -> assert(has_mounted_copies || COUNT(FOLLOWS_LEADER) >= QUORUM_SIZE)
     :: else -> copy_disk(_pid, leader)
     fi
  fi;
  check_acknowledged_command()
}

active [REPLICA_COUNT] proctype run_replica() {
end:
  do
  // Has the report of every voter before it wins.
  :: d_step {
       leader == NONE && term < MAX_TERM && IS_RUNNING(_pid) &&
       COUNT(GRANTS_VOTE) >= REQUIRED_VOTE_COUNT ->
       check_fork();
       if
       :: must_abandon -> abandon_fork()
       :: !must_abandon && disks[_pid].length < MAX_LENGTH ->
          value = (COUNT(GRANTS_VOTE) == COUNT(IS_RUNNING) -> (is_lost -> 3 : 7) : 0);
          start_term(value)
       :: else
       fi;
       check_acknowledged_command()
     }
  // Wins with the replacement. The other voter was declared lost, and returns afterwards.
  :: d_step {
       leader == NONE && term < MAX_TERM && is_vacated && _pid != 2 && RANK(2) <= RANK(_pid) &&
       disks[_pid].length < MAX_LENGTH ->
       had_partial_return = had_partial_return || COUNT(IS_SUBSTITUTED) != 0;
       value = 1 << _pid;
       start_term(value)
     }
  :: d_step { leader != NONE && leader != _pid && IS_RUNNING(_pid) -> receive_log(true) }
  :: d_step { leader != NONE && leader != _pid && IS_RUNNING(_pid) -> receive_log(false) }
  :: d_step {
       leader == _pid && disks[_pid].commit_index < disks[_pid].length &&
       COUNT(HOLDS_LEADER_LOG) >= QUORUM_SIZE ->
       disks[_pid].commit_index = disks[_pid].length
     }
  // The commit index of an acknowledged command need not be durable.
  :: d_step {
       leader == _pid && IS_COMMAND(LAST(_pid)) && COUNT(HOLDS_LEADER_LOG) >= QUORUM_SIZE ->
       acknowledged_index = disks[_pid].length;
       acknowledged_entry = LAST(_pid)
     }
  // The mounted disks are the current ones from a confirmation on.
  :: d_step {
       leader == _pid && !is_confirmed && disks[_pid].commit_index == disks[_pid].length &&
       HOLDS_ACKNOWLEDGED(_pid) && COUNT(HOLDS_ACKNOWLEDGED) >= QUORUM_SIZE ->
       is_confirmed = true;
       for (i : 0 .. REPLICA_COUNT - 1) {
         if
         :: has_mounted_copies -> is_substituted[i] = false; erase_disk(i + REPLICA_COUNT)
         :: else
         fi
       }
       skip
     }
  :: d_step {
       leader == _pid && is_confirmed && disks[_pid].length < MAX_LENGTH ->
       append_entry(2 * term + 1)
     }
  // Its current disk returns alone.
  :: d_step {
       is_substituted[_pid] && COUNT(IS_SUBSTITUTED) > 1 ->
       exchange_disk(_pid);
       had_partial_return = true;
       if
       :: leader == _pid -> end_term()
       :: else
       fi
     }
  od
}

inline mount_copies(mask) {
  for (i : 0 .. REPLICA_COUNT - 1) {
    if
    :: (mask >> i) & 1 -> exchange_disk(i)
    :: else -> erase_disk(i + REPLICA_COUNT)
    fi
  }
  has_mounted_copies = true;
  end_term()
}

active proctype run_operator() {
end:
  do
  :: d_step { leader != NONE -> end_term() }
  :: d_step { !has_copies && !is_lost && leader != 2 -> is_lost = true }
  :: d_step {
       is_lost && !is_vacated && leader != NONE && COUNT(HOLDS_LEADER_LOG) >= QUORUM_SIZE ->
       is_vacated = true
     }
  :: d_step {
       !has_copies && is_lost == is_vacated ->
       has_copies = true;
       for (i : 0 .. REPLICA_COUNT - 1) { copy_disk(i + REPLICA_COUNT, i) }
       skip
     }
  // The replicas are symmetric.
  :: d_step { has_copies && !has_mounted_copies -> mount_copies(3) }
  :: d_step { has_copies && !has_mounted_copies && !is_lost -> mount_copies(7) }
  :: d_step {
       COUNT(IS_SUBSTITUTED) != 0 ->
       for (i : 0 .. REPLICA_COUNT - 1) {
         if
         :: is_substituted[i] -> exchange_disk(i)
         :: else
         fi
       }
       end_term()
     }
  od
}
