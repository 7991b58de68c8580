/*
 * How a share changes hands for good (internal/rules/amend, and ledger/shares.go).
 *
 * There is one block of one satellite, in an hour that every gift covers. Rulings come in one sequence
 * (rulings.pml), and each edition deals the block to one nation. Any nation may hear of a ruling late
 * or never. The holder may grant an order on the block, lend it, or give it to either other nation, so
 * gifts go onward and back.
 *
 * A gift can be the next ruling only with its giver's pledge, which names that edition. The giver's
 * ledger pledges only what it has neither granted nor lent, and leaves it alone until it has that edition,
 * whatever the ruling turns out to be. Nation 0 may lose its ledger at any moment. A ruling then gives it a new life,
 * which ends its old orders but not its old loans.
 *
 * A deed comes in a log that its reader takes only once it has the writer's edition. A segment names
 * the last edition that moved the block, and its commands wait for that. A satellite may forget its
 * rulings, and gets them from anyone, one at a time.
 *
 * A thief gets nation 0's key once its mandate is revoked. Partners then take up no new pledge in its name.
 *
 * Checked: no two orders are granted the block; no honest deed or command is refused or expired; and
 * a giver that has heard the outcome is not bound.
 *
 * Planted bugs:
 *   NO_PLEDGE       the giver's signature on the text is enough
 *   NOT_BOUND       the giver goes on spending what it has pledged
 *   ANY_EDITION     a pledge counts for later editions too
 *   IGNORES_LOANS   the giver pledges what it has lent
 *   IGNORES_TAIL    a new life pledges hours that its lost ledger may have lent
 *   NEVER_FREED     only the gift itself ends a pledge
 *   NO_STAMP        a deed is judged by whatever edition its reader has
 *   ANSWERS_EARLY   so is a command
 *   LOADS_EARLY     a satellite that lacks rulings refuses nothing, but loads what its edition allows
 *   TRUSTS_REVOKED  partners take up a revoked nation's pledge
 * And the risk that remains:
 *   THIEF           a thief pledges for nation 0 before its mandate is revoked, and a quorum has signed. That does what a thief's deed does.
 */
#ifndef EDITIONS
#define EDITIONS 3
#endif
#define N 3
#define NONE 255
#define OTHER(n, k) (((n) + (k)) % N)

byte made;                  /* rulings so far */
byte dealt[EDITIONS + 1];   /* the block's holder in each edition */
byte since[EDITIONS + 1];   /* the edition whose gift made it so */
byte edition[N];
byte pledged[N];            /* the edition that its newest pledge names */
bool bound[N], granted[N], lent[N], borrowed[N];
bool revoked;               /* nation 0's mandate. Its ledger may not have heard, and goes on. */
byte forged;                /* the edition of a thief's pledge that partners have taken up */
bool lost, reborn;          /* nation 0 has no ledger; has a new one */

/* At most one loan is on its way. */
byte lender = NONE, borrower, stamp;

byte aboard, runs = NONE;   /* the satellite's edition, and whose command it holds */

#define UP(n) ((n) != 0 || !lost)
#define DEALT(n) (dealt[edition[n]] == (n))
#define SPENT(n) ((n) == 0 && reborn)
#ifdef NOT_BOUND
#define OWN(n) (DEALT(n) && !lent[n] && !SPENT(n))
#else
#define OWN(n) (DEALT(n) && !lent[n] && !SPENT(n) && !bound[n])
#endif

#ifdef IGNORES_LOANS
#define PROMISED(n) (granted[n] || SPENT(n))
#elif defined(IGNORES_TAIL)
#define PROMISED(n) (granted[n] || lent[n])
#else
#define PROMISED(n) (granted[n] || lent[n] || SPENT(n))
#endif

#ifdef NO_PLEDGE
#define MAY_CARRY(n) true
#elif defined(ANY_EDITION)
#define MAY_CARRY(n) (pledged[n] > 0)
#elif defined(THIEF)
#define MAY_CARRY(n) (pledged[n] == made + 1 || (n) == 0)
#else
#define MAY_CARRY(n) (pledged[n] == made + 1 || (n) == 0 && forged == made + 1)
#endif

#ifdef TRUSTS_REVOKED
#define TAKES_UP true
#else
#define TAKES_UP (!revoked)
#endif

inline rule(holder) {
	made++;
	dealt[made] = holder;
	since[made] = (holder == dealt[made - 1] -> since[made - 1] : made)
}

inline hear(n) {
	edition[n]++;
#ifdef NEVER_FREED
	bound[n] = bound[n] && DEALT(n);
#else
	bound[n] = false;
#endif
	frozen = bound[n] && pledged[n] <= edition[n];
	assert(!frozen)
}

inline takeDeed() {
	refused = dealt[edition[borrower]] != lender;
	assert(!refused);
	borrowed[borrower] = true
}

/* Whether the satellite, by its own edition, finds that a nation holds the block. */
#define HOLDS(n) (dealt[aboard] == (borrowed[n] -> lender : n))

/* Anyone may bring a ruling. The satellite then expires a command that has lost its block. */
inline uplinkRuling() {
	aboard++;
	refused = runs != NONE && !HOLDS(runs);
	assert(!refused)
}

#ifdef ANSWERS_EARLY
#define ANSWERS(n) true
#elif defined(LOADS_EARLY)
#define ANSWERS(n) (aboard >= edition[n] || HOLDS(n))
#else
#define ANSWERS(n) (aboard >= since[edition[n]])
#endif

inline uplinkCommand(n) {
	refused = !HOLDS(n) || runs != NONE && runs != n;
	assert(!refused);
	runs = n
}

hidden byte frozen, refused, overlap;

active proctype world() {
	byte n, k;
end:
	do
	:: d_step { made < EDITIONS -> rule(dealt[made - 1]) } /* of another subject */
	:: d_step { !lost && !reborn -> lost = true; granted[0] = false; lent[0] = false; bound[0] = false; borrowed[0] = false; runs = (runs == 0 -> NONE : runs) }
	:: d_step { lost && made < EDITIONS -> rule(dealt[made - 1]); lost = false; reborn = true; edition[0] = made }
	:: revoked = true
	:: d_step { revoked && TAKES_UP -> forged = made + 1 }
	:: d_step { aboard = 0; runs = NONE }
	:: atomic {
		select (n : 0 .. N - 1);
		select (k : 1 .. N - 1);
		if
		:: made < EDITIONS && dealt[made] == n && MAY_CARRY(n) -> rule(OTHER(n, k))
		:: UP(n) && edition[n] < made -> hear(n)
		:: UP(n) && DEALT(n) && !PROMISED(n) -> pledged[n] = edition[n] + 1; bound[n] = true
		:: UP(n) && (OWN(n) || borrowed[n]) ->
			granted[n] = true;
			overlap = granted[0] + granted[1] + granted[2] > 1;
			assert(!overlap)
		:: UP(n) && OWN(n) && !granted[n] && lender == NONE -> lent[n] = true; lender = n; borrower = OTHER(n, k); stamp = edition[n]
#ifdef NO_STAMP
		:: UP(n) && !SPENT(n) && lender != NONE && borrower == n -> takeDeed()
#else
		:: UP(n) && !SPENT(n) && lender != NONE && borrower == n && stamp <= edition[n] -> takeDeed()
#endif
		:: aboard < edition[n] -> uplinkRuling()
		:: granted[n] && ANSWERS(n) -> uplinkCommand(n)
		:: else
		fi;
		n = 0; k = 0
	}
	od
}
