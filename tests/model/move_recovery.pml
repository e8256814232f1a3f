// Verify:  spin -search -O2 move_recovery.pml                       (prints "errors: 0")
// Refute:  spin -DNO_RENUMBERING -search -O2 move_recovery.pml      (prints "errors: 1")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_RENUMBERING         the older copies keep the volume's identifier
//   NO_SUPERSEDED_EXPORT   the return of a volume deletes the record of its export
//   NO_ARRIVAL_CHECK       a delayed renumbering applies to a later copy
//   NO_REDIRECTS           a recovered shard does not get its redirect again
//
// An attached volume starts in shard 0, and makes up to 3 moves between 3 shards, each after a write.
// A backup is taken at any time, and any shards return to it. The reconciliation then may restart
// after each step, and its renumberings stay in the network. volume_move.pml covers the moves.
//
// Copy N is the volume as of move N. A renumbered copy has its own identifier, so it is only counted.

#define SHARD_COUNT 3
#define MOVE_COUNT 3
#define NONE 255

typedef Shard {
  bool has_volume;     // Under the original identifier.
  byte operation;      // Both of the move record.
  byte destination;
  bool has_export;
  bool has_redirect;
  byte superseded      // Bit N: the export of move N.
}

Shard shards[SHARD_COUNT];
Shard backup[SHARD_COUNT];
byte destination_of[MOVE_COUNT + 1];
byte attached_shard;       // NONE once the attachment has ended.
byte required_copies;      // Bit N: a shard had copy N, or an export that its destination lacked.
byte renumbered_copies;
byte sent_renumberings[SHARD_COUNT];  // Bit N: for the present volume with move operation N.
bool is_fenced[SHARD_COUNT];

#define BIT(number) (1 << (number))
#define LACKS_IMPORT(number) (shards[destination_of[number]].operation < number)
#define HAS_LOST_EXPORT(shard) (shards[shard].has_export && LACKS_IMPORT(shards[shard].operation))
#define HAS_COPY(shard) (shards[shard].has_volume || HAS_LOST_EXPORT(shard))

inline copy_shard(to, from) {
  to.has_volume = from.has_volume;
  to.operation = from.operation;
  to.destination = from.destination;
  to.has_export = from.has_export;
  to.has_redirect = from.has_redirect;
  to.superseded = from.superseded
}

inline record_location(shard, number, target) {
#ifndef NO_SUPERSEDED_EXPORT
  shards[shard].superseded =
    shards[shard].superseded | (shards[shard].has_export -> BIT(shards[shard].operation) : 0);
#endif
  shards[shard].has_export = false;
  shards[shard].operation = number;
  shards[shard].destination = target
}

inline import_copy(shard, number) {
  if
  :: shards[shard].operation < number && !shards[shard].has_volume ->
     record_location(shard, number, shard);
     shards[shard].has_volume = true
  :: else
  fi
}

#ifdef NO_ARRIVAL_CHECK
#define IS_REQUESTED(shard) (sent_renumberings[shard] != 0)
#else
#define IS_REQUESTED(shard) ((sent_renumberings[shard] & BIT(shards[shard].operation)) != 0)
#endif

proctype apply_renumberings(byte shard) {
end:
  do
  :: d_step {
       shards[shard].has_volume && IS_REQUESTED(shard) && !is_fenced[shard] ->
       shards[shard].has_volume = false;
       renumbered_copies = renumbered_copies | BIT(shards[shard].operation)
     }
  od
}

// Sets `newest` to the highest move operation of any copy, or to NONE.
inline find_newest_copy() {
  newest = NONE;
  for (index : 0 .. SHARD_COUNT - 1) {
    if
    :: HAS_COPY(index) && (newest == NONE || shards[index].operation > newest) ->
       newest = shards[index].operation
    :: else
    fi
  }
  skip
}

// Sets `index` to the shard at which the redirects from shard 0 end.
inline follow_redirects() {
  index = 0;
  number = 0;
  do
  :: shards[index].has_redirect && shards[index].operation > number &&
     (index != attached_shard || number == 0) ->
     number = shards[index].operation;
     index = shards[index].destination
  :: else -> break
  od;
  skip
}

