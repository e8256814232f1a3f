// Verify:  spin -search -O2 -m1000000 ownership.pml                    (prints "errors: 0")
// Refute:  spin -DNO_WAITER_FENCE -search -O2 -m1000000 ownership.pml  (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_WAITER_FENCE            the owner's write does not fence the waiters
//   NO_DURABLE_WAITERS         a gateway's restart forgets the waiters
//   NO_DURABLE_OWNER           a gateway's restart frees the lock
//   NO_EXPLICIT_RELEASE        a silent owner loses the lock
//   NO_EPOCH_CHECK             a commit succeeds under a lease that an operator has ended
//   NO_CONNECTION_REPLACEMENT  a newer connection's request does not end the older one's writes
//   NO_REPLACEMENT_IF_FENCED   the same, only for a request that is refused
//   NO_RELEASE_FENCE           a release does not end the writes of the instance's connections
//   NO_OWNER_RECONNECTION      a new waiter does not close the connections of a relay that owns
//   NO_LIVENESS_CHECK          a dead guest's delayed write is accepted after a later write
//   NO_HANGUP_CHECK            a guest takes a contested lock if a direct waiter has no connection
//
// Two guests with relays and one direct client write one block through one gateway. Each instance
// has its own client, and at most one unanswered request. A copy of a request may stay in transit
// on its newest connection and on an older one, also after the guest has exited. A transition of
// the lock, with the commit of its write, is one atomic step of the shard. No step depends on a
// time, and no counter bounds the writes, reconnections, restarts or handovers.
// The cluster starts with format version 4, and its upgrade can be finalized at any step.
// ownership_succession.pml adds idle guests, duplicates and guests that share a client.

#define INSTANCE_COUNT 3
#define NOBODY INSTANCE_COUNT
#define SELF _pid
#define NEXT(distance) ((SELF + distance) % INSTANCE_COUNT)
#define IS_DIRECT(instance) (instance == 2)
#define GUESTS 3
#define BIT(element) (1 << (element))
#define HAS(set, element) (((set) & BIT(element)) != 0)
#define ADD(set, element) set = set | BIT(element)
#define REMOVE(set, element) set = set & ~BIT(element)

// Instances and connections are numbered, and sets of them are bit masks.
#define NEWEST(instance) (instance)
#define OLDER(instance) (instance + INSTANCE_COUNT)
#define CONNECTIONS(instance) (BIT(NEWEST(instance)) | BIT(OLDER(instance)))

// The shard.
byte owner = NOBODY;
byte waiters;
byte fenced;
byte revoked;
bool is_contested;
bool has_registry;  // Format version 5 is active.

// The connections with a request in transit or waiting, and subsets of them.
byte requests;
byte acquisitions;  // The request is an ACQUIRE.
byte outdated;      // The gateway has admitted a write since the request was sent.

// The guests.
byte running = BIT(INSTANCE_COUNT) - 1;
byte acquired;    // Their ACQUIRE has succeeded.
byte unanswered;  // They wait for a reply.

// History of the instances, for the assertions.
byte last_writer = NOBODY;  // Until it exits, or an operator's command ends its ownership.
byte waiting;               // They have begun to wait, and have not written since.
byte overtaken;             // Another instance has written since they began to wait.
byte contending;            // Their request has overlapped with that of another active instance.
byte released;              // Their relay has sent RELEASE.
byte deposed;               // An operator's command has ended their ownership.

// History of the requests.
byte abandoned;   // It has been answered on another connection, or its guest has exited.
byte superseded;  // A write has been applied since it was abandoned.

// A guest that has exited counts until its ACQUIRE or its direct write has arrived.
#define IS_ACTIVE(instance) \
  (HAS(unanswered, instance) || \
   ((IS_DIRECT(instance) -> requests : acquisitions) & CONNECTIONS(instance)) != 0)
#define GET_CONTENDERS(other) (IS_ACTIVE(other) -> BIT(SELF) | BIT(other) : 0)
#define IS_AWAITED(connection) (connection == NEWEST(SELF) && HAS(running, SELF))

#ifdef NO_HANGUP_CHECK
#define HAS_DIRECT_WAITER_CLOSED true
#else
// The gateway may have seen the close of a direct waiter that has exited.
#define HAS_DIRECT_WAITER_CLOSED (!HAS(waiters & running, 2))
#endif

// It is the only guest, and the direct waiter has closed its connection.
#define MAY_TAKE_CONTESTED_LOCK \
  ((waiters & GUESTS) == BIT(SELF) && (requests & CONNECTIONS(2)) == 0 && HAS_DIRECT_WAITER_CLOSED)

