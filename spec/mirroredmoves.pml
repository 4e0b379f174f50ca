/* An N2 handover between two edges, either of which may be taken over at any step. It follows internal/edge/proxy/resumemoves.go and channel.go.
 *
 * takeover.pml shows that a pair has one successor. So here a pair is one edge with two copies of its records. A turn changes the first,
 * the second follows, and only then does the turn's output leave. A takeover goes on from the second copy. The deposed member may
 * still send the output of its last mirrored turn, at any later time.
 *
 * N2 loses nothing, since SACKs pass the gate too. The mesh loses all that is on its way, in both directions, at any takeover. */
#include "check.h"

bit keeps_ue, one_secret, never_overbills, completes;

#define R_GATE_MESH  1 /* breaks keeps_ue: messages to the other edge pass the gate, as those to a gNB do */
#define R_GATE_RADIO 2 /* breaks one_secret: and so does the first record under a new epoch's key */
#define R_TARGET     3 /* breaks keeps_ue: a successor keeps every handover that it has accepted, since it cannot know which were commanded */
#define R_FROZEN     4 /* breaks keeps_ue: a successor fails only the handovers that it has not commanded */
#define R_REPEAT     5 /* breaks completes: a successor sends again the messages that the other edge has not acted on */
#define R_ASK        6 /* breaks completes: and asks that edge for those which it has not acted on itself */
#define R_TAKE_BACK  7 /* breaks never_overbills: its verdict calls the packets lost that its predecessor may not have sent */

#ifndef TAKEOVERS
#define TAKEOVERS 2
#endif
#define S 0
#define T 1
#define AIR 2

/* The source's phases, and the target's. */
mtype = { SERVING, ASKED, FROZEN, DEPARTED, NONE, ACCEPTED, COMMITTED };

/* Output, as bits. The source's PREPARE, CANCEL and VERDICT, and the target's PREPARED and COMMIT, go to the other edge. */
#define PACKET   1
#define PREPARE  2
#define COMMAND  4 /* to the gNB */
#define CANCEL   8
#define PREPARED 16
#define COMMIT   32
#define WAKE     64 /* the new epoch's first record */
#define VERDICT  128
#define MESH     (PREPARE | CANCEL | PREPARED | COMMIT | VERDICT)

typedef Records {
	mtype phase;
	byte out;    /* of the last turn */
	byte posted; /* every message to the other edge */
	byte taken;  /* and those from it that have been acted on */
	byte listed; /* the packets of the source's last state. All are unproven. */
	bit lost;    /* its verdict on them */
	bit failed
}
#define copy(a, b) a.phase = b.phase; a.out = b.out; a.posted = b.posted; a.taken = b.taken; a.listed = b.listed; a.lost = b.lost; a.failed = b.failed

Records live[2], mirror[2];
bit mirrored[2] = 1;
byte unsent[2], late[2]; /* the output of this member, and of the deposed one */

byte onWay; /* between the edges */
bit commanded;
byte radio = S, delivered, takeovers;
byte wokenBy; /* one more than the number of takeovers before the commit whose record has left */
byte committedBy;

inline turn(e, next, input, output) {
	live[e].phase = next; live[e].out = output; unsent[e] = output; mirrored[e] = 0;
	live[e].posted = live[e].posted | (output) & MESH; live[e].taken = live[e].taken | input; onWay = onWay & ~(input)
}

inline emit(what) {
	if
	:: what == PACKET -> delivered++
	:: what == COMMAND -> commanded = 1
	:: what == WAKE -> promise(one_secret, wokenBy == 0 || wokenBy == committedBy); wokenBy = committedBy
	:: else -> onWay = onWay | what
	fi
}

#define IDLE(e) (mirrored[e] && unsent[e] == 0)
#define HAS(e, what) (IDLE(e) && (onWay & ~live[e].taken & what))
#define OPEN(e, what) (mirrored[e] || (what & MESH) && !KEPT(R_GATE_MESH) || what == WAKE && !KEPT(R_GATE_RADIO))
#define UNANSWERED(e) (mirror[e].posted & ~mirror[1 - (e)].taken)
#define send(e, what) d_step { (unsent[e] & what) && OPEN(e, what) -> unsent[e] = unsent[e] & ~what; emit(what) }
#define sendLate(e, what) d_step { late[e] & what -> late[e] = late[e] & ~what; emit(what) }

