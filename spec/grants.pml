/*
 * What the nations put into the sequence of rulings (internal/rules/ledger/agenda.go), and what a satellite makes of it.
 *
 * sequence.pml shows that a place gets one ruling, which a quorum has prepared. So here a ruling is one step, which
 * needs two of three honest nations. The fourth nation lies: it signs anything, and gives its vote any date.
 *
 * Grant 1 gives a nation key 1, and grant 2 its old key again. Each is put at any time, so they may cross. Key 1 may
 * never reach the nation's replicas. Honest nations may also vote to revoke, and their votes lapse. The certificate of
 * that revocation reaches each nation at any time or never. A satellite gets certificates in any order, and loses its disk.
 *
 * Checked: no replaced key comes back; no key is granted that the nation lacks; a renewal voids no revocation whose
 * votes stand, or that all honest nations but one have seen; and a satellite that has the renewal ignores the lapsed votes.
 *
 * Planted bugs:
 *   NO_FOLLOWS      a grant is prepared though another has carried since it was put
 *   NO_POSSESSION   a nation votes for a key without the replicas' word
 *   RENEW_STANDING  a nation prepares a renewal while its own vote stands
 *   RENEW_CARRIED   or though it has seen the revocation carry
 *   VOTE_CLOSED     a nation votes again for a motion whose renewal it would prepare
 *   FIRST_WINS      a renewal leaves alone a certificate that came before it
 */
#define HONEST 3
#define ENOUGH 2 /* honest nations that make a majority, or a quorum, with the liar */
#define KEY(g) ((g) % 2)
#define COUNT(a) (a[0] + a[1] + a[2])

bool held;                 /* most replicas have key 1 */
byte follows[3], newest;   /* grants; 0 is the charter's mandate */
bool oldKeyReplaced;

bool stands[HONEST], lapsed[HONEST]; /* votes to revoke */
bool closed[HONEST];       /* it knows that enough votes have lapsed, and takes no more */
bool prepared[HONEST];     /* the renewal */
bool seen[HONEST];         /* the revocation's certificate */
bool certified, renewed;
bool widelySeen;           /* enough had seen the certificate before they prepared anything */

bool revokedAboard, renewedAboard;

#ifdef NO_FOLLOWS
#define IS_NEXT(g) true
#else
#define IS_NEXT(g) (follows[g] == newest)
#endif
#ifdef NO_POSSESSION
#define SHOWN(g) true
#else
#define SHOWN(g) (KEY(g) == 0 || held)
#endif
#ifdef RENEW_STANDING
#define WAITS(n) seen[n]
#elif defined(RENEW_CARRIED)
#define WAITS(n) stands[n]
#else
#define WAITS(n) (stands[n] || seen[n])
#endif
#ifdef VOTE_CLOSED
#define MAY_VOTE(n) true
#else
#define MAY_VOTE(n) !closed[n]
#endif

active [2] proctype grant() {
	byte g = _pid + 1;
end_put:
	atomic { SHOWN(g) && !(KEY(g) == 0 && oldKeyReplaced) -> follows[g] = newest }
end_rule:
	atomic {
		IS_NEXT(g) ->
		assert(KEY(g) == 1 || !oldKeyReplaced);
		assert(KEY(g) == 0 || held);
		newest = g; oldKeyReplaced = oldKeyReplaced || KEY(g) == 1
	}
}

active [HONEST] proctype nation() {
	byte n = _pid - 2;
end:
	do
	:: atomic { !stands[n] && MAY_VOTE(n) -> stands[n] = true }
	:: atomic { stands[n] -> stands[n] = false; lapsed[n] = true }
	:: atomic { COUNT(lapsed) > 0 -> closed[n] = true } /* the liar can add a lapsed vote of its own */
	:: atomic { closed[n] && !WAITS(n) -> prepared[n] = true }
	:: atomic { certified -> seen[n] = true; widelySeen = widelySeen || COUNT(seen) >= ENOUGH && COUNT(prepared) == 0 }
	od
}

active proctype world() {
end:
	do
	:: held = true
	:: atomic { COUNT(stands) >= ENOUGH || COUNT(lapsed) >= ENOUGH -> certified = true }
	:: atomic { COUNT(prepared) >= ENOUGH -> renewed = true; assert(COUNT(stands) < ENOUGH); assert(!widelySeen) }
	od
}

active proctype satellite() {
end:
	do
	:: atomic { certified && !renewedAboard -> revokedAboard = true }
	:: atomic {
		renewed -> renewedAboard = true;
#ifndef FIRST_WINS
		revokedAboard = false;
#endif
		assert(!revokedAboard)
	}
	:: atomic { revokedAboard = false; renewedAboard = false }
	od
}
