// Verify: spin -search -O2 -DSAFETY -E -m100000 vacancy_mark.pml
//
// raft_vacancies.pml, in which members that have not restarted may continue without a declaration,
// once the storage nodes hold a mark that voids the vacancies. With OLD_WITNESSES, a recovery
// election misses that mark. Not implemented: see journal/fixed-quorum.md.
//
// The quorum rules of src/raft for five replicas, the smallest group in which a majority of the
// voters can be a minority of the members. Replicas 3 and 4 may be vacated and promoted. At most two
// replicas at a time have an old disk, which has lost entries and votes, or are declared lost.
//
// Checked: each term has one leader, the committed entries form one log, and a leader holds every
// entry that an earlier term committed. The entries form a tree, and a log is its last entry. An
// election or an append is one step that reaches any subset of the replicas. raft_restart.pml covers
// acknowledgements that outlive a boot. Sets of replicas and of entries are bit masks.

#define REPLICA_COUNT 5
#define ALL_REPLICAS 31
#define QUORUM_SIZE 3
#define MAX_FAULTS 2
#define MAX_RESTARTS 2
#define MAX_TERM 3  // An election of this term is checked, and changes nothing.
#define MAX_ENTRY 2
#define INVALID_CHOICE 255

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_OLDER(left, right) (entry_term[left] < entry_term[right] || \
    (entry_term[left] == entry_term[right] && (left) < (right)))

#define TERM_AT_MOST(limit) ((term[0] <= (limit)) | (term[1] <= (limit)) << 1 | \
    (term[2] <= (limit)) << 2 | (term[3] <= (limit)) << 3 | (term[4] <= (limit)) << 4)

#define SORT_KEY(node) (term[node] << 8 | last_entry[node] << 3 | HAS(leaders, node) << 2 | \
    HAS(recovering, node) << 1 | HAS(lost, node))
#define SWAP(array) i = array[1]; array[1] = array[2]; array[2] = i
#define SWAP_BITS(set) set = set & ~(BIT(1) | BIT(2)) | HAS(set, 1) << 2 | HAS(set, 2) << 1

#ifdef SHRINK_QUORUM
#define VOTER_QUORUM_SIZE(entry) (COUNT(voters[entry]) / 2 + 1)
#else
#define VOTER_QUORUM_SIZE(entry) QUORUM_SIZE
#endif

// The voters that must store each entry while replacements complete the quorum.
#ifdef REPLACE_ANY_VOTER
#define REQUIRED_VOTERS(leader) BIT(leader)
#else
#define REQUIRED_VOTERS(leader) (voters[last_entry[leader]] & ~replaced[leader])
#endif

// The replicas that count as faults after an election has skipped `set`.
#define IS_CONTINUATION (COUNT(granted & voters[entry]) < QUORUM_SIZE && \
    (subset & recovering) == 0)
#define DECLARED(set) (IS_CONTINUATION -> 0 : (set))
#ifdef OLD_WITNESSES
#define IS_MARKED false
#else
#define IS_MARKED (marked != 0)
#endif

#ifdef COUNT_RECOVERING_VOTES
#define ADMITTED(set) (set)
#else
#define ADMITTED(set) ((set) & ~recovering)
#endif

byte entry_count = 1;
byte entry_term[MAX_ENTRY + 1];
byte parents[MAX_ENTRY + 1];
byte ancestors[MAX_ENTRY + 1];  // Includes the entry itself.
byte last_configuration[MAX_ENTRY + 1];
byte previous_configuration[MAX_ENTRY + 1];
byte voters[MAX_ENTRY + 1];
byte vacancies[MAX_ENTRY + 1];

byte term[REPLICA_COUNT] = 1;
byte last_entry[REPLICA_COUNT];
byte leaders = 1;
byte recovering;
byte trusted[REPLICA_COUNT];   // The recovering replicas that have elected this leader.
byte replaced[REPLICA_COUNT];  // The lost voters, while this leader counts replacements.

// History, and bounds on the faults.
byte terms_with_leader = 2;
byte committed = 1;  // The entries that the leader of their own term has committed.
byte lost;           // Until they store an entry that commits in `declaration_term` or later.
byte declaration_term;
byte restart_count;
byte marked;  // The storage nodes hold a mark that voids the vacancies.

// The parameters of a step. They are 0 between steps.
byte self;
byte subset;
byte choice;

hidden byte i, entry, parent, highest_term, granted, covered, skipped, holders;
hidden byte is_blocked, is_recovery, is_valid;

inline select_self(set) {
  if
  :: HAS(set, 0) -> self = 0
  :: HAS(set, 1) -> self = 1
  :: HAS(set, 2) -> self = 2
  :: HAS(set, 3) -> self = 3
  :: HAS(set, 4) -> self = 4
  fi
}

inline select_peer(node, max_term) {
  if
  :: node != self && term[node] <= max_term -> subset = subset | BIT(node)
  :: true
  fi
}

