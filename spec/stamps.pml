/* Which gateway node sends a phone's packet out, with no clock. It follows internal/dataplane/flow and phone/notes.go.
 *
 * A copy may be held for any time, or for ever, and the anchor may turn it away or give it to either node. The phone may be
 * told at any time of any life that a node has had. A node may restart, begin a new life, or forget a flow.
 * A phone as a receiver is such a node, whose restart is a new session. */
#include "check.h"

bit taken_once, no_false_copy, offer_works;

#define R_OWN_STAMP     1 /* breaks taken_once: a node takes only what is stamped for itself */
#define R_NEW_LIFE      2 /* breaks taken_once: after a restart it takes nothing for its earlier lives */
#define R_FORGET_ENDS   3 /* breaks taken_once: it begins no flow under the life of one that it has forgotten */
#define R_KEEP_STAMP    4 /* breaks taken_once: a repeat keeps its stamp and number */
#define R_EVERY_COPY    5 /* breaks taken_once: a packet is sent anew only when the copies of both legs have been refused */
#define R_SENT_ONCE     6 /* breaks taken_once: and only if it was never repeated */
#define R_THEN_NO_REPEAT 7 /* breaks taken_once: and it is not repeated afterwards */
#define R_NO_HOP_COPIES 8 /* breaks taken_once: no hop makes a copy of its own */
#define R_NUMBERS_GO_ON 9 /* breaks no_false_copy: a phone that returns to a receiver goes on with its numbers */
#define R_KEEP_CURRENT  10 /* breaks offer_works: a node forgets no flow of its current life */

#ifndef PACKETS
#define PACKETS 2 /* stamped ones. One that is sent anew takes another. */
#endif
#define LIVES 2

/* A stamp is a node and a life, from 1. */
#define STAMP(g, l) ((g) * LIVES + (l) - 1)
#define NODE(s) ((s) / LIVES)
#define LIFE(s) ((s) % LIVES + 1)

/* The phone. */
byte using, last[2 * LIVES], stamped;
byte frame[PACKETS], stamp[PACKETS], number[PACKETS], sends[PACKETS];
bit replaced[PACKETS];

/* By packet and leg: the copies on their way, and whether a note says that one was refused. */
byte flying[2 * PACKETS];
bit refused[2 * PACKETS];

/* The nodes. marks has the numbers taken, by node and stamp, and is zero for a flow that is not held. */
byte life[2] = 1, forgotten[2];
byte marks[4 * LIVES];
#define MARKS(g, s) marks[(g) * 2 * LIVES + (s)]
#define BEGINS(g, s) ((NODE(s) == g || !KEPT(R_OWN_STAMP)) && forgotten[g] < LIFE(s) && LIFE(s) <= life[g])

/* What the data network has seen: by frame, and by packet. */
byte out, packetsOut;

#define transmit(p) sends[p]++; flying[2 * (p)]++; flying[2 * (p) + 1]++
#define address(p) last[using]++; stamp[p] = using; number[p] = last[using]
#define send(f) frame[stamped] = f; address(stamped); transmit(stamped); stamped++

inline withPacket(p) {
	if
	:: d_step {
		p < stamped && sends[p] == 1 && (!replaced[p] || !KEPT(R_THEN_NO_REPEAT)) ->
		printf("the phone repeats packet %d\n", p);
		when(!KEPT(R_KEEP_STAMP), address(p));
		transmit(p)
	}
	:: d_step {
		p < stamped && stamped < PACKETS && !replaced[p] && (sends[p] == 1 || !KEPT(R_SENT_ONCE)) &&
			refused[2 * p] && (refused[2 * p + 1] || !KEPT(R_EVERY_COPY)) ->
		printf("the phone sends packet %d anew\n", p);
		replaced[p] = 1;
		send(frame[p])
	}
	fi
}

inline told(g, l) {
	d_step {
		l <= life[g] && using != STAMP(g, l) ->
		printf("the phone is told to use life %d of node %d\n", l, g);
		using = STAMP(g, l);
		when(!KEPT(R_NUMBERS_GO_ON), last[using] = 0)
	}
}

active proctype phone() {
	do
	:: d_step { stamped < PACKETS -> printf("the phone sends packet %d\n", stamped); send(stamped) }
	:: withPacket(0)
	:: withPacket(1)
	:: told(0, 1) :: told(0, 2) :: told(1, 1) :: told(1, 2)
	od
}

#define ANCHOR 2

active proctype legs() {
	byte copy, g, p;
	do
	:: atomic {
		select(copy : 0 .. 2 * PACKETS - 1);
		select(g : 0 .. ANCHOR);
		d_step {
			p = copy / 2;
			if
			:: flying[copy] == 0
			:: else ->
				when(KEPT(R_NO_HOP_COPIES), flying[copy]--);
				if
				:: g == ANCHOR || MARKS(g, stamp[p]) == 0 && !BEGINS(g, stamp[p]) ->
					printf("leg %d of packet %d is refused\n", copy % 2, p);
					refused[copy] = 1
				:: g != ANCHOR && MARKS(g, stamp[p]) & BIT(number[p]) ->
					printf("node %d drops packet %d as a copy\n", g, p);
					promise(no_false_copy, packetsOut & BIT(p))
				:: else ->
					printf("node %d sends out packet %d\n", g, p);
					promise(taken_once, !(out & BIT(frame[p])));
					MARKS(g, stamp[p]) = MARKS(g, stamp[p]) | BIT(number[p]);
					out = out | BIT(frame[p]);
					packetsOut = packetsOut | BIT(p)
				fi
			fi;
			copy = 0; g = 0; p = 0
		}
	}
	od
}

inline forget(g, l) {
	d_step {
		MARKS(g, STAMP(g, l)) != 0 && (l < life[g] || !KEPT(R_KEEP_CURRENT)) ->
		printf("node %d forgets its flow of life %d\n", g, l);
		MARKS(g, STAMP(g, l)) = 0;
		when(KEPT(R_FORGET_ENDS), forgotten[g] = max(forgotten[g], l));
		promise(offer_works, BEGINS(g, STAMP(g, life[g])))
	}
}

inline troubles(g) {
	if
	:: d_step { life[g] < LIVES -> printf("node %d begins a new life\n", g); life[g]++ }
	:: d_step {
		life[g] < LIVES ->
		printf("node %d restarts\n", g);
		MARKS(g, STAMP(g, 1)) = 0;
		when(KEPT(R_NEW_LIFE), forgotten[g] = life[g]; life[g]++)
	}
	:: forget(g, 1)
	:: forget(g, 2)
	fi
}

active proctype nodes() { do :: troubles(0) :: troubles(1) od }
