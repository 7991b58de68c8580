/*
 * How deeds travel, when a ledger commits only those that it gives, receives or rests on.
 *
 * deeds.pml shows that books are safe whichever deeds they have. This model asks the rest: does
 * every deed still reach its receiver, does no ledger take more than it needs, and does a
 * revocation still honour what its voters had heard of?
 *
 * Three nations share two seconds of one hour, both dealt to nation 0. So a deed can rest on
 * its giver's previous one, on a credit, or on both. A deed goes into its giver's log, of which
 * each partner's mirror has some prefix, and a mirror may be emptied at any step. A deed may also
 * come in an answer, with its proof, at any step or never. The collector reads how far the mirror
 * reaches and which deeds it has in two steps, as the code does, and so does a voter.
 *
 * Nation TARGET may be revoked by the other two. With LIAR, nation 0 may give a second that it
 * has already given, either after that deed or as if it had never been.
 *
 * Each of these names, if defined, plants a mistake that must be found:
 *   ANSWERS_ONLY        the collector passes over a deed, since an answer should have brought it
 *   TORN_READ           a mirror that is emptied between the two reads goes unnoticed
 *   NO_SECOND_LOOK      what a deed rests on is fetched only when that deed is collected
 *   PROOF_FROM_MIRROR   an answer leaves out what the borrower's mirror has
 *   WHOLE_SLOT          an answer's deeds are committed whether or not a credit rests on them
 *   NAMED_ONLY          the collector skips the giver's earlier deeds, unless the deed names them
 *   LEDGER_VOTES        a vote names only the ledger's deeds
 *   MIRROR_VOTES        a vote names only the mirror's deeds
 *   UNFILLED_VOTES      a nation votes while its mirror is being filled again
 */

#define NATIONS 3
#ifndef DEEDS
#define DEEDS 3 /* at most */
#endif
#ifndef TARGET
#define TARGET NATIONS /* nobody */
#endif
#define NOBODY NATIONS

#define has(set, member) (((set) >> (member)) & 1)
#define bit(member)      (1 << (member))
#define ALL              (bit(written) - 1)

typedef Deed {
	byte giver, receiver, second, epoch, number;
	byte rests;  /* the deeds that it names, as a set */
	bool late    /* signed after the last vote */
}

typedef Nation {
	byte ledger;             /* the deeds that it has committed, as a set */
	byte given;              /* how many it has signed */
	byte mirror[NATIONS];    /* how many of each giver's its mirror has */
	byte collected[NATIONS]; /* how far its ledger has read them */
	bool ruled               /* it has the ruling */
}

Deed deed[DEEDS];
byte written;
Nation nation[NATIONS];

/* One reading of a mirror may be under way. Others would only multiply the states. */
byte reader = NOBODY, readGiver, readCount;
bool readVotes, readTorn;

bool emptied;            /* one mirror has been */
byte refilling = NOBODY; /* whose, until it has all of the target's that it had before */
byte refillTo;

byte voted;        /* the voters, as a set */
byte readTo, cut;  /* the highest that a voter had in its mirror, and anywhere */
byte named, known; /* the deeds in some voter's inventory, and those that some voter had heard of */
bool answered;     /* some deed has come in an answer */

/* Scratch, which only means something within one step. */
hidden byte holder[2], epoch[2], via[2], last[NATIONS], applied, honoured;
hidden byte d, e, n, set, needed, own[2], holders[2], rest, ready;

#define carried (voted == (bit(NATIONS) - 1 & ~bit(TARGET)) && TARGET != NOBODY)
#define mirrored(n, d) (deed[d].giver != n && deed[d].number <= nation[n].mirror[deed[d].giver])

/* Judges some deeds as package escrow does. A deed whose grounds are missing waits. */
inline judge(keeper, deeds, ruling) {
	holder[0] = 0; holder[1] = 0; epoch[0] = 0; epoch[1] = 0; via[0] = 0; via[1] = 0;
	last[0] = 0; last[1] = 0; last[2] = 0; applied = 0; honoured = 0;
	for (d : 0 .. DEEDS - 1) {
		if
		:: !has(deeds, d) || deed[d].rests & ~applied -> skip
		:: else ->
			if
			:: ruling && deed[d].giver == TARGET && !has(named, d) && keeper != TARGET ->
				applied = applied | bit(d) /* void */
			:: else ->
				ready = holder[deed[d].second] == deed[d].giver && epoch[deed[d].second] + 1 == deed[d].epoch &&
					!(last[deed[d].giver] & ~deed[d].rests);
				rest = ruling && deed[d].giver == TARGET && (deed[d].number > cut || !has(named, d));
				for (e : 0 .. DEEDS - 1) {
					rest = rest || has(deed[d].rests, e) && deed[e].giver != deed[d].giver && !has(honoured, e)
				}
				if
				:: ready || rest ->
					applied = applied | bit(d); last[deed[d].giver] = bit(d);
					honoured = honoured | (rest -> 0 : bit(d))
				:: else
				fi;
				if
				:: ready ->
					holder[deed[d].second] = (rest -> NOBODY : deed[d].receiver);
					epoch[deed[d].second]++; via[deed[d].second] = bit(d)
				:: else
				fi
			fi
		fi
	}
}

