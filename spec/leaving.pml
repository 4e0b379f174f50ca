/* When a call leaves its core S for a neighbour T, in ticks of one frame (20 ms). It follows internal/phone: leave.go, and moveOn in search.go.
 *
 * transfer.pml shows that leaving is safe at any time. This shows that it is wise: one trouble strikes S, the phone's own
 * process or the anchor, for any length of time, beside a T in any condition and under any retune. */
#include "check.h"

bit call_survives, stays, served_again;

#define R_SILENT     1 /* breaks call_survives: a call leaves a core whose beacons have stopped */
#define R_DEAF       2 /* breaks call_survives: and one that says that it hears nobody */
#define R_STRANDED   3 /* breaks served_again: and one that has lost its anchor */
#define R_HEARD      4 /* breaks call_survives: it goes only to a core that it hears */
#define R_ABLE       5 /* breaks call_survives: and that names its home and its anchor */
#define R_FITS       6 /* breaks call_survives: it stays while only its core's return can save it */
#define R_HURRY      7 /* breaks call_survives: it waits less if its move is slow */
#define R_TURN_BACK  8 /* breaks call_survives: until it has renounced, it turns back when its own core returns */
#define R_OFFER_DUE  9 /* breaks call_survives: but with no time for that, it first waits for an offer that is due */
#define R_PATIENCE  10 /* breaks stays: one missed beacon is no reason to leave */
#define R_STEADY    11 /* breaks stays: it must have heard the other core for a while, since its own stall silences both */
#define R_AFRESH    12 /* breaks stays: the time for which a core was silent does not count as deafness */
#define R_HOLD      13 /* breaks stays: the other core must have had the anchor for a while, since it may find a stalled one first */
#define R_ON_BOARD  14 /* breaks stays: a call that is switched on board needs no anchor */

#define DROPS_AFTER 15
#define PATIENCE 3
#define LEAST_PATIENCE 2
#define STEADY_FOR 2
#define FINDS_ANCHOR 5 /* how much later than T that S may */
#define ARRIVES 2      /* from the offer to the first frame */
#define FOR_GOOD 60

mtype = { FADE, DEAFNESS, CUT_OFF, PHONE_STALL, ANCHOR_STALL, SOUND, DEAD, NO_ANCHOR, NO_LEADER, SERVED, RETUNING, ASKING, ARRIVING };

/* The case. A FADE is also a stall or a death of S. A T with NO_LEADER seems well, and makes no offer. */
mtype trouble, neighbour;
byte length, retune, offerTakes;
bit onBoard;

byte now, silence;

/* The phone. */
mtype state = SERVED;
bit atT, fled;
byte wait, asked;
byte quiet, steady = STEADY_FOR, deafFor, strandedFor;

#define STRUCK(kind) (trouble == kind && now < length)
/* After its own stall a phone may read T's beacons before those of S. */
#define HEARS_S (!STRUCK(FADE) && !(trouble == PHONE_STALL && now <= length))
#define HEARS_T (neighbour != DEAD && !STRUCK(PHONE_STALL))
#define S_LOST_ANCHOR (STRUCK(CUT_OFF) || trouble == ANCHOR_STALL && now < length + FINDS_ANCHOR)
#define T_HAS_ANCHOR (neighbour != NO_ANCHOR && !STRUCK(ANCHOR_STALL))
#define S_CARRIES (!STRUCK(FADE) && !STRUCK(DEAFNESS) && (onBoard || !S_LOST_ANCHOR))
#define VOICE (state == SERVED && !STRUCK(PHONE_STALL) && (atT -> T_HAS_ANCHOR : S_CARRIES))

#define REFUGE ((HEARS_T && (steady >= STEADY_FOR || !KEPT(R_STEADY)) || neighbour == DEAD && !KEPT(R_HEARD)) && \
	(T_HAS_ANCHOR || neighbour == NO_ANCHOR && !KEPT(R_ABLE)))
#define MOVE_TAKES (retune + offerTakes + ARRIVES)
#define WAITS (!KEPT(R_PATIENCE) -> 1 : (KEPT(R_HURRY) && MOVE_TAKES + PATIENCE >= DROPS_AFTER -> LEAST_PATIENCE : PATIENCE))
#define TOO_LATE (KEPT(R_FITS) && quiet + MOVE_TAKES > DROPS_AFTER && quiet <= DROPS_AFTER)

