/* The register of one key in one epoch, with checkpoints. N = 3 and Q = 2.
 *
 * A request is one atomic step of its receiver, at an arbitrary time, which covers delay,
 * reordering, loss and paused senders.
 *
 * These macros add processes: SET, SECOND_SET or DELETE, GET, EVICT, MERGE, CHECKPOINT_COUNT=1 or 2.
 * A set uploads at its proposed version during the reservation.
 * Every other macro that is tested with #ifdef removes one rule. spec/check.sh lists them.
 */

#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Sets of members are bit masks. */
#define ALL_MEMBERS 7
#define CONTAINS(members, member) (((members) >> (member)) & 1)
#define IS_QUORUM(members) ((members) == 3 || (members) >= 5)
#define ANY_MEMBER(handler) :: handler(0) :: handler(1) :: handler(2)
/* `replied` is a local variable of the sender. */
#define AWAITS_REPLY(member) (!CONTAINS(replied, member))
#define AWAITS_QUORUM_REPLY(member) (AWAITS_REPLY(member) && !IS_QUORUM(replied))
#define ADD_REPLY(member) replied = replied | (1 << member)

/* A record is its version, and the lowest bit marks a tombstone. */
#define MAKE_VERSION(counter, writer, is_tombstone) ((counter) * 4 + (writer) * 2 + (is_tombstone))
#define GET_COUNTER(version) ((version) / 4)
#define IS_TOMBSTONE(version) ((version) & 1)
#define NO_RECORD 0
#define INITIAL_VERSION MAKE_VERSION(1, 0, 0)

/* Stripes 0 and 1 belong to the two writers. */
#define INITIAL_STRIPE 2
#define GET_STRIPE(version) ((version) == INITIAL_VERSION -> INITIAL_STRIPE : ((version) >> 1) & 1)

/* By member. */
byte record[3] = INITIAL_VERSION;
byte clock[3] = INITIAL_VERSION;
byte fence[3];
byte floor_version[3];

/* By stripe. chunk_version is the version that the chunks carry. */
byte has_chunks[3];
byte stripe_version[3];
byte chunk_version[3];

/* Used only by assertions. */
byte completed_version = INITIAL_VERSION; /* The highest that was saved or returned by a get. */
byte ended_version = INITIAL_VERSION;     /* The highest whose writer may have returned. */
byte dropped_version[3];                  /* By member: the highest dropped tombstone. */
hidden byte first, second, resolved_version;

#ifdef NO_FLOOR_IN_REPLY
#define GET_REPLY(member) record[member]
#else
#define GET_REPLY(member) (record[member] == NO_RECORD -> floor_version[member] : record[member])
#endif
#define REPLIES_WITH_FLOOR(member, version) \
  (record[member] == NO_RECORD && GET_REPLY(member) == (version))

#ifdef NO_FLOOR_IN_STORE
#define PASSES_FLOOR(member, version) true
#else
#define PASSES_FLOOR(member, version) \
  (record[member] != NO_RECORD || (version) > floor_version[member])
#endif

#ifdef FENCE_WRITE_BACK
#define ACCEPTS_WRITE_BACK(member, version) \
  (record[member] >= (version) || (version) > fence[member])
#else
#define ACCEPTS_WRITE_BACK(member, version) PASSES_FLOOR(member, version)
#endif

/* A get that ran alone against any quorum would complete its write-back and find its chunks. */
inline check_quorums() {
  for (first : 0 .. 2) {
    second = (first + 1) % 3;
    resolved_version = MAX(GET_REPLY(first), GET_REPLY(second));
    if
    :: REPLIES_WITH_FLOOR(first, resolved_version) || REPLIES_WITH_FLOOR(second, resolved_version)
    :: else ->
#ifndef ONLY_CHECK_GETS
       assert(ACCEPTS_WRITE_BACK(first, resolved_version));
       assert(ACCEPTS_WRITE_BACK(second, resolved_version));
       assert(IS_TOMBSTONE(resolved_version) || has_chunks[GET_STRIPE(resolved_version)]);
       /* RemoveVersionOperation requires that a member has every such value up to its floor. */
       assert(IS_TOMBSTONE(resolved_version) || record[3 - first - second] >= resolved_version ||
              floor_version[3 - first - second] < resolved_version);
#endif
       skip
    fi
  }
  skip
}

/* Writer */

inline handle_proposal(member) {
  d_step {
    AWAITS_QUORUM_REPLY(member) ->
    highest_clock = MAX(highest_clock, clock[member]);
#ifndef NO_RESERVATION
    clock[member] = MAX(clock[member], version);
#endif
    ADD_REPLY(member)
  }
}

/* The upload raises the clock, possibly before the proposal arrives. */
inline handle_early_upload(member) {
  d_step {
    !is_delete && version > fence[member] ->
    clock[member] = MAX(clock[member], version);
    has_chunks[writer] = true;
    chunk_version[writer] = version
  }
}

