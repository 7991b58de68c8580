/*
 * Rosters: how a nation replaces its keys with no vote, and how others hear of it (internal/rules/chartersync,
 * wire/brief.go, node/edition.go).
 *
 * Two nations, A and B, each replace their replica's key any number of times up to VERSIONS, and may
 * be cut off from each other meanwhile. A roster is its rank, since each names a key of its own. So
 * one side can reach the other only while each has the roster that the other really goes by.
 * Rosters may be replayed by anyone, at any time.
 *
 * With THIEF, someone has A's first charter key and a replica's, and signs rosters of any version. B then
 * has the key replaced by a ruling, which A has yet to hear of. A's replicas stay in touch with each other.
 * countersign.pml has the process that doesn't, and the thief who has less.
 *
 * Checked: a roster that was outranked never returns; A never goes by the thief's; and once nothing
 * more can happen, each has the other's own last roster.
 *
 * Each of these takes a rule out:
 *   NO_BRIEFS     changes travel only between those who know each other's keys
 *   LAST_HEARD    the roster that came last counts, whatever its rank
 *   VERSION_ONLY  the key's generation is no part of the rank
 *   TRUSTS_OWN    a replica takes its own nation's roster from anyone
 *   NO_ANSWER     a brief is not answered with rulings
 *   NO_RESIGN     a nation doesn't sign again under its new key
 */
#define VERSIONS 3
#define A 0
#define B 1
#define STOLEN 100 /* added to the thief's rosters; no part of their rank */
#define GENERATION 10

#ifdef VERSION_ONLY
#define rank(r) ((r) % GENERATION)
#else
#define rank(r) ((r) % STOLEN)
#endif

byte own[2];     /* the roster that each nation goes by */
byte heard[2];   /* the roster that each has of the other */
byte highest[2]; /* the highest rank that it has ever had of the other */
byte firstKeyTo; /* the last version that A signed with its first key */
bool ruling[2];  /* it knows that A's charter key is replaced */
bool cut, calm;

#define connected (heard[A] == own[B] && heard[B] == own[A])

#ifdef LAST_HEARD
#define news(n, r) ((r) != heard[n])
#else
#define news(n, r) (rank(r) > rank(heard[n]))
#endif

#ifdef NO_BRIEFS
#define mayBrief (!cut && connected)
#else
#define mayBrief (!cut)
#endif

inline take(n, r) {
  heard[n] = r;
  assert(rank(r) >= highest[n]);
  highest[n] = rank(r)
}

/* The thief's roster also moves A's address, so B's own calls go astray. */
#define findsA (heard[B] < STOLEN)

active proctype world() {
  byte r;
  do
  :: atomic { !calm -> cut = !cut }
  :: atomic { !calm && own[B] < VERSIONS -> own[B]++ }
  :: atomic { !calm && own[A] % GENERATION < VERSIONS -> own[A]++;
       if :: own[A] < GENERATION -> firstKeyTo = own[A] :: else fi }
  :: atomic { !calm && firstKeyTo > 0 -> select(r : 1 .. firstKeyTo);
       if :: news(B, r) -> take(B, r) :: else fi; r = 0 }
#ifdef THIEF
  :: atomic { !calm -> select(r : 1 .. GENERATION - 1); r = r + STOLEN;
       if
       :: news(B, r) -> take(B, r)
#ifdef TRUSTS_OWN
       :: rank(r) > rank(own[A]) -> own[A] = r
#endif
       :: true
       fi;
       r = 0; assert(own[A] < STOLEN) }
  :: atomic { !ruling[B] -> ruling[B] = true }
  :: atomic { mayBrief && ruling[B] && !ruling[A] && findsA -> ruling[A] = true }
#ifndef NO_ANSWER
  :: atomic { mayBrief && ruling[B] && !ruling[A] -> ruling[A] = true }
#endif
#ifndef NO_RESIGN
  :: atomic { ruling[A] && own[A] < GENERATION -> own[A] = GENERATION + 1 }
#endif
#endif
  :: atomic { mayBrief && news(B, own[A]) -> take(B, own[A]) }
  :: atomic { mayBrief && findsA && news(A, own[B]) -> take(A, own[B]) }
  :: atomic { !calm -> calm = true; cut = false }
  :: timeout -> break
  od;
  assert(heard[A] == own[B] && heard[B] == own[A])
}
