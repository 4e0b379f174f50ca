/* A member that begins with no records, and one that comes back with some: internal/edge/pair and internal/network/witness.
 *
 * takeover.pml has only the first beginning. Here member 0 serves alone, and is then away for any time, while member 1 has no records.
 * The operator may move member 0 meanwhile. Clocks tell durations, but the date may be anything, and a witness may restart. */
#include "check.h"

bit outlasts_stall, keeps_newer, one_serves, never_none;

#define R_WAIT    1 /* breaks outlasts_stall: an empty member begins only once the other has been away for longer than a gNB waits */
#define R_YOUNGER 2 /* breaks keeps_newer: of two members that serve, the one whose records began later goes on, whatever the dates say */
#define R_TELL    3 /* breaks one_serves: a witness answers a process that the file has left behind, at the address from which it asks */
#define R_RIVAL   4 /* breaks never_none: such a process gives up its records only if another serves */

#define QUIET 1 /* ticks in which a witness must not have heard the other member */
#define STALL 2 /* that an edge of one member outlasts */
#define BEGIN 3
#define OTHER (1 - m)
#define OUTRANKED (KEPT(R_YOUNGER) -> m == 0 : tenure[OTHER] > tenure[m])

bit serves[2], away, moved, asked[2];
byte tenure[2], awayFor, unheardFor, highest;

active proctype world() {
	bit m;
	d_step { serves[0] = 1; tenure[0] = 2; highest = 2 }
	do
	:: d_step { away -> older(awayFor, BEGIN + 1); older(unheardFor, BEGIN + 1) }
	:: d_step { !away && moved -> older(unheardFor, BEGIN + 1) }
	:: d_step { away = !away; awayFor = 0; when(!moved, unheardFor = 0); asked[0] = 0; asked[1] = 0 }
	:: d_step { !moved -> moved = 1; asked[0] = 0 }
	:: d_step { highest = 0; unheardFor = 0 } /* the witness restarts */

	:: atomic {
		!serves[1] && tenure[1] == 0 && unheardFor >= (KEPT(R_WAIT) -> BEGIN : QUIET) ->
		promise(outlasts_stall, moved || awayFor > STALL);
		if :: tenure[1] = highest + 1 :: tenure[1] = 3 fi; /* by a wrong date, or a right one */
		serves[1] = 1; asked[0] = 0; asked[1] = 0
	}

	/* A member that serves asks a witness. */
	:: atomic {
		if :: m = 0 :: m = 1 fi;
		if
		:: !serves[m] || m == 0 && away
		:: serves[m] && m == 0 && !away && moved ->
			when(KEPT(R_TELL) && (serves[1] || !KEPT(R_RIVAL)), serves[0] = 0; promise(never_none, serves[1]));
			asked[0] = 1
		:: serves[m] && (m == 1 || !away && !moved) ->
			highest = max(highest, tenure[m]);
			when(serves[OTHER] && !away && !moved && (OUTRANKED || tenure[0] == tenure[1] && m == 1 && !KEPT(R_YOUNGER)), promise(keeps_newer, m == 0); serves[m] = 0);
			asked[m] = 1
		fi;
		promise(one_serves, !(asked[0] && asked[1] && serves[0] && serves[1]));
		m = 0
	}
	od
}
