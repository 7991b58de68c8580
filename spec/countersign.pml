/*
 * Countersigned deeds, with a liar, cuts, a revocation and a reinstatement.
 * journal/countersigning.md has the design.
 *
 * N nations share one second, which the charter deals to nation 0. A deed counts once
 * most of the nations other than its giver, its witnesses, have signed it. Nation 0 may
 * be revoked and reinstated. Orders need no state: a nation may grant one whenever its
 * own book says that it holds the second, and asks nobody. Nor do cuts: anything may
 * arrive at any step or never. From every state, the faults may also end (see heal).
 *
 * What is tried:
 *   LIAR=n      signs any deed of its own, countersigns all or nothing, and shows what it likes
 *   THIEF       once the revocation is in force, signs anything with the old key of nation 0
 *   OLD_VOTES   a voter may countersign again before it hears that its vote carried
 *   HEARD       a revocation is in force only once too few witnesses are ignorant of it
 *   SELF_VOTE   nation 0, or the thief of its key, is one of the majority that revokes it
 *   EARLY       the thief begins before the revocation
 *   FORGETS=n   a witness may lose its record of what it signed, and carry on
 *   NO_RULINGS  nobody votes, which leaves room for more deeds
 *   SAFETY_ONLY honest deeds may stay in transit for good
 *
 * Each of these plants a mistake that must be found:
 *   HALF              half of the witnesses are enough
 *   BY_NUMBER         a witness refuses only a second deed with one number
 *   BY_PLACE          or only a second deed after one predecessor
 *   IGNORES_VOTE      a witness signs until it has the certificate, however it voted
 *   OLD_KEY_AGAIN     a reinstatement makes witnesses accept the old key too
 *   NO_RENEWAL        the new key can't ask for an old deed to be countersigned
 *   REFUND            a reinstated giver takes back a deed that it has no quorum for
 *   NO_FETCH          a deed is had only from its own giver
 *   RESTS_ON_PENDING  a giver takes a deed that rests on one of its own that has no quorum yet, or (RESTS_ON_UNWRITTEN) is yet to be written
 *   TRUSTING_SKY      the satellite asks for no countersignatures
 *
 * SMALLER is the other design. There are no witnesses. A revocation names by their contents
 * the deeds that it honours, and the rest go back once their receivers sign that they let go.
 * It is not asked to keep a holder's quota from falling, unless STRICT is defined.
 *   NO_LETTING_GO     they never go back
 *   LETS_GO_ALONE     a receiver lets go of what it has passed on, without the next one's word
 */

#ifndef N
#define N 4
#endif
#ifndef DEEDS
#define DEEDS 2 /* at most */
#endif
#define NOBODY N /* also the satellite, as the keeper of a book */
#ifndef LIAR
#define LIAR NOBODY
#endif
#ifdef HALF
#define QUORUM ((N - 1) / 2)
#else
#define QUORUM ((N - 1) / 2 + 1)
#endif

#define VOTED   1 /* what a nation knows or has done about nation 0 */
#define REVOKED 2
#define GRANTED 3

#define has(set, member) (((set) >> (member)) & 1)
#define size(set)        (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define name(d)          (deed[d].giver * 4 + deed[d].number) /* deeds name each other by number */
#define honest(n)        (n != LIAR)
#define genuine(d)       (honest(deed[d].giver) && !deed[d].stolen)
#define oldKey(d)        (deed[d].giver == 0 && !deed[d].renewed)
#define liarsHelp(d)     (LIAR != NOBODY && deed[d].giver != LIAR && !over)

#define voter(n)    (n < N && (!honest(n) || stance[n % N] == VOTED))
#define ignorant(n) (n < N && (!honest(n) || stance[n % N] < REVOKED))
#ifdef HEARD
#define inForce (ruled && ignorant(1) + ignorant(2) + ignorant(3) + ignorant(4) < QUORUM)
#else
#define inForce ruled
#endif
#ifndef SELF_VOTE
#define SELF_VOTE 0
#endif
#ifndef EARLY
#define EARLY false
#endif
#if defined(SMALLER) && !defined(STRICT)
#define STRICTLY(claim) skip
#else
#define STRICTLY(claim) assert(claim)
#endif
#ifdef SMALLER
#define counts(d) true
#define passed    shown /* a deed may follow one that a ruling struck */
#else
#define passed    applied
#define counts(d) (size(deed[d].signers) + liarsHelp(d) >= QUORUM)
#endif

