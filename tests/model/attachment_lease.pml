// Verify:  spin -search -O2 attachment_lease.pml                     (prints "errors: 0")
// Refute:  spin -DNO_LAST_EPOCH -search -O2 attachment_lease.pml     (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_LAST_EPOCH        the leader proposes an open whose last_epoch is not current
//   NO_TOKEN_CHECK       a resume succeeds after a lease of another holder
//   NO_RELEASE_WAIT      a gateway opens while one of its releases is unanswered
//   NO_OPEN_WAIT         a gateway releases a listed lease while its open is unanswered
//   NO_REVOCATION_CHECK  a gateway ignores a revocation that has overtaken the response to its open
//
// Two gateways compete for one attachment. Each open and release that has been sent may arrive at
// any later time, any number of times, and a call ends with the response to any of its copies. A
// response may be arbitrarily late. A late copy of a renewal only postpones an expiry, which may
// take arbitrarily long here. Epochs count leases, and sets of epochs are bit masks.

#define MAX_EPOCH 3
#define BIT(epoch) (1 << (epoch))
#define OPEN_BIT(is_resume, last_epoch) BIT((is_resume) * (MAX_EPOCH + 1) + (last_epoch))
#define SELF _pid
#define OTHER (1 - _pid)
#define HOLDS(lease) (is_held && holder == SELF && epoch == (lease))

#ifdef NO_LAST_EPOCH
#define CHECKS_LAST_EPOCH false
#else
#define CHECKS_LAST_EPOCH true
#endif

#ifdef NO_TOKEN_CHECK
#define MAY_RESUME true
#else
#define MAY_RESUME (holder == SELF)
#endif

#ifdef NO_RELEASE_WAIT
#define MAY_OPEN true
#else
#define MAY_OPEN (unanswered_releases == 0)
#endif

#ifdef NO_OPEN_WAIT
#define MAY_RELEASE true
#else
#define MAY_RELEASE (open_state == IDLE)
#endif

#ifdef NO_REVOCATION_CHECK
#define IS_REVOKED(lease) false
#else
#define IS_REVOKED(lease) ((known_revocations & BIT(lease)) != 0)
#endif

mtype = { IDLE, SENT, GRANTED, BUSY, FENCED };

// The shard.
byte epoch;
byte holder = 2;  // The gateway whose token the newest lease has.
bool is_held;
byte revoked_leases[2];
byte draining_leases[2];

// History, for the assertions.
bool has_served[2];
bool is_replaced[2];  // The other gateway has written since this one first served.

inline release_leases(leases) {
  unanswered_releases = unanswered_releases | (leases)
}

inline respond_to_open(is_resume, last_epoch, is_answered, result) {
  if
  :: is_answered && open_state == SENT && is_resume == has_served[SELF] &&
     last_epoch == known_epoch ->
     open_state = result;
     response_epoch = epoch
  :: else
  fi
}

inline deliver_open(is_resume, last_epoch, is_answered) {
  d_step {
    sent_opens & OPEN_BIT(is_resume, last_epoch) ->
    if
    :: HOLDS(epoch) -> respond_to_open(is_resume, last_epoch, is_answered, GRANTED)
    :: CHECKS_LAST_EPOCH && last_epoch != epoch ->
       respond_to_open(is_resume, last_epoch, is_answered, BUSY)
    :: is_resume && !MAY_RESUME -> respond_to_open(is_resume, last_epoch, is_answered, FENCED)
    :: is_held ->
       is_held = false;
       revoked_leases[OTHER] = revoked_leases[OTHER] | BIT(epoch);
       draining_leases[OTHER] = BIT(epoch);
       respond_to_open(is_resume, last_epoch, is_answered, BUSY)
    :: draining_leases[0] != 0 || draining_leases[1] != 0 || epoch == MAX_EPOCH ->
       respond_to_open(is_resume, last_epoch, is_answered, BUSY)
    :: else ->
       epoch++;
       holder = SELF;
       is_held = true;
       respond_to_open(is_resume, last_epoch, is_answered, GRANTED)
    fi
  }
}

