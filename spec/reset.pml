/* The successor of one configuration, chosen by controllers that share no store, while members
 * restart with or without their state files. N = 4, Q = 3 and S = 2.
 *
 * Invariants: only one successor ever serves, be it a change or a reset; and no reset is proposed
 * while S members have the records.
 *
 * A request is one atomic step of its receiver. The new members of a change act as one node, which
 * does not restart. reconfiguration.pml has the details of a change. A declaration of death and a
 * rolled-back state file are outside the model, since each can assert something false.
 * A member that stops or crashes with its memory and continues its incarnation only omits steps, as
 * any node may. That requires that no other incarnation has run in between, and that the crash has
 * interrupted no step.
 * THIRD_CONTROLLER adds a term, and loses no file, which keeps the search within the memory limit.
 * Every other macro that is tested with #ifdef removes one rule.
 */

#define Q 3
#define S 2

#define CONTAINS(set, element) (((set) >> (element)) & 1)
#define INSERT(set, element) set = set | (1 << (element))
#define REMOVE(set, element) set = set & ~(1 << (element))
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3))
#define ANY_NODE(handler) :: handler(0) :: handler(1) :: handler(2) :: handler(3)

/* A change or a reset is named by the term that first proposed it. 0 is none. */
typedef StateFile {
  byte promised_term;
  byte change, change_term;
  byte reset, reset_term
}

StateFile files[4];
byte voters = 15;    /* The members that have the records. */
byte restarted;      /* The members whose first incarnation is dead. */
byte witnesses = 15; /* The nodes that have never lost their state file. */
/* By term: the nodes that have answered its poll, and have not restarted since. */
byte polled_incarnations[4];

byte merged_changes; /* The changes whose new members have the records. */
byte serving_changes, serving_resets;

inline check_one_successor() { assert(COUNT(serving_changes) + COUNT(serving_resets) == 1) }

/* Nodes */

inline restart_node(node) {
  atomic {
    /* The nodes are symmetric, so their first restarts can be in the order of their numbers. */
    CONTAINS(restarted << 1 | 1, node) ->
    INSERT(restarted, node);
    REMOVE(voters, node);
    REMOVE(polled_incarnations[1], node);
    REMOVE(polled_incarnations[2], node);
    REMOVE(polled_incarnations[3], node);
#ifdef VOLATILE_PROMISE
    files[node].promised_term = 0;
#endif
#ifdef VOLATILE_CHANGE
    files[node].change = 0; files[node].change_term = 0;
#endif
#ifdef VOLATILE_RESET
    files[node].reset = 0; files[node].reset_term = 0;
#endif
    if
    :: skip
#ifdef RESUME_AFTER_SUCCESSOR
    :: INSERT(voters, node); REMOVE(restarted, node);
       files[node].promised_term = 0; files[node].reset = 0; files[node].reset_term = 0
#endif
#ifndef THIRD_CONTROLLER
    :: files[node].promised_term = 0;
       files[node].change = 0; files[node].change_term = 0;
       files[node].reset = 0; files[node].reset_term = 0;
#ifndef WITNESS_WITHOUT_FILE
       REMOVE(witnesses, node)
#endif
#endif
    fi
  }
}

/* A member takes a joint configuration from a peer even after a higher term's poll, unless it has
 * accepted a reset. It then serves the new members' transfer, but has not accepted the change. */
inline fetch_change(node, peer) {
  d_step {
    CONTAINS(voters, node) && files[peer].change_term > files[node].change_term ->
    files[node].change = files[peer].change; files[node].change_term = files[peer].change_term
  }
}

#define FETCH_FROM_ANY_PEER(node) \
  fetch_change(node, (node + 1) % 4) :: fetch_change(node, (node + 2) % 4) \
  :: fetch_change(node, (node + 3) % 4)

proctype run_nodes() {
  do
  ANY_NODE(restart_node)
  ANY_NODE(FETCH_FROM_ANY_PEER)
  od
}

/* Controller */

#ifdef NO_WITNESS_QUORUM
#define WITNESS_COUNT S
#else
#define WITNESS_COUNT Q
#endif

