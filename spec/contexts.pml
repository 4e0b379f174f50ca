/* Two edges' copies of one UE's NAS security context, through handovers, idle moves, fetches and rescues. It follows
 * internal/edge/rescue.go, internal/edge/proxy and internal/control/home/relayed.go.
 *
 * edges.pml has the packets and the bill of one handover. Here the UE may turn up under either edge at any time, and anybody may
 * replay its messages there. Messages between edges may be late or lost, and an edge may die. A fetch is an idle move, at any time. */
#include "check.h"

bit count_once, keeps_ue;

#define R_NEW_KEY   1 /* breaks count_once: a rescuer seals only under a new key; skipping counts is not enough (bug 483) */
#define R_TAKE_BACK 2 /* breaks keeps_ue: a source takes back a UE that it has lent only by rescuing it (bug 482) */
#define R_LENT      3 /* breaks count_once: it seals nothing until the target has given up, or the UE is heard on its old connection */
#define R_SHARED    4 /* breaks count_once: and nor does an edge to which it moves that copy */
#define R_PROOF     5 /* breaks keeps_ue: only the SIM's answer starts a rescue, and no replay */

#ifndef MOVES
#define MOVES 2
#endif
#ifndef RESCUES
#define RESCUES 1
#endif
#define NOWHERE 2
#define OTHER (1 - e)

mtype = { NONE, RESIDENT, ASKED, FROZEN, ADOPTED, PREPARE, PREPARED, LAST, REJECTED, COMMITTED };

typedef Copy {
	byte epoch;       /* zero if there is none */
	byte key, former; /* the UE may not have taken the newer */
	bit behind;       /* another copy has sealed under key since they parted; no edge can see this */
	bit shared;       /* another edge may have sealed under key */
}

/* Each move has one message on its way, or none. A cancel needs none, since a target may give up at any time. */
mtype message[MOVES + 1];
byte from; /* a bit for each move, which is its source */

/* The edges. */
mtype state[2];
Copy held[2], dormant[2], offer[MOVES + 1];
byte move[2];      /* its latest, as a source */
byte cancelled[2]; /* a bit for each of those whose commit it would take */
byte lent[2];      /* and for each whose target may have used the context */
byte staged[2], secret[2], frozen[2];
byte idle;         /* a bit for each move that has no gNB in it */

/* The UE. */
byte ueKey = 1, connection = 0, sentBy;
byte answeredAt = NOWHERE; /* the edge whose challenge it has answered, until that serves it */
bit walkedOut;             /* it has left such an edge, whose rescue may yet take the session from the next */

/* The home. */
byte issued = 1, proved = 1, rescued, rescuer, woken[2];

byte moves, rescues, keys = 1, i;
bit killed;

#define copy(a, b) a.epoch = b.epoch; a.key = b.key; a.former = b.former; a.behind = b.behind; a.shared = b.shared
#define forget(a) a.epoch = 0; a.key = 0; a.former = 0; a.behind = 0; a.shared = 0
#define VERIFIES(c) (c.epoch != 0 && (c.key == ueKey || c.former == ueKey))
#define CURRENT(c) (c.epoch >= proved && (c.epoch >= rescued || rescuer == e))
#define SETTLED (state[e] == RESIDENT || state[e] == ASKED)
#define SEALS_FREELY (SETTLED && !held[e].shared && (lent[e] == 0 || !KEPT(R_LENT)))
#define IS_SOURCE(m) (((from >> m) & 1) == e)
#define outrun(c) when(c.key == held[e].key, c.behind = 1)

inline drop() {
	state[e] = NONE; forget(held[e]); cancelled[e] = 0; lent[e] = 0; move[e] = 0;
	when(connection == e, connection = NOWHERE)
}

inline cancel() {
	when(state[e] == ASKED || state[e] == FROZEN, cancelled[e] = cancelled[e] | lent[e]; state[e] = RESIDENT; move[e] = 0)
}

/* The context that a target was sent is final, so a message ends the departure. */
inline seal() {
	cancel();
	promise(count_once, !held[e].behind);
	outrun(held[OTHER]); outrun(dormant[0]); outrun(dormant[1]);
	for (i : 1 .. MOVES) { outrun(offer[i]) };
	i = 0
}

inline wake(epoch_) {
	promise(keeps_ue, connection != OTHER || epoch_ < held[OTHER].epoch || walkedOut);
	held[e].epoch = epoch_; woken[e] = max(woken[e], epoch_); state[e] = RESIDENT
}

inline unstage() { forget(offer[staged[e]]); idle = idle & ~BIT(staged[e]); when(sentBy == staged[e] && !((lent[OTHER] >> sentBy) & 1), sentBy = 0); staged[e] = 0; secret[e] = 0; frozen[e] = 0 }

inline reject() { when(staged[e] != 0, message[staged[e]] = REJECTED; unstage()) }

inline adopt() {
	reject();
	rescues++; state[e] = ADOPTED; cancelled[e] = 0; lent[e] = 0; move[e] = 0;
	if
	:: KEPT(R_NEW_KEY) -> held[e].shared = 1
	:: else -> held[e].behind = 0 /* it skips enough counts */
	fi
}

/* The UE opens a connection. */
inline appear() {
	when(answeredAt == OTHER, walkedOut = 1);
	connection = NOWHERE; sentBy = 0
}

