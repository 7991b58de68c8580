/*
 * A bystander that takes others' deeds into its book unchecked (journal/hearsay.md).
 *
 * There is one second, which the charter deals to a LIAR. It has an ACCOMPLICE. HONEST is a third nation, and SELF
 * the one whose book is modelled. The second can move twice: by the liar's deed, and by an onward deed of the accomplice
 * or the honest nation, which names the first by its id alone. countersign.pml shows that of all the deeds under one id
 * at most one gets a quorum, even with a lying witness, so that is assumed here.
 *
 * The two liars put any deed of their own in their logs, as often as they like, with good signatures if it has a quorum
 * and with bad ones in any case. The accomplice says that anything has arrived. A relay can't forge a log, but it can
 * hold any entry back for any time, and anyone can offer any deed to a fetch. An audit may come at any moment.
 * From every state the liars may fall silent. The nation then does only what its rules make it do. SAFETY_ONLY leaves that out.
 *
 * These are mistakes:
 *   NO_CHECK    a checked deed goes into a slot whose hearsay has not been checked
 *   WAKES       hearsay may go into a slot in which a deed waits
 *   NO_DOUBT    hearsay that its receiver doesn't confirm is left alone
 *   NO_DIGEST   a receiver's word names a deed only by its number
 *   OWN_ROUTE   only the word of a deed's own receiver can put it in doubt
 *   NO_REFETCH  a word about a deed that has been dropped doesn't make it unseen again
 *   GIVER_ONLY  the grounds of a waiting deed are fetched only from its giver, though its receiver says that it has arrived
 */

#define NOBODY     0
#define LIAR       1
#define ACCOMPLICE 2
#define HONEST     3
#define SELF       4

/* Arrays are by giver. A deed is its giver and its receiver. */
byte quorum[4];  /* the receiver of the deed that has one */
byte book[4];    /* the receiver of the deed that the book has, applied or waiting */
bool hearsay[4], signed_well[4];
byte honest_word[4], accomplice_word[4]; /* the receiver in the deed that each has confirmed, as far as SELF has read */
bool unseen[4];  /* the honest nation says that it has that giver's deed, and the book lacks it */

#define applied(g)   (book[g] != NOBODY && (g == LIAR || book[LIAR] == g))
#define waits(g)     (g != LIAR && book[g] != NOBODY && book[LIAR] == NOBODY)
#define any_waits    (waits(ACCOMPLICE) || waits(HONEST))
#define has_received (book[LIAR] == SELF || book[ACCOMPLICE] == SELF || book[HONEST] == SELF)
#define holder       (book[LIAR] == NOBODY -> LIAR : (book[LIAR] != SELF && book[book[LIAR]] != NOBODY -> book[book[LIAR]] : book[LIAR]))
#define true_holder  (quorum[LIAR] == NOBODY -> LIAR : (quorum[LIAR] != SELF && quorum[quorum[LIAR]] != NOBODY -> quorum[quorum[LIAR]] : quorum[LIAR]))
#define honest_has(g) (quorum[g] == HONEST && (g == LIAR || quorum[LIAR] == g))

#ifdef WAKES
#define fits(g) (book[g] == NOBODY && (g == LIAR || book[LIAR] == g))
#define closed  (book[LIAR] == SELF)
#else
#define fits(g) (book[g] == NOBODY && (g == LIAR || book[LIAR] == g) && !any_waits)
#define closed  has_received
#endif

#ifdef NO_DIGEST
#define matches(word, g) (word != NOBODY)
#else
#define matches(word, g) (word == book[g])
#endif
#define own_word(g)  (book[g] == HONEST -> honest_word[g] : accomplice_word[g])
#define confirmed(g) (matches(own_word(g), g))
#ifdef OWN_ROUTE
#define contradicted(g) false
#else
#define contradicted(g) (honest_word[g] != NOBODY && !matches(honest_word[g], g))
#endif
#ifdef NO_DOUBT
#define doubted(g) false
#else
#define doubted(g) (hearsay[g] && (!confirmed(g) || contradicted(g)))
#endif

#ifdef GIVER_ONLY
#define receiver_has_grounds false
#else
#define receiver_has_grounds (waits(ACCOMPLICE) && book[ACCOMPLICE] == HONEST && honest_word[ACCOMPLICE] != NOBODY)
#endif

hidden byte i, provable, true_view, loan_comes;