inline select_subset(max_term) {
  subset = BIT(self);
  select_peer(0, max_term);
  select_peer(1, max_term);
  select_peer(2, max_term);
  select_peer(3, max_term);
  select_peer(4, max_term)
}

inline step_down(node) {
  leaders = leaders & ~BIT(node);
  trusted[node] = 0;
  replaced[node] = 0
}

inline find_highest_term() {
  highest_term = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    highest_term = (HAS(subset, i) && term[i] > highest_term -> term[i] : highest_term)
  }
}

inline collect_votes() {
  granted = 0;
  covered = 0;
  is_blocked = false;
  for (i : 0 .. REPLICA_COUNT - 1) {
    if
    :: HAS(subset, i) && !IS_OLDER(entry, last_entry[i]) ->
      granted = granted | BIT(i);
      covered = covered | BIT(i)
    :: HAS(subset, i) && IS_OLDER(entry, last_entry[i]) ->
      is_blocked = is_blocked || IS_MARKED || HAS(voters[last_entry[i]], i) ||
          IS_OLDER(entry, previous_configuration[last_entry[i]]);
      granted = granted | ((!HAS(voters[last_entry[i]], i) &&
                            !IS_OLDER(entry, last_configuration[last_entry[i]])) << i)
    :: else
    fi
  }
}

inline become_leader() {
  term[self] = highest_term + 1;
  terms_with_leader = terms_with_leader | BIT(term[self]);
  for (i : 0 .. REPLICA_COUNT - 1) {
    if
    :: HAS(subset, i) -> step_down(i); term[i] = term[self]
    :: else
    fi
  }
  leaders = leaders | BIT(self);
  if
  :: is_recovery ->
    replaced[self] = (COUNT(granted & voters[entry]) < VOTER_QUORUM_SIZE(entry) -> skipped : 0);
    trusted[self] = granted & recovering;
    lost = lost | DECLARED(skipped);
    marked = marked | (IS_CONTINUATION -> 1 : 0);
    declaration_term = (skipped != 0 -> term[self] : declaration_term)
  :: else
  fi
}

inline run_election() {
  entry = last_entry[self];
  find_highest_term();
  collect_votes();
  // A vacancy counts once a later configuration follows it.
  skipped = ALL_REPLICAS & ~subset & (~vacancies[entry] | voters[previous_configuration[entry]]);
  skipped = (IS_MARKED -> ALL_REPLICAS & ~subset : skipped);
  is_recovery = COUNT(ADMITTED(granted & voters[entry])) < VOTER_QUORUM_SIZE(entry);
  is_blocked = is_blocked || COUNT(recovering | lost | DECLARED(skipped)) > MAX_FAULTS;
  is_valid = COUNT(granted) >= QUORUM_SIZE && !(is_recovery && is_blocked) &&
      (COUNT(granted & voters[entry]) >= VOTER_QUORUM_SIZE(entry) ||
       (COUNT(covered) >= QUORUM_SIZE && (voters[entry] & ~covered & ~skipped) == 0));
  if
  :: is_valid ->
    assert(!HAS(terms_with_leader, highest_term + 1));
    for (i : 0 .. MAX_ENTRY) {
      assert(!HAS(committed, i) || entry_term[i] > highest_term || HAS(ancestors[entry], i))
    }
    if
    :: highest_term + 1 < MAX_TERM -> become_leader()
    :: else
    fi
  :: else
  fi
}

// An election of MAX_TERM can violate an assertion only if the candidate lacks a committed entry.
inline check_last_elections() {
  for (self : 0 .. REPLICA_COUNT - 1) {
    if
    :: HAS(voters[last_entry[self]], self) && (committed & ~ancestors[last_entry[self]]) != 0 ->
      for (subset : 1 .. ALL_REPLICAS) {
        if
        :: HAS(subset, self) && COUNT(subset) >= QUORUM_SIZE &&
            (subset & ~TERM_AT_MOST(MAX_TERM - 2)) != 0 -> run_election()
        :: else
        fi
      }
    :: else
    fi
  }
  self = 0;
  subset = 0
}

// Requires a commit in this term that includes the last configuration. A voter is vacated only if a
// quorum of other voters holds the last commit.
inline check_member_change() {
  parent = last_entry[self];
  entry = 0;
  for (i : 0 .. MAX_ENTRY) {
    entry = (HAS(committed & ancestors[parent], i) -> i : entry)
  }
  holders = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    holders = holders | (HAS(ancestors[last_entry[i]], entry) << i)
  }
  holders = holders & voters[parent] & ~BIT(choice) & (~recovering | trusted[self]);
  is_valid = entry_term[entry] == term[self] && entry >= last_configuration[parent] &&
      (!HAS(voters[parent], choice) || COUNT(holders) >= QUORUM_SIZE);
  choice = (is_valid -> choice : INVALID_CHOICE)
}

