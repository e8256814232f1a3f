// Verify:  spin -search -O2 manifest_ballots.pml                   (prints "errors: 0")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_ADOPTION        a writer proposes its own manifest although it has listed a proposal
//   NO_SECOND_CHECK    a writer creates the manifest without a listing after its proposal
//   NO_MANIFEST_CHECK  a writer overlooks the manifest whose ballots have been deleted
//
// The creation of one manifest in a store that overwrites, as in src/backup/exclusive_creation.h.
// Each process is one ballot, in the order of precedence, so a retry is another process. A listing
// reads one object at a time. A writer may stop at any point.

#define BALLOT_COUNT 3

bool has_ballot[BALLOT_COUNT];
byte proposals[BALLOT_COUNT];  // 0 if there is none.
byte manifest;

inline check_ballot() {
  for (other : 0 .. BALLOT_COUNT - 1) {
    atomic {
      is_superseded = is_superseded || (other > _pid && (has_ballot[other] || proposals[other]));
      last_proposer = (proposals[other] -> other + 1 : last_proposer)
    }
  }
#ifndef NO_MANIFEST_CHECK
  if
  :: manifest != 0 -> goto delete_ballots
  :: else
  fi;
#endif
  if
  :: is_superseded -> goto finish
  :: else
  fi
}

active [BALLOT_COUNT] proctype writer() {
  byte other, last_proposer, value = _pid + 1;
  bool is_superseded;
  has_ballot[_pid] = true;
  check_ballot();
#ifndef NO_ADOPTION
  value = (last_proposer -> proposals[last_proposer - 1] : value);
  if
  :: value == 0 -> goto finish
  :: else
  fi;
#endif
  proposals[_pid] = value;
#ifndef NO_SECOND_CHECK
  check_ballot();
#endif
  atomic { assert(manifest == 0 || manifest == value); manifest = value }
delete_ballots:
  for (other : 0 .. BALLOT_COUNT - 1) {
    has_ballot[other] = false;
    proposals[other] = 0
  }
finish:
  skip
}
