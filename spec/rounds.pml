/* Two places take over in turn from a database, which must show its records before its cursor can move. Every job goes on, and may be
 * killed between any two steps. It follows internal/usage/charging/tenure.go and postgres.go, and internal/control/home/consumers.go.
 *
 * The ledger may be that of a restored federation, which knows of no take-over, and in which every store begins at 0.
 * A transaction has one record. A directory is a store that shows a record only as its cursor moves: tenures.pml has its hidden files. */
#include "check.h"

bit stored_once, none_skipped, goes_on;

#define R_ANNOUNCE 1 /* breaks stored_once: a database has the home log what it is about to store */
#define R_FENCE    2 /* breaks stored_once: the home refuses that from a lower tenure */
#define R_WAIT     3 /* breaks stored_once: a new store takes nothing while the round of an earlier one is open */
#define R_LOOK     4 /* breaks stored_once: it looks for such a round only after its own tenure is logged */
#define R_OWN      5 /* breaks stored_once: only the store that announced a round finishes it */
#define R_FINISH   6 /* breaks goes_on: which it may do in spite of the take-over */
#define R_IN_ORDER 7 /* breaks none_skipped: an announcement moves no cursor */

#define RECORDS 3
#define KILLS 3
#define NONE 9
#define NEW 2 /* each store's tenure is its number */

byte cursor, tenure, roundOf, roundTo; /* the home */
byte position[NEW + 1], stored;        /* stored: a set of records */
bit directory[NEW + 1];
bit holds[NEW + 1], announced[NEW + 1]; /* what a running job has heard */
byte kills;

#define OPEN (roundTo > cursor)
#define OWN_ROUND(s) (OPEN && (roundOf == s || !KEPT(R_OWN)) && KEPT(R_FINISH))
#define MAY(s, to) (s >= tenure || OWN_ROUND(s) && to <= roundTo)

inline store(s) { promise(stored_once, !(stored & BIT(position[s]))); stored = stored | BIT(position[s]); position[s]++ }

inline step(s) {
	if
	:: d_step { s > tenure -> printf("store %d has its tenure logged\n", s); tenure = s }
	:: d_step {
		!holds[s] && (s == tenure || s > tenure && !KEPT(R_LOOK)) && !(OPEN && roundOf < s && KEPT(R_WAIT)) ->
		printf("store %d finds the cursor at %d\n", s, cursor); holds[s] = 1; when(position[s] == NONE, position[s] = cursor)
	}
	:: d_step {
		!directory[s] && !announced[s] && (holds[s] || OWN_ROUND(s)) && position[s] == cursor && cursor < RECORDS && (MAY(s, cursor + 1) || !KEPT(R_FENCE)) ->
		printf("store %d begins on record %d\n", s, cursor); announced[s] = 1;
		when(KEPT(R_ANNOUNCE), tenure = max(tenure, s); roundOf = s; roundTo = cursor + 1);
		when(!KEPT(R_IN_ORDER), cursor++)
	}
	:: d_step { announced[s] -> printf("store %d commits\n", s); announced[s] = 0; store(s) }
	:: d_step {
		directory[s] && holds[s] && s >= tenure && position[s] == cursor && cursor < RECORDS ->
		printf("store %d moves the cursor, and shows a file\n", s); tenure = s; store(s); cursor++
	}
	:: d_step {
		position[s] != NONE && position[s] > cursor && MAY(s, position[s]) ->
		printf("store %d moves the cursor\n", s); tenure = max(tenure, s); cursor = position[s]
	}
	:: d_step { kills < KILLS && (holds[s] || announced[s]) -> printf("store %d is killed\n", s); kills++; holds[s] = 0; announced[s] = 0 }
	fi
}

init {
	if :: position[1] = NONE; position[NEW] = NONE :: printf("the federation is restored\n") fi;
	if :: directory[1] = 1 :: directory[NEW] = 1 :: skip fi;
	do
	:: step(0)
	:: step(1)
	:: step(NEW)
	:: timeout ->
		promise(none_skipped, stored == BIT(cursor) - 1 || OPEN);
		/* A store that lacks records which an earlier one took after a restore names them, and stops. */
		promise(goes_on, !OPEN && (cursor == RECORDS || position[NEW] < cursor));
		break
	od
}