inline handle_poll(node) {
  d_step {
    CONTAINS(witnesses & ~replied, node) && files[node].promised_term < term ->
    files[node].promised_term = term;
    if
    :: files[node].change_term > change_term ->
       change = files[node].change; change_term = files[node].change_term
    :: else
    fi;
#ifndef NO_RESET_ADOPTION
    if
    :: files[node].reset_term > reset_term ->
       reset = files[node].reset; reset_term = files[node].reset_term
    :: else
    fi;
#endif
    INSERT(replied, node);
    INSERT(polled_incarnations[term], node)
  }
}

inline accept_change(node) {
  d_step {
    CONTAINS(15 & ~restarted & ~replied, node) && files[node].promised_term <= term ->
    files[node].promised_term = term;
    files[node].change = change; files[node].change_term = term;
    INSERT(replied, node)
  }
}

/* A node that has fetched a newer epoch since the poll reports it instead of accepting a reset. */
#ifdef ACCEPT_RESET_AFTER_FETCH
#define ACCEPTS_RESET(has_newer_epoch) true
#else
#define ACCEPTS_RESET(has_newer_epoch) !(has_newer_epoch)
#endif

inline accept_reset(node) {
  d_step {
    CONTAINS(polled_incarnations[term] & ~replied, node) && files[node].promised_term == term &&
    ACCEPTS_RESET(files[node].change_term > change_term) ->
    files[node].reset = reset; files[node].reset_term = term;
    REMOVE(voters, node);
    INSERT(replied, node)
  }
}

#define HAS_EPOCH(node) ((files[node].change_term == term) << node)
#define NODES_WITH_EPOCH (replied | HAS_EPOCH(0) | HAS_EPOCH(1) | HAS_EPOCH(2) | HAS_EPOCH(3))

#ifdef FETCH_IS_ACCEPTANCE
#define ACCEPTORS NODES_WITH_EPOCH
#else
#define ACCEPTORS replied
#endif

inline run_change() {
  d_step {
    change = (change > 0 -> change : term);
    change_term = 0; reset = 0; polled_incarnations[term] = 0
  }
  do
  ANY_NODE(accept_change)
  :: atomic {
       COUNT(ACCEPTORS) >= S && COUNT(NODES_WITH_EPOCH & voters) >= S ->
       INSERT(merged_changes, change); replied = 0; break
     }
  od;
  /* The new members may fetch the decision from a peer, so no promise or poll prevents this step. */
  atomic {
    CONTAINS(merged_changes, change) -> INSERT(serving_changes, change); check_one_successor()
  }
}

inline run_reset() {
  reset = (reset > 0 -> reset : term);
#ifndef IGNORE_NEW_MEMBERS
  /* New members that have the decision answer the poll with it, which ends the reset. */
  !CONTAINS(serving_changes, change);
  atomic {
    ACCEPTS_RESET(CONTAINS(serving_changes, change));
#ifndef KEEP_RECORDS_AFTER_ACCEPTANCE
    REMOVE(merged_changes, change)
#endif
  }
#endif
  do
  ANY_NODE(accept_reset)
  :: atomic {
       COUNT(replied) >= Q ->
       INSERT(serving_resets, reset);
       check_one_successor();
       replied = 0; change_term = 0; polled_incarnations[term] = 0;
       break
     }
  od
}

#ifdef RESET_WITHOUT_LIVE_QUORUM
#define NEEDS_RESET (COUNT(voters) < Q)
#else
#define NEEDS_RESET (COUNT(voters) < S)
#endif

proctype run_controller(byte term) {
  byte replied, change, change_term, reset, reset_term;
  do
  ANY_NODE(handle_poll)
  :: atomic { COUNT(replied) >= WITNESS_COUNT -> replied = 0; reset_term = 0; break }
  od;
  if
  :: atomic { NEEDS_RESET -> assert(COUNT(15 & ~restarted) < S) }; run_reset()
  :: else -> run_change()
  fi
}

init {
  atomic {
    run run_nodes();
    run run_controller(1);
    run run_controller(2);
#ifdef THIRD_CONTROLLER
    run run_controller(3)
#endif
  }
}