// `choice` is 0 for a command, the replica whose role advances, or REPLICA_COUNT for a repetition
// of the configuration.
inline create_entry() {
  entry = entry_count;
  entry_count++;
  entry_term[entry] = term[self];
  parents[entry] = parent;
  ancestors[entry] = ancestors[parent] | BIT(entry);
  last_configuration[entry] = (choice == 0 -> last_configuration[parent] : entry);
  previous_configuration[entry] =
      (choice == 0 -> previous_configuration[parent] : last_configuration[parent]);
  voters[entry] = voters[parent];
  vacancies[entry] = vacancies[parent];
  if
  :: choice == 0 || choice == REPLICA_COUNT
  :: choice != 0 && HAS(voters[parent], choice) ->
    voters[entry] = voters[parent] & ~BIT(choice);
    vacancies[entry] = vacancies[parent] | BIT(choice)
  :: HAS(vacancies[parent], choice) -> vacancies[entry] = vacancies[parent] & ~BIT(choice)
  :: else -> voters[entry] = voters[parent] | BIT(choice)
  fi
}

inline commit_entry() {
  for (i : 0 .. MAX_ENTRY) {
    assert(!HAS(committed, i) || HAS(ancestors[entry], i))
  }
  committed = committed | BIT(entry);
  recovering = recovering & ~subset;
  trusted[self] = trusted[self] & recovering;
  lost = (term[self] >= declaration_term -> lost & ~subset : lost);
  replaced[self] = replaced[self] & ~subset
}

inline append_entry() {
  parent = last_entry[self];
  create_entry();
  for (i : 0 .. REPLICA_COUNT - 1) {
    if
    :: HAS(subset, i) && i != self -> step_down(i); term[i] = term[self]; last_entry[i] = entry
    :: else
    fi
  }
  last_entry[self] = entry;
  holders = subset & (~recovering | trusted[self]);
  replaced[self] = (COUNT(voters[entry] & ~replaced[self]) >= QUORUM_SIZE -> 0 : replaced[self]);
  if
  :: COUNT(holders) >= QUORUM_SIZE &&
      (replaced[self] == 0 -> COUNT(holders & voters[entry]) >= VOTER_QUORUM_SIZE(entry)
                            : (REQUIRED_VOTERS(self) & ~holders) == 0) -> commit_entry()
  :: else
  fi
}

// Replicas 1 and 2 are interchangeable, so only one order of their states is stored.
inline sort_replicas() {
  if
  :: SORT_KEY(1) > SORT_KEY(2) ->
    SWAP(term);
    SWAP(last_entry);
    SWAP(trusted);
    SWAP(replaced);
    SWAP_BITS(leaders);
    SWAP_BITS(recovering);
    SWAP_BITS(lost);
    for (i : 0 .. REPLICA_COUNT - 1) {
      SWAP_BITS(trusted[i]);
      SWAP_BITS(replaced[i])
    }
  :: else
  fi
}

inline roll_back_disk() {
  restart_count++;
  recovering = recovering | BIT(self);
  d_step {
    step_down(self);
    for (i : 0 .. REPLICA_COUNT - 1) {
      trusted[i] = trusted[i] & ~BIT(self)
    }
    skip  // A d_step may not end with a loop.
  }
  do
  :: last_entry[self] > 0 -> last_entry[self] = parents[last_entry[self]]
  :: break
  od;
  do
  :: term[self] > entry_term[last_entry[self]] -> term[self]--
  :: break
  od
}

init {
  atomic {
    if
    :: vacancies[0] = BIT(4)
    :: vacancies[0] = BIT(3) | BIT(4)
    fi;
    voters[0] = ALL_REPLICAS & ~vacancies[0];
    entry_term[0] = 1;
    ancestors[0] = 1
  }
  do
  :: d_step { check_last_elections() }
  :: atomic {
    if
    :: leaders != 0 && entry_count <= MAX_ENTRY ->
      select_self(leaders);
      if
      :: choice = 0
      :: select(choice : 3 .. REPLICA_COUNT);
        skip;
        d_step { check_member_change() }
      fi;
      if
      :: choice != INVALID_CHOICE -> select_subset(term[self]); d_step { append_entry() }
      :: else
      fi
    :: COUNT(TERM_AT_MOST(MAX_TERM - 2)) >= QUORUM_SIZE ->
      select_self(TERM_AT_MOST(MAX_TERM - 2));
      select_subset(MAX_TERM - 2);
      if
      :: HAS(voters[last_entry[self]], self) && COUNT(subset) >= QUORUM_SIZE ->
        d_step { run_election() }
      :: else
      fi
    :: restart_count < MAX_RESTARTS ->
      select_self((COUNT(recovering | lost) < MAX_FAULTS -> ALL_REPLICAS : recovering | lost));
      roll_back_disk()
    fi;
    skip;
    d_step {
      sort_replicas();
      self = 0;
      subset = 0;
      choice = 0
    }
  }
  od
}