typedef Deed {
	byte giver, receiver, epoch, number;
	byte after;   /* the number of its giver's previous deed, or 0 */
	byte funder;  /* the name of the deed that brought the second, or 0 */
	byte signers; /* honest witnesses only */
	bool stolen, renewed; /* renewed: signed under the second mandate */
	bool late     /* signed after the revocation came into force */
}

Deed deed[DEEDS];
byte written, book[N], stance[N];
byte published;    /* deeds whose countersignatures their giver has committed */
byte forgotten;    /* by the witness FORGETS */
byte ruled;        /* 0, REVOKED or GRANTED */
byte named, letGo; /* for SMALLER */
bool over;

/* Scratch, which only means something within one step. */
hidden byte holder, epoch, via, shown, applied, ready, struck, able, sound, a, b, d, i, j, k, round;
hidden byte holders, onBoard, runs, backdated, kept, whole, agreed, first, firstApplied, wanted;

inline judge(keeper, known, knows) {
	holder = 0; epoch = 0; via = 0; applied = 0; shown = known;
	for (a : 1 .. written) {
		for (d : 0 .. written - 1) {
			ready = deed[d].after == 0;
			for (b : 0 .. written - 1) {
				ready = ready || has(passed, b) && name(b) == deed[d].giver * 4 + deed[d].after
			}
			struck = false;
#ifdef SMALLER
			struck = oldKey(d) && !has(named, d) && knows >= REVOKED && (keeper != 0 || has(letGo, d));
#endif
			if
			:: has(known, d) && ready && !struck && deed[d].giver == holder && deed[d].epoch == epoch + 1 && deed[d].funder == via ->
				holder = deed[d].receiver; epoch++; via = name(d); applied = applied | 1 << d
			:: else
			fi
		}
	}
}

inline write(from, to, itsAfter, itsNumber, itsEpoch, itsFunder) {
	deed[written].giver = from; deed[written].receiver = to; deed[written].after = itsAfter; deed[written].number = itsNumber;
	deed[written].epoch = itsEpoch; deed[written].funder = itsFunder;
	deed[written].late = from == 0 && inForce;
	written++
}

/* The debit is committed first, and stays. */
inline give(n, to) {
	judge(n, book[n], stance[n]);
	if
	:: holder == n && to != n && (n != 0 || stance[0] != REVOKED) ->
		k = 0;
		for (i : 0 .. written - 1) { k = k + (deed[i].giver == n && !deed[i].stolen) }
		book[n] = book[n] | 1 << written;
		deed[written].renewed = n == 0 && stance[0] == GRANTED;
		write(n, to, k, k + 1, epoch + 1, via)
	:: else
	fi
}

#ifdef BY_NUMBER
#define clash(x, y) (deed[x].number == deed[y].number)
#elif defined(BY_PLACE)
#define clash(x, y) (deed[x].after == deed[y].after)
#else
#define clash(x, y) (deed[x].after < deed[y].number && deed[y].after < deed[x].number)
#endif

/* A witness looks at no book. It needs the word of the giver's live key, and no rival in its record. */
inline countersign(n, x) {
	able = honest(n) && deed[x].giver != n;
	if
	:: deed[x].giver != 0
	:: deed[x].giver == 0 && deed[x].renewed -> able = able && stance[n] == GRANTED
	:: else ->
		k = stance[n] == 0;
#ifdef IGNORES_VOTE
		k = k || stance[n] == VOTED;
#endif
#ifdef OLD_KEY_AGAIN
		k = k || stance[n] == GRANTED;
#endif
#ifndef NO_RENEWAL
		k = k || stance[n] == GRANTED && stance[0] == GRANTED && !deed[x].stolen;
#endif
		able = able && k
	fi;
	for (k : 0 .. written - 1) {
		able = able && !(k != x && deed[k].giver == deed[x].giver && has(deed[k].signers, n) && clash(k, x)
#ifdef FORGETS
			&& !(n == FORGETS && has(forgotten, k))
#endif
		)
	}
	deed[x].signers = deed[x].signers | able << n
}

