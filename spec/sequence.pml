/*
 * How the nations agree on which ruling takes the next place in the sequence (internal/rules/sequence).
 *
 * Two texts each have a majority's votes. A nation PREPAREs one text in a ballot, and may leave
 * a ballot at any moment. It COMMITs a text that a quorum has prepared, unless it has left that
 * ballot. It remembers the highest ballot in which it knows of such a quorum, and from then on
 * prepares only that text. A quorum of COMMITs in one ballot is a ruling.
 *
 * Any assent may be lost or late, so a nation may be cut off for any time. A liar, or a nation whose
 * key is stolen, signs everything and shows it to whom it likes. So it needs no state: it is added
 * to every count.
 *
 * LOST nations have lost their ledgers. Their former lives may go on, and their halted ledgers sign
 * whatever all the others have signed.
 *
 * Checked: no two texts carry; and from every state, one ballot in which the honest nations hear
 * each other carries a text without any liar's help. So no split vote blocks the sequence.
 *
 * Planted bugs:
 *   MAJORITY      a quorum is more than half, and not more than two thirds
 *   NO_LOCK       a nation prepares any text, whatever it has committed
 *   LATE_COMMIT   a nation commits in a ballot that it has left
 *   ONE_STEP      a quorum of PREPAREs is a ruling
 *   ONE_BALLOT    a nation signs one text for each place, and that is that
 *   FOLLOW_ONE    a halted ledger signs what any one of the others has signed
 */
#ifndef N
#define N 4
#endif
#ifndef LIARS
#define LIARS 1
#endif
#ifndef LOST
#define LOST 0
#endif
#ifndef BALLOTS
#define BALLOTS 3
#endif
#ifdef MAJORITY
#define QUORUM (N / 2 + 1)
#else
#define QUORUM (2 * N / 3 + 1)
#endif
#define HONEST (N - LIARS)
#define AT(b, t) (2 * (b) + (t))

/* A count has all honest signers in its low four bits, and those that aren't lost in its high four. */
#define WEIGHT (LOST > 0 && _pid >= LOST -> 17 : 1)
#ifdef FOLLOW_ONE
#define FOLLOWED(signers) ((signers) / 16 > 0)
#else
#define FOLLOWED(signers) ((signers) / 16 == HONEST - LOST)
#endif
#define ENOUGH(signers) ((signers) % 16 + LIARS >= QUORUM || LOST > 0 && FOLLOWED(signers))

byte ballot[HONEST];     /* the highest in which it has assented */
byte committed[HONEST];  /* the ballot of its last COMMIT */
byte known[HONEST];      /* AT the highest quorum of PREPAREs that it has seen, or 0 */
byte prepares[2 * BALLOTS + 2], commits[2 * BALLOTS + 2]; /* honest ones, by AT */
bool carried[2];

hidden byte i, highest, willing;

inline count(at) {
#ifdef ONE_STEP
	carried[(at) % 2] = carried[(at) % 2] || ENOUGH(prepares[at]);
#endif
	carried[(at) % 2] = carried[(at) % 2] || ENOUGH(commits[at]);
	assert(!(carried[0] && carried[1]))
}

#ifdef NO_LOCK
#define MAY_PREPARE(n, t) true
#else
#define MAY_PREPARE(n, t) (known[n] == 0 || known[n] % 2 == (t))
#endif
#ifdef LATE_COMMIT
#define STILL_IN(n, b) true
#else
#define STILL_IN(n, b) (ballot[n] <= (b))
#endif
#ifdef ONE_BALLOT
#define LAST 1
#else
#define LAST BALLOTS
#endif

/* The honest nations pass on the highest quorum that any knows, and meet in a new ballot. */
inline calm() {
	highest = 0;
	for (i : 0 .. HONEST - 1) { highest = (known[i] > highest -> known[i] : highest) }
	willing = 0;
#ifdef ONE_BALLOT
	willing = (prepares[2] > prepares[3] -> prepares[2] : prepares[3]);
	for (i : 0 .. HONEST - 1) { willing = willing + (ballot[i] == 0) }
#else
	for (i : 0 .. HONEST - 1) { willing = willing + (known[i] < highest || MAY_PREPARE(i, highest % 2)) }
#endif
	assert(willing >= QUORUM || HONEST < QUORUM)
}

active [HONEST] proctype nation() {
	byte at;
end:
	do
	:: atomic {
		select (at : 2 .. 2 * LAST + 1);
		if
		:: at / 2 > ballot[_pid] && MAY_PREPARE(_pid, at % 2) ->
			ballot[_pid] = at / 2;
			prepares[at] = prepares[at] + WEIGHT;
			count(at)
		:: at / 2 > known[_pid] / 2 && ENOUGH(prepares[at]) ->
			known[_pid] = at
		:: at == known[_pid] && at / 2 > committed[_pid] && STILL_IN(_pid, at / 2) ->
			committed[_pid] = at / 2;
			ballot[_pid] = (ballot[_pid] > at / 2 -> ballot[_pid] : at / 2);
			commits[at] = commits[at] + WEIGHT;
			count(at)
		:: else
		fi;
		at = 0;
		d_step { calm(); skip }
	}
	od
}
