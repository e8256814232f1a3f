// Verify:  spin -search -O2 -m1000000 ownership_succession.pml                 (prints "errors: 0")
// Refute:  spin -DNO_SUCCESSOR -search -O2 -m1000000 ownership_succession.pml  (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_REGISTRATION      the shard learns of a guest only at its first write
//   NO_SUCCESSOR         a release frees the lock, although a guest is open
//   NO_CONTESTED_LOCK    a release frees the lock if several guests are open
//   NO_CANDIDATE_FENCE   a handover fences only the owner
//   NO_PERMANENT_FENCE   a handover removes the fences of its client's guests
//   NO_AMBIGUITY_CHECK   a handover selects one of several guests of its client
//   NO_OPEN_ORDER        a handover selects an idle guest that opened before its client's owner
//   NO_RECORD_CHECK      the resent release of a guest without a record cancels a handover
//
// Which guest gets the lock. Two hosts, each with one client, run two guests each. A guest's index
// is reused after its release, so starts, migrations and handovers are unbounded. One guest runs
// the virtual machine, and each other one is a duplicate, a migration's source or destination, or
// has been replaced. The shard cannot tell them apart. ownership.pml covers requests in transit.

#define GUEST_COUNT 4
#define NOBODY GUEST_COUNT
#define SELF _pid
#define BIT(guest) (1 << (guest))
#define HAS(set, guest) (((set) & BIT(guest)) != 0)
#define ADD(set, guest) set = set | BIT(guest)
#define REMOVE(set, guest) set = set & ~BIT(guest)
#define HAS_SEVERAL(set) (((set) & ((set) - 1)) != 0)
#define GET_FIRST(set) (HAS(set, 0) -> 0 : (HAS(set, 1) -> 1 : (HAS(set, 2) -> 2 : 3)))
#define OWN_CLIENT (SELF < 2 -> 3 : 12)
#define CANDIDATES (waiters | idle_guests)
#define IS_OWN_CLIENT_OWNER HAS(OWN_CLIENT, owner)

#ifdef NO_OPEN_ORDER
#define TARGETS (CANDIDATES & OWN_CLIENT)
#else
#define TARGETS (CANDIDATES & OWN_CLIENT & ~(IS_OWN_CLIENT_OWNER -> idle_guests & older : 0))
#endif

// The shard. Sets of guests are bit masks.
byte owner = 0;
byte designated;  // The guests of the client that a handover has designated.
byte waiters;
byte idle_guests;
byte older;  // They opened the volume before the other guest of their client.
byte fenced;
bool is_contested;

// The hosts.
byte unreleased = BIT(0);
byte running = BIT(0);
byte used = BIT(0);  // They have issued a write, or have run the virtual machine.
byte unanswered;
byte sources;        // The virtual machine has been migrated from them.

// History, for the assertions.
byte rightful = 0;  // It runs the virtual machine. With NOBODY, the next writer does.
byte replaced;      // They have been fenced, or were running at a handover to another guest.
byte reserved;      // Only these may write next, until one of them has closed.

inline set_owner(guest) {
  owner = guest;
  designated = 0;
  is_contested = false;
  REMOVE(waiters, owner);
  REMOVE(idle_guests, owner)
}

inline select_successor() {
  set_owner(NOBODY);
  if
#ifndef NO_SUCCESSOR
  :: CANDIDATES != 0 && !HAS_SEVERAL(CANDIDATES) -> set_owner(GET_FIRST(CANDIDATES))
#endif
#ifndef NO_CONTESTED_LOCK
  :: HAS_SEVERAL(CANDIDATES) -> is_contested = true
#endif
  :: else
  fi
}

inline record_write() {
  if
  :: HAS(fenced, SELF) -> REMOVE(unanswered, SELF)
  :: !HAS(fenced, SELF) && (owner == SELF || HAS(designated, SELF) ||
                            (owner == NOBODY && designated == 0 && !is_contested)) ->
       assert(!HAS(replaced, SELF) && (rightful == SELF || rightful == NOBODY));
       assert(reserved == 0 || HAS(reserved, SELF));
       reserved = 0;
       rightful = SELF;
       set_owner(SELF);
       fenced = fenced | waiters;
       replaced = replaced | waiters;
       waiters = 0;
       REMOVE(unanswered, SELF)
  :: else ->
       // The virtual machine waits only for a guest that can still close.
       assert(rightful != SELF || (unreleased & ~fenced) != BIT(SELF));
       REMOVE(idle_guests, SELF);
       ADD(waiters, SELF)
  fi
}

