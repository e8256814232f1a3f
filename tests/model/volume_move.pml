// Verify:  spin -search -O2 volume_move.pml                         (prints "errors: 0")
// Refute:  spin -DNO_PIN -search -O2 volume_move.pml                (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_PIN             an export does not pin the version that the destination inherits
//   NO_EPOCH_CHECK     a delayed commit applies after the export
//   NO_DRAIN           the import does not wait for the end of the source's lease
//   NO_EXPORT_ORDER    a late export applies to a volume that has returned
//   NO_IMPORT_ORDER    a late import applies again
//   NO_WITNESS_WAIT    the import does not wait for the witnesses of the export
//   NO_PIN_RENAME      a recovered map keeps a pin that a move has transferred
//
// One volume of one block moves from shard 0 to shard 1, and back. Each step of a shard is one log
// entry. Requests stay in the network forever, so they are delayed, reordered, repeated and lost.
//
// Fragments never change their shard, so reclamation.pml still covers them, with the jobs and the
// sweeps of that shard. This model shows the rest: a map stays while any volume inherits from it.
// Map N is the one that the volume has after N moves, in shard N % 2.

#define MAP_COUNT 3
#define NONE 255
#define SHARD_OF(map) ((map) % 2)
#define RENAMED_PIN MAP_COUNT

// The replicated state of both shards. Pin N is the one that move N + 1 creates.
bool exists[MAP_COUNT];
bool is_writable[MAP_COUNT];  // Whether a volume shows the map.
byte value[MAP_COUNT];        // 0 if the map has no entry.
byte parent[MAP_COUNT];
byte pin_of[MAP_COUNT];
byte pinned_map[MAP_COUNT + 1];
bool is_unpin_pending[MAP_COUNT + 1];
byte last_operation[2];  // Of the volume in each shard.
byte last_import[2];

// The exports, by operation.
bool is_exported[MAP_COUNT];
bool is_witnessed[MAP_COUNT];
bool is_confirmed[MAP_COUNT];
bool is_import_sent[MAP_COUNT];
byte exported_parent[MAP_COUNT];
byte exported_pin[MAP_COUNT];
byte exported_value[MAP_COUNT];  // By map: what its pinned version shows.

byte operation;  // The cluster group's newest.
bool is_recovered;

// The gateways.
bool has_lease[MAP_COUNT];
bool is_commit_sent[MAP_COUNT];
byte acknowledged_value;

inline read_block(first_map, result) {
  result = first_map;
  do
  :: value[result] == 0 && parent[result] != NONE ->
     result = parent[result];
     assert(exists[result])
  :: else -> break
  od;
  result = (result == first_map -> value[result] : exported_value[result])
}

inline export_map(map, number) {
  is_writable[map] = false;
  is_exported[number] = true;
  last_operation[SHARD_OF(map)] = number;
  if
  :: value[map] == 0 && parent[map] != NONE ->  // The destination takes over the pin.
     exported_parent[number] = parent[map];
     exported_pin[number] = pin_of[map];
     parent[map] = NONE
  :: else ->
     exported_parent[number] = map;
     exported_pin[number] = map;
     exported_value[map] = value[map];
#ifndef NO_PIN
     pinned_map[map] = map
#endif
  fi
}

#define IS_PINNED(map) \
  (pinned_map[0] == map || pinned_map[1] == map || pinned_map[RENAMED_PIN] == map)

#ifdef NO_EPOCH_CHECK
#define PASSES_EPOCH_CHECK(map) exists[map]
#else
#define PASSES_EPOCH_CHECK(map) is_writable[map]
#endif

#ifdef NO_DRAIN
#define IS_DRAINED(map) true
#else
#define IS_DRAINED(map) !has_lease[map]
#endif

#ifdef NO_WITNESS_WAIT
#define MAY_SEND(number) true
#else
#define MAY_SEND(number) is_witnessed[number]
#endif

#ifdef NO_EXPORT_ORDER
#define IS_NEW_EXPORT(shard, number) true
#else
#define IS_NEW_EXPORT(shard, number) (last_operation[shard] < number)
#endif

#ifdef NO_IMPORT_ORDER
#define IS_NEW_IMPORT(number) !is_writable[number]
#else
#define IS_NEW_IMPORT(number) (last_import[SHARD_OF(number)] < number)
#endif

