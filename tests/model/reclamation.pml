// Verify:  spin -search -O2 reclamation.pml                        (prints "errors: 0")
// Refute:  spin -DNO_GARBAGE_CHECK -search -O2 reclamation.pml     (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_GARBAGE_CHECK    a commit may reference an object below the watermark
//   NO_SESSION_CHECK    a closed session may publish an edit
//   NO_WATERMARK        every unreferenced object counts as garbage
//   NO_REFERENCE_CHECK  every object past its watermark counts as garbage
//   NO_EPOCH_CHECK      a fenced gateway may commit
//   NO_VERSION_CHECK    a repeated commit applies again
//   NO_LEASE_WAIT       a takeover does not wait for the previous holder's lease
//
// One shard, one volume, two gateways and a worker. Each step of the shard is one log entry.
// Requests stay in the network forever, so they are delayed, reordered, repeated and lost. A storage
// node deletes an object at any time after a verdict, which also covers a lagging replica.

#define GATEWAY_COUNT 2
#define WORKER GATEWAY_COUNT
#define SESSION_COUNT (GATEWAY_COUNT + 1)
#define SEQUENCE_COUNT 2
#define OBJECT_COUNT (GATEWAY_COUNT * SEQUENCE_COUNT + 1)
#define SESSION_OF(object) ((object) / SEQUENCE_COUNT)
#define SEQUENCE_OF(object) ((object) % SEQUENCE_COUNT)
#define NONE 255

// The replicated state. The volume has one block, so it references at most one object.
bool is_closed[SESSION_COUNT];
byte watermark[SESSION_COUNT];
byte referenced_object = NONE;
byte version;
byte epoch;
byte holder = NONE;

// The gateways.
byte held_epoch[GATEWAY_COUNT];
byte known_version[GATEWAY_COUNT];
byte next_sequence[GATEWAY_COUNT];
bool has_lease[GATEWAY_COUNT];

// The network and the storage nodes.
bool is_sent[OBJECT_COUNT];
byte base_version[OBJECT_COUNT];
bool has_garbage_verdict[OBJECT_COUNT];

// History, for the assertions.
bool was_applied[OBJECT_COUNT];

#define IS_BELOW_WATERMARK(object) (SEQUENCE_OF(object) < watermark[SESSION_OF(object)])
#define IS_SETTLED(object) (is_closed[SESSION_OF(object)] || IS_BELOW_WATERMARK(object))

#if defined(NO_WATERMARK)
#define IS_GARBAGE(object) (referenced_object != object)
#elif defined(NO_REFERENCE_CHECK)
#define IS_GARBAGE(object) IS_SETTLED(object)
#else
#define IS_GARBAGE(object) (referenced_object != object && IS_SETTLED(object))
#endif

#ifdef NO_GARBAGE_CHECK
#define PASSES_GARBAGE_CHECK(object) true
#else
#define PASSES_GARBAGE_CHECK(object) !IS_BELOW_WATERMARK(object)
#endif

#ifdef NO_SESSION_CHECK
#define PASSES_SESSION_CHECK(object) true
#else
#define PASSES_SESSION_CHECK(object) !is_closed[SESSION_OF(object)]
#endif

#ifdef NO_EPOCH_CHECK
#define PASSES_EPOCH_CHECK(object) true
#else
#define PASSES_EPOCH_CHECK(object) (held_epoch[SESSION_OF(object)] == epoch)
#endif

#ifdef NO_VERSION_CHECK
#define PASSES_VERSION_CHECK(object) true
#else
#define PASSES_VERSION_CHECK(object) (base_version[object] == version)
#endif

#ifdef NO_LEASE_WAIT
#define IS_DRAINED(gateway) true
#else
#define IS_DRAINED(gateway) !has_lease[gateway]
#endif

active [GATEWAY_COUNT] proctype run_gateway() {
end:
  do
  // Revokes the other gateway's lease.
  :: d_step { held_epoch[_pid] == 0 && holder != NONE -> holder = NONE; epoch++ }
  // Opens the attachment.
  :: d_step {
       held_epoch[_pid] == 0 && holder == NONE && !is_closed[_pid] && IS_DRAINED(1 - _pid) ->
       epoch++;
       holder = _pid;
       held_epoch[_pid] = epoch;
       known_version[_pid] = version;
       has_lease[_pid] = true
     }
  // Stores an object and sends its commit.
  :: d_step {
       held_epoch[_pid] != 0 && next_sequence[_pid] < SEQUENCE_COUNT ->
       is_sent[_pid * SEQUENCE_COUNT + next_sequence[_pid]] = true;
       base_version[_pid * SEQUENCE_COUNT + next_sequence[_pid]] = known_version[_pid];
       known_version[_pid]++;
       next_sequence[_pid]++
     }
  // Abandons an object, even while its commit is in the network.
  :: d_step { watermark[_pid] < next_sequence[_pid] -> watermark[_pid]++ }
  // The lease expires.
  :: d_step { has_lease[_pid] -> has_lease[_pid] = false }
  // The shard closes the silent session.
  :: d_step { !has_lease[_pid] && !is_closed[_pid] -> is_closed[_pid] = true }
  // Serves a read from its own copy of the map, which no other gateway may have extended.
  :: d_step { has_lease[_pid] -> assert(holder != 1 - _pid) }
  od
}

active proctype run_worker() {
  byte input_object;
end:
  do
  // Copies the block into a new object, and sends the edit.
  :: d_step {
       referenced_object != NONE && !is_sent[OBJECT_COUNT - 1] ->
       input_object = referenced_object;
       is_sent[OBJECT_COUNT - 1] = true
     }
  :: d_step { is_sent[OBJECT_COUNT - 1] && watermark[WORKER] == 0 -> watermark[WORKER]++ }
  :: d_step { !is_closed[WORKER] -> is_closed[WORKER] = true }
  // The shard applies the edit.
  :: d_step {
       is_sent[OBJECT_COUNT - 1] && referenced_object == input_object &&
       PASSES_SESSION_CHECK(OBJECT_COUNT - 1) && PASSES_GARBAGE_CHECK(OBJECT_COUNT - 1) ->
       referenced_object = OBJECT_COUNT - 1
     }
  od
}

// The shard's steps for one object.
active [OBJECT_COUNT] proctype run_shard() {
  byte object = _pid - SESSION_COUNT;
end:
  do
  // Applies its commit.
  :: d_step {
       SESSION_OF(object) != WORKER && is_sent[object] && PASSES_SESSION_CHECK(object) &&
       PASSES_EPOCH_CHECK(object) && PASSES_VERSION_CHECK(object) && PASSES_GARBAGE_CHECK(object) ->
       assert(holder == SESSION_OF(object));
       assert(!was_applied[object]);
       was_applied[object] = true;
       referenced_object = object;
       version++
     }
  // Answers a storage node.
  :: d_step {
       is_sent[object] && !has_garbage_verdict[object] && IS_GARBAGE(object) ->
       has_garbage_verdict[object] = true
     }
  // A verdict stays true, and a deleted object is never referenced.
  :: d_step {
       has_garbage_verdict[object] -> assert(IS_GARBAGE(object) && referenced_object != object)
     }
  od
}
