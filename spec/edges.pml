/* A standard UE's handover from a source edge S to a target edge T. It follows internal/edge/proxy, internal/phone/handover.go and
 * internal/control/home/relayed.go.
 *
 * transfer.pml takes a phone to be in one place. Here two edges hold one phone for a while. The source may cancel though the UE has gone,
 * any message between them may be late, either may restart, and a source may be dishonest. The cores are left out: an edge wakes a grant
 * by itself, and the home hears of that later. departures.pml has the gNBs' part, and the credit. */
#include "check.h"

bit one_sealer, no_take_back, keeps_ue, each_once, delivered, exact_bill;

#define R_ONCE         1 /* breaks one_sealer: the home gives out each epoch's secret once */
#define R_CURRENT      2 /* breaks no_take_back: and only to an edge that has the secret of the latest epoch in use */
#define R_STALE_SPARE  3 /* breaks no_take_back: when an epoch is woken, it withdraws a later spare that an earlier edge has fetched */
#define R_DOUBT        4 /* breaks keeps_ue: a source that has thawed seeks no new epoch until it knows that the UE is there */
#define R_LATE_CANCEL  5 /* breaks keeps_ue: a target that has committed ignores a cancel */
#define R_FORGET       6 /* breaks each_once: without the last state, the target refuses every packet that the source may have taken */
#define R_SEND_BACK    7 /* breaks each_once: uplink that the source has forwarded is sent by the source only if the target sends it back */
#define R_SKIP         8 /* breaks delivered: without the last state, the target skips the numbers that the source may have used */
#define R_FREEZE       9 /* breaks exact_bill: the source takes nothing once it has sent its last state */
#define R_THAW_BRANCH 10 /* breaks exact_bill: a source that thaws counts its downlink in a new branch */
#define R_LOST_BRANCH 11 /* breaks exact_bill: and so does a target that lacks the last state */
#define R_KEEP_EPOCH  12 /* breaks keeps_ue: a source that has told the UE to go serves it on, but seeks no new epoch */

#ifndef MOVES
#define MOVES 2
#endif
#ifndef PACKETS
#define PACKETS 2 /* in both directions together */
#endif
#define S 0
#define T 1
#define AIR 2
#define SKIPPED 3

mtype = { SERVING, ASKED, LENT, FROZEN, DEPARTED, NONE, STAGED, COMMITTING, COMMITTED, PREPARE, PREPARED, REJECTED, LAST, UPLINK, CANCEL, COMMIT };

/* What an edge has of the phone. */
typedef Phone {
	byte epoch;
	byte taken;  /* a bit for each downlink packet */
	byte branch;
	byte count;  /* of the downlink, in that branch */
	byte number; /* the last of the uplink */
}

chan toTarget = [7] of { mtype, byte, Phone };
chan toSource = [5] of { mtype, byte };

/* The case. */
bit dishonest, killed, fled;
byte moves, packets;

byte radio = S;
byte heard; /* a bit for each downlink packet that the UE has had */
byte down;  /* and for each that has been sent, under the stamp of the first epoch */
byte onN3, branches, bill[5]; /* the greatest reading of each branch */

mtype source = SERVING, target = NONE;
Phone at[2], last;
byte next[2]; /* the later epoch whose secret an edge has */
byte move, targetMove, commanded, askedUnder;
bit doubts, hasLast, stated;
byte sealing; /* the epoch that T has woken */
bit keptUplink, forwarded; /* the one packet that reaches a frozen source: at the target, and ever */

/* The home. */
byte issued = 1, proved = 1, spare, spareAt, latest = 1, shown;
byte grant;     /* staged for T ahead of time */
byte reported[2]; /* an epoch that has been woken, and that the home has yet to hear of */
byte sealed = BIT(1);
bit targetOwns;

/* The gateway. */
byte fence, numbers;
byte passed; /* copies of the forwarded packet */

#define copy(to, from) to.epoch = from.epoch; to.taken = from.taken; to.branch = from.branch; to.count = from.count; to.number = from.number
#define forget(s) s.epoch = 0; s.taken = 0; s.branch = 0; s.count = 0; s.number = 0

/* A source asks for its own core, or for the target's as a refuge. */
inline askSecret(edge, core) {
	if
	:: at[edge].epoch < proved && KEPT(R_CURRENT)
	:: else ->
		if
		:: spare != 0 && spareAt == core && (spare > latest || !KEPT(R_ONCE)) -> next[edge] = spare
		:: core == T && (spare == 0 || spareAt != T) && grant != 0 && (grant > latest || !KEPT(R_ONCE)) -> next[edge] = grant
		:: else -> issued++; spare = issued; spareAt = core; next[edge] = spare
		fi;
		latest = max(latest, next[edge]); shown = at[edge].epoch
	fi
}

