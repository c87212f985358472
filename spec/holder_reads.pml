/* Whether a stripe's holders could answer a get without a quorum. N = 6, Q = 4 and S = 3. Members 0
 * to 2 hold a stripe with k = 2 and m = 1. A partition of any shape separates a reader from a
 * controller and a writer, which may replace the members that they do not reach and overwrite the key.
 *
 * Invariants: no get is stale; with CHECK_HITS, a reader that reaches k holders hits; and with
 * CHECK_REPLACEMENT, a controller that reaches S members replaces the others.
 *
 * HOLDER_READS lets k holders answer. AWAIT_HOLDERS makes a change reach m+1 holders first.
 * No combination satisfies all three; journal/bugs/get-needs-quorum.md has the general argument.
 */

#define N 6
#define Q 4
#define S 3
#define K 2
#define M 1

#define ALL_MEMBERS 63
#define HOLDERS 7
#define CONTAINS(set, member) (((set) >> (member)) & 1)
#define COUNT(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + \
   CONTAINS(set, 4) + CONTAINS(set, 5))

#ifdef HOLDER_READS
#define CAN_ANSWER(set) (COUNT((set) & HOLDERS) >= K)
#else
#define CAN_ANSWER(set) (COUNT((set) & HOLDERS) >= K && COUNT(set) >= Q)
#endif

#ifdef AWAIT_HOLDERS
#define CAN_DECIDE(set) (COUNT(set) >= S && COUNT((set) & HOLDERS) > M)
#else
#define CAN_DECIDE(set) (COUNT(set) >= S)
#endif

byte reader_side;
byte members_in_new_epoch; /* They no longer answer with the old value. */
bool is_overwritten;

#define CONTROLLER_SIDE (ALL_MEMBERS & ~reader_side)

active proctype run_cluster() {
  byte member;
  select (reader_side : 0 .. ALL_MEMBERS);
#ifdef CHECK_HITS
  assert(COUNT(reader_side & HOLDERS) < K || CAN_ANSWER(reader_side));
#endif
#ifdef CHECK_REPLACEMENT
  assert(COUNT(CONTROLLER_SIDE) < S || CAN_DECIDE(CONTROLLER_SIDE));
#endif
  do
  :: atomic {
       select (member : 0 .. N - 1);
       members_in_new_epoch = members_in_new_epoch | (CONTROLLER_SIDE & (1 << member));
       member = 0
     }
  :: CAN_DECIDE(members_in_new_epoch) -> is_overwritten = true
  :: assert(!is_overwritten || !CAN_ANSWER(reader_side & ~members_in_new_epoch))
  od
}
