/* One uplink voice flow through a handover or a new attach: the phone, two legs, and
 * a gateway node with a window and a fence. It follows internal/dataplane. stamps.pml has several nodes.
 *
 * The phone's frames are the clock. A sound leg delivers a frame before the phone
 * sends the next but one. A run has one trouble: a leg that loses, holds, repeats and
 * reorders at will, or a source plane that lies. */
#include "check.h"

bit taken_once, stale_rejected, none_lost, flow_recovers;

#define R_WINDOW        1 /* breaks taken_once: the last receiver takes each number once */
#define R_FAILS_CLOSED  2 /* breaks taken_once: and drops a number that is behind its window */
#define R_LAST_FENCE    3 /* breaks stale_rejected: the last receiver fences, since an anchor replica may be slow */
#define R_BY_SUBSCRIBER 4 /* breaks stale_rejected: its fence outlasts the session */
#define R_TWO_LEGS      5 /* breaks none_lost: each frame takes both legs */
#define R_REPEAT        6 /* breaks none_lost: on activation the phone sends its last frames again */
#define R_FENCE_FIRST   7 /* breaks none_lost: a fenced copy leaves no mark in the window */
#define R_ANCHOR_CHECKS 8 /* breaks flow_recovers: the anchor passes only the epoch that a core holds */
#define R_NEW_WINDOW    9 /* breaks flow_recovers: a higher epoch that is behind the window starts it again */

#define FRAMES 5
#define SPAN 2 /* the frames that a window holds, a phone repeats and a sound leg has in flight */
#define FAR 9 /* a number that puts every true one behind the window */

#define BAD_LEG 1 /* leg 0; the two are alike */
#define LYING_PLANE 2
byte trouble;

/* The phone numbers its frames from 1. */
byte sent, epoch = 1, movedAfter;
bit attachedAnew;

/* The numbers in flight, as a set for each leg and epoch. */
short flying[4];
#define FLYING(leg, e) flying[(leg) * 2 + (e) - 1]
#define SOUND(leg) (leg == 1 || trouble != BAD_LEG)
#define UP_TO(n) (BIT((n) + 1) - 1)
#define CLEAR(leg, numbers) (!SOUND(leg) || ((FLYING(leg, 1) | FLYING(leg, 2)) & (numbers)) == 0)

/* The gateway keeps these for each origin. A new attach makes a new origin. */
byte top[2], fence[2];
short marks[2];
#define ORIGIN(e) (attachedAnew && e > 1)
#define FENCE(e) (KEPT(R_BY_SUBSCRIBER) -> 0 : ORIGIN(e))

/* What the data network has seen. */
short out;
byte outEpoch;

#define launch(numbers) \
	FLYING(0, epoch) = FLYING(0, epoch) | (numbers); \
	when(KEPT(R_TWO_LEGS), FLYING(1, epoch) = FLYING(1, epoch) | (numbers))

#define mark(n) top[w] = max(top[w], n); marks[w] = (marks[w] | BIT(n)) & ~UP_TO(max(top[w] - SPAN, 0))

inline receive(e, n) {
	w = ORIGIN(e);
	behind = n + SPAN <= top[w];
	if
	:: behind && e > fence[FENCE(e)] && KEPT(R_NEW_WINDOW) -> top[w] = 0; marks[w] = 0; behind = 0
	:: else
	fi;
	if
	:: e < fence[FENCE(e)] && KEPT(R_LAST_FENCE) ->
		printf("the gateway fences frame %d of epoch %d\n", n, e);
		when(!KEPT(R_FENCE_FIRST), mark(n))
	:: else ->
		fence[FENCE(e)] = e;
		if
		:: behind && KEPT(R_FAILS_CLOSED) || (marks[w] & BIT(n)) && KEPT(R_WINDOW) ->
			printf("the gateway drops frame %d of epoch %d\n", n, e)
		:: else ->
			printf("the gateway sends out frame %d of epoch %d\n", n, e);
			mark(n);
			/* A plane that lies can double the frames that it has carried. */
			promise(taken_once, !(out & BIT(n)) || trouble == LYING_PLANE);
			promise(stale_rejected, e >= outEpoch);
			out = out | BIT(n);
			outEpoch = e
		fi
	fi;
	w = 0; behind = 0
}

active proctype phone() {
	if :: trouble = BAD_LEG :: trouble = LYING_PLANE fi;
	do
	:: d_step {
		sent < FRAMES && (sent < SPAN || CLEAR(0, UP_TO(sent + 1 - SPAN)) && CLEAR(1, UP_TO(sent + 1 - SPAN))) ->
		sent++;
		printf("the phone sends frame %d\n", sent);
		launch(BIT(sent))
	}
	:: d_step {
		epoch == 1 && sent > 0 ->
		printf("the phone activates epoch 2\n");
		epoch = 2; movedAfter = sent;
		when(KEPT(R_REPEAT), launch(UP_TO(sent) & ~UP_TO(max(sent - SPAN, 0))))
	}
	:: d_step { epoch == 1 && trouble == BAD_LEG -> printf("the phone attaches anew\n"); epoch = 2; attachedAnew = 1 }
	od
}

/* One copy reaches the gateway. */
active proctype legs() {
	byte leg, under, number, w;
	bit behind;
	do
	:: atomic {
		if :: leg = 0 :: leg = 1 fi;
		if :: under = 1 :: under = 2 fi;
		select(number : 1 .. FRAMES);
		d_step {
			if
			:: FLYING(leg, under) & BIT(number) ->
				/* A bad leg keeps the copy, to deliver again or never. */
				when(SOUND(leg), FLYING(leg, under) = FLYING(leg, under) & ~BIT(number));
				receive(under, number)
			:: else
			fi;
			leg = 0; under = 0; number = 0
		}
	}
	od
}

/* The source holds epoch 1. */
active proctype lyingPlane() {
	byte w;
	bit behind;
	do
	:: d_step { trouble == LYING_PLANE -> printf("the source stamps a number far ahead\n"); receive(1, FAR) }
	:: d_step { trouble == LYING_PLANE && !KEPT(R_ANCHOR_CHECKS) -> printf("the source claims epoch 3\n"); receive(3, FAR) }
	od
}

#define OUT_AFTER(n) ((~out & UP_TO(FRAMES) & ~UP_TO(n)) == 0)

active proctype watch() {
	atomic {
		sent == FRAMES && CLEAR(0, UP_TO(FRAMES)) && CLEAR(1, UP_TO(FRAMES)) ->
		promise(none_lost, trouble != BAD_LEG || attachedAnew || OUT_AFTER(0));
		promise(flow_recovers, trouble != LYING_PLANE || epoch == 1 || OUT_AFTER(movedAfter))
	}
}
