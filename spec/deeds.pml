/*
 * Deeds, acknowledgment, partition, crash and revocation.
 *
 * Three nations share one second of one satellite, which the charter deals to
 * nation 0. A book is judged as package escrow judges it. Energy and storage are
 * left out: that package's own tests cover their sums.
 *
 * Partitions need no state. Any deed or ruling may reach any nation at any step
 * or never, which covers every cut, delay, loss, repeat and reordering. For the
 * same reason the satellite is checked against everything that it might know.
 *
 * One nation may be revoked, and may be granted its next mandate. No ruling bears on a
 * deed. Nobody lies here, so countersigning only delays one: see countersign.pml.
 *
 * Each of these names, if defined, plants a mistake that must be found:
 *   REFUND_ON_TIMEOUT    a giver takes back a deed that it hears nothing of
 *   CREDIT_BEFORE_DEBIT  a deed is sent before its debit is committed
 *   ANSWER_BEFORE_COMMIT an order is acknowledged before it is committed
 *   REUSE_REVOKED        a revoked nation's quota is dealt to another
 *   NO_EPOCH_CHECK       the satellite does not fence commands
 */

#define NATIONS 3
#ifndef DEEDS
#define DEEDS   3 /* at most */
#endif

#define REVOKE 1 /* rulings, as bits */
#define GRANT  2

#define NOTHING 0 /* proposals; GIVE + n gives to nation n */
#define ORDER   1
#define GIVE    2

#define has(set, member) (((set) >> (member)) & 1)

typedef Deed {
	byte giver, receiver, epoch;
	bool renewed /* signed under the second mandate */
}

typedef Nation {
	byte deeds, rulings; /* what its ledger has committed, as sets */
	bool claimed;        /* its ledger has an order for the second */
	byte orderEpoch;
	bool orderRenewed;
	bool acknowledged;   /* a desk has been told so */
	byte proposal        /* lost in a crash */
}

Deed deed[DEEDS];
byte written;
Nation nation[NATIONS];

byte target, ruled; /* whom the rulings concern, and which have been made */

/* Scratch, which only means something within one step. */
hidden byte holder, epoch, d;
hidden byte i, j, promised, holders, sound, admitted, runs, someDeeds, someRulings;

inline judge(knownDeeds, knownRulings) {
	holder = 0; epoch = 0;
	for (d : 0 .. DEEDS - 1) {
		if
		:: has(knownDeeds, d) && deed[d].giver == holder && deed[d].epoch == epoch + 1 &&
		   (!deed[d].renewed || (knownRulings & GRANT)) ->
			holder = deed[d].receiver;
			epoch++
		:: else
		fi
	}
#ifdef REUSE_REVOKED
	if
	:: holder == target && knownRulings == REVOKE -> holder = (target + 1) % NATIONS
	:: else
	fi
#endif
}

#define renewedAt(n) (n == target && (nation[n].rulings & GRANT))
#define live(n)      (n != target || nation[n].rulings != REVOKE)

inline sign(n) {
	judge(nation[n].deeds, nation[n].rulings);
	deed[written].giver = n;
	deed[written].receiver = nation[n].proposal - GIVE;
	deed[written].epoch = epoch + 1;
	deed[written].renewed = renewedAt(n);
	written++
}

/* A ledger decides from its own book alone, and gives only what is unclaimed. */
inline propose(n, what) {
	judge(nation[n].deeds, nation[n].rulings);
	if
	:: holder == n && live(n) && !nation[n].claimed && (what == ORDER || written < DEEDS) ->
		nation[n].proposal = what;
#ifdef CREDIT_BEFORE_DEBIT
		if :: what >= GIVE -> sign(n) :: else fi;
#endif
#ifdef ANSWER_BEFORE_COMMIT
		nation[n].acknowledged = what == ORDER
#endif
	:: else
	fi
}

inline commit(n) {
	if
	:: nation[n].proposal == ORDER ->
		judge(nation[n].deeds, nation[n].rulings);
		nation[n].claimed = true;
		nation[n].orderEpoch = epoch;
		nation[n].orderRenewed = renewedAt(n);
		nation[n].acknowledged = true
	:: else ->
#ifndef CREDIT_BEFORE_DEBIT
		sign(n);
#endif
		nation[n].deeds = nation[n].deeds | 1 << (written - 1)
	fi;
	nation[n].proposal = NOTHING
}