proctype run_map(byte map) {
  byte result;
end:
  do
  // A gateway opens the volume, its lease ends, and it sends a commit.
  :: d_step { is_writable[map] && !is_recovered && !has_lease[map] -> has_lease[map] = true }
  :: d_step { has_lease[map] -> has_lease[map] = false }
  :: d_step { has_lease[map] && !is_commit_sent[map] -> is_commit_sent[map] = true }
  :: d_step {
       is_commit_sent[map] && value[map] == 0 && PASSES_EPOCH_CHECK(map) && !is_recovered ->
       value[map] = map + 1;
       acknowledged_value = map + 1
     }
  // Only one shard serves the volume, with all acknowledged writes.
  :: d_step {
       has_lease[map] && !is_recovered ->
       assert(map == 0 || !has_lease[map - 1]);
       assert(!is_writable[map] || map == 0 || !is_writable[map - 1])
     }
  :: d_step {
       is_writable[map] ->
       read_block(map, result);
       assert(is_recovered || result == acknowledged_value);
       result = 0
     }
  // A worker flattens the map.
  :: d_step {
       exists[map] && parent[map] != NONE && (is_writable[map] || IS_PINNED(map)) ->
       read_block(map, result);
       value[map] = result;
       exported_value[map] = result;
       result = 0;
       is_unpin_pending[pin_of[map]] = true;
       parent[map] = NONE
     }
  // The shard drops the unused map, after which its fragments are garbage.
  :: d_step {
       exists[map] && !is_writable[map] && !IS_PINNED(map) ->
       exists[map] = false;
       if
       :: parent[map] != NONE -> is_unpin_pending[pin_of[map]] = true; parent[map] = NONE
       :: else
       fi
     }
  od
}

proctype run_move(byte number) {
end:
  do
  :: d_step { operation == number - 1 && (number == 1 || is_confirmed[1]) -> operation = number }
  :: d_step {
       operation >= number && is_writable[number - 1] && !is_recovered &&
       IS_NEW_EXPORT(SHARD_OF(number - 1), number) ->
       export_map(number - 1, number)
     }
  // A late copy of the first export finds the volume in shard 0 again.
  :: d_step {
       number == 1 && is_writable[2] && IS_NEW_EXPORT(0, 1) -> export_map(2, 1)
     }
  // The volume is in a shard, or on its way to one.
  :: d_step { is_confirmed[2] -> assert(is_writable[2]) }
  :: d_step { is_exported[number] && !is_witnessed[number] -> is_witnessed[number] = true }
  // All replicas of the source restart on disks that lack the export, and no witness notices.
  :: d_step {
       number == 1 && is_exported[1] && !is_witnessed[1] ->
       is_exported[1] = false;
       is_writable[0] = true;
       exists[0] = true;
       pinned_map[0] = NONE;
       last_operation[0] = 0
     }
  :: d_step {
       is_exported[number] && !is_import_sent[number] && IS_DRAINED(number - 1) &&
       MAY_SEND(number) ->
       is_import_sent[number] = true
     }
  :: d_step {
       is_import_sent[number] && IS_NEW_IMPORT(number) && !is_recovered ->
       exists[number] = true;
       is_writable[number] = true;
       value[number] = 0;
       parent[number] = exported_parent[number];
       pin_of[number] = exported_pin[number];
       last_import[SHARD_OF(number)] = number;
       last_operation[SHARD_OF(number)] = number
     }
  :: d_step {
       last_import[SHARD_OF(number)] == number && !is_confirmed[number] ->
       is_confirmed[number] = true
     }
  od
}

// Shard 1 returns to its state after the import, and so has an older copy of the volume.
proctype run_recovery() {
end:
  d_step {
    is_confirmed[2] && exported_parent[2] == 0 && parent[2] == 0 ->
    is_recovered = true;
    exists[1] = true;
    is_writable[1] = true;
    parent[1] = 0;
#ifdef NO_PIN_RENAME
    pin_of[1] = 0
#else
    pin_of[1] = RENAMED_PIN;
    pinned_map[RENAMED_PIN] = 0
#endif
  };
end_deletion:
  is_writable[1] = false  // The operator deletes that copy.
}

proctype run_unpin(byte pin) {
end:
  do
  :: d_step { is_unpin_pending[pin] && pinned_map[pin] != NONE -> pinned_map[pin] = NONE }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. MAP_COUNT - 1) {
      parent[index] = NONE;
      pinned_map[index] = NONE
    }
    pinned_map[RENAMED_PIN] = NONE;
    exists[0] = true;
    is_writable[0] = true;
    run run_map(0);
    run run_map(1);
    run run_map(2);
    run run_move(1);
    run run_move(2);
    run run_recovery();
    run run_unpin(0);
    run run_unpin(1);
    run run_unpin(RENAMED_PIN)
  }
}
