/*
 * A giver and one of its witnesses both lose their disks: internal/rules/ledger/testimony.go, witness/testimony.go and disowned.go.
 *
 * There are three nations, so a deed needs both witnesses, and either may lie without harm. Witness 0 is honest, and may begin
 * a new life at any time. Witness 1 signs anything and clears any hour. The giver's old site pleads for as long as it likes.
 * Hour 0 is one that the witness's former life could reach, and hour 1 lies beyond.
 *
 * Not modelled: the satellite and the ruling (see life.pml), a thief of the honest witness's key, and a new life that signs
 * before it has heard of a ruling that its former life knew.
 *
 * Each of these is a way to clear hour 0 too, and must fail:
 *   FROM_COPY  the new life testifies from the part of its record that had reached its copy
 *   ABSTAINS   a witness that has lost its record is left out of the quorum
 * FAR and NEAR must fail too. They deny that the giver ever grants hour 1 on the new life's word, and hour 0 on the former one's.
 */

#define BIT(i)      (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)

bool reborn;  /* the witness is in its new life */
bool told;    /* its ledger knows of the giver's new life */
byte counts;  /* the hours with a deed of the old site's that has its quorum */
byte record;  /* those that the witness remembers */
byte copied;  /* those that its keepers have */
byte cleared; /* those for which the giver has its testimony */
byte granted;

#ifdef FROM_COPY
#define SPEAKS_OF(hour) true
#else
#define SPEAKS_OF(hour) (!reborn || hour == 1)
#endif
#ifdef ABSTAINS
#define MAY_GRANT(hour) (HAS(cleared, hour) || reborn && told && hour == 0)
#else
#define MAY_GRANT(hour) HAS(cleared, hour)
#endif

active [2] proctype hour() {
end:
  do
  :: d_step { !told && _pid == reborn -> counts = counts | BIT(_pid); record = record | BIT(_pid) }
  :: copied = record
  :: told = true
  :: d_step { !reborn -> reborn = true; record = copied }
  :: d_step { told && SPEAKS_OF(_pid) && !HAS(record, _pid) -> cleared = cleared | BIT(_pid) }
  :: d_step {
       MAY_GRANT(_pid) -> granted = granted | BIT(_pid);
#ifdef FAR
       assert(!(reborn && _pid == 1));
#endif
#ifdef NEAR
       assert(!(reborn && _pid == 0));
#endif
     }
  :: assert((granted & counts) == 0)
  od
}