inline takeOver(e) {
	takeovers++;
	when(mirrored[e], late[e] = unsent[e] & ~MESH);
	copy(live[e], mirror[e]); mirrored[e] = 1; onWay = 0;
	when(KEPT(R_ASK), onWay = live[1 - e].posted & ~unsent[1 - e] & ~mirror[e].taken);
	when(KEPT(R_TAKE_BACK) && (live[e].out & PACKET), live[e].lost = 1; mirror[e].lost = 1);
	unsent[e] = live[e].out & (COMMAND | WAKE);
	if
	:: live[e].phase == ASKED || live[e].phase == FROZEN && !KEPT(R_FROZEN) -> live[e].failed = 1; turn(e, SERVING, 0, CANCEL)
	:: live[e].phase == ACCEPTED && !KEPT(R_TARGET) -> live[e].failed = 1; turn(e, NONE, 0, 0)
	:: else
	fi;
	when(KEPT(R_REPEAT), unsent[e] = unsent[e] | UNANSWERED(e))
}

active proctype world() {
	atomic { live[S].phase = SERVING; mirror[S].phase = SERVING; live[T].phase = NONE; mirror[T].phase = NONE }
	do
	/* The source. */
	:: d_step { IDLE(S) && live[S].phase == SERVING && !live[S].failed -> turn(S, ASKED, 0, PREPARE) }
	:: d_step { IDLE(S) && live[S].phase == ASKED && live[S].listed == 0 -> live[S].listed++; turn(S, ASKED, 0, PACKET) }
	:: d_step { HAS(S, PREPARED) && live[S].phase == ASKED -> turn(S, FROZEN, PREPARED, COMMAND) }
	:: d_step { HAS(S, PREPARED) && live[S].phase == ASKED -> live[S].listed++; turn(S, FROZEN, PREPARED, COMMAND | PACKET) }
	:: d_step { HAS(S, COMMIT) && live[S].phase == FROZEN -> turn(S, DEPARTED, COMMIT, 0) }
	/* Its gNB answers a request, which a successor may have sent. */
	:: d_step { IDLE(S) && (live[S].phase == FROZEN || live[S].phase == DEPARTED) && !(live[S].posted & VERDICT) -> turn(S, live[S].phase, 0, VERDICT) }

	/* The target. */
	:: d_step { HAS(T, PREPARE) && live[T].phase == NONE && !live[T].failed -> turn(T, ACCEPTED, PREPARE, PREPARED) }
	:: d_step { HAS(T, CANCEL) && live[T].phase == ACCEPTED -> live[T].failed = 1; turn(T, NONE, CANCEL, 0) }
	:: d_step { IDLE(T) && live[T].phase == ACCEPTED && radio == T -> committedBy = takeovers + 1; turn(T, COMMITTED, 0, COMMIT | WAKE) }
	:: d_step {
		HAS(T, VERDICT) && live[T].phase == COMMITTED ->
		promise(never_overbills, live[S].lost || live[S].listed <= delivered); turn(T, COMMITTED, VERDICT, 0)
	}

	/* The UE leaves when it has the command. */
	:: d_step { radio == S && commanded -> radio = AIR }
	:: d_step { radio == AIR -> radio = T }
	/* Its target must know of it, and a source that has let it go must be right. */
	:: d_step {
		promise(keeps_ue, (radio == S || mirror[T].phase != NONE) && (live[S].phase != DEPARTED || mirror[T].phase == COMMITTED))
	}

	/* The gate. */
	:: d_step { !mirrored[S] -> copy(mirror[S], live[S]); mirrored[S] = 1 }
	:: d_step { !mirrored[T] -> copy(mirror[T], live[T]); mirrored[T] = 1 }
	:: send(S, PACKET) :: send(S, PREPARE) :: send(S, COMMAND) :: send(S, CANCEL) :: send(S, VERDICT)
	:: send(T, PREPARED) :: send(T, COMMIT) :: send(T, WAKE)
	:: sendLate(S, PACKET) :: sendLate(S, COMMAND) :: sendLate(T, WAKE)

	:: d_step { takeovers < TAKEOVERS -> takeOver(S) }
	:: d_step { takeovers < TAKEOVERS -> takeOver(T) }

	/* Once both are at rest, a frozen source has given its command, and every message has been acted on or is on its way. */
	:: d_step {
		IDLE(S) && IDLE(T) ->
		promise(completes, (live[S].phase != FROZEN || commanded) && ((UNANSWERED(S) | UNANSWERED(T)) & ~onWay) == 0)
	}
	od
}
