/* Members that end and continue their incarnations, while an operator declares them dead. N = 3
 * and Q = 2.
 *
 * Invariant: once a reset has started, the old generation has no quorum.
 *
 * Time advances in ticks. A controller counts them from the start of its term. A running
 * member reports within one tick of a running controller, because the operator has restored the
 * network before the declaration. reset.pml has the resets that need no declaration.
 * The controller's store is current.
 * Every macro that is tested with #ifdef removes one rule.
 */

#define N 3
#define Q 2
#define MAX_OUTAGE 2
#define ANY_NODE(handler) :: handler(0) :: handler(1) :: handler(2)

#ifdef NO_DECLARATION_WAIT
#define WAIT 0
#else
#define WAIT (MAX_OUTAGE + 1)
#endif

#ifdef ASK_PEERS_AT_ONCE
#define MAY_ASK_PEERS(node) true
#else
#define MAY_ASK_PEERS(node) has_waited[node]
#endif

bool is_ended[N], is_suspended[N], is_declared[N], has_discarded[N];
byte outage[N], declaration_age[N];
bool is_reset;
bool is_reset_in_map; /* Of the controller. */
bool has_waited[N]; /* For a tick, without a heartbeat reply. */

#define VOTES(node) (!is_ended[node] && !is_suspended[node] && !has_discarded[node])
/* Such a member sends a heartbeat before the next tick, and before its end unless it is suspended. */
#define OWES_REPORT(node) (is_declared[node] && !is_ended[node])
#define PERMITS_RESET(node) \
  (is_declared[node] -> declaration_age[node] >= WAIT : !is_ended[node])

inline end_process(node) {
  d_step {
    !is_ended[node] && (is_suspended[node] || !OWES_REPORT(node)) ->
    is_ended[node] = true;
#ifndef FORGET_SUSPENSION
    outage[node] = (is_suspended[node] -> MAX_OUTAGE + 1 : 0)
#endif
  }
}

inline resume_incarnation(node) {
  d_step {
    is_ended[node] ->
    is_ended[node] = false; has_waited[node] = false;
#ifndef NO_SUSPENSION
    is_suspended[node] = outage[node] > MAX_OUTAGE;
#endif
    outage[node] = 0
  }
}

inline declare_dead(node) {
  d_step { is_ended[node] && !is_declared[node] -> is_declared[node] = true }
}

inline confirm_by_peer(node) {
  d_step {
    !is_ended[node] && is_suspended[node] && MAY_ASK_PEERS(node) &&
    (VOTES((node + 1) % N) || VOTES((node + 2) % N)) ->
    is_suspended[node] = false
  }
}

/* The reply has the map. */
inline send_heartbeat(node) {
  d_step {
    !is_ended[node] ->
    is_declared[node] = false; declaration_age[node] = 0;
    has_discarded[node] = has_discarded[node] || is_reset_in_map; is_suspended[node] = false
  }
}

active proctype run_cluster() {
  byte node;
  do
  ANY_NODE(end_process)
  ANY_NODE(resume_incarnation)
  ANY_NODE(confirm_by_peer)
  ANY_NODE(declare_dead)
  ANY_NODE(send_heartbeat)
  :: d_step {
       !OWES_REPORT(0) && !OWES_REPORT(1) && !OWES_REPORT(2) ->
       for (node : 0 .. N - 1) {
         outage[node] = outage[node] + (is_ended[node] && outage[node] <= MAX_OUTAGE);
         declaration_age[node] =
             declaration_age[node] + (is_declared[node] && declaration_age[node] < WAIT)
       }
       node = 0
     }
  :: d_step { /* The controller is down for a tick, and starts another term. */
       for (node : 0 .. N - 1) { declaration_age[node] = 0; has_waited[node] = !is_ended[node] }
#ifdef RESET_BEFORE_SAVE
       is_reset_in_map = false;
#endif
       node = 0
     }
  :: d_step {
       !is_reset && PERMITS_RESET(0) && PERMITS_RESET(1) && PERMITS_RESET(2) ->
       is_reset = true; is_reset_in_map = true;
       for (node : 0 .. N - 1) { has_discarded[node] = !is_declared[node] }
       node = 0
     }
  :: assert(!is_reset || VOTES(0) + VOTES(1) + VOTES(2) < Q)
  od
}