/* What is promised. A brief trouble costs no call, unless the phone has rightly gone to a T that then makes no offer.
 * A lasting one costs none if T is sound and the move fits. */
#define BRIEF (length <= DROPS_AFTER && (neighbour != NO_LEADER || length + retune + 2 <= DROPS_AFTER && 2 * retune + PATIENCE + offerTakes + 2 <= DROPS_AFTER))
#define SAVABLE (trouble == FADE && (BRIEF || neighbour == SOUND && LEAST_PATIENCE + MOVE_TAKES <= DROPS_AFTER) || \
	trouble == DEAFNESS && neighbour == SOUND && PATIENCE + MOVE_TAKES <= DROPS_AFTER)
#define NO_REASON (trouble == PHONE_STALL || trouble == ANCHOR_STALL || trouble == CUT_OFF && onBoard || \
	trouble == FADE && (length < LEAST_PATIENCE || now >= length))

inline leave() {
	printf("at %d the call leaves\n", now);
	promise(stays, !NO_REASON || neighbour != SOUND);
	state = RETUNING; atT = 1; wait = retune
}

inline listen() {
	quiet = (HEARS_S -> 0 : quiet + 1);
	steady = (HEARS_T -> min(steady + 1, STEADY_FOR) : 0);
	deafFor = (STRUCK(DEAFNESS) -> deafFor + 1 : (trouble == FADE && now == length && !KEPT(R_AFRESH) -> length : 0));
	strandedFor = (S_LOST_ANCHOR && (!onBoard || !KEPT(R_ON_BOARD)) && REFUGE -> strandedFor + 1 : 0)
}

inline watchCore() {
	if
	:: REFUGE && KEPT(R_SILENT) && quiet >= WAITS && !TOO_LATE -> fled = 1; leave()
	:: REFUGE && KEPT(R_DEAF) && deafFor >= PATIENCE -> leave()
	:: REFUGE && KEPT(R_STRANDED) && strandedFor >= (KEPT(R_HOLD) -> DROPS_AFTER : 1) -> leave()
	:: else
	fi
}

inline moveOn() {
	asked++;
	if
	:: neighbour != DEAD && neighbour != NO_LEADER && asked >= offerTakes ->
		printf("at %d it renounces\n", now);
		state = ARRIVING; wait = ARRIVES
	:: else ->
		if
		:: fled && HEARS_S && KEPT(R_TURN_BACK) && (silence + retune + 2 < DROPS_AFTER || asked > offerTakes || !KEPT(R_OFFER_DUE)) ->
			printf("at %d it turns back\n", now);
			state = RETUNING; atT = 0; fled = 0; wait = retune
		:: else
		fi
	fi
}

init {
	atomic {
		if :: trouble = FADE :: trouble = DEAFNESS :: trouble = CUT_OFF :: trouble = PHONE_STALL :: trouble = ANCHOR_STALL fi;
		if :: neighbour = SOUND :: neighbour = DEAD :: neighbour = NO_ANCHOR :: neighbour = NO_LEADER fi;
		if :: select(length : 1 .. 20) :: length = FOR_GOOD fi;
		select(retune : 0 .. 8);
		select(offerTakes : 1 .. 7);
		if :: onBoard = 0 :: onBoard = 1 fi;
		printf("%e for %d beside a T that is %e; retune %d, offer %d, on board %d\n", trouble, length, neighbour, retune, offerTakes, onBoard)
	}
	do
	:: now == FOR_GOOD - 1 ->
		promise(served_again, VOICE || neighbour != SOUND || trouble == PHONE_STALL || trouble == ANCHOR_STALL);
		break
	:: else -> d_step {
		silence = (VOICE -> 0 : silence + 1);
		listen();
		if
		:: state == SERVED -> when(!atT && !STRUCK(PHONE_STALL), watchCore())
		:: state == ASKING -> moveOn()
		:: else -> shorter(wait)
		fi;
		when(state == RETUNING && wait == 0, state = (atT -> ASKING : SERVED); asked = 0);
		when(state == ARRIVING && wait == 0, state = SERVED);
		now++
		};
		promise(call_survives, silence <= DROPS_AFTER || !SAVABLE)
	od
}
