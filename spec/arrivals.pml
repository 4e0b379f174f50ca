/* An idle phone that has renounced its epoch, and three replicas of the core whose grant it wakes. It follows internal/phone/unlogged.go
 * and internal/dataplane/servingpath. A replica answers before the log has the wake. It may restart, and any message or proposal may be lost. */
#include "check.h"

bit reachable;

#define R_REPEAT     1 /* breaks reachable: a phone that has renounced asks again after its first answer */
#define R_UNLOGGED   2 /* breaks reachable: a replica that is ahead of the log says so */
#define R_OTHER_WANT 3 /* breaks reachable: a Status that wants something else confirms nothing */

mtype = { NOTHING, ACTIVATE, OTHER };

bit awake[3], applied[3]; /* the replica serves the phone, and has that from the log */
bit proposed, logged, asking = 1;
mtype answer; /* the Want of the Status that is on the air, or zero */
byte i;

active proctype world() {
	do
	:: atomic {
		asking -> select (i : 0 .. 2); printf("replica %d has an Activate\n", i);
		awake[i] = 1;
		when(!applied[i], proposed = 1);
		answer = (applied[i] || !KEPT(R_UNLOGGED) -> NOTHING : ACTIVATE);
		i = 0
	}
	:: d_step { awake[0] || awake[1] || awake[2] -> answer = OTHER }
	:: d_step { answer != 0 -> answer = 0 }
	:: d_step {
		answer != 0 ->
		when(answer == NOTHING || !KEPT(R_REPEAT) || answer == OTHER && !KEPT(R_OTHER_WANT), asking = 0);
		answer = 0;
		promise(reachable, asking || logged)
	}
	:: d_step { proposed -> proposed = 0 }
	:: d_step { proposed -> proposed = 0; logged = 1 }
	:: atomic { logged -> select (i : 0 .. 2); awake[i] = 1; applied[i] = 1; i = 0 }
	:: atomic { select (i : 0 .. 2); awake[i] = 0; applied[i] = 0; i = 0 }
	od
}
