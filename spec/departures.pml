/* A source edge S serves a UE from Handover Command until the UE has left, which may be at once or seconds later. It follows
 * internal/edge/departure.go, internal/edge/proxy/source.go and internal/phone/slice.go. edges.pml has the epochs.
 *
 * The source gNB may or may not forward, and may or may not say that the UE has left. Packet 0 is of a flow for which the target gNB
 * accepts forwarding, and the others are of a voice flow, in any PDU session, for which it does not. Each packet costs one unit.
 * The target T may go on without the last state at any time, as if S were cut off. Messages between the two are kept in order through
 * takeovers: see mirroredmoves.pml. */
#include "check.h"

bit each_once, billed_once, only_heard, stays_served, never_overspent, revocation;

#define R_SERVE    1 /* breaks stays_served: the source does not freeze at the command */
#define R_LISTEN   2 /* breaks revocation: and it goes on taking its core's signals */
#define R_WAIT     3 /* breaks each_once: a target takes no packet that its source may have taken, until the last state says which */
#define R_FREEZE   4 /* breaks never_overspent: the source takes nothing once it has sent its last state */
#define R_ANNOUNCE 5 /* breaks stays_served: a target that lacks the last state says that the UE has come, since no gNB need say that it has left */
#define R_PAUSE    6 /* breaks only_heard: where the gNBs forward nothing, downlink pauses at the command for as long as an ordinary UE takes to leave */
#define R_VOICE    7 /* breaks only_heard: where they do, the source gNB is asked for the voice flow too */
#define R_CEILING  8 /* breaks never_overspent: from the command on, the source spends no more than its slice */
#define R_CONFIRM  9 /* breaks never_overspent: a new slice counts only once the target has said that it has it */
#define R_RENEW   10 /* breaks stays_served: the source asks for a new slice when it has used the last, or the balance has been set */
#define R_KEEP_S  11 /* breaks never_overspent: the source's successor has that slice */
#define R_KEEP_T  12 /* breaks never_overspent: and the target's has the last copy that was confirmed */
#define R_LENT    13 /* breaks never_overspent: a cancel does not lift the ceiling, since the UE may reach the target all the same */
#define R_BALANCE 14 /* breaks never_overspent: the command waits for a slice of a new balance, though nothing of that has been spent */

#define PACKETS 3
#define ALL (BIT(PACKETS) - 1)
#define BALANCE 2
#define S 0
#define T 1
#define AIR 2

mtype = { ASKED, LENT, FROZEN, CANCELLED, SERVING, DEPARTED, STAGED, COMMITTING, COMMITTED, NONE, COPY, LAST, CANCEL, HAS_COPY, COMMIT, REJECTED };

/* A state of the phone. Its spend and its ceiling are under its balance. */
typedef Phone { byte taken; bit balance; byte spent; byte ceiling }
#define copy(to, from) to.taken = from.taken; to.balance = from.balance; to.spent = from.spent; to.ceiling = from.ceiling
#define clear(p) p.taken = 0; p.balance = 0; p.spent = 0; p.ceiling = 0

chan toTarget = [6] of { mtype, Phone };
chan toSource = [6] of { mtype, bit, byte };

/* The case. */
bit forwards, saysLeft, conditional, prepaid;

byte radio = S;
bit told, executed;      /* the source gNB has the command, and has sent the UE away */
byte onN3, onWay, heard; /* a bit for each packet: towards the source gNB, from there to the target's, and at the UE */
byte billed[2];

mtype source = ASKED, target = STAGED;
Phone at[2], first;
bit paused, stated, hasLast, blind, limited, takenOver;
bit confirmedUnder; byte confirmed = 1; /* the slice that the target is known to have */

bit balance, barred, knowsBar;
byte used[2]; /* under each balance, by both edges */

#define SERVES (source == ASKED || source == LENT || source == CANCELLED || source == SERVING)
#define ROOM (confirmedUnder == at[S].balance && at[S].spent < confirmed)
#define S_MAY ((SERVES || source == FROZEN && !KEPT(R_FREEZE)) && !paused && !knowsBar && (!prepaid || at[S].spent < BALANCE && (ROOM || !limited)))
/* A target with no last state leaves the slice unspent. slices.pml shows how it gets the rest back. */
#define T_LEFT (BALANCE - (blind -> max(at[T].spent, at[T].ceiling) : at[T].spent))
#define T_MAY ((target == COMMITTED || target == COMMITTING && !KEPT(R_WAIT)) && !barred && (!prepaid || T_LEFT > 0))

inline pay(edge) {
	when(prepaid, at[edge].spent++; used[at[edge].balance]++; promise(never_overspent, used[at[edge].balance] <= BALANCE))
}

inline hear(n) { promise(each_once, !(heard & BIT(n))); heard = heard | BIT(n) }

inline take(edge, n) {
	at[edge].taken = at[edge].taken | BIT(n);
	pay(edge);
	if :: edge == S -> onN3 = onN3 | BIT(n) :: else -> hear(n) fi;
	billed[edge] = billed[edge] | BIT(n)
}

inline reachGNB(n) {
	onN3 = onN3 & ~BIT(n);
	if
	:: !executed -> hear(n)
	:: executed && forwards && (n == 0 || KEPT(R_VOICE)) -> onWay = onWay | BIT(n)
	:: else
	fi
}

inline freeze() { source = FROZEN; stated = 1; paused = 0; toTarget ! LAST(at[S]) }