inline deliver_any_open(last_epoch) {
  if
  :: deliver_open(false, last_epoch, false)
  :: deliver_open(false, last_epoch, true)
  :: deliver_open(true, last_epoch, false)
  :: deliver_open(true, last_epoch, true)
  fi
}

// Further copies have no effect, because no epoch is reused. The response counts as immediate: a
// later one only delays the gateway's next open.
inline deliver_release(lease) {
  d_step {
    unanswered_releases & BIT(lease) ->
    is_held = is_held && !HOLDS(lease);
    revoked_leases[SELF] = revoked_leases[SELF] & ~BIT(lease);
    draining_leases[SELF] = draining_leases[SELF] & ~BIT(lease);
    unanswered_releases = unanswered_releases & ~BIT(lease)
  }
}

// A gateway, and the steps of the shard that concern it. Within a d_step, the first enabled
// alternative runs.
active [2] proctype run_gateway() {
  byte served_epoch;  // 0 between two leases.
  byte known_epoch;
  bool has_read_lease;
  byte known_revocations;
  bool has_failed;

  byte sent_opens;
  mtype open_state = IDLE;
  byte response_epoch;
  byte unanswered_releases;
  bool has_renewal_response;
  bool is_renewal_valid;
  byte listed_revocations;
  byte listed_destages;
end:
  do
  // Opens.
  :: d_step {
       !has_failed && served_epoch == 0 && open_state == IDLE && MAY_OPEN ->
       open_state = SENT;
       sent_opens = sent_opens | OPEN_BIT(has_served[SELF], known_epoch)
     }
  :: deliver_any_open(0)
  :: deliver_any_open(1)
  :: deliver_any_open(2)
  :: deliver_any_open(3)
  :: d_step {
       open_state != IDLE && open_state != SENT ->
       has_failed = open_state == FENCED;
       if
       :: open_state == GRANTED && !has_failed && !IS_REVOKED(response_epoch) ->
          served_epoch = response_epoch;
          has_served[SELF] = true
       :: else
       fi;
       known_epoch = response_epoch;
       response_epoch = 0;
       open_state = IDLE
     }

  // Releases, as for a move to another thread.
  :: d_step { served_epoch != 0 -> release_leases(BIT(served_epoch)); served_epoch = 0 }
  :: deliver_release(1)
  :: deliver_release(2)
  :: deliver_release(3)

  // Renewals. One gateway with a read lease is enough, because the gateways are symmetric.
  :: d_step {
       SELF == 0 && !has_renewal_response ->
       has_renewal_response = true;
       is_renewal_valid = true;
       listed_revocations = revoked_leases[SELF];
       listed_destages = (HOLDS(epoch) -> BIT(epoch) : 0)
     }
  :: d_step {
       has_renewal_response ->
       known_revocations = listed_revocations;
       served_epoch = (known_revocations & BIT(served_epoch) -> 0 : served_epoch);
       if
       :: MAY_RELEASE -> release_leases((listed_revocations | listed_destages) & ~BIT(served_epoch))
       :: else
       fi;
       has_read_lease = is_renewal_valid;
       has_renewal_response = false;
       is_renewal_valid = false;
       listed_revocations = 0;
       listed_destages = 0
     }
  // A revoked lease expires after every read lease whose response does not list it.
  :: d_step {
       draining_leases[SELF] != 0 ->
       has_read_lease = has_read_lease && (known_revocations & draining_leases[SELF]) != 0;
       is_renewal_valid = is_renewal_valid && (listed_revocations & draining_leases[SELF]) != 0;
       draining_leases[SELF] = 0
     }

  // A read needs a lease that a forced attach would revoke, or wait for.
  :: d_step {
       served_epoch != 0 && has_read_lease ->
       assert(HOLDS(served_epoch) || draining_leases[SELF] == BIT(served_epoch));
       assert(!is_replaced[SELF])
     }
  // A commit.
  :: d_step {
       served_epoch != 0 && HOLDS(served_epoch) ->
       assert(!is_replaced[SELF]);
       is_replaced[OTHER] = has_served[OTHER]
     }
  od
}
