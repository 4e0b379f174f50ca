/* Which member of a pair serves, when both run: internal/edge/pair/health.go.
 *
 * takeover.pml shows that any claim, yield or release is safe. This shows which of them are made. Each machine is sound, slow, lossy or
 * without a carrier for the whole search, or is slow just while it serves. A lossy link can make the mirror look late at any moment. */
#include "check.h"

bit sounder_serves, no_turns, none_late;

#define R_GIVE_WAY  1 /* breaks sounder_serves: a member that is plainly worse than its mirror yields to it */
#define R_HOLD_BACK 2 /* breaks sounder_serves: one that misses its mirror goes on alone only once its own link has shown itself whole */
#define R_PLAINLY   3 /* breaks no_turns: it does not yield to a mirror that is as bad */
#define R_LONGER    4 /* breaks no_turns: a member that has yielded for being slow waits longer before it does so again */
#define R_NO_CLAIM  5 /* breaks sounder_serves: a mirror that cannot serve takes nothing from a member that stalls */
#define R_STOPPED   6 /* breaks none_late: a member yields only once its loop has stopped, which stays so until the pairing ends */

#define SOUND 0
#define SLOW  1
#define LOSSY 2
#define LAME  3
#define TICKS 12
#define WORSE (SLOW_NOW(server) > SLOW_NOW(1 - server) || !KEPT(R_PLAINLY) && fault[0] == fault[1] && fault[0] != SOUND)
#define SLOW_NOW(m) (byLoad -> ((m) == server -> SLOW : SOUND) : fault[m])

byte fault[2], wait[2], worseFor, swaps, now;
bit server, paired, byLoad, stopped, yields;

inline swap() {
	promise(none_late, stopped || !yields);
	server = 1 - server; swaps++; paired = 0; worseFor = 0; stopped = 0; yields = 0
}

active proctype pair() {
	atomic {
		select(now : SOUND .. LAME); fault[0] = now; select(now : SOUND .. LAME); fault[1] = now; now = 0;
		if :: fault[0] == SOUND && fault[1] == SOUND -> byLoad = 1 :: skip fi;
		wait[0] = 1; wait[1] = 1; paired = 1
	}
	do
	/* No time passes while a yield is due. A lossy member that is alone never brings its mirror up to date. */
	:: d_step {
		now < TICKS && !(paired && WORSE && worseFor >= wait[server] && KEPT(R_GIVE_WAY)) ->
		now++; worseFor = (paired && WORSE -> worseFor + 1 : 0); when(fault[server] != LOSSY, paired = 1);
		promise(sounder_serves, now < 4 || byLoad || fault[server] <= fault[1 - server]);
		promise(no_turns, swaps <= (byLoad -> 4 : 1))
	}
	:: d_step { paired && WORSE && worseFor >= wait[server] && KEPT(R_GIVE_WAY) && !stopped -> stopped = 1 }
	:: d_step {
		paired && WORSE && worseFor >= wait[server] && KEPT(R_GIVE_WAY) && (stopped || !KEPT(R_STOPPED)) ->
		yields = 1; when(KEPT(R_LONGER) && SLOW_NOW(server) == SLOW, wait[server] = 8 * wait[server]); swap()
	}
	/* The mirror looks late. */
	:: d_step {
		paired && (fault[0] == LOSSY || fault[1] == LOSSY) && (fault[server] != LOSSY || fault[1 - server] >= LOSSY || !KEPT(R_HOLD_BACK)) &&
		fault[server] != LAME -> paired = 0; stopped = 0; worseFor = 0
	}
	/* The active member stalls beside a mirror with no carrier. */
	:: d_step { paired && fault[1 - server] == LAME && fault[server] != LAME && !KEPT(R_NO_CLAIM) && swaps == 0 -> swap() }
	od
}