#ifdef IGNORE_CLOCKS_AFTER_UPLOAD
#define NEEDS_NO_SECOND_ROUND (version >= highest_clock || has_chunks[writer])
#else
#define NEEDS_NO_SECOND_ROUND (version >= highest_clock)
#endif

inline handle_reservation(member) {
  d_step {
    AWAITS_QUORUM_REPLY(member) ->
#ifndef NO_RESERVATION
    clock[member] = MAX(clock[member], version);
#endif
    ADD_REPLY(member)
  }
}

inline handle_commit(member) {
  d_step {
    AWAITS_REPLY(member) && version > fence[member] ->
    record[member] = MAX(record[member], version);
    clock[member] = MAX(clock[member], version);
    ADD_REPLY(member);
    completed_version = MAX(completed_version, (IS_QUORUM(replied) -> version : 0));
    check_quorums()
  }
}

proctype run_writer(bit writer; bit is_delete) {
  byte version, highest_clock, replied, ended_version_at_start;
  atomic {
    ended_version_at_start = ended_version;
    /* The proposal comes from a wall clock, which may be ahead or behind. */
    if
    :: version = MAKE_VERSION(2, writer, is_delete)
    :: version = MAKE_VERSION(3, writer, is_delete)
    fi
  }
  do
  ANY_MEMBER(handle_proposal)
  ANY_MEMBER(handle_early_upload)
  :: atomic {
       IS_QUORUM(replied) ->
       if
       :: NEEDS_NO_SECOND_ROUND -> replied = ALL_MEMBERS
       :: else ->
          version = MAKE_VERSION(GET_COUNTER(highest_clock) + 1, writer, is_delete);
#ifndef KEEP_STRIPE_AFTER_SECOND_ROUND
          has_chunks[writer] = false; /* The writer abandons the stripe. */
          chunk_version[writer] = 0;
#endif
          replied = 0
       fi;
       highest_clock = 0;
       break
     }
  od;
  do
  ANY_MEMBER(handle_reservation)
  ANY_MEMBER(handle_early_upload)
  :: atomic {
       IS_QUORUM(replied) ->
       replied = 0;
       assert(version > ended_version_at_start);
       ended_version_at_start = 0;
       /* The writer may time out here, while all of its commits are still in the network. */
       ended_version = MAX(ended_version, version);
       stripe_version[writer] = version;
       break
     }
  od;
  /* A complete upload is not repeated, although a checkpoint may have dropped its chunks. */
  atomic {
    if
    :: chunk_version[writer] == 0 -> has_chunks[writer] = !is_delete; chunk_version[writer] = version
    :: else
    fi
  }
  do
  ANY_MEMBER(handle_commit)
  od
}

proctype run_eviction() {
  atomic { record[0] != NO_RECORD && !IS_TOMBSTONE(record[0]) -> record[0]++; check_quorums() }
}

/* Reader. `version` is the highest reply, and `holders` are the members that gave it.
 * `returned_version` is the write that this reply stands for: for a floor, a dropped tombstone. */

inline handle_read(member) {
  d_step {
    AWAITS_QUORUM_REPLY(member) ->
    ADD_REPLY(member);
    if
    :: GET_REPLY(member) > version ->
       version = GET_REPLY(member);
       holders = 1 << member;
       is_floor = (record[member] == NO_RECORD);
       returned_version = (is_floor -> dropped_version[member] : version)
    :: REPLIES_WITH_FLOOR(member, version) -> /* A floor wins a tie. */
       holders = holders | (1 << member);
       is_floor = true;
       returned_version = MAX(returned_version, dropped_version[member])
    :: record[member] != NO_RECORD && record[member] == version -> holders = holders | (1 << member)
    :: else
    fi
  }
}

inline handle_write_back(member) {
  d_step {
    AWAITS_QUORUM_REPLY(member) && ACCEPTS_WRITE_BACK(member, version) ->
    record[member] = MAX(record[member], version);
    ADD_REPLY(member);
    check_quorums()
  }
}

inline clear_reader_state() {
  completed_version_at_start = 0;
  version = 0;
  returned_version = 0;
  replied = 0;
  is_floor = true
}

proctype run_reader() {
  byte completed_version_at_start, version, returned_version, replied, holders;
  bool is_floor = true;
start_get:
  completed_version_at_start = completed_version;
  do
  ANY_MEMBER(handle_read)
  :: atomic {
       IS_QUORUM(replied) ->
       replied = (is_floor -> ALL_MEMBERS : holders); /* A floor needs no write-back. */
       holders = 0;
       break
     }
  od;
  do
  ANY_MEMBER(handle_write_back)
  :: atomic {
       IS_QUORUM(replied) ->
       assert(returned_version >= completed_version_at_start);
       completed_version = MAX(completed_version, returned_version);
       clear_reader_state();
       goto start_get
     }
  :: atomic { !IS_QUORUM(replied) -> clear_reader_state(); goto start_get }
  od
}

