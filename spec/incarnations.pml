/* A replica of three is moved while its old process runs on: internal/replica/incarnation.go.
 *
 * OLD and NEW are the two incarnations of the one replica, and 0 and 1 are its peers.
 * A peer may restart at any time, with a kept, old or empty disk. Any message may
 * be lost, so every partition is covered. OLD and peer 0 may be a pair, or either peer
 * and the other. recovery.pml shows that the log is safe if each replica is one voter. */
#include "check.h"

bit one_voter, pledge_kept, log_heard;

#define R_STORE_FIRST   1 /* breaks one_voter: a peer answers a new incarnation only when its disk has it */
#define R_CARRY         2 /* breaks one_voter: every answer carries the incarnations that its sender knows */
#define R_ASK_TWICE     3 /* breaks one_voter: a new incarnation counts only a life that had answered it before the round began */
#define R_HEAR_BOTH     4 /* breaks one_voter: and it needs both peers, though one was its partner */
#define R_DROP_EARLIER  5 /* breaks log_heard: the answer of an incarnation that proves to be superseded does not count */
#define R_WAIT_BOUND    6 /* breaks pledge_kept: a peer that is bound to the old incarnation does not answer the new */
#define R_WAIT_YOUNG    7 /* breaks pledge_kept: a suspect deals with a newcomer only when its previous life's pledges have ended */

#define me _pid
#define other (1 - me)
#ifndef RESTARTS
#define RESTARTS 4
#endif
#define OLD 1
#define NEW 2

bit knows[2], stored[2]; /* of NEW: in memory, and on the disk */
bit suspect[2], heardOther[2];
byte heardMoved[2]; /* the incarnation whose answer a suspect has */
bit needsNew[2];    /* NEW voted before this life began, so only its log will do */
bit young[2];       /* a pledge of the previous life may still be held */
byte restarts, damaged;

bit bound, oldHolds; /* peer 0 is bound to OLD, which holds its pledge */
bit peersPaired;

byte answered, told, counted; /* at NEW: lives that have answered; had when the round began; and have in this round */
bit newVotes;

#define WAITS(p) (p == 0 && bound && KEPT(R_WAIT_BOUND) || suspect[p] && young[p] && !newVotes && KEPT(R_WAIT_YOUNG))

inline check() {
	promise(one_voter, !newVotes || (suspect[0] || knows[0]) && (suspect[1] || knows[1]));
	promise(pledge_kept, !oldHolds || !newVotes && (suspect[0] || bound))
}

inline learn() { knows[me] = 1; when(heardMoved[me] == OLD && KEPT(R_DROP_EARLIER), heardMoved[me] = 0) }

inline recover() {
	printf("%d recovers\n", me);
	suspect[me] = 0; heardOther[me] = 0; heardMoved[me] = 0; needsNew[me] = 0; stored[me] = knows[me];
	when(damaged == me + 1, damaged = 0);
	check()
}

inline restart() {
	printf("%d restarts, and its disk %d\n", me, stored[me]);
	restarts++;
	knows[me] = stored[me]; suspect[me] = 1; young[me] = 1; heardOther[me] = 0; heardMoved[me] = 0; needsNew[me] = newVotes;
	when(me == 0, bound = 0);
	when(suspect[other], peersPaired = 0);
	answered = answered & ~BIT(me); told = told & ~BIT(me)
}

active [2] proctype peer() {
	do
	:: d_step { !knows[me] -> printf("%d meets NEW\n", me); learn() }
	:: d_step { knows[me] && !stored[me] -> stored[me] = 1 }
	:: d_step {
		!newVotes && knows[me] && (stored[me] || !KEPT(R_STORE_FIRST)) && !WAITS(me) ->
		printf("%d answers NEW\n", me);
		answered = answered | BIT(me);
		when(told & BIT(me) || !KEPT(R_ASK_TWICE), counted = counted | BIT(me))
	}
	:: d_step { restarts < RESTARTS -> restart() }
	:: d_step { restarts < RESTARTS && (!damaged || damaged == me + 1) -> damaged = me + 1; stored[me] = 0; restart() }
	:: d_step { young[me] && (me == 1 || !oldHolds) -> young[me] = 0 }
	:: d_step {
		suspect[me] ->
		printf("%d hears from %d\n", me, other);
		heardOther[me] = 1;
		when(knows[other] && KEPT(R_CARRY), learn());
		when(peersPaired && !suspect[other], recover())
	}
	:: d_step {
		suspect[me] && !knows[me] ->
		printf("%d hears from OLD\n", me);
		heardMoved[me] = OLD;
		when(me == 0 && oldHolds, bound = 1; recover())
	}
	:: d_step { suspect[me] && knows[me] && !WAITS(me) -> printf("%d hears from NEW\n", me); heardMoved[me] = NEW }
	:: d_step { suspect[me] && heardOther[me] && heardMoved[me] -> byte from = heardMoved[me]; bit need = needsNew[me];
		recover(); promise(log_heard, !need || from == NEW); from = 0; need = 0 }
	od
}

active proctype rest() {
	do
	:: d_step { !newVotes -> printf("NEW begins a round\n"); told = answered; counted = 0 }
	:: d_step {
		!newVotes && (counted == 3 || counted && !KEPT(R_HEAR_BOTH)) ->
		printf("NEW votes\n"); newVotes = 1; counted = 0; told = 0; answered = 0; check()
	}
	:: d_step { !suspect[0] && !knows[0] && !peersPaired -> printf("OLD holds a pledge of 0\n"); bound = 1; oldHolds = 1 }
	:: d_step { oldHolds -> printf("OLD's hold ends\n"); oldHolds = 0 }
	:: d_step { bound && !oldHolds -> bound = 0 }
	:: d_step { !suspect[0] && !suspect[1] && !bound -> peersPaired = !peersPaired }
	od
}