// The operator names this guest's client, and means `target`, or with NOBODY its next guest.
inline hand_over(target) {
  if
#ifndef NO_AMBIGUITY_CHECK
  :: HAS_SEVERAL(TARGETS)
#endif
  :: else ->
       rightful = target;
       reserved = (target == NOBODY && !IS_OWN_CLIENT_OWNER -> OWN_CLIENT : 0);
       replaced = unreleased & ~BIT(target);
#ifdef NO_PERMANENT_FENCE
       fenced = fenced & ~OWN_CLIENT;
#endif
       if
       :: TARGETS == 0 && IS_OWN_CLIENT_OWNER
       :: else ->
            fenced = fenced | (owner == NOBODY -> 0 : BIT(owner));
            if
            :: TARGETS != 0 -> owner = GET_FIRST(TARGETS); set_owner(owner)
            :: else -> set_owner(NOBODY); designated = OWN_CLIENT
            fi
       fi;
#ifndef NO_CANDIDATE_FENCE
       fenced = fenced | CANDIDATES;
       waiters = 0;
       idle_guests = 0
#endif
  fi
}

active [GUEST_COUNT] proctype run_guest() {
end:
  do
  // A process opens the volume.
  :: d_step {
       !HAS(unreleased, SELF) ->
       older = older | (unreleased & OWN_CLIENT);
       ADD(unreleased, SELF);
#ifndef NO_REGISTRATION
       ADD(idle_guests, SELF);
#endif
       ADD(running, SELF)
     }
  :: d_step { HAS(running & ~sources & ~unanswered, SELF) -> ADD(unanswered, SELF); ADD(used, SELF) }
  :: d_step { HAS(unanswered, SELF) -> record_write() }
  // A migration to this guest completes.
  :: d_step {
       HAS(running & ~used & ~replaced, SELF) && rightful != NOBODY && rightful != SELF &&
       !HAS(unanswered, rightful) ->
       ADD(sources, rightful);
       ADD(used, SELF);
       rightful = SELF
     }
  :: d_step {
       HAS(running, SELF) ->
       REMOVE(running, SELF);
       REMOVE(unanswered, SELF);
       REMOVE(sources, SELF);
       REMOVE(used, SELF);
       rightful = (rightful == SELF -> NOBODY : rightful)
     }
  // Its relay sends RELEASE.
  :: d_step {
       HAS(unreleased & ~running, SELF) ->
       REMOVE(unreleased, SELF);
       reserved = (HAS(reserved & ~fenced, SELF) -> 0 : reserved);
       older = older & ~OWN_CLIENT;
       REMOVE(replaced, SELF);
       REMOVE(waiters, SELF);
       REMOVE(idle_guests, SELF);
       if
       :: owner == SELF || is_contested || HAS(designated & ~fenced, SELF) -> select_successor()
       :: else
       fi;
       REMOVE(fenced, SELF)
     }
#ifdef NO_RECORD_CHECK
  // Its relay resends RELEASE.
  :: d_step { HAS(designated & ~unreleased, SELF) -> select_successor() }
#endif
  // A handover completes a migration, or selects a replacement that has started. Within one
  // client, the operator means the guest that opened the volume last, or one whose write waits.
  :: d_step {
       HAS(running & ~sources & ~replaced, SELF) && owner != SELF &&
       !(IS_OWN_CLIENT_OWNER && HAS(older & ~waiters, SELF)) -> hand_over(SELF)
     }
  // The destination is already the owner, and its client's other guest is at most an idle source.
  :: d_step {
       HAS(running & ~sources, SELF) && owner == SELF &&
       (CANDIDATES & OWN_CLIENT & ~(older & idle_guests)) == 0 -> hand_over(SELF)
     }
  // A handover precedes the start of a replacement.
  :: d_step { (unreleased & ~replaced & OWN_CLIENT) == 0 -> hand_over(NOBODY) }
  :: assert(!HAS(fenced, rightful))
  od
}
