/* Two directories take over in turn from a third, and every export goes on. Each may be killed between any two steps.
 * It follows internal/usage/charging/tenure.go and files.go, and internal/control/home/consumers.go. A file has one record. */
#include "check.h"

bit exported_once, none_hidden;

#define R_FENCE       1 /* breaks exported_once: a home refuses a cursor of a lower tenure */
#define R_CLAIM_FIRST 2 /* breaks exported_once: the new store has its tenure logged before it reads where to go on */
#define R_DISCARD     3 /* breaks exported_once: the old one discards a hidden file from where the new took over */
#define R_FINISH      4 /* breaks none_hidden: and shows one from before that */
#define R_NEXT_TENURE 5 /* breaks exported_once: it goes by the take-over that followed its own tenure, and not by the latest */

#define RECORDS 3
#define NONE 9
#define OLD 0 /* each store's tenure is its number */
#define NEW 2

byte cursor, tenure, leftAt[NEW + 1]; /* leftAt: where the next tenure found the cursor */
byte position[NEW + 1], ready[NEW + 1] = NONE; /* ready: the record in its hidden file */
bit passed[NEW + 1];                     /* it has heard that the cursor is past that */
byte shown;                        /* a set of records */
byte s;

inline publish() { promise(exported_once, !(shown & BIT(ready[s]))); shown = shown | BIT(ready[s]); position[s] = ready[s] + 1 }
inline claim() { do :: tenure < s -> leftAt[tenure] = cursor; tenure++ :: else -> break od; skip }
#define takenAt leftAt[(KEPT(R_NEXT_TENURE) -> s : tenure - 1)]

init {
	position[1] = NONE; position[NEW] = NONE;
	do
	:: atomic {
		select(s : OLD .. NEW);
		if
		:: d_step { s > tenure -> printf("store %d has its tenure logged\n", s); claim() }
		:: d_step { position[s] == NONE && (tenure >= s || !KEPT(R_CLAIM_FIRST)) -> printf("it takes up at %d\n", cursor); position[s] = cursor }
		:: d_step { position[s] < RECORDS && ready[s] == NONE -> printf("store %d writes record %d\n", s, position[s]); ready[s] = position[s] }
		:: d_step {
			ready[s] != NONE && (s >= tenure || !KEPT(R_FENCE)) -> printf("store %d moves the cursor\n", s);
			claim(); cursor = max(cursor, ready[s] + 1); passed[s] = 1
		}
		:: d_step { passed[s] -> printf("store %d is killed\n", s); passed[s] = 0 }
		:: d_step { passed[s] -> printf("store %d shows its file\n", s); publish(); ready[s] = NONE; passed[s] = 0 }
		:: d_step {
			s < tenure && ready[s] != NONE && !passed[s] -> printf("the old store learns of the take-over\n");
			when(ready[s] < takenAt && KEPT(R_FINISH) || ready[s] >= takenAt && !KEPT(R_DISCARD), publish());
			promise(none_hidden, shown & BIT(ready[s]) || ready[s] >= takenAt); ready[s] = NONE
		}
		:: true
		fi;
		s = 0
	}
	od
}