/* Checkpoint driver */

inline handle_fence(member) {
  d_step {
    AWAITS_REPLY(member) ->
    fence[member] = MAX(fence[member], checkpoint_version);
    clock[member] = MAX(clock[member], checkpoint_version);
    merged_record = MAX(merged_record, record[member]);
    ADD_REPLY(member);
    check_quorums()
  }
}

inline handle_install(member) {
  d_step {
    AWAITS_REPLY(member) ->
    if
    :: PASSES_FLOOR(member, merged_record) -> record[member] = MAX(record[member], merged_record)
    :: else
    fi;
    ADD_REPLY(member);
    check_quorums()
  }
}

inline drop_unreferenced_chunks(stripe) {
  if
  :: chunk_version[stripe] <= checkpoint_version && stripe_version[stripe] != merged_record ->
     has_chunks[stripe] = false
  :: else
  fi
}

#ifdef DROP_UNMERGED_TOMBSTONE
#define IS_MERGED(version) true
#else
#define IS_MERGED(version) ((version) == merged_record)
#endif

inline handle_drop(member) {
  d_step {
    AWAITS_REPLY(member) ->
    floor_version[member] = MAX(floor_version[member], checkpoint_version);
    if
    :: IS_TOMBSTONE(record[member]) && record[member] <= checkpoint_version &&
       IS_MERGED(record[member]) ->
       dropped_version[member] = MAX(dropped_version[member], record[member]);
       record[member] = NO_RECORD
    :: else
    fi;
    drop_unreferenced_chunks(0);
    drop_unreferenced_chunks(1);
    drop_unreferenced_chunks(INITIAL_STRIPE);
    ADD_REPLY(member);
    check_quorums()
  }
}

proctype run_checkpoint() {
  byte checkpoint_version, merged_record, replied;
  if
  :: checkpoint_version = clock[0] | 1
  :: checkpoint_version = clock[1] | 1
  :: checkpoint_version = clock[2] | 1
  fi;
  do
  ANY_MEMBER(handle_fence)
  :: atomic { replied == ALL_MEMBERS -> replied = 0; break }
  od;
  do
  ANY_MEMBER(handle_install)
  :: atomic { replied == ALL_MEMBERS -> replied = 0; break }
  od;
  do
  ANY_MEMBER(handle_drop)
  :: atomic {
       replied == ALL_MEMBERS -> replied = 0; merged_record = 0; checkpoint_version = 0; break
     }
  od
}

/* Merge: a checkpoint of the reachable members, with no fence and no drop. Its SavedBatchNotice
 * frees the superseded chunks. An eviction sends the same notice after the same installation. */

inline handle_collect(member) {
  d_step {
    CONTAINS(members & ~replied, member) ->
    merged_record = MAX(merged_record, record[member]);
    ADD_REPLY(member)
  }
}

inline handle_merge_install(member) {
  atomic { CONTAINS(members & ~replied, member) -> handle_install(member) }
}

inline free_superseded_chunks(stripe) {
  has_chunks[stripe] = has_chunks[stripe] && chunk_version[stripe] >= merged_record
}

#ifdef NOTIFY_WITHOUT_QUORUM
#define MAY_NOTIFY(members) true
#else
#define MAY_NOTIFY(members) IS_QUORUM(members)
#endif

proctype run_merge() {
  byte members, merged_record, replied;
  atomic { select (members : 1 .. ALL_MEMBERS) }
  do
  ANY_MEMBER(handle_collect)
  :: atomic { replied == members -> replied = 0; break }
  od;
#ifndef NOTIFY_BEFORE_INSTALL
  do
  ANY_MEMBER(handle_merge_install)
  :: atomic { replied == members -> replied = 0; break }
  od;
#endif
  atomic {
    MAY_NOTIFY(members) ->
    free_superseded_chunks(0);
    free_superseded_chunks(1);
    free_superseded_chunks(INITIAL_STRIPE);
    members = 0; merged_record = 0;
    check_quorums()
  }
}

init {
  atomic {
    has_chunks[INITIAL_STRIPE] = true;
    stripe_version[INITIAL_STRIPE] = INITIAL_VERSION;
    chunk_version[INITIAL_STRIPE] = INITIAL_VERSION;
#ifdef SET
    run run_writer(0, false);
#endif
#ifdef SECOND_SET
    run run_writer(1, false);
#endif
#ifdef DELETE
    run run_writer(1, true);
#endif
#ifdef EVICT
    run run_eviction();
#endif
#ifdef GET
    run run_reader();
#endif
#ifdef MERGE
    run run_merge();
#endif
#if CHECKPOINT_COUNT > 0
    run run_checkpoint();
#endif
#if CHECKPOINT_COUNT > 1
    run run_checkpoint();
#endif
  }
}