/* A book keeps the first of two rivals. */
inline hear(n, x) {
	able = honest(n) && deed[x].giver != n;
	sound = deed[x].funder == 0 || deed[x].funder / 4 != n;
	for (k : 0 .. written - 1) {
		sound = sound || name(k) == deed[x].funder && has(book[n], k) && has(published, k);
		able = able && !(has(book[n], k) && deed[k].giver == deed[x].giver && !has(letGo, k) &&
			(deed[k].number == deed[x].number || deed[k].after == deed[x].after));
#ifdef RESTS_ON_UNWRITTEN
		able = able && !(deed[k].giver == n && name(k) == deed[x].funder && !has(published, k))
#endif
	}
#if defined(RESTS_ON_PENDING) || defined(RESTS_ON_UNWRITTEN)
	sound = true;
#endif
	book[n] = book[n] | (able && sound) << x
}

inline release(x) {
	able = oldKey(x) && ruled && !has(named, x) && (stance[deed[x].receiver] >= REVOKED || !honest(deed[x].receiver));
#ifdef NO_LETTING_GO
	able = false;
#endif
#ifndef LETS_GO_ALONE
	/* This asks the least that could be safe: that nobody downstream can still grant. */
	for (k : x + 1 .. written - 1) {
		able = able && (!honest(deed[x].receiver) || stance[deed[k].receiver] >= REVOKED)
	}
#endif
	letGo = letGo | able << x
}

inline check() {
	onBoard = 0; backdated = false;
	for (i : 0 .. written - 1) {
#ifdef TRUSTING_SKY
		onBoard = onBoard | 1 << i;
#endif
		onBoard = onBoard | counts(i) << i;
#ifdef SMALLER
		backdated = backdated || deed[i].late && oldKey(i) && has(named, i)
#else
		backdated = backdated || deed[i].late && oldKey(i) && has(onBoard, i) && (deed[i].stolen || ruled != GRANTED)
#endif
	}
	assert(!backdated); /* an ended key moves nothing, unless the next key asks for it */

	holders = 0; runs = true;
	for (i : 0 .. N - 1) {
		judge(i, book[i], stance[i]);
		if
		:: honest(i) && holder == i ->
			holders++; j = epoch;
			judge(NOBODY, onBoard, ruled);
			runs = runs && holder == i && epoch == j
		:: else
		fi
	}
	assert(holders <= 1); /* so no quota is back with a giver while a receiver can grant on it */
	STRICTLY(runs) /* a satellite that is shown all that anyone has agrees with the holder */
}

/* A nation loses nothing but by its own deed, whatever it hears. So it need wait for no news. */
#define LEARN(news) \
	judge(me, book[me], stance[me]); j = holder; news; judge(me, book[me], stance[me]); kept = j != me || holder == me; STRICTLY(kept)

/*
 * The faults end. Open votes lapse, a revoked nation is reinstated, and the liar falls silent.
 * Honest nations read each other's logs, and fetch what the deeds there rest on.
 */
inline heal() {
	over = true;
	for (i : 0 .. N - 1) { stance[i] = (ruled -> GRANTED : 0) }
	for (j : 0 .. written - 1) {
#ifdef SMALLER
		release(j);
#endif
		for (i : 0 .. N - 1) { if :: genuine(j) -> countersign(i, j) :: else fi }
		published = published | (genuine(j) && counts(j)) << j
	}
	wanted = 0;
	for (round : 1 .. written) {
		for (j : 0 .. written - 1) {
			wanted = wanted | (genuine(j) && has(published, j)) << j;
#ifndef NO_FETCH
			for (k : 0 .. written - 1) {
				for (i : 0 .. N - 1) {
					wanted = wanted | (has(wanted, k) && has(book[i], k) && has(book[i], j) && has(published, j) &&
						(name(j) == deed[k].funder || name(j) == deed[k].giver * 4 + deed[k].after)) << j
				}
			}
#endif
		}
	}
	for (j : 0 .. written - 1) {
		for (i : 0 .. N - 1) { if :: has(wanted, j) -> hear(i, j) :: else fi }
	}
	wanted = 0;
	for (j : 0 .. written - 1) { wanted = wanted | genuine(j) << j }

	whole = true; agreed = true; first = NOBODY;
	for (i : 0 .. N - 1) {
		judge(i, book[i], stance[i]);
		if
		:: honest(i) && first == NOBODY -> first = holder; firstApplied = applied
		:: honest(i) && first != NOBODY ->
			whole = whole && (applied & wanted) == (firstApplied & wanted);
			agreed = agreed && (holder == first || ((applied ^ firstApplied) & ~wanted))
		:: else
		fi
	}
#ifndef SAFETY_ONLY
	assert(whole); /* an honest nation's deed is in every honest book, or in none */
	assert(agreed); /* books differ only by a liar's deed that nothing honest rests on */
#endif

	/* All histories end in one state. */
	for (i : 0 .. N - 1) { book[i] = 0; stance[i] = 0 }
	for (j : 0 .. written - 1) {
		deed[j].giver = 0; deed[j].receiver = 0; deed[j].epoch = 0; deed[j].number = 0; deed[j].after = 0;
		deed[j].funder = 0; deed[j].signers = 0; deed[j].renewed = 0; deed[j].stolen = 0; deed[j].late = 0
	}
	written = 0; published = 0; forgotten = 0; ruled = 0; named = 0; letGo = 0
}

