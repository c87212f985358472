/* One membership change, attempted by two controllers that share no store, during one set.
 * N = 4, Q = 3 and S = 2, so two disjoint sets of S members exist.
 *
 * Invariants: all final configurations have the same members; and once the set is saved, no
 * published configuration has a quorum of members that would vote in it without the record.
 *
 * A request is one atomic step of its receiver, which first installs the request's configuration.
 * THREE_MEMBERS selects N = 3 and Q = 2, where quorums share only one member, so that a single lost
 * copy of the record breaks the invariant.
 * Two macros each select a small half of the model:
 * ONLY_AGREEMENT runs just the controllers, and ASSUME_AGREEMENT replaces their quorums by atomic
 * steps. With the latter, RESUME_TRANSFERS adds a third term that repeats the first proposal, and
 * lets a new member keep its pages when a proposal is repeated.
 * Every other macro that is tested with #ifdef removes one rule. spec/check.sh lists them.
 */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define S 2

/* Sets of nodes are bit masks. Nodes 0 to 3 are the old members, and 4 and 5 are new. */
#define MAKE_SET(a, b, c, d) (1 << a | 1 << b | 1 << c | 1 << d)
#define CONTAINS(set, element) (((set) >> (element)) & 1)
#define INSERT(set, element) set = set | (1 << (element))
#define REMOVE(set, element) set = set & ~(1 << (element))
#define COUNT(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + \
   CONTAINS(set, 4) + CONTAINS(set, 5))
#define IS_NEW(node) ((node) >= 4)
#define ANY_OLD_MEMBER(handler) :: handler(0) :: handler(1) :: handler(2) :: handler(3)
#define ANY_NODE(handler) ANY_OLD_MEMBER(handler) :: handler(4) :: handler(5)

#ifdef THREE_MEMBERS /* Node 4 is in both proposals, and node 3 is in no configuration. */
#define Q 2
#define OLD_MEMBERS MAKE_SET(0, 0, 1, 2)
#define FIRST_PROPOSAL MAKE_SET(0, 0, 4, 5)
#define SECOND_PROPOSAL MAKE_SET(0, 0, 1, 4)
#else /* The proposals have disjoint quorums. */
#define Q 3
#define OLD_MEMBERS MAKE_SET(0, 1, 2, 3)
#define FIRST_PROPOSAL MAKE_SET(0, 1, 2, 4)
#define SECOND_PROPOSAL MAKE_SET(0, 1, 3, 5)
#endif

/* An epoch identifies its configuration: 0 is the old one, 1 to 3 are the joint ones of terms 1
 * to 3, and 4 to 6 are their final ones. */
#define JOINT_EPOCH(term) (term)
#define FINAL_EPOCH(term) ((term) + 3)
#define ANY_EPOCH(handler) \
  :: handler(1) :: handler(2) :: handler(3) :: handler(4) :: handler(5) :: handler(6)
#define IS_FINAL(epoch) ((epoch) > 3)
#define GET_TERM(epoch) (IS_FINAL(epoch) -> (epoch) - 3 : (epoch))
#define GET_NEXT(epoch) proposal[GET_TERM(epoch)]
#define GET_CURRENT(epoch) (IS_FINAL(epoch) -> GET_NEXT(epoch) : OLD_MEMBERS)
#define IS_MEMBER(node, epoch) CONTAINS(GET_CURRENT(epoch) | GET_NEXT(epoch), node)
#define IS_QUORUM(nodes, epoch) \
  (COUNT((nodes) & GET_CURRENT(epoch)) >= Q && COUNT((nodes) & GET_NEXT(epoch)) >= Q)

byte proposal[4] = OLD_MEMBERS; /* By term. */
byte published_epochs = 1;      /* A set. */
bool is_saved;

/* By node. */
byte installed_epoch[6];
byte promised_term[4];
byte accepted_term[4];
byte transfer_sources[6]; /* The members whose state a new member has merged in its epoch. */
#ifdef RESUME_TRANSFERS
byte first_transfer_epoch[6];
byte kept_sources[6]; /* The members whose pages a new member has merged since that epoch. */
byte epoch_before_proposal[6];
#endif

byte nodes_with_state = OLD_MEMBERS;
byte nodes_with_record;

hidden byte checked_epoch, checked_node, stale_nodes;

