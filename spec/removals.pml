/*
 * The end of a folder's log, and the removal of stations (internal/rules/ledger/unproven.go).
 *
 * A folder holds one write that it can't prove to be committed. Either a majority of the stations confirmed it, or it never was.
 * The nation then runs on: its disks go back or are lost, it halts, begins lives with or without a loss, and removes stations.
 * Any station may lag, be silent for any time, or lose its disk. At last the nation is restored from the folder.
 * The write must be there if it was confirmed. If it wasn't, it must be gone wherever the copy can show that.
 *
 * Not modelled: added stations and the seal (quorum.pml has those), and a rollback that goes unnoticed because all the stations
 * that could show it have lost their disks. Every ledger hears of a removal at once, as it does in a handshake.
 *
 * Each of these changes one rule, and must fail:
 *   PRESENT_ONLY     a whole majority of the present stations drops the write, whatever was removed (bug 1160)
 *   ONLY_REFUSES     likewise, and the refusal of removals in a halt is the only rule
 *   SPARES_UNCHECKED a ledger that may be old calls a station spared
 *   IN_ROSTER        the word "spared" goes with the roster, and not in the copy
 *   ANY_REMOVAL      every removal since the folder keeps the write
 *   ANY_LOSS         every life that began at a loss keeps the write, though the stations had lost nothing (bug 1161)
 *   ANY_PIECE        a station counts as having kept the folder's life if any life has made it whole
 *   AFTER_REMOVAL    most of the stations that are left show that such a life lost nothing
 *   REMOVES_IN_HALT  a halted nation removes a station, and doesn't call it spared
 */

#define N 3
#define ALL         ((1 << N) - 1)
#define BIT(i)      (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define MOST(some)  (2 * COUNT((some) & listed) > COUNT(listed))

bool confirmed;
byte listed = ALL;

/* The stations' disks. */
byte holds;       /* the write */
byte whole = ALL; /* all that the station has ever confirmed */
byte own = ALL;   /* those whose last piece from the folder's life, before any later life's, was such */
byte tell_loss;   /* those whose copy says that a life began at a loss */
byte tell_spared[N];

/* The ledger that runs. */
bool has, checked = true, halted, loss, first_life = true;
byte spared;

byte ever_spared;
bool at_loss; /* a ledger that could not read a majority has begun a life */
bool blind;   /* such a ledger has removed a station, or any has lost a removal before it was copied */

inline choose(set) {
	select(set : 0 .. ALL);
	set = set & listed
}

inline read_copy(some) {
	has = has || (holds & some) != 0;
	loss = loss || (tell_loss & some) != 0;
	for (i : 0 .. N - 1) {
		if
		:: HAS(some, i) -> spared = spared | tell_spared[i]
		:: else
		fi
	}
}

inline copy_to(i) {
	holds = holds | (has -> BIT(i) : 0);
	tell_loss = tell_loss | (loss -> BIT(i) : 0);
	tell_spared[i] = tell_spared[i] | spared;
	whole = whole | (checked -> BIT(i) : 0);
#ifndef ANY_PIECE
	own = (first_life && !HAS(tell_loss, i) -> own & ~BIT(i) | whole & BIT(i) : own)
#else
	own = own | whole & BIT(i)
#endif
}

inline lose_ledger() {
	some = 0;
	for (i : 0 .. N - 1) {
		some = some | ((tell_spared[i] & spared) == spared -> BIT(i) : 0)
	}
	blind = blind || (spared != 0 && (some & listed) != listed);
	has = false; checked = false; loss = false; spared = 0
}

active proctype nation() {
	byte i, some;
	choose(some);
	confirmed = MOST(some); has = confirmed; holds = (confirmed -> some : 0); some = 0;
	do
	:: atomic { /* old or empty disks, or a backup */
		lose_ledger();
		if
		:: halted = false
		:: halted = false; first_life = true
		:: halted = true
		fi;
		i = 0; some = 0
	}
	:: atomic { !halted -> checked = false } /* a restart on sound disks */
	:: atomic { /* the start's check */
		!halted && !checked ->
		choose(some);
		if
		:: !has && (holds & some) != 0 || !loss && (tell_loss & some) != 0 -> halted = true
		:: else -> checked = MOST(some & whole) || some == listed && loss && !first_life
		fi;
		for (i : 0 .. N - 1) {
			halted = halted || HAS(some, i) && (tell_spared[i] & ~spared) != 0
		}
		i = 0; some = 0
	}
	:: atomic { /* a station takes the copy, unless it is ahead */
		!halted ->
		select(i : 0 .. N - 1);
		if
		:: HAS(listed, i) && (has || !HAS(holds, i)) -> copy_to(i)
		:: else
		fi;
		i = 0
	}
	:: atomic { /* a station loses its disk */
		select(i : 0 .. N - 1);
		holds = holds & ~BIT(i); whole = whole & ~BIT(i); own = own & ~BIT(i); tell_loss = tell_loss & ~BIT(i); tell_spared[i] = 0;
		i = 0
	}
	:: atomic { /* a removal */
#if !defined(PRESENT_ONLY) && !defined(REMOVES_IN_HALT)
		!halted ->
#endif
		select(i : 0 .. N - 1);
		if
		:: HAS(listed, i) && COUNT(listed) > 1 ->
			listed = listed & ~BIT(i);
			blind = blind || !checked && !halted;
#ifdef SPARES_UNCHECKED
			spared = spared | BIT(i);
#else
			spared = spared | (checked && !halted -> BIT(i) : 0);
#endif
			ever_spared = ever_spared | spared
		:: else
		fi;
		i = 0
	}
	:: atomic { /* a new life */
		halted ->
		choose(some);
		read_copy(some);
		checked = MOST(some & whole);
		loss = loss || !checked; at_loss = at_loss || !checked; halted = false; first_life = false;
		whole = whole & ~some; /* a station that is sealed counts again once it has the new life's copy */
		i = 0; some = 0
	}
	:: break
	od;

	atomic {
		lose_ledger();
		choose(some);
		read_copy(some);
#if defined(PRESENT_ONLY) || defined(ONLY_REFUSES)
		spared = ALL;
#elif defined(IN_ROSTER)
		spared = ever_spared;
#elif defined(ANY_REMOVAL)
		spared = 0;
#elif defined(ANY_LOSS)
		has = has || loss;
#endif
#ifndef AFTER_REMOVAL
		has = has || loss && listed != ALL;
#endif
		has = has || !MOST(some & whole) || loss && !MOST(some & own) || (listed | spared) != ALL;
		bool kept = has || !confirmed;
		assert(kept);
		bool dropped = !has || confirmed || blind || at_loss && (own & listed) != ALL || some != listed || whole != ALL;
		assert(dropped)
	}
}
