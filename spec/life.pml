/*
 * A nation that loses its disks: the check of internal/node/offsite, and the new life of internal/rules/ledger/life.go.
 *
 * Site 0 is the old one. It may run for ever, and hear nothing. Sites 1 and 2 start from an empty backup at any time. With
 * ROLLBACK, site 0 stops instead, and site 1 starts from its old disks without knowing it.
 * There is one unit of the nation's quota, in one hour of one satellite, and one order id. The nation has three witnesses
 * and three stations, and is itself a witness of a partner that may plead for two rival deeds.
 *
 * Not modelled: how the partners' votes make a ruling, a satellite's lost disk, lying witnesses (see countersign.pml), and a
 * start that most stations don't answer in time.
 *
 * Each of these leaves out one rule, and must fail:
 *   ONE_STATION    with ROLLBACK: a start asks one station, and not most
 *   ANY_LEDGER     the ruling wakes whichever halted ledger hears it
 *   NO_TESTIMONY   a new life uses an hour that its witnesses have not cleared
 *   NO_REPORT      it uses an hour before the satellite has reported the ruling
 *   WITNESS_AGAIN  it countersigns for an hour that its former life could reach
 *   DENIES         it says that an order which it lacks was never saved
 * WITNESS must fail too: it denies that a new life ever grants quota which the old site had granted.
 */

#define BIT(i)      (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

mtype = { off, checking, first, halted, reborn };
mtype site[3] = off;
byte saved;     /* the ledgers that have the order */
byte kept;      /* the stations that have it, under a newer head than any backup's */
byte answered;  /* the stations that have shown site 1 no newer head */
bool reported;  /* the status has said that most stations have it */

byte named;     /* the site that the ruling names; 0 before the vote */
byte told;      /* the witnesses that know of the ruling, and have testified */
byte recorded;  /* those that have countersigned the old site's deed for the unit */
bool fenced;    /* the satellite knows of the ruling */
bool fenced_early; /* and reported that before the hour began */
bool begun;     /* the hour has */
bool debited, ran;
byte granted;   /* the new lives that have granted the unit */
byte signed_for; /* the partner's rival deeds that the nation has countersigned */
byte record[3];  /* those that each site remembers */

#ifdef ONE_STATION
#define ENOUGH 1
#else
#define ENOUGH 2
#endif
#ifdef ANY_LEDGER
#define WAKES(i) (named != 0)
#else
#define WAKES(i) (named == (i))
#endif
#ifdef NO_TESTIMONY
#define CLEARED true
#else
#define CLEARED (COUNT(told & ~recorded) >= 2)
#endif
#ifdef NO_REPORT
#define APART true
#else
#define APART fenced_early
#endif
#ifdef WITNESS_AGAIN
#define WITNESSES(i) (site[i] == first || site[i] == reborn)
#else
#define WITNESSES(i) (site[i] == first)
#endif
#ifdef DENIES
#define DENIES_IDS(i) (site[i] == first || site[i] == reborn)
#else
#define DENIES_IDS(i) (site[i] == first)
#endif

/* Each is a site, a station and a witness, which have nothing to do with each other. */
active [3] proctype part() {
  site[0] = (_pid == 0 -> first : site[0]);
end:
  do
  :: d_step { _pid == 0 && site[0] == first && !debited -> saved = saved | 1 }
  :: d_step { _pid == 0 && site[0] == first && !HAS(saved, 0) -> debited = true }
  :: d_step { site[0] == first && HAS(saved, 0) -> kept = kept | BIT(_pid); reported = COUNT(kept) >= 2 }
  :: d_step { site[_pid] == halted && kept -> saved = saved | BIT(_pid) }
#ifdef ROLLBACK
  :: d_step { _pid == 1 && site[0] == first -> site[0] = off; site[1] = checking }
  :: d_step { site[1] == checking && HAS(kept, _pid) -> site[1] = halted }
  :: d_step { site[1] == checking && !HAS(kept, _pid) -> answered = answered | BIT(_pid) }
  :: d_step { site[_pid] == checking && COUNT(answered) >= ENOUGH -> site[_pid] = first }
  :: d_step { DENIES_IDS(_pid) && !HAS(saved, _pid) -> assert(!reported) }
#else
  :: d_step { _pid != 0 && site[_pid] == off -> site[_pid] = halted }
  :: d_step { DENIES_IDS(_pid) && !HAS(saved, _pid) -> assert(!HAS(saved, 0)) }
  :: d_step { WITNESSES(_pid) && record[_pid] != 2 -> record[_pid] = 1; signed_for = signed_for | 1 }
  :: d_step { WITNESSES(_pid) && record[_pid] != 1 -> record[_pid] = 2; signed_for = signed_for | 2 }
#endif
  :: d_step { debited && !HAS(told, _pid) -> recorded = recorded | BIT(_pid) }
  :: d_step { _pid != 0 && site[_pid] == halted && !named -> named = _pid }
  :: d_step { named -> told = told | BIT(_pid) }
  :: d_step { named && !fenced -> fenced = true; fenced_early = !begun }
  :: d_step { named && site[_pid] == first -> site[_pid] = halted }
  :: begun = true
  :: d_step { begun && !fenced && HAS(saved, 0) -> ran = true }
  :: d_step { _pid != 0 && site[_pid] == halted && WAKES(_pid) -> site[_pid] = reborn }
  :: d_step { site[_pid] == reborn && CLEARED && APART -> granted = granted | BIT(_pid) }
  :: d_step {
       assert(COUNT(granted) + ran + (COUNT(recorded) >= 2) <= 1); /* the unit is used once */
       assert(signed_for != 3);
#ifdef WITNESS
       assert(!granted || !kept)
#endif
     }
  od
}