#define packet(n) \
	d_step { S_MAY && !(at[S].taken & BIT(n)) -> take(S, n) } \
	:: d_step { T_MAY && !(at[T].taken & BIT(n)) -> take(T, n) } \
	:: d_step { onN3 & BIT(n) -> reachGNB(n) } \
	:: d_step { (onWay & BIT(n)) && radio == T -> onWay = onWay & ~BIT(n); hear(n) }

#define QUIET (onN3 == 0 && len(toTarget) == 0 && len(toSource) == 0 && !paused)
#define OWES_COPY (prepaid && KEPT(R_RENEW) && (source == ASKED || source == LENT) && at[S].spent >= at[S].ceiling && at[S].spent < BALANCE)
#define DEAF (source == FROZEN || source == DEPARTED || source == LENT && !KEPT(R_LISTEN))

active proctype world() {
	mtype kind;
	bit under;
	byte ceiling;
	Phone got;

	atomic {
		if :: forwards = 1 :: skip fi; if :: saysLeft = 1 :: skip fi; if :: conditional = 1 :: skip fi; if :: prepaid = 1 :: skip fi;
		at[S].ceiling = 1; at[T].ceiling = 1; first.ceiling = 1
	}
	do
	:: packet(0) :: packet(1) :: packet(2)

	/* A packet under the target's own stamp, which only it can take. */
	:: d_step { prepaid && target == COMMITTED && T_MAY -> pay(T); when(blind && at[T].ceiling >= at[T].spent, at[T].ceiling++) }

	/* The operator. */
	:: d_step { prepaid && !balance -> balance = 1 }
	:: d_step { !prepaid && !barred -> barred = 1 }
	:: d_step { !DEAF && at[S].balance != balance -> at[S].balance = 1; at[S].spent = 0; at[S].ceiling = 0 }
	:: d_step { !DEAF && barred && !knowsBar -> knowsBar = 1 }
	:: d_step { target == COMMITTED && at[T].balance != balance -> at[T].balance = 1; at[T].spent = 0; at[T].ceiling = 0 }

	/* The source. */
	:: d_step {
		OWES_COPY ->
		at[S].ceiling = at[S].spent + 1; toTarget ! COPY(at[S]);
		when(!KEPT(R_CONFIRM), confirmedUnder = at[S].balance; confirmed = at[S].ceiling)
	}
	:: d_step {
		source == ASKED && onN3 == 0 && (!prepaid || (at[S].balance == confirmedUnder -> at[S].spent <= confirmed : at[S].spent == 0 && !KEPT(R_BALANCE))) ->
		source = LENT; told = 1; limited = KEPT(R_CEILING); paused = !forwards && KEPT(R_PAUSE);
		when(!KEPT(R_SERVE), freeze())
	}
	:: d_step { paused && (conditional || source != LENT) -> paused = 0 }
	:: d_step { source == LENT && executed && saysLeft -> freeze() }

	/* Its gNB. It may cancel though the UE has gone. A source that has frozen then holds its downlink: see edges.pml. */
	:: d_step { told && !executed -> executed = 1; radio = AIR }
	:: d_step { source == LENT -> source = CANCELLED; told = 0; limited = KEPT(R_LENT); toTarget ! CANCEL(at[S]) }

	/* The target. It may refuse the UE after the command. */
	:: d_step { radio == AIR && target == STAGED -> radio = T; target = COMMITTING; when(KEPT(R_ANNOUNCE), toSource ! COMMIT(0, 0)) }
	:: d_step { target == COMMITTING -> target = COMMITTED; blind = !hasLast; when(blind && KEPT(R_WAIT), at[T].taken = ALL) }
	:: d_step { target == STAGED -> target = NONE; toSource ! REJECTED(0, 0) }
	:: d_step {
		nempty(toTarget) ->
		toTarget ? kind, got;
		if
		:: kind == COPY && (target == STAGED || target == COMMITTING) && !hasLast -> copy(at[T], got); toSource ! HAS_COPY(got.balance, got.ceiling)
		:: kind == LAST && (target == STAGED || target == COMMITTING) -> copy(at[T], got); hasLast = 1
		:: kind == CANCEL && target == STAGED -> target = NONE; toSource ! REJECTED(0, 0)
		:: else
		fi;
		kind = 0; clear(got)
	}
	:: d_step {
		nempty(toSource) ->
		toSource ? kind, under, ceiling;
		if
		:: kind == HAS_COPY -> confirmedUnder = under; confirmed = ceiling
		:: kind == COMMIT -> when(!stated, freeze()); source = DEPARTED
		:: kind == REJECTED && source != FROZEN -> source = SERVING; limited = 0
		:: else
		fi;
		kind = 0; under = 0; ceiling = 0
	}

	/* A takeover of either. */
	:: d_step { !takenOver -> takenOver = 1; limited = limited && KEPT(R_KEEP_S) }
	:: d_step { !takenOver && target == STAGED && !hasLast -> takenOver = 1; when(!KEPT(R_KEEP_T), copy(at[T], first)) }

	/* Once all is at rest. A conditional UE behind gNBs that forward nothing may miss what was on N3 as it left, and so may one that never arrives. */
	:: d_step {
		QUIET && !OWES_COPY && (DEAF || at[S].balance == balance) ->
		promise(billed_once, !(billed[S] & billed[T]));
		promise(stays_served, radio != S || source == CANCELLED || barred || S_MAY || prepaid && at[S].spent == BALANCE);
		promise(stays_served, radio != T || hasLast || target == COMMITTED);
		promise(revocation, radio != S || !barred || knowsBar || !DEAF);
		promise(only_heard, radio != T || onWay != 0 || !forwards && (conditional || !told) || (billed[S] | billed[T]) == heard)
	}
	od
}
