/*
 * Which rosters a process believes (internal/rules/chartersync/countersign.go). roster.pml has how they travel.
 *
 * A nation of three replicas replaces their keys in any order, each time countersigned by another. A key is
 * named by the version that brought it. One hearer, which may be any process, misses any of these, and may
 * lose its disk. A thief has the first charter key. With MACHINE it also has a key of replica 0, from any
 * moment. It shows the hearer any of the honest countersignatures in any order, and then its own.
 *
 * Checked: the hearer believes the thief only if that has a replica's key, and the hearer has heard neither
 * that this key nor that the charter key is replaced. It believes the nation's newest roster whatever it has
 * missed, unless it has believed the thief. It believes the first under the next charter key even then.
 *
 * Each of these takes a rule out:
 *   KEY_ALONE    a roster needs no countersignature
 *   NO_CHAIN     a roster keeps no earlier countersignatures
 *   REPLAY       one that is no newer than the hearer's roster counts
 *   OLD_KEY      a replaced charter key still signs rosters
 *   NO_OVERRULE  the first roster under a new charter key needs a countersignature too
 */
#define VERSIONS 4
#define REPLICAS 3
#define NONE 255
#define key(version, replica) keys[(version) * REPLICAS + (replica)]

byte keys[(VERSIONS + 1) * REPLICAS];
byte signer[VERSIONS + 1];
byte newest, heard, stolen = NONE;
bool misled; /* the hearer has the thief's roster */
bool ruling; /* it knows that the charter key is replaced */

/* The hearer, trusting the keys of one version, can check the countersignature of another. */
#define checks(trusted, version) (key(trusted, signer[version]) == key((version) - 1, signer[version]))

#ifdef REPLAY
#define OLDEST 1
#else
#define OLDEST (trusted + 1)
#endif

active proctype world() {
  byte r, v, trusted;
end:
  do
  :: atomic { newest < VERSIONS -> newest++;
       for (r : 0 .. REPLICAS - 1) { key(newest, r) = key(newest - 1, r) }
       select(r : 0 .. REPLICAS - 1); select(v : 1 .. REPLICAS - 1);
       key(newest, r) = newest; signer[newest] = (r + v) % REPLICAS; r = 0; v = 0 }
  :: atomic { heard = 0; misled = false; ruling = false }
  :: ruling = true
#ifdef MACHINE
  :: atomic { stolen == NONE -> stolen = key(newest, 0) }
#endif
  :: atomic { !misled && !ruling && heard < newest -> /* the nation's newest comes */
#ifdef NO_CHAIN
       assert(checks(heard, newest));
#else
       for (v : heard + 1 .. newest) { assert(checks(v - 1, v)) }
#endif
       heard = newest; v = 0 }
  :: atomic { ruling -> /* the first under the next charter key comes */
#ifdef NO_OVERRULE
       assert(!misled);
#endif
       misled = false; heard = newest }
#ifdef OLD_KEY
  :: atomic { !misled ->
#else
  :: atomic { !misled && !ruling ->
#endif
       trusted = heard;
       do
       :: r < VERSIONS && OLDEST <= newest -> r++; select(v : OLDEST .. newest);
          if :: checks(trusted, v) -> trusted = v :: else fi
       :: break
       od;
#ifdef KEY_ALONE
       misled = true;
#else
       misled = key(trusted, 0) == stolen;
#endif
       assert(!misled || stolen != NONE);
       assert(!misled || key(heard, 0) <= stolen);
       assert(!misled || !ruling);
       r = 0; v = 0; trusted = 0 }
  od
}