/* The join epoch of a new member is the joint epoch of the term that added it. */
#ifdef KEEP_SUPERSEDED_STATE
#define KEEPS_STATE(node, epoch) true
#else
#define KEEPS_STATE(node, epoch) \
  (!IS_NEW(node) || GET_TERM(installed_epoch[node]) == GET_TERM(epoch))
#endif

#ifdef VOTE_WITHOUT_STATE
#define HAS_STATE(node, epoch) true
#else
#define HAS_STATE(node, epoch) (CONTAINS(nodes_with_state, node) && KEEPS_STATE(node, epoch))
#endif

#define WOULD_VOTE(node, epoch) \
  (installed_epoch[node] <= (epoch) && IS_MEMBER(node, epoch) && HAS_STATE(node, epoch))

inline check_invariant() {
  assert(!CONTAINS(published_epochs, FINAL_EPOCH(1)) ||
         !CONTAINS(published_epochs, FINAL_EPOCH(2)) || proposal[1] == proposal[2]);
  for (checked_epoch : 0 .. 6) {
    stale_nodes = 0;
    for (checked_node : 0 .. 5) {
      stale_nodes = stale_nodes | (WOULD_VOTE(checked_node, checked_epoch) << checked_node)
    }
    stale_nodes = stale_nodes & ~nodes_with_record;
    assert(!is_saved || !CONTAINS(published_epochs, checked_epoch) ||
           !IS_QUORUM(stale_nodes, checked_epoch))
  }
  skip
}

#define REPEATS_PROPOSAL(node, epoch) \
  (!IS_FINAL(epoch) && GET_NEXT(epoch) == GET_NEXT(installed_epoch[node]))

inline set_epoch(receiver, new_epoch) {
#ifdef RESUME_TRANSFERS
  if
  :: installed_epoch[receiver] == new_epoch || REPEATS_PROPOSAL(receiver, new_epoch)
  :: else ->
     if
     :: IS_NEW(receiver) -> first_transfer_epoch[receiver] = new_epoch; kept_sources[receiver] = 0
     :: else ->
        epoch_before_proposal[receiver] = (IS_FINAL(new_epoch) -> 0 : installed_epoch[receiver])
     fi
  fi;
#endif
  installed_epoch[receiver] = new_epoch
}

/* Writer */

inline handle_commit(node) {
  d_step {
    !is_saved && !CONTAINS(replied, node) && WOULD_VOTE(node, epoch) ->
    set_epoch(node, epoch);
    INSERT(nodes_with_record, node);
    INSERT(replied, node);
    if
    :: IS_QUORUM(replied, epoch) -> is_saved = true; epoch = 0; replied = 0; check_invariant()
    :: else
    fi
  }
}

inline learn_epoch(newer_epoch) {
  d_step {
    !is_saved && CONTAINS(published_epochs, newer_epoch) && newer_epoch > epoch ->
    epoch = newer_epoch;
#ifdef COUNT_BY_SLOT
    /* Node 4 inherits the acknowledgement of node 3, and node 5 that of node 2. */
    replied = replied | CONTAINS(replied, 3) << 4 | CONTAINS(replied, 2) << 5
#else
    replied = 0
#endif
  }
}

proctype run_writer() {
  byte epoch, replied;
  do
  ANY_NODE(handle_commit)
  ANY_EPOCH(learn_epoch)
  od
}

/* New member. It merges the state of S current members before it votes. Retained members merge
 * nothing: at most N-Q voters lack a saved record, and a new member never adds to them. */

inline install_epoch(epoch) {
  d_step {
    CONTAINS(published_epochs, epoch) && epoch > installed_epoch[self] && IS_MEMBER(self, epoch) ->
    if
    :: KEEPS_STATE(self, epoch)
    :: else ->
       REMOVE(nodes_with_state, self);
       if
#ifdef RESUME_TRANSFERS
       :: REPEATS_PROPOSAL(self, epoch)
#endif
       :: else -> REMOVE(nodes_with_record, self)
       fi
    fi;
    set_epoch(self, epoch);
    transfer_sources[self] = 0
  }
}

#ifdef RESUME_OUTDATED_TRANSFER
#define IS_TRANSFER_OUTDATED(node) false
#else
#define IS_TRANSFER_OUTDATED(node) (epoch_before_proposal[node] >= first_transfer_epoch[self])
#endif

#define MERGE_RECORD(holders, node) \
  nodes_with_record = nodes_with_record | CONTAINS(holders, node) << self

