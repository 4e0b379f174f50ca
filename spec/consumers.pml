/* Billing consumers begin, miss homes, are killed and live through a restore. It follows internal/usage/charging/consumer.go and
 * internal/control/home/consumers.go. A round is any of its steps, in any order that the store allows, so it may be killed anywhere.
 * Another consumer, which tells no home of ours, takes records at any time, and anybody may reserve our cursor. A stray is a second, new store. */
#include "check.h"

bit no_silent_gap, no_refusal, no_stray;

#define R_FROM_ZERO   1 /* breaks no_silent_gap: after its first round, a store begins at 0 in a ledger that it has no position in */
#define R_CHECK_KEPT  2 /* breaks no_silent_gap: it stops if the ledger has dropped the record at its position */
#define R_REWIND      3 /* breaks no_refusal: a first cursor may lie behind the others, while those records are kept */
#define R_STORE_FIRST 4 /* breaks no_refusal: a new store has its positions before any home lists its consumer */
#define R_ANY_HOME    5 /* breaks no_stray: a new store is refused everywhere if any home that answers lists its consumer */
#define R_RESERVED    6 /* breaks no_stray: a cursor that is only reserved counts for that */

#define HOMES 2
#ifndef RECORDS
#define RECORDS 3
#endif
#define BEHIND 1 /* records that a ledger keeps behind its cursors */
#define NONE 9

byte end[HOMES], first[HOMES], other[HOMES]; /* each ledger: where it ends, the oldest record kept, the other consumer's cursor */
byte cursor[HOMES] = NONE;                   /* ours */
bit known[HOMES];                            /* it is more than reserved */
byte position[HOMES] = NONE, owed[HOMES];    /* the store's, and the first record that it must have */
byte backedUp, heard, h, i;                  /* sets of homes, but for h and i */
bit begun, restored;

#define COMMITTED(x) (cursor[x] == NONE -> other[x] : cursor[x])
#define LISTS(x) (cursor[x] != NONE && (known[x] || KEPT(R_RESERVED)))
#define HEARD(x) (heard & BIT(x))
#define LISTED (HEARD(0) && LISTS(0) || HEARD(1) && LISTS(1))
#define OLDEST (KEPT(R_REWIND) -> first[h] : other[h])

inline drop() { i = min(other[h], COMMITTED(h)); when(i > first[h] + BEHIND, first[h] = i - BEHIND) }

init {
	do
	:: atomic {
		select(h : 0 .. HOMES - 1); select(heard : 1 .. BIT(HOMES) - 1);
		if
		:: d_step { end[h] < RECORDS -> printf("%d makes a record\n", h); end[h]++ }
		:: d_step { printf("the other consumer takes %d's records\n", h); other[h] = end[h]; drop() }
		:: d_step {
			cursor[h] == NONE && (begun || !KEPT(R_STORE_FIRST)) -> printf("our cursor at %d is reserved\n", h);
			cursor[h] = OLDEST
		}
		:: d_step {
			!begun -> printf("the first round hears the homes %d\n", heard); promise(no_refusal, !LISTED); begun = 1;
			for (i : 0 .. HOMES - 1) { owed[i] = end[i]; when(HEARD(i), position[i] = COMMITTED(i)) }
		}
		:: d_step {
			begun && position[h] == NONE -> printf("the store begins in %d's ledger\n", h);
			position[h] = (KEPT(R_FROM_ZERO) -> 0 : COMMITTED(h)); promise(no_silent_gap, position[h] <= owed[h])
		}
		:: d_step {
			position[h] != NONE && !known[h] && (position[h] >= first[h] || !KEPT(R_CHECK_KEPT)) -> printf("its first cursor reaches %d\n", h);
			cursor[h] = max(position[h], (cursor[h] == NONE -> OLDEST : cursor[h])); known[h] = 1;
			promise(no_refusal, cursor[h] == position[h] || position[h] < first[h]); drop()
		}
		:: d_step {
			known[h] && cursor[h] < end[h] -> printf("it stores a record of %d\n", h);
			promise(no_silent_gap, cursor[h] == position[h] || cursor[h] <= owed[h]);
			cursor[h]++; position[h] = cursor[h]; drop()
		}
		:: d_step {
			begun && HEARD(h) && (HEARD(0) && cursor[0] != NONE || HEARD(1) && cursor[1] != NONE) -> printf("a stray hears the homes %d, and asks %d\n", heard, h);
			promise(no_stray, (KEPT(R_ANY_HOME) -> LISTED : LISTS(h)))
		}
		:: d_step { !restored -> printf("a backup reads %d\n", h); when(cursor[h] != NONE, backedUp = backedUp | BIT(h)) }
		:: d_step {
			!restored -> printf("the backup is restored\n"); restored = 1;
			for (i : 0 .. HOMES - 1) {
				end[i] = 0; first[i] = 0; other[i] = 0; known[i] = 0; position[i] = NONE; owed[i] = 0;
				cursor[i] = (backedUp & BIT(i) -> 0 : NONE)
			}
			backedUp = 0
		}
		:: true
		fi;
		h = 0; i = 0; heard = 0
	}
	od
}
