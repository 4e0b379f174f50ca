/* An N2 handover between two mirrored edges, either of which may be taken over at any step. It is a design, as takeover.pml is.
 *
 * That model shows that a pair has one successor. So here a pair is one edge with two copies of its records. A turn changes the first,
 * the second follows, and only then does the turn's output leave. A takeover goes on from the second copy. The deposed member may
 * still send the output of its last mirrored turn, at any later time.
 *
 * Every input is repeated until a mirrored turn has taken it, since SACKs and the mesh's acknowledgements pass the gate too. */
#include "check.h"

bit keeps_ue, one_secret, never_overbills, completes;

#define R_GATE_MESH  1 /* breaks keeps_ue: messages to the other edge pass the gate, as those to a gNB do */
#define R_GATE_RADIO 2 /* breaks one_secret: and so does the first record under a new epoch's key */
#define R_TARGET     3 /* breaks keeps_ue: a successor keeps every handover that it has accepted, since it cannot know which were commanded */
#define R_FROZEN     4 /* breaks keeps_ue: a successor fails only the handovers that it has not commanded */
#define R_REPEAT     5 /* breaks completes: a successor repeats what its records have sent, until that is answered */
#define R_ORDER      6 /* breaks never_overbills: a turn's packets leave before any message that has their count */

#ifndef TAKEOVERS
#define TAKEOVERS 2
#endif
#define S 0
#define T 1
#define AIR 2

/* The source's phases, and the target's. */
mtype = { SERVING, ASKED, FROZEN, DEPARTED, NONE, ACCEPTED, COMMITTED };

/* Output, as bits. The source's PREPARE and CANCEL, and the target's PREPARED and COMMIT, go to the other edge. */
#define PACKET   1
#define PREPARE  2
#define COMMAND  4 /* to the gNB, with the last state for the target */
#define CANCEL   8
#define PREPARED 16
#define COMMIT   32
#define WAKE     64 /* the new epoch's first record */
#define MESH     (PREPARE | CANCEL | PREPARED | COMMIT)

typedef Records { mtype phase; byte count, out; bit failed }
#define copy(a, b) a.phase = b.phase; a.count = b.count; a.out = b.out; a.failed = b.failed

Records live[2], mirror[2];
bit mirrored[2] = 1;
byte unsent[2], late[2], lateCount; /* the output of this member, and of the deposed one */

byte said; /* all that has left either edge */
byte radio = S, packets, delivered, takeovers;
byte wokenBy; /* one more than the number of takeovers before the commit whose record has left */
byte committedBy;

inline turn(e, next, output) {
	live[e].phase = next; live[e].out = output; unsent[e] = output; mirrored[e] = 0
}

inline emit(what, stated) {
	if
	:: what == PACKET -> delivered++
	:: what == COMMAND -> promise(never_overbills, stated <= delivered)
	:: what == WAKE -> promise(one_secret, wokenBy == 0 || wokenBy == committedBy); wokenBy = committedBy
	:: else
	fi;
	said = said | what
}

#define IDLE(e) (mirrored[e] && unsent[e] == 0)
#define OPEN(e, what) (mirrored[e] || (what & MESH) && !KEPT(R_GATE_MESH) || what == WAKE && !KEPT(R_GATE_RADIO))
#define NEXT(out, what) ((out & what) && (what == PACKET || !(out & PACKET) || !KEPT(R_ORDER)))
#define send(e, what) d_step { NEXT(unsent[e], what) && OPEN(e, what) -> unsent[e] = unsent[e] & ~what; emit(what, live[e].count) }
#define sendLate(e, what) d_step { NEXT(late[e], what) -> late[e] = late[e] & ~what; emit(what, lateCount) }

inline takeOver(e) {
	takeovers++;
	when(mirrored[e], late[e] = unsent[e]; when(e == S, lateCount = live[S].count));
	copy(live[e], mirror[e]); mirrored[e] = 1;
	when(live[e].out & PACKET, live[e].count--; live[e].out = live[e].out & ~PACKET; copy(mirror[e], live[e]));
	unsent[e] = (KEPT(R_REPEAT) -> live[e].out : 0);
	if
	:: live[e].phase == ASKED || live[e].phase == FROZEN && !KEPT(R_FROZEN) -> live[e].failed = 1; turn(e, SERVING, CANCEL)
	:: live[e].phase == ACCEPTED && !KEPT(R_TARGET) -> live[e].failed = 1; turn(e, NONE, 0)
	:: else
	fi
}

active proctype world() {
	atomic { live[S].phase = SERVING; mirror[S].phase = SERVING; live[T].phase = NONE; mirror[T].phase = NONE }
	do
	/* The source. */
	:: d_step {
		IDLE(S) && live[S].phase == SERVING && packets < 2 ->
		packets++; live[S].count++; turn(S, SERVING, PACKET)
	}
	:: d_step { IDLE(S) && live[S].phase == SERVING && !live[S].failed -> turn(S, ASKED, PREPARE) }
	:: d_step { IDLE(S) && live[S].phase == ASKED && (said & PREPARED) -> turn(S, FROZEN, COMMAND) }
	:: d_step { IDLE(S) && live[S].phase == ASKED && (said & PREPARED) && packets < 2 -> packets++; live[S].count++; turn(S, FROZEN, COMMAND | PACKET) }
	:: d_step { IDLE(S) && live[S].phase == FROZEN && (said & COMMIT) -> turn(S, DEPARTED, 0) }

	/* The target. */
	:: d_step { IDLE(T) && live[T].phase == NONE && !live[T].failed && (said & PREPARE) -> turn(T, ACCEPTED, PREPARED) }
	:: d_step { IDLE(T) && live[T].phase == ACCEPTED && (said & CANCEL) -> live[T].failed = 1; turn(T, NONE, 0) }
	:: d_step { IDLE(T) && live[T].phase == ACCEPTED && radio == T -> committedBy = takeovers + 1; turn(T, COMMITTED, COMMIT | WAKE) }

	/* The UE leaves when it has the command. */
	:: d_step { radio == S && (said & COMMAND) -> radio = AIR }
	:: d_step { radio == AIR -> radio = T }
	/* Its target must know of it, and a source that has let it go must be right. */
	:: d_step {
		promise(keeps_ue, (radio == S || mirror[T].phase != NONE) && (live[S].phase != DEPARTED || mirror[T].phase == COMMITTED))
	}

	/* The gate. */
	:: d_step { !mirrored[S] -> copy(mirror[S], live[S]); mirrored[S] = 1 }
	:: d_step { !mirrored[T] -> copy(mirror[T], live[T]); mirrored[T] = 1 }
	:: send(S, PACKET) :: send(S, PREPARE) :: send(S, COMMAND) :: send(S, CANCEL)
	:: send(T, PREPARED) :: send(T, COMMIT) :: send(T, WAKE)
	:: sendLate(S, PACKET) :: sendLate(S, PREPARE) :: sendLate(S, COMMAND) :: sendLate(S, CANCEL)
	:: sendLate(T, PREPARED) :: sendLate(T, COMMIT) :: sendLate(T, WAKE)

	:: d_step { takeovers < TAKEOVERS -> takeOver(S) }
	:: d_step { takeovers < TAKEOVERS -> takeOver(T) }

	/* A frozen source with nothing left to send must have given its command, with no help from a deposed member. */
	:: d_step { IDLE(S) && live[S].phase == FROZEN -> promise(completes, said & COMMAND) }
	:: d_step { IDLE(T) && live[T].phase == COMMITTED -> promise(completes, said & COMMIT) }
	od
}
