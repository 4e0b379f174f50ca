/* A phone's texts go from its home to the receiver's home, and to the receiver. submissions.pml has their way to the first.
 * It follows internal/texts/smsc and internal/phone/texts.go.
 * Logs and streams are taken to work. The radio and the messages between leaders lose, repeat and reorder:
 * once one has been sent, a copy of it may arrive at any time. The receiver may move between two homes, with its mailbox. */
#include "check.h"

bit delivered_once, in_order, never_lost;

#define R_ONE_BATCH   1 /* breaks in_order: it has one consignment under way for each receiver */
#define R_RETURN      2 /* breaks never_lost: it keeps a consignment until a home has taken it */
#define R_PREFIX      3 /* breaks never_lost: a delivery begins at the head of the mailbox */
#define R_HIGHEST     4 /* breaks delivered_once: the receiver drops what is not above its highest number */
#define R_RISING      5 /* breaks never_lost: a mailbox's next home numbers above its last */

#define N 3
#ifndef MOVES
#define MOVES 2
#endif
#define TOP (2 * N) /* bounds the mailbox's numbers */

byte sending = 1, saved; /* the sender's next text, and the set that its home has committed */
byte queue[N], queued, sent;
chan toHome[2] = [N] of { byte };  /* a consignment is one text here */
chan answers[2] = [N] of { byte, bit };
byte holder, moves, serial[2], boxText[N], boxNumber[N], boxed;
byte onAir[TOP + 1], textOf[TOP + 1], acks; /* by its last number, a delivery's first; a set of numbers */
byte highest, got, last;
byte t, c, i, n;
bit taken;

inline dequeue() { for (i : 0 .. N - 2) { queue[i] = queue[i + 1] }; queued--; queue[queued] = 0 }

init {
	do
	:: atomic {
		select(t : 1 .. N); select(c : 0 .. 1);
		if
		:: t == sending -> printf("the sender's home commits text %d\n", t); saved = saved | BIT(t); sending++; queue[queued] = t; queued++
		/* What it has heard of the receiver's home may be out of date, so it tries either. */
		:: queued > sent && (sent == 0 || !KEPT(R_ONE_BATCH)) -> printf("text %d goes to home %d\n", queue[sent], c); toHome[c]!queue[sent]; sent++
		:: toHome[c]?n ->
			answers[c]!n, c == holder;
			when(c == holder, serial[c]++; boxText[boxed] = n; boxNumber[boxed] = serial[c]; boxed++)
		:: answers[c]?eval(queue[0]), taken -> sent--; when(taken || !KEPT(R_RETURN), dequeue())
		:: d_step {
			moves < MOVES -> printf("the receiver moves\n"); moves++;
			when(KEPT(R_RISING), serial[1 - holder] = max(serial[0], serial[1])); holder = 1 - holder
		}
		:: d_step {
			t <= boxed -> printf("%d letters are sent to the receiver\n", t);
			for (i : 0 .. t - 1) { textOf[boxNumber[i]] = boxText[i] };
			onAir[boxNumber[t - 1]] = boxNumber[(KEPT(R_PREFIX) -> 0 : t - 1)]
		}
		:: d_step {
			onAir[t + c * N] -> printf("a delivery up to number %d arrives\n", t + c * N);
			for (i : onAir[t + c * N] .. t + c * N) {
				if
				:: textOf[i] && (i > highest || !KEPT(R_HIGHEST)) ->
					promise(delivered_once, !(got & BIT(textOf[i])));
					promise(in_order, textOf[i] > last);
					last = textOf[i]; got = got | BIT(last); highest = i
				:: else
				fi
			};
			acks = acks | BIT(t + c * N)
		}
		:: d_step {
			boxed && acks >= BIT(boxNumber[0]) -> printf("text %d leaves the mailbox\n", boxText[0]);
			for (i : 0 .. N - 2) { boxText[i] = boxText[i + 1]; boxNumber[i] = boxNumber[i + 1] };
			boxed--; boxText[boxed] = 0; boxNumber[boxed] = 0
		}
		fi;
		promise(never_lost, queued || boxed || (saved & ~got) == 0);
		t = 0; c = 0; i = 0; n = 0; taken = 0
	}
	od
}
