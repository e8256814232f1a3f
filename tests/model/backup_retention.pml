// Verify:  spin -search -O2 backup_retention.pml                   (prints "errors: 0")
//
// Each of these macros disables one rule, and must produce a counterexample:
//   NO_CONDITIONAL_CREATE  a manifest replaces another with the same sequence
//   NO_CONFIRMATION        a writer deletes without a listing after its commit
//   NO_SEQUENCE_BOUND      a sweep also deletes the objects of later sequences
//
// The manifests of one volume, as in src/backup/volume_history.h. Each step is one request to the
// bucket. The volume has two blocks, and each pack one. A backup changes either block and keeps only
// itself, which deletes the most. A writer may stop at any point, because the invariant is checked
// in every state.

#define MAX_SEQUENCE 3
#define WRITER_COUNT 2
#define PACK_BIT(sequence, writer) (1 << (((sequence) - 1) * WRITER_COUNT + (writer)))
#define PACKS_UP_TO(sequence) ((1 << ((sequence) * WRITER_COUNT)) - 1)

byte stored_packs;  // A set of PACK_BIT.
bool has_manifest[MAX_SEQUENCE + 1];
byte manifest_packs[2 * (MAX_SEQUENCE + 1)];  // For each block. 0 stands for zeros.

#define HIGHEST (has_manifest[3] -> 3 : (has_manifest[2] -> 2 : (has_manifest[1] -> 1 : 0)))
#define USED_PACKS(sequence) (manifest_packs[2 * (sequence)] | manifest_packs[2 * (sequence) + 1])

active [WRITER_COUNT] proctype writer() {
  byte sequence, block, garbage, packs[2];
end_start:
  atomic { sequence = HIGHEST; garbage = 0 }
  atomic {
    if
    :: sequence > 0 && !has_manifest[sequence] -> goto end_start
    :: else -> packs[0] = manifest_packs[2 * sequence]; packs[1] = manifest_packs[2 * sequence + 1]
    fi
  }
  if
  :: sequence < MAX_SEQUENCE ->
    atomic {
      sequence++;
      if :: block = 0 :: block = 1 fi;
      garbage = packs[block];
      packs[block] = PACK_BIT(sequence, _pid);
      stored_packs = stored_packs | packs[block]
    }
    atomic {
#ifndef NO_CONDITIONAL_CREATE
      if :: has_manifest[sequence] -> goto end_start :: else fi;
#endif
      has_manifest[sequence] = true;
      manifest_packs[2 * sequence] = packs[0];
      manifest_packs[2 * sequence + 1] = packs[1]
    }
  :: true  // `backup expire`, which only sweeps.
  fi;
#ifndef NO_CONFIRMATION
  if :: HIGHEST != sequence -> goto end_start :: else fi;
#endif
  stored_packs = stored_packs & ~garbage;
#ifdef NO_SEQUENCE_BOUND
  garbage = stored_packs & ~(packs[0] | packs[1]);
#else
  garbage = stored_packs & PACKS_UP_TO(sequence) & ~(packs[0] | packs[1]);
#endif
  stored_packs = stored_packs & ~garbage;
  do
  :: sequence > 1 -> atomic { sequence--; has_manifest[sequence] = false }
  :: else -> goto end_start
  od
}

active proctype check_newest_backup() {
end:
  atomic { (USED_PACKS(HIGHEST) & ~stored_packs) != 0 -> assert(false) }
}
