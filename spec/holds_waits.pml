/*
 * The waits for holds form no circle (journal/holds-on-quota.md).
 *
 * Two honest borrowers make ASKS asks of an honest lender, each for the budget of one of two slots or, with SECONDS, for some
 * of two seconds in one slot. An ask's index is its ticket. A borrower's leader may die, and its successor knows only the
 * tickets that the ledger has used. Once all is calm, every deed must be published and every hold released, with no timer.
 *
 * The witnesses are taken at their worst, whatever their number. Before the calm any deed may count, and any hold may have a
 * quorum unless one that conflicts with it is in use. After it so many are away that a hold at any one bars a deed.
 * Deeds are published strictly in order, and a borrower may have to wait for that.
 *
 *   REACH  must fail: both borrowers have provisional deeds, and a third deed waits for one of their holds
 *
 * Each of these plants a mistake that must be found:
 *   ALL_BELOW       a new leader releases only the tickets below the lowest that is in use
 *   LATE_ANSWER     the lender answers only once the deed counts
 *   PENDING_GROUNDS a provisional deed may follow a pending one to another nation
 */
#ifndef ASKS
#define ASKS 3
#endif
#ifndef DEEDS
#define DEEDS ASKS /* at most */
#endif

#define OPEN     1
#define USED     2
#define ORPHANED 3
#define RELEASED 4

#ifdef SECONDS
#define WANTS 3
#define sameSlot(x, y) true
#else
#define WANTS 2
#define sameSlot(x, y) (want[x] == want[y])
#endif

#define any(p, x)         (p(0, x) || p(1, x) || p(2, x) || p(3, x))
#define pending(x)        (number[x] > 0 && !counts[x])
#define stands(x)         (stage[x] > 0 && stage[x] < RELEASED)
#define bars(y, x)        (stands(y) && borrower[y] != borrower[x] && (want[y] & want[x]))
#define excludes(y, x)    (bars(y, x) && stage[y] == USED)
#define delays(y, x)      (pending(y) && number[y] <= number[x])
#define uncredited(y, x)  (delays(y, x) && sameSlot(y, x))
#define missing(y, x)     (uncredited(y, x) && y != x && !usedBy(y, borrower[x]))
#define usedBelow(y, x)   (y < x && usedBy(y, borrower[x]))
#define usedBy(y, b)      (stage[y] == USED && borrower[y] == b)
#define waitsForUse(y, _) (pending(y) && (excludes(0, y) || excludes(1, y) || excludes(2, y)))
#define unsettled(y, _)   (pending(y) || stands(y))

#ifdef LATE_ANSWER
#define answered(x) (decided[x] && !pending(x))
#else
#define answered(x) decided[x]
#endif
#ifdef PENDING_GROUNDS
#define grounded(x) true
#else
#define grounded(x) !any(missing, x)
#endif
#ifdef ALL_BELOW
#define swept(x) !any(usedBelow, x)
#else
#define swept(x) true
#endif

byte asks, deeds, stage[4], borrower[4], want[4], number[4];
bool calm, decided[4], counts[4];
hidden byte settled, occurs;

#define ASK(b, wanted) :: d_step { !calm && asks < ASKS && wanted <= WANTS && (asks > 0 || b == 0 && wanted != 2) -> \
	stage[asks] = OPEN; borrower[asks] = b; want[asks] = wanted; asks++ }
#define ABOUT(x) \
	:: d_step { x < asks && !decided[x] -> decided[x] = true } \
	:: d_step { x < asks && !decided[x] && deeds < DEEDS -> decided[x] = true; deeds++; number[x] = deeds } \
	:: d_step { pending(x) && (!calm || !any(bars, x)) -> counts[x] = true } \
	:: d_step { stage[x] == OPEN && answered(x) && number[x] > 0 && grounded(x) && !any(excludes, x) -> stage[x] = USED } \
	:: d_step { stage[x] == OPEN && answered(x) -> stage[x] = RELEASED } \
	:: d_step { stage[x] == OPEN && !calm -> stage[x] = ORPHANED } \
	:: d_step { stage[x] == ORPHANED && swept(x) -> stage[x] = RELEASED } \
	:: d_step { stage[x] == USED && !any(delays, x) -> stage[x] = RELEASED } \
	:: d_step { stage[x] == USED && !calm && !any(uncredited, x) -> stage[x] = RELEASED }

active proctype accord() {
	do
	ASK(0, 1) ASK(0, 2) ASK(0, 3) ASK(1, 1) ASK(1, 2) ASK(1, 3)
	ABOUT(0) ABOUT(1) ABOUT(2) ABOUT(3)
	:: d_step { !calm -> calm = true;
#ifdef REACH
		occurs = any(usedBy, 0) && any(usedBy, 1) && any(waitsForUse, 0); assert(!occurs)
#endif
	}
	:: timeout -> break
	od;
	atomic { settled = !any(unsettled, 0); assert(settled) }
}