#ifdef NO_LIVENESS_CHECK
#define FAILS_LIVENESS_CHECK(connection) false
#else
// A proxy may acknowledge the check for the older connection of a guest that is running.
#define FAILS_LIVENESS_CHECK(connection) (HAS(outdated, connection) && !HAS(running, SELF))
#endif

#define DROP_REQUESTS(connections) \
  requests = requests & ~(connections); \
  acquisitions = acquisitions & requests; \
  outdated = outdated & requests; \
  abandoned = abandoned & requests; \
  superseded = superseded & requests

inline send_request() {
  ADD(requests, NEWEST(SELF));
  acquisitions = acquisitions | (IS_DIRECT(SELF) || HAS(acquired, SELF) -> 0 : BIT(NEWEST(SELF)))
}

inline abandon_requests() {
  REMOVE(unanswered, SELF);
  abandoned = abandoned | (requests & ~acquisitions & CONNECTIONS(SELF))
}

inline send_reply(connection) {
  DROP_REQUESTS(BIT(connection));
  if
  :: IS_AWAITED(connection) -> abandon_requests()
  :: else
  fi
}

inline apply_write(connection) {
  assert(!HAS(superseded, connection) && !HAS(overtaken, SELF));  // It replaces no later write.
  assert(last_writer == NOBODY || last_writer == SELF);           // Only one guest writes.
  assert(!HAS(deposed, SELF));
  last_writer = (HAS(running, SELF) -> SELF : NOBODY);
  REMOVE(waiting, SELF);
  REMOVE(contending, SELF);
  overtaken = waiting;
  outdated = requests;
  superseded = superseded | (abandoned & ~CONNECTIONS(SELF));
  send_reply(connection);
  superseded = superseded | (IS_AWAITED(connection) -> abandoned : 0)
}

inline replace_older_connection(connection) {
#ifdef NO_CONNECTION_REPLACEMENT
  skip
#else
  DROP_REQUESTS((connection == NEWEST(SELF) -> BIT(OLDER(SELF)) : 0))
#endif
}

inline add_waiter() {
#ifndef NO_OWNER_RECONNECTION
  DROP_REQUESTS((HAS(waiters, SELF) || owner == NOBODY || IS_DIRECT(owner) -> 0 : CONNECTIONS(owner)));
#endif
  ADD(waiters, SELF);
  ADD(waiting, SELF)
}

inline accept_request(connection) {
  assert(!is_contested || (waiters & running & ~BIT(SELF)) == 0);  // No other guest still runs.
  owner = SELF;
  is_contested = false;
  REMOVE(waiters, SELF);
  if
  :: HAS(acquisitions, connection) ->
       acquired = acquired | (IS_AWAITED(connection) -> BIT(SELF) : 0);
       send_reply(connection)
  :: else ->
#ifndef NO_WAITER_FENCE
       fenced = fenced | waiters;
       waiters = 0;
#endif
       apply_write(connection)
  fi
}

// OwnershipLock::record_write(). A request that waits stays in `requests`.
inline evaluate_request(connection) {
  if
  :: HAS(fenced | revoked, SELF) ->
       // Nothing that another client does fails the owner, or a migration's only destination.
       assert(!IS_AWAITED(connection) || (last_writer != SELF && HAS(deposed | contending, SELF)));
#ifndef NO_REPLACEMENT_IF_FENCED
       replace_older_connection(connection);
#endif
       send_reply(connection)
  :: else ->
       assert(!HAS(released, SELF));  // Nothing would remove its record again.
       if
       :: (owner != NOBODY && owner != SELF) || (is_contested && !MAY_TAKE_CONTESTED_LOCK) ->
            if
            :: !HAS(outdated, connection) -> replace_older_connection(connection)
            :: else
            fi;
            add_waiter()
       :: else ->
            if
            :: FAILS_LIVENESS_CHECK(connection) -> DROP_REQUESTS(BIT(connection))
            :: else -> replace_older_connection(connection); accept_request(connection)
            fi
       fi
  fi
}

inline release_instance() {
  REMOVE(waiters, SELF);
  if
  :: !has_registry -> owner = (owner == SELF -> NOBODY : owner)
  :: has_registry && (owner == SELF || is_contested) ->  // Ownership::select_successor().
       owner = (waiters == BIT(0) -> 0 : (waiters == BIT(1) -> 1 : NOBODY));
       REMOVE(waiters, owner);
       is_contested = (waiters & GUESTS) != 0
  :: else
  fi;
  fenced = fenced & ~(IS_DIRECT(SELF) -> 0 : BIT(SELF))
}