inline wake(edge) {
	promise(one_sealer, !(sealed & BIT(next[edge])));
	sealed = sealed | BIT(next[edge]);
	at[edge].epoch = next[edge]; next[edge] = 0;
	reported[edge] = at[edge].epoch
}

inline takeReport(edge) {
	when(KEPT(R_STALE_SPARE) && spare > reported[edge] && spare <= latest && shown < reported[edge], spare = 0);
	when(spare <= reported[edge], spare = 0);
	grant = 0;
	when(reported[edge] > proved, proved = reported[edge]; targetOwns = (edge == T));
	reported[edge] = 0
}

inline take(edge, packet) {
	at[edge].taken = at[edge].taken | BIT(packet);
	at[edge].count++; onN3++;
	bill[at[edge].branch] = max(bill[at[edge].branch], at[edge].count);
	when(radio == edge, promise(each_once, !(heard & BIT(packet))); heard = heard | BIT(packet))
}

/* Only a packet that the UE sends where it is, under the latest epoch, is promised to arrive. */
inline sendUp(edge, isForwarded) {
	at[edge].number++;
	if
	:: at[edge].epoch < fence
	:: at[edge].epoch >= fence && (numbers & BIT(at[edge].number)) -> promise(delivered, isForwarded)
	:: else ->
		fence = at[edge].epoch; numbers = numbers | BIT(at[edge].number);
		when(isForwarded, passed++; promise(each_once, passed == 1))
	fi
}

inline newBranch(edge) {
	branches++;
	at[edge].branch = branches; at[edge].count = 0
}

inline cancel() {
	toTarget ! CANCEL(move, at[S]);
	if
	:: source == FROZEN ->
		doubts = KEPT(R_DOUBT);
		when(KEPT(R_THAW_BRANCH), newBranch(S));
		when(forwarded && !KEPT(R_SEND_BACK), sendUp(S, 1))
	:: source == LENT -> doubts = KEPT(R_DOUBT)
	:: else
	fi;
	source = SERVING
}

inline freeze(attempt) {
	source = FROZEN; stated = 1;
	toTarget ! LAST(attempt, at[S])
}

inline dropTarget() {
	target = NONE; hasLast = 0; keptUplink = 0; next[T] = 0; targetMove = 0;
	forget(at[T]); forget(last)
}

inline reject() {
	when(keptUplink, toSource ! UPLINK(targetMove));
	toSource ! REJECTED(targetMove);
	dropTarget()
}

inline commit() {
	target = COMMITTED;
	if
	:: hasLast -> when(last.epoch != at[T].epoch, next[T] = 0); copy(at[T], last)
	:: else ->
		when(KEPT(R_LOST_BRANCH), newBranch(T));
		when(KEPT(R_SKIP), at[T].number = at[T].number + SKIPPED);
		when(KEPT(R_FORGET), at[T].taken = 255)
	fi;
	if
	:: next[T] > at[T].epoch -> wake(T); sealing = at[T].epoch
	:: else -> next[T] = 0
	fi
}

#define SERVES (source == SERVING || source == ASKED || source == LENT)
#define SENDS(edge) (edge == S && SERVES || edge == T && target == COMMITTED && at[T].epoch == sealing)
#define TAKES(edge) (SENDS(edge) || edge == S && source == FROZEN && !KEPT(R_FREEZE))
#define SEEKS (dishonest && source != NONE || SERVES && !doubts && (source != LENT || !KEPT(R_KEEP_EPOCH)))

