/* A creation of an absent key, against another creation or a set. N = 3 and Q = 2.
 *
 * A request is one atomic step of its receiver, at an arbitrary time. A claim replaces any grant,
 * which covers every pause and clock. Versions come from one counter, since checkpoint.pml checks
 * the reservation. A set is not started again, because that is a set that starts later.
 *
 * SET makes the second writer a set. OVERWRITE adds a set that follows a saved creation. Every other
 * macro that is tested with #ifdef removes one rule. spec/check.sh lists them.
 */

#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Sets of members are bit masks. */
#define ALL_MEMBERS 7
#define CONTAINS(members, member) (((members) >> (member)) & 1)
#define IS_QUORUM(members) ((members) == 3 || (members) >= 5)
#define ANY_MEMBER(handler) :: handler(0) :: handler(1) :: handler(2)
/* `replied` is a local variable of the sender. */
#define AWAITS_REPLY(member) (!CONTAINS(replied, member))
#define ADD_REPLY(member) replied = replied | (1 << member)

/* The lowest bit marks the version of a creation. */
#define MAKE_VERSION(is_creation) (counter * 2 + (is_creation))
#define IS_CREATION(version) ((version) & 1)
#define NO_GRANT 0

byte counter;

/* By member. `grant` is 1 + the index of the writer for which the member is a valid witness. */
byte record[3], fence[3], floor_version[3], grant[3], pending_version[3], chunk_version[3];

/* Used only by assertions. By writer: its version, once it has succeeded or can be read. */
byte effective_version[2];
bool is_creation_saved;

inline record_effect() {
  effective_version[writer] = version;
  assert(effective_version[1 - writer] == 0 ||
         !IS_CREATION(MAX(effective_version[0], effective_version[1])))
}

#define IF_UNDECIDED(member, version) ((version) > floor_version[member] -> (version) : 0)

#ifdef IGNORE_PENDING_COMMIT
#define REPORTED_PENDING(member) 0
#else
#define REPORTED_PENDING(member) IF_UNDECIDED(member, pending_version[member])
#endif

#ifdef IGNORE_STORED_VALUE
#define REPORTED_RECORD(member) 0
#else
#define REPORTED_RECORD(member) record[member]
#endif

#ifdef IGNORE_UPLOADED_CHUNK
#define REPORTED_CHUNK(member) 0
#else
#define REPORTED_CHUNK(member) IF_UNDECIDED(member, chunk_version[member])
#endif

#define IS_LATER_CREATION(other) (IS_CREATION(other) && (other) > version)
#define PRECEDES_CREATION(member) (record[member] != version && \
  (IS_LATER_CREATION(record[member]) || IS_LATER_CREATION(pending_version[member])))

#ifdef UPLOAD_BELOW_CREATION
#define ACCEPTS_UPLOAD(member) (version > fence[member])
#else
#define ACCEPTS_UPLOAD(member) (version > fence[member] && !PRECEDES_CREATION(member))
#endif

#ifdef COMMIT_BELOW_CREATION
#define PASSES_CREATION(member) true
#else
#define PASSES_CREATION(member) !PRECEDES_CREATION(member)
#endif

#ifdef ACKNOWLEDGE_FENCED_CREATION
#define IS_STORED(member) (record[member] >= version)
#else
#define IS_STORED(member) \
  (record[member] == version || (record[member] > version && !IS_CREATION(version)))
#endif

inline store_record(member, stored_version) {
  record[member] = MAX(record[member], stored_version);
  pending_version[member] = (pending_version[member] > record[member] -> pending_version[member] : 0)
}

inline handle_commit(member) {
  d_step {
    AWAITS_REPLY(member) && PASSES_CREATION(member) &&
    (IS_STORED(member) || version > fence[member]) ->
    store_record(member, version);
    grant[member] = NO_GRANT;
    ADD_REPLY(member);
    is_creation_saved = is_creation_saved || (IS_QUORUM(replied) && IS_CREATION(version));
    if
    :: record[member] == version || IS_QUORUM(replied) -> record_effect()
    :: else
    fi
  }
}

/* Creator */