inline renumber_shard(shard) {
  if
  :: shards[shard].has_volume && shards[shard].operation != newest ->
     sent_renumberings[shard] = sent_renumberings[shard] | BIT(shards[shard].operation);
     !shards[shard].has_volume
  :: else
  fi;
  d_step {
    if
    :: HAS_LOST_EXPORT(shard) && shards[shard].operation != newest ->
       shards[shard].has_export = false;
       renumbered_copies = renumbered_copies | BIT(shards[shard].operation)
    :: else
    fi;
    for (number : 1 .. MOVE_COUNT) {
      if
      :: (shards[shard].superseded & BIT(number)) != 0 && LACKS_IMPORT(number) ->
         shards[shard].superseded = shards[shard].superseded & ~BIT(number);
         renumbered_copies = renumbered_copies | BIT(number)
      :: else
      fi
    }
    skip
  }
}

// The fence of one shard, which then sends its export again.
inline fence_shard(shard) {
  d_step {
    is_fenced[shard] = true;
    if
    :: shards[shard].has_export ->
       number = shards[shard].operation;
       index = shards[shard].destination;
       import_copy(index, number)
    :: else
    fi
  }
}

init {
  byte index, number, newest, current, move_count, exported, backed_up_exports;
  byte source_of[MOVE_COUNT + 1];
  bool is_recovered[SHARD_COUNT];
  bool has_backup;
  shards[0].has_volume = true;
  do
  :: d_step {
       !has_backup ->
       has_backup = true;
       backed_up_exports = exported;
       for (index : 0 .. SHARD_COUNT - 1) { copy_shard(backup[index], shards[index]) }
       skip
     }
  :: move_count < MOVE_COUNT ->
     if
     :: index = (current + 1) % SHARD_COUNT
     :: index = (current + 2) % SHARD_COUNT
     fi;
     d_step {
       move_count++;
       source_of[move_count] = current;
       destination_of[move_count] = index;
       exported = exported | BIT(move_count);
       shards[current].has_volume = false;
       record_location(current, move_count, index);
       shards[current].has_export = true;
       shards[current].has_redirect = true;
       import_copy(index, move_count);
       current = index
     }
  :: has_backup -> break
  od;

  for (index : 0 .. SHARD_COUNT - 1) {
    if
    :: d_step { is_recovered[index] = true; copy_shard(shards[index], backup[index]) }
    :: skip
    fi
  }
  skip;
  d_step {
    attached_shard = (is_recovered[current] || move_count == 0 -> NONE : current);
    for (index : 0 .. SHARD_COUNT - 1) {
      required_copies =
        required_copies | (shards[index].has_volume -> BIT(shards[index].operation) : 0)
    }
    for (number : 1 .. move_count) {
      if
      :: (!is_recovered[source_of[number]] || (backed_up_exports & BIT(number)) != 0) &&
         LACKS_IMPORT(number) ->
         required_copies = required_copies | BIT(number)
      :: else
      fi
    }
    skip
  }
  atomic { run apply_renumberings(0); run apply_renumberings(1); run apply_renumberings(2) }

reconcile:
  skip;
  d_step { find_newest_copy() }
  for (current : 0 .. SHARD_COUNT - 1) {
#ifndef NO_RENUMBERING
    renumber_shard(current);
#endif
    if
    :: goto reconcile
    :: skip
    fi
  }
  // The shards are called concurrently.
  do
  :: !is_fenced[0] -> fence_shard(0)
  :: !is_fenced[1] -> fence_shard(1)
  :: !is_fenced[2] -> fence_shard(2)
  :: else -> break
  od;
  skip;
#ifndef NO_REDIRECTS
  d_step {
    follow_redirects();
    if
    :: attached_shard != NONE && (index != attached_shard || number == 0) ->
       shards[index].has_redirect = true;
       if
       :: !shards[index].has_volume && shards[index].operation < move_count ->
          record_location(index, move_count, attached_shard)
       :: else
       fi
    :: else
    fi
  }
#endif

  d_step {
    // The identifier names one volume, which is the newest copy, and every other copy is kept.
    assert(shards[0].has_volume + shards[1].has_volume + shards[2].has_volume <= 1);
    for (index : 0 .. SHARD_COUNT - 1) {
      assert(!shards[index].has_volume || shards[index].operation == newest)
    }
    assert(newest == NONE || shards[destination_of[newest]].has_volume);
    assert((required_copies & ~renumbered_copies & ~(newest == NONE -> 0 : BIT(newest))) == 0);
    // The attachment is reachable, or has ended.
    follow_redirects();
    assert(attached_shard == NONE || (index == attached_shard && number != 0 &&
                                      shards[index].has_volume))
  }
}