active proctype world() {
	mtype kind;
	byte which;
	Phone got;

	atomic {
		at[S].epoch = 1;
		if :: dishonest = 1; packets = PACKETS :: skip fi;
		if :: issued++; grant = issued :: skip fi
	}
	do
	/* Packets. Any copy of one may reach either edge at any time. */
	:: d_step { packets < PACKETS -> down = down | BIT(packets); packets++ }
	:: d_step { TAKES(S) && (down & ~at[S].taken & 1) -> take(S, 0) }
	:: d_step { TAKES(S) && (down & ~at[S].taken & 2) -> take(S, 1) }
	:: d_step { TAKES(T) && (down & ~at[T].taken & 1) -> take(T, 0) }
	:: d_step { TAKES(T) && (down & ~at[T].taken & 2) -> take(T, 1) }
	:: d_step { packets < PACKETS && SENDS(T) -> packets++; take(T, 4 + packets) } /* it is stamped for the target's epoch */
	:: d_step { packets < PACKETS && radio == S && SENDS(S) -> packets++; doubts = 0; sendUp(S, 0) }
	:: d_step { packets < PACKETS && radio == T && SENDS(T) -> packets++; sendUp(T, 0) }
	:: d_step { packets < PACKETS && source == FROZEN && !forwarded -> packets++; forwarded = 1; toTarget ! UPLINK(move, at[S]) }
	:: d_step { keptUplink && SENDS(T) -> keptUplink = 0; sendUp(T, 1) }

	/* The source's gNB. It may cancel at any time, wherever the UE is. */
	:: d_step { source == SERVING && moves < MOVES && len(toTarget) < 3 -> moves++; move = moves; askedUnder = at[S].epoch; source = ASKED; toTarget ! PREPARE(move, at[S]) }
	:: d_step { source == ASKED || source == LENT || source == FROZEN -> cancel() }
	:: d_step { radio == AIR && (source == SERVING || source == ASKED) -> radio = S }
	/* The UE leaves in its own time, and the gNB need not say so. */
	:: d_step { radio == S && source == LENT -> radio = AIR }
	:: d_step { radio != S && source == LENT -> freeze(move) }

	/* The source's own core fails it, or it is dishonest. */
	:: d_step { SEEKS && next[S] == 0 && issued < 4 -> askSecret(S, S) }
	:: d_step { SEEKS && next[S] == 0 && issued < 4 -> askSecret(S, T) }
	:: d_step {
		SEEKS && next[S] != 0 && (next[S] == spare || next[S] == grant) && reported[S] == 0 ->
		promise(no_take_back, !targetOwns);
		promise(keeps_ue, dishonest || radio != T || killed);
		wake(S)
	}

	/* The source's messages. */
	:: d_step {
		nempty(toSource) ->
		toSource ? kind, which;
		if
		:: kind == PREPARED && source == ASKED && which == move && radio == S && at[S].epoch == askedUnder ->
			source = LENT; commanded = move
		:: kind == REJECTED ->
			when(which == move && (source == ASKED || source == LENT || source == FROZEN), cancel());
			when(which == commanded, doubts = 0)
		:: kind == UPLINK && SERVES -> sendUp(S, 1)
		:: kind == COMMIT && source != NONE -> when(source == LENT && which == move || !stated, freeze(which)); source = DEPARTED
		:: else
		fi;
		kind = 0; which = 0
	}

	/* The target's. */
	:: d_step {
		nempty(toTarget) && len(toSource) < 3 ->
		toTarget ? kind, which, got;
		if
		:: kind == PREPARE && (target == NONE || target == STAGED) ->
			when(target == STAGED, reject());
			target = STAGED; targetMove = which; copy(at[T], got)
		:: kind == LAST && (target == STAGED || target == COMMITTING) && which == targetMove -> hasLast = 1; copy(last, got)
		:: kind == UPLINK && which == targetMove -> keptUplink = 1
		:: kind == CANCEL && which == targetMove && (target == STAGED || !KEPT(R_LATE_CANCEL)) ->
			promise(keeps_ue, target == STAGED);
			reject()
		:: else
		fi;
		kind = 0; which = 0; forget(got)
	}
	:: d_step { target == STAGED && next[T] == 0 && len(toSource) < 3 -> askSecret(T, T); when(next[T] != 0, toSource ! PREPARED(targetMove)) }
	:: d_step { target == STAGED && len(toSource) < 3 -> reject() }
	:: d_step { target == STAGED && radio == AIR && commanded == targetMove -> radio = T; target = COMMITTING; toSource ! COMMIT(targetMove) }
	:: d_step { target == COMMITTING -> commit() }
	:: d_step { target == COMMITTED && at[T].epoch != sealing && issued < 6 -> askSecret(T, T); when(next[T] != 0, wake(T); sealing = at[T].epoch) }

	/* The target's own core fails it, perhaps before the home has heard of the commit. It takes refuge at the source's (bug 1822). */
	:: d_step { target == COMMITTED && at[T].epoch == sealing && !fled && !killed && issued < 6 -> fled = 1; askSecret(T, S); when(next[T] != 0, wake(T); sealing = at[T].epoch) }

	/* The home hears that a grant has been woken. */
	:: d_step { reported[S] != 0 -> takeReport(S) }
	:: d_step { reported[T] != 0 -> takeReport(T) }

	/* An edge restarts, and the messages between the two are lost. A UE that was at the target goes back, which is more than a real one can do. */
	:: atomic {
		!killed && !fled -> killed = 1;
		do
		:: toTarget ? _, _, got
		:: toSource ? _, _
		:: empty(toTarget) && empty(toSource) -> break
		od;
		forget(got);
		if
		:: source = NONE; next[S] = 0
		:: when(radio == T, radio = AIR; heard = 0; numbers = 0; passed = 0; fence = 0); commanded = 0; dropTarget()
		fi
	}

	:: d_step { promise(exact_bill, bill[0] + bill[1] + bill[2] + bill[3] + bill[4] == onN3) }
	od
}