inline handle_state_read(node) {
  d_step {
    installed_epoch[self] > 0 && !CONTAINS(nodes_with_state, self) &&
    !CONTAINS(transfer_sources[self], node) && CONTAINS(GET_CURRENT(installed_epoch[self]), node) &&
    WOULD_VOTE(node, installed_epoch[self]) ->
    set_epoch(node, installed_epoch[self]);
#ifdef RESUME_TRANSFERS
    if
    :: IS_TRANSFER_OUTDATED(node) ->
       REMOVE(nodes_with_record, self);
       first_transfer_epoch[self] = installed_epoch[self];
       transfer_sources[self] = 0; kept_sources[self] = 0
    :: else
    fi;
    MERGE_RECORD(nodes_with_record & ~kept_sources[self], node);
    INSERT(kept_sources[self], node);
#else
    MERGE_RECORD(nodes_with_record, node);
#endif
    INSERT(transfer_sources[self], node);
    if
    :: COUNT(transfer_sources[self]) == S ->
       INSERT(nodes_with_state, self); transfer_sources[self] = 0; check_invariant()
    :: else
    fi
  }
}

proctype run_new_member(byte self) {
  do
  ANY_NODE(handle_state_read)
  ANY_EPOCH(install_epoch)
  od
}

/* Controller */

#ifdef NO_TERM_QUORUM
#define PROMISE_COUNT S
#else
#define PROMISE_COUNT Q
#endif

#ifdef NO_ACCEPTANCE
#define ACCEPTANCE_COUNT 0
#else
#define ACCEPTANCE_COUNT S
#endif

#define AWAITS_REPLY(node, count) \
  (CONTAINS(OLD_MEMBERS & ~replied, node) && COUNT(replied) < (count))

inline handle_promise(node) {
  d_step {
    AWAITS_REPLY(node, PROMISE_COUNT) && promised_term[node] < term ->
    promised_term[node] = term;
#ifndef NO_ADOPTION
    adopted_term = MAX(adopted_term, accepted_term[node]);
#endif
    INSERT(replied, node)
  }
}

inline handle_acceptance(node) {
  d_step {
    AWAITS_REPLY(node, ACCEPTANCE_COUNT) && promised_term[node] <= term &&
    installed_epoch[node] <= JOINT_EPOCH(term) ->
    installed_epoch[node] = JOINT_EPOCH(term);
    promised_term[node] = term;
    accepted_term[node] = term;
    INSERT(replied, node)
  }
}

#ifdef ASSUME_AGREEMENT
byte highest_term, chosen_term;

proctype run_controller(byte term; byte own_proposal) {
  atomic {
    highest_term < term ->
    highest_term = term;
    proposal[term] = (chosen_term > 0 -> proposal[chosen_term] : own_proposal);
    INSERT(published_epochs, JOINT_EPOCH(term));
    check_invariant()
  }
#ifdef RESUME_TRANSFERS
  term == 3; /* The earlier terms end without a decision, which bounds the search. */
#endif
  atomic { highest_term == term -> chosen_term = term }
  atomic { INSERT(published_epochs, FINAL_EPOCH(term)); check_invariant() }
}
#else
/* The real controller also waits for the new members' transfers, which affects only progress. */
proctype run_controller(byte term; byte own_proposal) {
  byte replied, adopted_term;
  do
  ANY_OLD_MEMBER(handle_promise)
  :: atomic { COUNT(replied) == PROMISE_COUNT -> replied = 0; break }
  od;
  atomic {
    proposal[term] = (adopted_term > 0 -> proposal[adopted_term] : own_proposal);
    adopted_term = 0;
    INSERT(published_epochs, JOINT_EPOCH(term));
    check_invariant()
  }
  do
  ANY_OLD_MEMBER(handle_acceptance)
  :: atomic { COUNT(replied) == ACCEPTANCE_COUNT -> replied = 0; break }
  od;
  atomic { INSERT(published_epochs, FINAL_EPOCH(term)); check_invariant() }
}
#endif

init {
  atomic {
#ifndef ONLY_AGREEMENT
    run run_writer();
    run run_new_member(4);
    run run_new_member(5);
#endif
    run run_controller(1, FIRST_PROPOSAL);
    run run_controller(2, SECOND_PROPOSAL);
#ifdef RESUME_TRANSFERS
    run run_controller(3, FIRST_PROPOSAL)
#endif
  }
}
