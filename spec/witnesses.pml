/*
 * A lying giver, its six witnesses, and energy. countersign.pml has the rest of the design.
 *
 * The giver has a share of 2, and writes three deeds of 1 or 2, with any spans of numbers.
 * The last is under its next mandate. Each witness signs any of them that are not rivals.
 * Two honest receivers are then shown any that have a quorum, in any order.
 *
 *   LIARS=n     so many witnesses sign everything, or have lost their records
 *   BY_MANDATE  a mistake: deeds under different mandates are not rivals
 */

#ifndef LIARS
#define LIARS 1
#endif
#define WITNESSES 6
#define QUORUM    4
#define SHARE     2

#define has(set, d) (((set) >> (d)) & 1)
#ifdef BY_MANDATE
#define compared(x, y) ((x == 2) == (y == 2))
#else
#define compared(x, y) 1
#endif
#define rivals(set, x, y) (has(set, x) && has(set, y) && compared(x, y) && after[x] < number[y] && after[y] < number[x])
#define energy(set)       (has(set, 0) * amount[0] + has(set, 1) * amount[1] + has(set, 2) * amount[2])

byte after[3], number[3], amount[3], signatures[3];
byte counted, applied[2], last[2];

/* A deed that is not the next in the chain waits, which is the same as being shown later. */
#define APPLY(b, d) :: d_step { \
	has(counted, d) && after[d] == last[b] && energy(applied[b]) + amount[d] <= SHARE -> \
	applied[b] = applied[b] | 1 << d; last[b] = number[d]; \
	credited = energy(applied[0] | applied[1]); assert(credited <= SHARE); \
	oneChain = (applied[0] & ~applied[1]) == 0 || (applied[1] & ~applied[0]) == 0; assert(oneChain) }

hidden byte credited, oneChain;

active proctype accord() {
	byte d, w, pick;
	atomic {
		for (d : 0 .. 2) {
			select (pick : 0 .. 2); after[d] = pick;
			select (pick : after[d] + 1 .. 3); number[d] = pick;
			select (pick : 1 .. 2); amount[d] = pick;
			signatures[d] = LIARS
		}
		pick = 0
	}
	for (w : LIARS + 1 .. WITNESSES) {
		atomic {
			select (pick : 0 .. 7);
			d_step {
				if
				:: rivals(pick, 0, 1) || rivals(pick, 0, 2) || rivals(pick, 1, 2)
				:: else -> for (d : 0 .. 2) { signatures[d] = signatures[d] + has(pick, d) }
				fi;
				pick = 0
			}
		}
	}
	atomic { for (d : 0 .. 2) { counted = counted | (signatures[d] >= QUORUM) << d; signatures[d] = 0 }; skip }
end:	do
	APPLY(0, 0) APPLY(0, 1) APPLY(0, 2)
	APPLY(1, 0) APPLY(1, 1) APPLY(1, 2)
	od
}
