/* A bar and an unbar of one IMSI that lives at two homes, either of which may delete its copy. It follows internal/operator/api/copies.go.
 * An attempt may fail between any two steps, and each request may be repeated under its key at any later time. */
#include "check.h"

bit bar_holds, stays_barred, copies_agree;

#define R_HEAR_ALL  1 /* breaks bar_holds: a request is confirmed only once it has heard every home */
#define R_FINISH    2 /* breaks bar_holds: a repeat makes the change where an earlier attempt has not */
#define R_OVERTAKEN 3 /* breaks stays_barred: but not if a copy that has had it now has the opposite */
#define R_DELETED   4 /* breaks stays_barred: a deleted copy counts as barred for that */
#define R_COMPARE   5 /* breaks copies_agree: a request reads the copies again after its writes */

#define BAR    0
#define UNBAR  1
#define BOTH   3

byte barred, deleted; /* a bit for each copy */
byte made[2];         /* by request: the copies that remember its key */
bit running[2], confirmed[2];

/* What the promises need of the past. */
bit lifted;      /* the unbar has written since the bar first did */
bit unbarFirst;  /* it had written before the bar first did */
bit unsettled;   /* an attempt has written, and then failed */

#define AGREE (deleted || barred == 0 || barred == BOTH)

proctype request(byte r) {
	byte heard, due, c; bit overtaken, late, wrote, first;
end:
	do
	:: atomic { running[r] = 1; late = r == UNBAR && confirmed[BAR] && unbarFirst && !lifted };
		do
		:: atomic {
			select(c : 0 .. 1);
			if
			:: !(heard & BIT(c)) -> printf("%d hears %d\n", r, c); heard = heard | BIT(c);
				when(!((made[r] | deleted) & BIT(c)), due = due | BIT(c));
				when(made[r] & BIT(c) && ((barred & BIT(c)) != 0) != (r == BAR) && (KEPT(R_DELETED) || !(deleted & BIT(c))), overtaken = 1)
			:: else
			fi; c = 0
		}
		:: heard == BOTH || heard && (r == BAR || !KEPT(R_HEAR_ALL)) -> break
		od;
		atomic { when(overtaken && KEPT(R_OVERTAKEN) || made[r] && !KEPT(R_FINISH), due = 0) };
		do
		:: atomic {
			due -> if :: due & 1 -> c = 0 :: due & 2 -> c = 1 fi; printf("%d writes at %d\n", r, c);
			when(r == BAR && !made[BAR], unbarFirst = made[UNBAR] != 0);
			made[r] = made[r] | BIT(c); due = due & ~BIT(c); wrote = 1;
			if
			:: deleted & BIT(c)
			:: else ->
				if
				:: r == UNBAR -> promise(stays_barred, !late); barred = barred & ~BIT(c); lifted = made[BAR] != 0
				:: else -> barred = barred | BIT(c)
				fi
			fi; c = 0
		}
		:: break
		od;
		atomic { first = barred & 1; c = deleted & 1 };
		atomic {
			if
			:: !due && (heard == BOTH || !KEPT(R_HEAR_ALL)) && (c || deleted & 2 || first == ((barred & 2) != 0) || !KEPT(R_COMPARE) || !KEPT(R_HEAR_ALL) || !KEPT(R_FINISH)) ->
				printf("%d is confirmed\n", r); confirmed[r] = 1; running[r] = 0;
				promise(bar_holds, r != BAR || lifted || barred == BOTH);
				promise(copies_agree, unsettled || running[BAR] || running[UNBAR] || AGREE)
			:: printf("%d fails\n", r); running[r] = 0; unsettled = unsettled || wrote
			fi;
			heard = 0; due = 0; c = 0; overtaken = 0; late = 0; wrote = 0; first = 0
		}
	od
}

init {
	byte c;
	atomic { run request(BAR); run request(UNBAR) };
	atomic { select(c : 0 .. 1); printf("%d deletes\n", c); deleted = BIT(c); barred = barred | BIT(c); c = 0 }
}