/* An onward deed that the first doesn't fund is refused. */
inline judge() {
	for (i : ACCOMPLICE .. HONEST) {
		if
		:: book[LIAR] != NOBODY && book[LIAR] != i -> book[i] = NOBODY; hearsay[i] = false; signed_well[i] = false
		:: else
		fi
	}
	provable = holder != SELF || signed_well[LIAR] && (book[LIAR] == SELF || signed_well[book[LIAR]]);
	assert(provable)
}

inline audit() {
	for (i : LIAR .. HONEST) {
		if
		:: hearsay[i] && !signed_well[i] ->
			book[i] = NOBODY;
#ifndef NO_REFETCH
			unseen[i] = honest_word[i] != NOBODY
#endif
		:: else
		fi;
		hearsay[i] = false
	}
}

inline put(g, to, well, unchecked) {
	book[g] = to; signed_well[g] = well; hearsay[g] = unchecked; unseen[g] = false;
	judge()
}

/* This takes a deed whose signatures have been found good. */
inline take_checked(g, to) {
#ifndef NO_CHECK
	audit();
#endif
	if
	:: book[g] == NOBODY -> put(g, to, true, false)
	:: else
	fi
}

/* This takes a deed from its giver's log. */
inline read(g, to, well) {
	if
	:: book[g] == to /* a repeat */
	:: book[g] != to && to != SELF && !closed && fits(g) -> put(g, to, well, true)
	:: else ->
		if
		:: well -> take_checked(g, to)
		:: else
		fi
	fi
}

inline hear_honest(g) {
	if
	:: honest_has(g) && honest_word[g] == NOBODY -> honest_word[g] = HONEST; unseen[g] = book[g] == NOBODY
	:: else
	fi
}

/* The honest nation sends the deeds that it has given or received, and their grounds, but none whose id the book has. */
inline fetch() {
	first_lacking = !applied(LIAR); second_lacking = quorum[LIAR] != NOBODY && quorum[LIAR] != SELF && !applied(quorum[LIAR]);
	if
	:: first_lacking -> take_checked(LIAR, quorum[LIAR])
	:: else
	fi;
	if
	:: second_lacking && quorum[quorum[LIAR]] != NOBODY -> take_checked(quorum[LIAR], quorum[quorum[LIAR]])
	:: else
	fi;
	first_lacking = false; second_lacking = false
}

#define LIE(g, to) \
	:: d_step { quorum[g] == NOBODY -> quorum[g] = to } \
	:: d_step { read(g, to, false) } \
	:: d_step { quorum[g] == to -> read(g, to, true) } \
	:: d_step { quorum[g] == to -> take_checked(g, to) }

#define LEND(to) \
	:: d_step { quorum[LIAR] == HONEST && quorum[HONEST] == NOBODY -> quorum[HONEST] = to } \
	:: d_step { quorum[HONEST] == to -> read(HONEST, to, true) } \
	:: d_step { quorum[HONEST] == to -> take_checked(HONEST, to) }

active proctype accord() {
	bool first_lacking, second_lacking;
	byte round;
	do
	LIE(LIAR, ACCOMPLICE)
	LIE(LIAR, HONEST)
	LIE(LIAR, SELF)
	LIE(ACCOMPLICE, HONEST)
	LIE(ACCOMPLICE, SELF)
	LIE(ACCOMPLICE, LIAR)
	LEND(ACCOMPLICE)
	LEND(SELF)
	:: d_step { hear_honest(LIAR) }
	:: d_step { hear_honest(ACCOMPLICE) }
	:: accomplice_word[LIAR] = ACCOMPLICE
	:: accomplice_word[ACCOMPLICE] = LIAR /* the liar's own word */
	:: accomplice_word[HONEST] = ACCOMPLICE
	:: d_step { audit(); skip }
#ifndef SAFETY_ONLY
	:: break
#endif
	od;
	atomic {
		hear_honest(LIAR); hear_honest(ACCOMPLICE);
		if
		:: quorum[HONEST] != NOBODY -> read(HONEST, quorum[HONEST], true)
		:: else
		fi;
		for (round : 1 .. 3) {
			if
			:: doubted(LIAR) || doubted(ACCOMPLICE) || doubted(HONEST) -> audit()
			:: else
			fi;
			if
			:: unseen[LIAR] || unseen[ACCOMPLICE] || waits(HONEST) || receiver_has_grounds -> fetch()
			:: else
			fi
		}
		/* Nothing false steers a borrower to the honest nation, or away from it. */
		true_view = (holder == HONEST) == (true_holder == HONEST); assert(true_view);
		loan_comes = quorum[HONEST] != SELF || holder == SELF; assert(loan_comes)
	}
}