inline end_guest() {
  REMOVE(running, SELF);
  REMOVE(acquired, SELF);
  abandon_requests();
  last_writer = (last_writer == SELF -> NOBODY : last_writer)
}

inline depose_instance(instance) {
  ADD(deposed, instance);
  last_writer = (last_writer == instance -> NOBODY : last_writer)
}

// Merges the states that differ only in the history of an instance that can send nothing more.
inline clear_history() {
  REMOVE(waiting, SELF);
  REMOVE(overtaken, SELF);
  REMOVE(contending, SELF);
  REMOVE(deposed, SELF)
}

active [INSTANCE_COUNT] proctype run_instance() {
end:
  do
  // The guest issues a write.
  :: d_step {
       HAS(running & ~unanswered, SELF) ->
       ADD(unanswered, SELF);
       contending = contending | GET_CONTENDERS(NEXT(1)) | GET_CONTENDERS(NEXT(2));
       send_request()
     }
  // It replaces its connection, on which the request may still be in transit, and resends.
  :: d_step {
       HAS(unanswered, SELF) ->
       if
       :: HAS(requests, NEWEST(SELF)) ->
            DROP_REQUESTS(BIT(OLDER(SELF)));
            ADD(requests, OLDER(SELF));
            acquisitions = acquisitions | (acquisitions & BIT(SELF)) << INSTANCE_COUNT;
            outdated = outdated | (outdated & BIT(SELF)) << INSTANCE_COUNT;
            DROP_REQUESTS(BIT(NEWEST(SELF)))
       :: else
       fi;
       send_request()
     }
  :: d_step { HAS(running, SELF) -> end_guest() }
  // A direct client sends DISC on its last connection.
  :: d_step {
       IS_DIRECT(SELF) && HAS(running & ~unanswered, SELF) && (requests & CONNECTIONS(SELF)) == 0 ->
       end_guest();
       release_instance();
       clear_history()
     }
  // A relay sends RELEASE.
  :: d_step {
       !IS_DIRECT(SELF) && !HAS(running, SELF) ->
#ifndef NO_RELEASE_FENCE
       DROP_REQUESTS(CONNECTIONS(SELF));
#endif
       ADD(released, SELF);
       release_instance();
       clear_history()
     }
#ifdef NO_EXPLICIT_RELEASE
  :: d_step { owner == SELF -> release_instance() }
#endif
  // A request arrives, or is evaluated again.
  :: d_step { HAS(requests, NEWEST(SELF)) -> evaluate_request(NEWEST(SELF)) }
  :: d_step { HAS(requests, OLDER(SELF)) -> evaluate_request(OLDER(SELF)) }
#ifdef NO_EPOCH_CHECK
  // The gateway's copy of the lock is stale, and the owner's write needs no transition.
  :: d_step { HAS(deposed & requests & ~acquisitions, SELF) -> apply_write(NEWEST(SELF)) }
#endif
  // The operator hands the lock over to this instance. Only format version 4 unfences a guest, and
  // keeps the other waiters.
  :: d_step {
       HAS(running & ~revoked & ~(has_registry -> fenced & GUESTS : 0), SELF) && owner != SELF ->
       if
       :: owner != NOBODY -> ADD(fenced, owner); depose_instance(owner)
       :: else
       fi;
       owner = SELF;
       is_contested = false;
       fenced = (fenced | (has_registry -> waiters : 0)) & ~BIT(SELF);
       clear_history();
       contending = contending | waiters |
                    (HAS(unanswered, SELF) -> GET_CONTENDERS(NEXT(1)) | GET_CONTENDERS(NEXT(2)) : 0);
       waiters = (has_registry -> 0 : waiters & ~BIT(SELF))
     }
  // The operator finalizes the upgrade.
  :: d_step { SELF == 0 && !has_registry -> has_registry = true }
  // The operator revokes one client.
  :: d_step {
       SELF != 1 && revoked == 0 ->
       ADD(revoked, SELF);
       release_instance();
       REMOVE(fenced, SELF);
       clear_history();
       depose_instance(SELF)
     }
  // The gateway restarts.
  :: d_step {
       SELF == 0 ->
#ifdef NO_DURABLE_WAITERS
       waiters = 0;
#endif
#ifdef NO_DURABLE_OWNER
       owner = NOBODY;
#endif
       DROP_REQUESTS(requests)
     }
  od
}
