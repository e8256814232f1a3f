// Verify:  spin -search -O2 keyed_move.pml                         (prints "errors: 0")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_REQUEST_SHARD      an attempt starts at the volume's present shard
//   NO_SHARD_HISTORY      an attempt starts at the previous shard after any number of moves
//   NO_RECORDED_REDIRECT  a recorded refusal names the shard that has the volume now
//   NO_REPETITION_CHECK   the first attempt replaces the key's prefix although another has begun
//
// Three attempts of one change with an idempotency key, as in src/management/targets.h, while the
// volume moves between three shards. The key is recorded in the initial state. An attempt numbers
// its requests for each shard, and a shard records the result for each number.

#define SHARD_COUNT 3
#define MAX_MOVE_COUNT 3
#define NONE 255
#define APPLIED 254
#define RESULT(shard) results[(shard) * (MAX_MOVE_COUNT + 1) + request_counts[shard]]

byte location, move_count, apply_count;
byte previous_shards[MAX_MOVE_COUNT];  // Before each move.
byte key_move_count;  // `move_count` at the request index of the key's prefix.
bool is_repeated;
byte destinations[SHARD_COUNT];                             // Of each shard's last export.
byte results[SHARD_COUNT * (MAX_MOVE_COUNT + 1)] = NONE;  // APPLIED, or the shard of a redirect.

active proctype move_volume() {
  byte offset;
end_moves:
  do
  :: atomic {
      move_count < MAX_MOVE_COUNT;
      if :: offset = 1 :: offset = 2 fi;
      previous_shards[move_count] = location;
      location = (location + offset) % SHARD_COUNT;
      destinations[previous_shards[move_count]] = location;
      destinations[location] = location;
      move_count++;
      offset = 0
    }
  od
}

active [3] proctype run_attempt() {
  byte shard, result, request_counts[SHARD_COUNT], start_move_count;
  bool is_only_attempt;
record_attempt:
  atomic {
    is_repeated = is_repeated || _pid != 1;
    is_only_attempt = !is_repeated;
    start_move_count = key_move_count
  }
  atomic {
#ifdef NO_REQUEST_SHARD
    shard = location
#else
    if
    :: move_count == start_move_count -> shard = location
#ifdef NO_SHARD_HISTORY
    :: else -> shard = previous_shards[move_count - 1]
#else
    :: move_count > start_move_count -> shard = previous_shards[start_move_count]
    // The directory drops the shard if the key was recorded after the second move.
    :: move_count > start_move_count + 1 -> goto expired
#endif
    fi
#endif
  }
  do
  :: atomic {
      if
      :: RESULT(shard) == NONE && shard == location -> RESULT(shard) = APPLIED; apply_count++
      :: RESULT(shard) == NONE && shard != location -> RESULT(shard) = destinations[shard]
      :: else
      fi;
      assert(apply_count <= 1);
      result = RESULT(shard);
      if :: result == APPLIED -> goto end_attempt :: else fi;
      request_counts[shard]++;
#ifdef NO_RECORDED_REDIRECT
      shard = destinations[shard]
#else
      shard = result
#endif
    }
  od;
expired:
  if :: is_only_attempt -> start_move_count = move_count :: else -> goto end_attempt fi;
  atomic {
    if
#ifdef NO_REPETITION_CHECK
    :: true ->
#else
    :: !is_repeated ->
#endif
      key_move_count = start_move_count;
      for (shard : 0 .. SHARD_COUNT * (MAX_MOVE_COUNT + 1) - 1) { results[shard] = NONE }
    :: else
    fi
  }
  goto record_attempt;
end_attempt:
  skip
}
