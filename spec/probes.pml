/* A source whose handover has been cancelled asks its UE whether it is there, under a NAS key that its targets may be using. It
 * follows internal/edge/probe.go. contexts.pml has the other users of that key, and departures.pml the packets.
 *
 * The gNB may cancel though the UE has gone. Either target may die, and the UE sends nothing unless it is asked. */
#include "check.h"

bit count_once, keeps_ue, stays_served, in_window;

#define R_ASK     1 /* breaks stays_served: a source that has lent a UE, and has its connection back, probes it */
#define R_MEANWHILE 7 /* breaks stays_served: also while another handover is being prepared */
#define R_LEAVE   2 /* breaks count_once: a target leaves the source the counts of its probes */
#define R_FEW     3 /* breaks count_once: the source uses no more than those, for all the targets that may have the UE */
#define R_FINAL   4 /* breaks count_once: and counts them from the request, which has the context that the target goes on from */
#define R_ANSWER  5 /* breaks keeps_ue: only the UE's answer, or every target's word, ends the loan */
#define R_REALIGN 6 /* breaks in_window: a target sends a message once many counts in a row have been left out */

#ifndef MOVES
#define MOVES 3
#endif
#define PROBES 1
#define MAX_SKIPPED 2
#define WINDOW 2 /* how far ahead of the UE's own a count may be */
#define LAST_COUNT 9
#define NOWHERE 255

/* Edge 0 has the UE first, and edge m is the target of move m. A target that has the UE is the source of the next. */
mtype = { NONE, STAGED, SERVING, ASKED, LENT, DEAD };
mtype state[MOVES + 1];
byte count[MOVES + 1], skipped[MOVES + 1], probes[MOVES + 1];
byte lent[MOVES + 1]; /* a bit for each move whose target may have the UE */
byte move[MOVES + 1], source[MOVES + 1];
byte answered;        /* a bit for each edge to which an answer is on its way */
byte moves;
short used;

byte radio, left, sentTo; /* where the UE is; and in the air, where it has come from and is going to */
byte expected;

inline seal(e) {
	promise(count_once, !(used & BIT(count[e])));
	used = used | BIT(count[e]);
	when(radio == e, promise(in_window, count[e] >= expected && count[e] <= expected + WINDOW); expected = count[e] + 1; skipped[e] = 0);
	count[e]++
}

#define IN_DOUBT (lent[e] != 0 && (state[e] == SERVING || state[e] == ASKED && KEPT(R_MEANWHILE)))
#define MAY_PROBE (KEPT(R_ASK) && IN_DOUBT && (probes[e] < PROBES || !KEPT(R_FEW)) && count[e] < LAST_COUNT)

proctype edge(byte e) {
	do
	:: d_step { state[e] == SERVING && lent[e] == 0 && radio == e && count[e] < 2 -> seal(e) }

	/* The source. */
	:: d_step {
		state[e] == SERVING && radio == e && moves < MOVES && !(answered & BIT(e)) ->
		moves++; state[e] = ASKED; move[e] = moves;
		when(lent[e] == 0, probes[e] = 0);
		state[moves] = STAGED; source[moves] = e; count[moves] = count[e]; skipped[moves] = skipped[e]
	}
	:: d_step {
		state[e] == ASKED ->
		when(lent[e] == 0 && !KEPT(R_FINAL), probes[e] = 0);
		state[e] = LENT; lent[e] = lent[e] | BIT(move[e]); radio = NOWHERE; left = e; sentTo = move[e]; answered = 0
	}
	:: d_step { state[e] == ASKED || state[e] == LENT -> state[e] = SERVING; move[e] = 0 }
	:: d_step { state[e] == SERVING && radio == NOWHERE && left == e && probes[e] == 0 -> radio = e; sentTo = 0 }
	:: d_step {
		MAY_PROBE ->
		probes[e]++; seal(e);
		when(radio == e || !KEPT(R_ANSWER), answered = answered | BIT(e))
	}
	:: d_step {
		(answered & BIT(e)) ->
		answered = answered & ~BIT(e); promise(keeps_ue, radio == e);
		lent[e] = 0
	}

	/* The target. */
	:: d_step {
		state[e] == STAGED && radio == NOWHERE && sentTo == e ->
		state[e] = SERVING; radio = e; sentTo = 0;
		when(KEPT(R_LEAVE), count[e] = count[e] + PROBES; skipped[e] = skipped[e] + PROBES);
		when(KEPT(R_REALIGN) && skipped[e] >= MAX_SKIPPED, seal(e))
	}
	:: d_step { state[e] == STAGED -> state[e] = NONE; lent[source[e]] = lent[source[e]] & ~BIT(e) }
	:: d_step { state[e] == STAGED -> state[e] = DEAD }
	:: d_step { state[e] == SERVING && radio == e && lent[e] == 0 && moves == MOVES && count[e] < LAST_COUNT -> seal(e) }

	/* A UE that is back at its source has its downlink, or soon will. */
	:: d_step {
		(state[e] == SERVING || state[e] == ASKED) && radio == e ->
		promise(stays_served, lent[e] == 0 || MAY_PROBE || (answered & BIT(e)) || count[e] >= LAST_COUNT)
	}
	od
}

init {
	byte e;
	atomic {
		for (e : 0 .. MOVES) { state[e] = NONE; run edge(e) }
		state[0] = SERVING
	}
}