inline deliver(m) {
	if
	:: !IS_SOURCE(m) && message[m] == PREPARE && held[e].epoch >= offer[m].epoch -> message[m] = REJECTED; forget(offer[m])
	:: !IS_SOURCE(m) && message[m] == PREPARE && held[e].epoch < offer[m].epoch ->
		promise(keeps_ue, connection != e || walkedOut);
		message[m] = 0; drop(); reject(); staged[e] = m
	:: !IS_SOURCE(m) && message[m] == LAST && staged[e] == m -> message[m] = 0; frozen[e] = 1
	:: IS_SOURCE(m) && message[m] == PREPARED && state[e] == ASKED && move[e] == m ->
		state[e] = FROZEN; lent[e] = lent[e] | BIT(m); message[m] = LAST;
		when(connection == e, connection = NOWHERE; sentBy = m)
	:: IS_SOURCE(m) && message[m] == REJECTED ->
		when(move[e] == m, state[e] = RESIDENT; move[e] = 0);
		message[m] = 0; lent[e] = lent[e] & ~BIT(m); cancelled[e] = cancelled[e] & ~BIT(m)
	:: IS_SOURCE(m) && message[m] == COMMITTED ->
		message[m] = 0;
		when(move[e] == m || (cancelled[e] & BIT(m)), promise(keeps_ue, connection != e); drop())
	:: else
	fi
}

proctype edge(byte e) {
	do
	/* The UE's first message, a replay of one, or a procedure of the edge's own. */
	:: d_step { SEALS_FREELY && held[e].key == ueKey -> appear(); answeredAt = NOWHERE; held[e].former = 0; seal(); connection = e }
	:: d_step { SEALS_FREELY -> seal() }
	:: d_step { connection == e && SETTLED -> lent[e] = 0 }
	:: d_step { connection == e -> connection = NOWHERE }

	/* A rescue, from another edge's checkpoint or from a copy that this one has lent. */
	:: d_step { SETTLED && rescues < RESCUES -> copy(dormant[OTHER], held[e]) }
	:: d_step {
		rescues < RESCUES && VERIFIES(dormant[e]) && dormant[e].epoch > held[e].epoch ->
		when(KEPT(R_PROOF), appear(); answeredAt = e);
		copy(held[e], dormant[e]); forget(dormant[e]); adopt()
	}
	:: d_step {
		rescues < RESCUES && lent[e] != 0 && VERIFIES(held[e]) ->
		appear(); answeredAt = e; cancel();
		if
		:: KEPT(R_TAKE_BACK) -> adopt()
		:: else -> lent[e] = 0; held[e].shared = 1
		fi
	}
	:: d_step { state[e] == ADOPTED && CURRENT(held[e]) -> issued++; rescued = issued; rescuer = e; wake(issued) }
	:: atomic {
		SETTLED && lent[e] == 0 && keys < 3 && VERIFIES(held[e]) && (held[e].shared || held[e].key != ueKey) ->
		d_step { appear(); cancel(); keys++; held[e].former = ueKey; held[e].key = keys; held[e].behind = 0; held[e].shared = 0 }
		if :: ueKey = keys; answeredAt = NOWHERE; held[e].former = 0; connection = e :: ueKey = keys :: skip fi
	}

	/* The home hears of a wake, and tells an edge that asks that its copy is old. */
	:: d_step { woken[e] != 0 -> proved = max(proved, woken[e]); woken[e] = 0 }
	:: d_step { state[e] != NONE && !CURRENT(held[e]) -> promise(keeps_ue, connection != e || walkedOut); drop() }

	/* The source of a move. It gives up whenever it likes. */
	:: d_step {
		state[e] == RESIDENT && moves < MOVES ->
		moves++; from = from | e << moves; move[e] = moves; state[e] = ASKED; copy(offer[moves], held[e]);
		when(connection != e, idle = idle | BIT(moves); when(lent[e] != 0 && KEPT(R_SHARED), offer[moves].shared = 1));
		message[moves] = PREPARE
	}
	:: d_step { (state[e] == ASKED || state[e] == FROZEN) -> cancel() }

	/* Its target. */
	:: d_step { staged[e] != 0 && secret[e] == 0 && CURRENT(offer[staged[e]]) -> issued++; secret[e] = issued; message[staged[e]] = PREPARED }
	:: d_step { staged[e] != 0 -> reject() }
	:: d_step {
		secret[e] != 0 && (sentBy == staged[e] || frozen[e] && (idle & BIT(staged[e]))) ->
		when(sentBy == staged[e], connection = e; sentBy = 0);
		copy(held[e], offer[staged[e]]); wake(secret[e]);
		message[staged[e]] = COMMITTED; unstage()
	}

	:: d_step { message[1] != 0 -> deliver(1) }
	:: d_step { message[2] != 0 -> deliver(2) }
	:: d_step { MOVES > 2 && message[MOVES] != 0 -> deliver(MOVES) }

	/* A UE that was told to go comes back to its old connection. */
	:: d_step { sentBy != 0 && (cancelled[e] & BIT(sentBy)) && state[e] == RESIDENT && moves == sentBy -> connection = e; sentBy = 0 }
	:: d_step { !killed -> killed = 1; drop(); unstage(); forget(dormant[e]) }
	od
}

init {
	atomic {
		state[0] = RESIDENT; state[1] = NONE; held[0].epoch = 1; held[0].key = 1;
		run edge(0); run edge(1)
	}
}