#define judgeOwn(n) judge(n, nation[n].ledger, nation[n].ruled)

inline sign(me, to, s, itsEpoch, itRests) {
	nation[me].given++;
	deed[written].giver = me; deed[written].receiver = to; deed[written].second = s;
	deed[written].epoch = itsEpoch; deed[written].rests = itRests;
	deed[written].number = nation[me].given; deed[written].late = carried;
	nation[me].ledger = nation[me].ledger | bit(written);
	written++
}

inline give(me, to, s) {
	judgeOwn(me);
	if
	:: holder[s] == me && !(me == TARGET && nation[me].ruled) -> sign(me, to, s, epoch[s] + 1, last[me] | via[s])
	:: else
	fi
}

/* Adds to needed all that its deeds rest on. With logOrder, that is every earlier deed of their givers. */
inline close(logOrder) {
	d = written;
	do
	:: d == 0 -> break
	:: else -> d--;
		for (e : 0 .. DEEDS - 1) {
			if
			:: has(needed, d) && e < d && (has(deed[d].rests, e) || logOrder && deed[e].giver == deed[d].giver) -> needed = needed | bit(e)
			:: else
			fi
		}
	od
}

inline mirrorOf(me) {
	set = 0;
	for (d : 0 .. DEEDS - 1) { set = set | (d < written && mirrored(me, d)) << d }
}

/* A lender sends its deed with the proof. The borrower can use it at once, however far behind its mirror is. */
inline answer(me, k) {
	needed = bit(k); close(false);
#ifdef PROOF_FROM_MIRROR
	mirrorOf(me); needed = needed & ~set | bit(k);
#endif
#ifdef WHOLE_SLOT
	needed = nation[deed[k].giver].ledger;
#endif
	nation[me].ledger = nation[me].ledger | needed;
#ifdef LIAR
	answered = true
#else
	judgeOwn(me);
	assert(has(applied, k)) /* an answer is enough */
#endif
}

/* Commits, from the mirror, the needed deeds and what they rest on. */
inline fetch(me) {
#ifdef NAMED_ONLY
	close(false);
#else
	close(true);
#endif
	mirrorOf(me);
	nation[me].ledger = nation[me].ledger | needed & set
}

/* Finds what the ledger's deeds rest on, and the mirror could supply. */
inline lacking(me) {
	needed = nation[me].ledger; close(false); mirrorOf(me);
	needed = needed & set & ~nation[me].ledger
}

inline collect(me) {
	needed = 0;
	for (d : 0 .. DEEDS - 1) {
		needed = needed | (d < written && deed[d].giver == readGiver && deed[d].receiver == me && mirrored(me, d) &&
			nation[me].collected[readGiver] < deed[d].number && deed[d].number <= readCount) << d
	}
#ifndef ANSWERS_ONLY
	fetch(me);
#endif
	nation[me].collected[readGiver] = readCount
}

inline vote(me) {
	for (d : 0 .. DEEDS - 1) {
		if
		:: d < written && deed[d].giver == TARGET ->
			rest = mirrored(me, d) && deed[d].number <= readCount;
			known = known | (has(nation[me].ledger, d) || deed[d].number <= readCount || refilling == me && deed[d].number <= refillTo) << d;
#ifdef LEDGER_VOTES
			rest = has(nation[me].ledger, d);
#elif !defined(MIRROR_VOTES)
			rest = rest || has(nation[me].ledger, d);
#endif
			named = named | rest << d;
			cut = (rest && deed[d].number > cut -> deed[d].number : cut)
		:: else
		fi
	}
	readTo = (readCount > readTo -> readCount : readTo);
	cut = (readTo > cut -> readTo : cut);
	voted = voted | bit(me)
}

#ifdef UNFILLED_VOTES
#define filled(n) true
#else
#define filled(n) (refilling != n)
#endif

