/*
 * A reinstated pilot bounds the blackouts of the nation that stood in for it (internal/rules/ledger/handover.go).
 *
 * A list is a set of two spans, as bits. While it stands in, that nation closes any. Later it only lifts, unless it LIES.
 * The pilot and a reader, which is a satellite or a partner, hear each version in their own time. So does the reader
 * hear the ruling and the pilot's handover.
 *
 * HASTY      The pilot doesn't wait to have read the stand-in's list.
 * FREEZE     There is no handover: the reader keeps to the list that it had as it heard the ruling.
 * UNBOUNDED  The reader ignores the handover.
 */

#define ALL 3

byte closed;            /* the stand-in's list */
byte atPilot, atReader; /* as they have heard it */
byte inFlight;          /* a version on its way to the reader */
bool ruled, standInKnows, readerKnows;
bool handedOver, readerHasHandover;
byte left, allowed = ALL; /* the handover's spans, as published and as the reader has them */
byte firstLeft;

active proctype accord() {
end:
	do
	:: atomic { !standInKnows -> if :: closed = closed | 1 :: closed = closed | 2 fi }
	:: atomic { if :: closed = closed & 1 :: closed = closed & 2 fi }
#ifdef LIES
	:: closed = ALL
#endif
	:: ruled = true
	:: atomic { ruled -> standInKnows = true }
	:: atomic {
		ruled && !readerKnows -> readerKnows = true;
#ifdef FREEZE
		allowed = atReader
#endif
	}
	:: atPilot = closed
	:: inFlight = closed
	:: atReader = inFlight
	:: atomic {
#ifdef HASTY
		ruled && !handedOver ->
#else
		standInKnows && atPilot == closed && !handedOver ->
#endif
		handedOver = true; left = atPilot; firstLeft = left
	}
	:: atomic { handedOver -> left = left & atPilot } /* the pilot narrows it */
#if !defined(FREEZE) && !defined(UNBOUNDED)
	:: atomic { handedOver && readerKnows -> readerHasHandover = true; allowed = left }
#else
	:: atomic { handedOver && readerKnows -> readerHasHandover = true }
#endif
	od
}

active proctype judge() {
	bool true_blackouts_hold, adds_none;
end:
	do
#ifndef LIES
	:: atomic { true_blackouts_hold = !(atReader & closed & ~allowed); assert(true_blackouts_hold) }
#endif
	:: atomic { adds_none = !readerHasHandover || !(atReader & allowed & ~firstLeft); assert(adds_none) }
	od
}