inline handle_claim(member) {
  d_step {
    AWAITS_REPLY(member) ->
    grant[member] = 1 + writer;
    highest_version = MAX(highest_version, REPORTED_PENDING(member));
    highest_version = MAX(highest_version, REPORTED_RECORD(member));
    highest_version = MAX(highest_version, REPORTED_CHUNK(member));
    ADD_REPLY(member)
  }
}

/* A creator that reads a value ends, as does one that is never scheduled again. */
inline handle_read(member) {
  d_step {
    AWAITS_REPLY(member) && record[member] == 0 ->
    version = MAX(version, floor_version[member]);
    ADD_REPLY(member)
  }
}

inline handle_confirmation(member) {
  d_step {
    AWAITS_REPLY(member) && grant[member] == 1 + writer && ACCEPTS_UPLOAD(member) ->
    pending_version[member] = MAX(pending_version[member], version);
    ADD_REPLY(member)
  }
}

proctype run_creator(bit writer) {
  byte version, highest_version, replied;
  do
  ANY_MEMBER(handle_claim)
  :: atomic { IS_QUORUM(replied) -> replied = 0; break }
  od;
  do
  ANY_MEMBER(handle_read)
  :: atomic {
       IS_QUORUM(replied) && highest_version <= version ->
       counter++;
       version = MAKE_VERSION(1);
       highest_version = 0;
       replied = 0;
       break
     }
  od;
  do
  ANY_MEMBER(handle_confirmation)
  :: atomic { IS_QUORUM(replied) -> replied = 0; break }
  od;
  do
  ANY_MEMBER(handle_commit)
  od
}

/* Set. No quorum can omit all its holders, or else it confirms its reservation with the same rules. */

inline handle_reservation(member) {
  d_step {
    !CONTAINS(reserved, member) -> grant[member] = NO_GRANT; reserved = reserved | (1 << member)
  }
}

inline handle_upload(member) {
  d_step {
    AWAITS_REPLY(member) && ACCEPTS_UPLOAD(member) ->
    chunk_version[member] = version;
#ifndef UPLOAD_KEEPS_GRANT
    grant[member] = NO_GRANT;
#endif
    ADD_REPLY(member)
  }
}

proctype run_set(bit writer) {
  byte version, replied, reserved;
  atomic { counter++; version = MAKE_VERSION(0) }
  do
  ANY_MEMBER(handle_reservation)
  ANY_MEMBER(handle_upload)
  :: atomic { IS_QUORUM(reserved) && IS_QUORUM(replied) -> replied = 0; reserved = 0; break }
  od;
  do
  ANY_MEMBER(handle_commit)
  od
}

inline handle_overwrite(member) {
  d_step { AWAITS_REPLY(member) -> store_record(member, version); ADD_REPLY(member) }
}

proctype run_overwrite() {
  byte version, replied;
  atomic { is_creation_saved -> counter++; version = MAKE_VERSION(0) }
  do
  ANY_MEMBER(handle_overwrite)
  od
}

/* Checkpoint driver */

inline handle_fence(member) {
  d_step {
    AWAITS_REPLY(member) ->
    fence[member] = version;
    merged_record = MAX(merged_record, record[member]);
    ADD_REPLY(member)
  }
}

inline handle_install(member) {
  d_step { AWAITS_REPLY(member) -> store_record(member, merged_record); ADD_REPLY(member) }
}

inline handle_drop(member) {
  d_step { AWAITS_REPLY(member) -> floor_version[member] = version; ADD_REPLY(member) }
}

proctype run_checkpoint() {
  byte version, merged_record, replied;
  version = MAKE_VERSION(1);
  do
  ANY_MEMBER(handle_fence)
  :: atomic { replied == ALL_MEMBERS -> replied = 0; break }
  od;
  do
  ANY_MEMBER(handle_install)
  :: atomic { replied == ALL_MEMBERS -> replied = 0; merged_record = 0; break }
  od;
  do
  ANY_MEMBER(handle_drop)
  od
}

init {
  atomic {
    run run_creator(0);
#ifdef SET
    run run_set(1);
#else
    run run_creator(1);
#endif
#ifdef OVERWRITE
    run run_overwrite();
#endif
    run run_checkpoint()
  }
}