#define idle(n) (nation[n].proposal == NOTHING)

#define HEAR(k) \
	:: d_step { idle(me) && k < written && deed[k].giver != me -> nation[me].deeds = nation[me].deeds | 1 << k }

active [NATIONS] proctype ledger() {
#define me _pid
	do
	:: d_step { idle(me) -> propose(me, ORDER) }
	:: d_step { idle(me) -> propose(me, GIVE + (me + 1) % NATIONS) }
	:: d_step { idle(me) -> propose(me, GIVE + (me + 2) % NATIONS) }
	:: d_step { !idle(me) -> commit(me) }
	:: nation[me].proposal = NOTHING /* a crash */
	HEAR(0)
	HEAR(1)
#if DEEDS > 2
	HEAR(2)
#endif
	:: d_step { idle(me) -> nation[me].rulings = nation[me].rulings | ruled & REVOKE }
	:: d_step { idle(me) -> nation[me].rulings = nation[me].rulings | ruled & GRANT }
	/* The order is cancelled, which frees its quota. */
	:: d_step { idle(me) -> nation[me].claimed = false; nation[me].acknowledged = false;
		nation[me].orderEpoch = 0; nation[me].orderRenewed = false }
#ifdef REFUND_ON_TIMEOUT
	:: d_step { idle(me) && written > 0 && deed[written - 1].giver == me ->
		nation[me].deeds = nation[me].deeds & ~(1 << (written - 1)) }
#endif
	od
}

active proctype majority() {
	atomic {
		select (target : 0 .. 2);
		ruled = REVOKE
	}
	ruled = REVOKE | GRANT
}

/* Whether a satellite that has just judged its book would run a command. */
#ifdef NO_EPOCH_CHECK
#define admits(n, itsEpoch, renewed) true
#else
#define admits(n, itsEpoch, renewed) \
	(holder == n && epoch == itsEpoch && (n != target || (renewed -> someRulings & GRANT : !someRulings)))
#endif

inline checkGround() {
	promised = 0; holders = 0;
	for (i : 0 .. NATIONS - 1) {
		assert(!nation[i].acknowledged || nation[i].claimed); /* acknowledged is saved */
		promised = promised + nation[i].acknowledged;
		judge(nation[i].deeds, nation[i].rulings);
		holders = holders + (holder == i)
	}
	assert(promised <= 1); /* no two acknowledged orders overlap */
	assert(holders <= 1);  /* the quotas never sum to more than there is */

	/* Quota in transit is late, never lost. */
	judge((1 << written) - 1, ruled & GRANT);
	assert(epoch == written)
}

/*
 * The window opens. On board are all orders, and a stale command from each giver
 * at the epoch that it gave away. At most one may run.
 */
inline checkSatellite() {
	sound = 0; /* the nations that, for all they know, have an order that will run */
	for (i : 0 .. NATIONS - 1) {
		judge(nation[i].deeds, nation[i].rulings);
		sound = sound | (nation[i].claimed && holder == i && live(i) && nation[i].orderRenewed == renewedAt(i)) << i
	}
	for (someDeeds : 0 .. (1 << written) - 1) {
		for (someRulings : 0 .. ruled) {
			judge(someDeeds, someRulings);
			runs = 0;
			for (i : 0 .. NATIONS - 1) {
				admitted = nation[i].claimed && admits(i, nation[i].orderEpoch, nation[i].orderRenewed);
				/* Once its segment is on board, only news to its owner can stop a sound order. */
				assert(admitted || !has(sound, i) || someRulings != nation[i].rulings ||
					(someDeeds & nation[i].deeds) != nation[i].deeds);
				for (j : 0 .. DEEDS - 1) {
					admitted = admitted || j < written && deed[j].giver == i && admits(i, deed[j].epoch - 1, deed[j].renewed)
				}
				runs = runs + admitted
			}
			assert(runs <= 1)
		}
	}
}

active proctype auditor() {
	do
	:: d_step { checkGround(); checkSatellite(); skip }
	od
}