/* The first deed gives second 0, and to nation 1 if that is no different from nation 2. */
#define PARTNER(p) \
	:: d_step { written < DEEDS && (written > 0 || p == 1 || TARGET == 1) -> give(me, p, 0) } \
	:: d_step { written < DEEDS && written > 0 -> give(me, p, 1) } \
	:: d_step { nation[me].mirror[p] < nation[p].given -> nation[me].mirror[p]++; \
		if :: refilling == me && p == TARGET && nation[me].mirror[p] == refillTo -> refilling = NOBODY; refillTo = 0 :: else fi } \
	:: d_step { reader == NOBODY && nation[me].collected[p] < nation[me].mirror[p] -> \
		reader = me; readGiver = p; readCount = nation[me].mirror[p] }

#define ANSWER(k) \
	:: d_step { k < written && deed[k].receiver == me && deed[k].number > nation[me].collected[deed[k].giver] -> answer(me, k) }

active [NATIONS] proctype node() {
#define me _pid
	do
	PARTNER((me + 1) % NATIONS)
	PARTNER((me + 2) % NATIONS)
	ANSWER(0)
	ANSWER(1)
#if DEEDS > 2
	ANSWER(2)
#endif
#ifndef NO_SECOND_LOOK
	:: d_step { lacking(me); fetch(me) }
#endif
	:: d_step { reader == me ->
#ifdef TORN_READ
		readTorn = false;
#endif
		if
		:: readTorn
		:: !readTorn && readVotes -> vote(me)
		:: else -> collect(me)
		fi;
		reader = NOBODY; readGiver = 0; readCount = 0; readVotes = false; readTorn = false }
	:: d_step { !emptied && me != TARGET && !has(voted, me) -> emptied = true; readTorn = reader == me;
#if TARGET != NOBODY
		refillTo = nation[me].mirror[TARGET]; refilling = (refillTo > 0 -> me : NOBODY);
#endif
		nation[me].mirror[0] = 0; nation[me].mirror[1] = 0; nation[me].mirror[2] = 0 }
#if TARGET != NOBODY
	:: d_step { reader == NOBODY && me != TARGET && !has(voted, me) && filled(me) ->
		reader = me; readVotes = true; readCount = nation[me].mirror[TARGET] }
	:: d_step { carried -> nation[me].ruled = true }
#endif
#ifdef LIAR
	:: d_step { me == 0 && written == 1 -> sign(0, 3 - deed[0].receiver, 0, 1, 1) }
	:: d_step { me == 0 && written == 1 -> sign(0, 3 - deed[0].receiver, 0, 1, 0) }
#endif
	od
}

inline checkLedgers() {
	holders[0] = 0; holders[1] = 0;
	for (n : 0 .. NATIONS - 1) {
		judgeOwn(n);
		own[0] = holder[0] == n; own[1] = holder[1] == n;
		holders[0] = holders[0] + own[0]; holders[1] = holders[1] + own[1];
#ifndef LIAR
		needed = 0;
		for (d : 0 .. DEEDS - 1) { needed = needed | (has(nation[n].ledger, d) && (deed[d].giver == n || deed[d].receiver == n)) << d }
		close(true);
		assert(!(nation[n].ledger & ~needed)); /* it commits only what it gives, receives or rests on */

		/* Once its mirror is level and its collector has nothing to do, a ledger holds what it would with every deed. */
		lacking(n);
#ifdef NO_SECOND_LOOK
		needed = 0;
#endif
		rest = needed == 0;
		for (e : 0 .. NATIONS - 1) {
			rest = rest && (e == n || nation[n].mirror[e] == nation[e].given && nation[n].collected[e] == nation[e].given)
		}
		if
		:: rest -> judge(n, ALL, nation[n].ruled); assert(own[0] == (holder[0] == n) && own[1] == (holder[1] == n))
		:: else
		fi
#endif
	}
	/* A liar can double its quota only in answers. Of two deeds in its log, the first counts. */
	assert(answered || holders[0] <= 1 && holders[1] <= 1)
}

inline checkRuling() {
	for (d : 0 .. DEEDS - 1) {
		if
		:: carried && d < written && deed[d].giver == TARGET ->
			rest = has(named, d) && deed[d].number <= cut; /* the ruling lets it stand */
			assert(rest || deed[d].number > readTo);
			assert(rest || !has(known, d));
			assert(!rest || !deed[d].late)
		:: else
		fi
	}
}

active proctype auditor() {
	do
	:: d_step { checkLedgers(); checkRuling(); skip }
	od
}