/* A forger picks a receiver, a place in the chain, and any deed or none to fund it, even nation 0's first before it is written. */
inline forge(from, theft) {
	select (to : 0 .. N - 1);
	select (place : 0 .. 2);
	select (source : 0 .. written + (written == 0 && from != 0));
	d_step {
		if
		:: to == from || source < written && deed[source].receiver != from
		:: else ->
			deed[written].stolen = theft;
			if
			:: source == written -> write(from, to, place / 2, 1 + (place > 0), 1, 0)
			:: source > written -> write(from, to, place / 2, 1 + (place > 0), 2, 1)
			:: else -> write(from, to, place / 2, 1 + (place > 0), deed[source].epoch + 1, name(source))
			fi
		fi;
		to = 0; place = 0; source = 0
	}
}

#define GIVE(to) :: d_step { to < N && to != me && written < DEEDS -> give(me, to); skip }

#ifdef SMALLER
#define SIGN(x) :: d_step { x < written && me == 0 && !has(letGo, x) -> release(x); skip }
#else
#define SIGN(x) :: d_step { x < written && !has(published, x) && !has(deed[x].signers, me) -> countersign(me, x); skip }
#endif
#ifdef FORGETS
#define FORGET(x) :: d_step { me == FORGETS && has(deed[x].signers, me) -> forgotten = forgotten | 1 << x }
#else
#define FORGET(x)
#endif
#define ABOUT(x) SIGN(x) FORGET(x) \
	:: d_step { has(published, x) && !has(book[me], x) -> LEARN(hear(me, x)) }

active [N] proctype ledger() provided (!over && honest(_pid)) {
#define me _pid
end:	do
	GIVE(0) GIVE(1) GIVE(2) GIVE(3) GIVE(4)
	ABOUT(0) ABOUT(1)
#if DEEDS > 2
	ABOUT(2)
#endif
#ifdef REFUND
	:: d_step { me == 0 && stance[0] == GRANTED && written && oldKey(0) && !has(published, 0) -> book[0] = book[0] & ~1 }
#endif
#ifndef NO_RULINGS
	:: d_step { me != 0 && !ruled -> stance[me] = VOTED - stance[me] } /* a vote, or its lapse */
#ifdef OLD_VOTES
	:: d_step { stance[me] == VOTED -> stance[me] = 0 }
#endif
	:: d_step { ruled > stance[me] -> LEARN(stance[me] = ruled) }
#endif
	od
}

#define PUBLISH(x) :: d_step { x < written && !has(published, x) && counts(x) -> published = published | 1 << (x) }

active proctype world() provided (!over) {
	byte to, place, source;
end:	do
	PUBLISH(0) PUBLISH(1) PUBLISH(DEEDS - 1)
	:: atomic { !ruled && voter(1) + voter(2) + voter(3) + voter(4) + SELF_VOTE > N / 2 ->
#ifdef SMALLER
		select (named : 0 .. (1 << written) - 1);
#endif
		ruled = REVOKED
	}
	:: d_step { ruled == REVOKED -> ruled = GRANTED }
#if LIAR != NOBODY
	:: atomic { written < DEEDS -> forge(LIAR, false) }
#endif
#ifdef THIEF
	:: atomic { written < DEEDS && (EARLY || inForce) -> forge(0, true) }
#endif
	:: d_step { check(); skip }
	:: d_step { heal(); skip }
	od
}
