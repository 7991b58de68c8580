/*
 * The HONEST witnesses of a model of holds: 1, 3, 4 or 5 of them. Each is a byte of flags, and takes the steps that
 * the model lists in WITNESS(w). They are alike, so they are kept sorted, and no state is searched once for each order.
 */
byte witness[HONEST];
hidden byte place, displaced;

#define is(w, flags)  ((witness[w] & (flags)) != 0)
#define one(w, flags) (w < HONEST && is(w % HONEST, flags))
#define those(flags)  (one(0, flags) + one(1, flags) + one(2, flags) + one(3, flags) + one(4, flags))

#if HONEST == 1
#define EACH_WITNESS WITNESS(0)
#elif HONEST == 3
#define EACH_WITNESS WITNESS(0) WITNESS(1) WITNESS(2)
#elif HONEST == 4
#define EACH_WITNESS WITNESS(0) WITNESS(1) WITNESS(2) WITNESS(3)
#elif HONEST == 5
#define EACH_WITNESS WITNESS(0) WITNESS(1) WITNESS(2) WITNESS(3) WITNESS(4)
#endif

/* Sets and clears flags of one witness. Afterwards w may be another's index. */
inline change(w, raised, cleared) {
	witness[w] = witness[w] & ~(cleared) | raised;
	place = 1;
	do
	:: place < HONEST && witness[place - 1] > witness[place] ->
		displaced = witness[place]; witness[place] = witness[place - 1]; witness[place - 1] = displaced; place = 1
	:: place < HONEST && witness[place - 1] <= witness[place] -> place++
	:: else -> break
	od;
	place = 0
}
