/* The two members of an edge, and the nodes that witness their pairings. It is the design for a mirrored edge, and no code follows it yet.
 *
 * No clock decides anything. Either member may suspect the other at any moment, and may stand still for any time between two steps,
 * so pauses, cuts and false alarms are all here. Any message may be lost, late or repeated.
 *
 * A turn takes one SCTP chunk from the gNB, seals one NAS message, and counts one downlink packet. Its number is the NAS COUNT, both
 * TSNs and the packet's number.
 *
 * A pairing begins in three steps, so that the members never ask two witnesses about two pairings:
 *
 *	the active member   offers it, and stays in the pairing that it had
 *	the mirror          accepts, and from then on claims neither
 *	the active member   enters it, and sends a whole copy under it. With that copy the mirror may claim it. */
#include "check.h"

bit one_sealer, keeps_association, never_overbills, one_copy, little_unbilled, one_successor;

#define R_GATE          1 /* breaks one_sealer: a member sends nothing of a turn until its mirror has answered for that turn */
#define R_SACK          2 /* breaks keeps_association: not even a SACK */
#define R_WITNESS       3 /* breaks one_successor: a member goes on alone only if the witness gives it the pairing */
#define R_WITNESS_LIFE  4 /* breaks one_successor: a witness that has restarted decides no pairing of its earlier life */
#define R_DOUBT         5 /* breaks never_overbills: a successor takes the last turn's packets off the bill, unless it was told that they went */
#define R_ONCE          6 /* breaks one_copy: and it does not send them */
#define R_ACCEPT_FIRST  7 /* breaks one_successor: the active member enters a pairing only once its mirror has accepted that */
#define R_BETWEEN       8 /* breaks one_successor: a mirror that has accepted a pairing ignores a verdict on the one before */
#define R_WHOLE         9 /* breaks one_successor: and claims the new one only with a whole copy that was sent under it */
#define R_MIRROR_LIFE  10 /* breaks keeps_association: an offer names the mirror's life, so one that has lost its memory takes no old stream */
#define R_PLEDGE       11 /* breaks one_successor: in a pairing with no witness, only the active member may go on alone */
#define R_RESUME       12 /* breaks one_successor: a process that restarts from its memory is still in its pairing */

#ifndef TURNS
#define TURNS 2
#endif
#ifndef PAIRINGS
#define PAIRINGS 2
#endif
#ifndef FAULTS
#define FAULTS 1 /* a machine's death, a process's restart, or a witness's restart */
#endif
#define OTHER (1 - m)
#define NOBODY 2 /* as a witness */

mtype = { ALONE, ACTIVE, MIRROR };

/* What is mirrored. text says who sealed each NAS COUNT, and doubt is the turn whose packet may not have gone. */
typedef Records { byte turn, billed, doubt; byte text[TURNS + 1] }
#define copy(a, b) a.turn = b.turn; a.billed = b.billed; a.doubt = b.doubt; for (i : 1 .. TURNS) { a.text[i] = b.text[i] }; i = 0
#define wipe(a) a.turn = 0; a.billed = 0; a.doubt = 0; for (i : 1 .. TURNS) { a.text[i] = 0 }; i = 0

/* A pairing is a number from 1. These are its terms, which travel with it. */
byte witnessOf[PAIRINGS + 1], witnessLifeOf[PAIRINGS + 1], mirrorLifeOf[PAIRINGS + 1];

mtype role[2];
Records state[2];
byte life[2];
byte pairing[2]; /* that it may claim */
byte offered[2]; /* the later one that it has offered or accepted */
byte claimed[2];
byte held[2];    /* the turn whose output waits */
bit waiting[2];  /* for the mirror's answer */

/* What has been sent to each member. It stays, so it may come any number of times. One earlier frame may linger too. */
byte offer[2], accepted[2], verdict[2];
Records frame[2], oldFrame;
byte framed[2], oldFramed, answeredIn[2], answered[2], sentIn[2], sent[2];

/* Each witness remembers only its latest decision, and nothing through a restart. */
byte witnessLife[2], decided[2], winner[2];

/* The gNB and the UE. */
byte sacked, heard[TURNS + 1], delivered;

byte pairings, faults, successions, i;

#define bits(x) (((x) >> 1 & 1) + ((x) >> 2 & 1) + ((x) >> 3 & 1))
#define SERVES (role[m] != MIRROR)

inline signal(n) {
	promise(one_sealer, heard[n] == 0 || heard[n] == state[m].text[n]);
	heard[n] = state[m].text[n]; when(!waiting[m], sacked = max(sacked, n))
}

inline deliver(t) {
	promise(one_copy, !(delivered & BIT(t)));
	delivered = delivered | BIT(t)
}

/* A member that has lost a claim, or its machine, comes back as an empty mirror. */
inline clear() {
	role[m] = MIRROR; life[m]++; wipe(state[m]);
	pairing[m] = 0; offered[m] = 0; claimed[m] = 0; held[m] = 0; waiting[m] = 0
}

inline post() {
	when(m == 0 && oldFramed == 0, copy(oldFrame, frame[1]); oldFramed = framed[1]);
	copy(frame[OTHER], state[m]); framed[OTHER] = pairing[m]; waiting[m] = 1
}

/* The first step of a process that has another's records. */
inline succeed() {
	successions++;
	if
	:: state[m].doubt != 0 && !KEPT(R_ONCE) -> deliver(state[m].doubt)
	:: state[m].doubt != 0 && KEPT(R_ONCE) && KEPT(R_DOUBT) -> state[m].billed = state[m].billed & ~BIT(state[m].doubt)
	:: else
	fi;
	state[m].doubt = 0; held[m] = 0
}

/* The other member may still believe that it is active, but then its gate stays shut. */
inline goOnAlone() {
	promise(one_successor, role[OTHER] != ALONE);
	promise(keeps_association, state[m].turn >= sacked);
	when(role[m] == MIRROR, succeed());
	role[m] = ALONE; pairing[m] = 0; offered[m] = 0; claimed[m] = 0; waiting[m] = 0
}

inline offerPairing(w) {
	pairings++;
	witnessOf[pairings] = w; mirrorLifeOf[pairings] = life[OTHER];
	when(w != NOBODY, witnessLifeOf[pairings] = witnessLife[w]);
	offered[m] = pairings; offer[OTHER] = pairings
}

/* A mirror goes on answering while its claim waits. So a false alarm beside a dead witness stops nothing. */
#define LISTENS (role[m] == MIRROR)
#define TAKES(p, f) (LISTENS && p != 0 && (p == offered[m] || p == pairing[m] && f.turn > state[m].turn))

/* Frames under the earlier pairing are answered until the new one's copy comes, or the active member would wait for ever. */
inline apply(p, f) {
	copy(state[m], f);
	when(p == offered[m], pairing[m] = p; offered[m] = 0; claimed[m] = 0);
	answeredIn[OTHER] = p; answered[OTHER] = f.turn
}

#define MAY_OFFER (SERVES && offered[m] == 0 && pairings < PAIRINGS)
#define MAY_CLAIM (pairing[m] != 0 && (role[m] == ACTIVE || offered[m] == 0))
#define W witnessOf[claimed[m]]

proctype member(byte m) {
	do
	:: d_step {
		SERVES && !waiting[m] && held[m] == 0 && state[m].turn < TURNS ->
		state[m].turn++; held[m] = state[m].turn; state[m].doubt = held[m];
		state[m].text[held[m]] = 1 + m + 2 * life[m];
		state[m].billed = state[m].billed | BIT(held[m]);
		when(!KEPT(R_SACK), sacked = max(sacked, held[m]));
		when(role[m] == ACTIVE, post())
	}
	/* It may have been replaced long before it gets to this. */
	:: d_step { held[m] != 0 && (!waiting[m] || !KEPT(R_GATE)) && state[m].doubt != 0 -> signal(held[m]); deliver(held[m]); state[m].doubt = 0 }
	:: d_step { held[m] != 0 && !waiting[m] && state[m].doubt == 0 -> sentIn[OTHER] = pairing[m]; sent[OTHER] = held[m]; held[m] = 0 }
	/* It repeats a chunk, and reports its counts. */
	:: d_step {
		SERVES && !waiting[m] && held[m] == 0 && state[m].turn > 0 ->
		i = state[m].turn; signal(i); i = 0;
		promise(never_overbills, !(state[m].billed & ~delivered));
		promise(little_unbilled, role[m] == ACTIVE || bits(delivered & ~state[m].billed) <= successions)
	}
	:: d_step { waiting[m] && answeredIn[m] == pairing[m] && answered[m] == state[m].turn -> waiting[m] = 0 }

	/* The mirror. */
	:: d_step { TAKES(framed[m], frame[m]) -> apply(framed[m], frame[m]) }
	:: d_step { m == 1 && TAKES(oldFramed, oldFrame) -> apply(oldFramed, oldFrame) }
	:: d_step { role[m] == MIRROR && pairing[m] != 0 && sentIn[m] == pairing[m] && sent[m] == state[m].doubt -> state[m].doubt = 0 }

	/* A new pairing: with an empty mirror, with another witness or the same one's next life, or with none. */
	:: d_step { MAY_OFFER -> offerPairing(0) }
	:: d_step { MAY_OFFER && pairings > 0 -> offerPairing(1) }
	:: d_step { MAY_OFFER -> offerPairing(NOBODY) }
	:: d_step {
		LISTENS && offer[m] > max(pairing[m], offered[m]) && (mirrorLifeOf[offer[m]] == life[m] || !KEPT(R_MIRROR_LIFE)) ->
		offered[m] = offer[m]; accepted[OTHER] = offer[m]
	}
	:: d_step {
		SERVES && offered[m] != 0 && (accepted[m] == offered[m] || !KEPT(R_ACCEPT_FIRST)) && held[m] == 0 ->
		role[m] = ACTIVE; pairing[m] = offered[m]; offered[m] = 0; claimed[m] = 0; post()
	}

	/* Suspicion. A claim goes to the pairing's witness, whose verdict may be late too. */
	:: d_step { MAY_CLAIM && witnessOf[pairing[m]] != NOBODY -> claimed[m] = pairing[m] }
	:: d_step { !KEPT(R_WHOLE) && role[m] == MIRROR && pairing[m] != 0 && offered[m] != 0 && witnessOf[offered[m]] != NOBODY -> claimed[m] = offered[m] }
	:: d_step { MAY_CLAIM && witnessOf[pairing[m]] == NOBODY && (role[m] == ACTIVE || !KEPT(R_PLEDGE)) -> goOnAlone() }
	:: d_step {
		claimed[m] != 0 && (witnessLifeOf[claimed[m]] == witnessLife[W] || !KEPT(R_WITNESS_LIFE)) ->
		when(claimed[m] > decided[W], decided[W] = claimed[m]; winner[W] = m);
		if
		:: claimed[m] == decided[W] && winner[W] == m || !KEPT(R_WITNESS) -> verdict[m] = claimed[m]
		:: else -> when(role[m] == ACTIVE || offered[m] == 0, clear())
		fi
	}
	:: d_step {
		claimed[m] != 0 && verdict[m] == claimed[m] && (MAY_CLAIM || !KEPT(R_BETWEEN) || claimed[m] == offered[m]) -> goOnAlone()
	}

	/* A machine dies. A member that is alone is not protected. */
	:: d_step { faults < FAULTS && role[m] != ALONE -> faults++; clear() }
	/* A process restarts, with its shared memory. */
	:: d_step {
		faults < FAULTS && SERVES -> faults++;
		when(role[m] == ALONE || state[m].doubt != 0, succeed());
		held[m] = 0;
		when(role[m] == ACTIVE && !KEPT(R_RESUME), goOnAlone())
	}
	:: d_step { m == 0 && faults < FAULTS -> faults++; witnessLife[0]++; decided[0] = 0; winner[0] = 0 }
	od
}

init { atomic { role[0] = ALONE; role[1] = MIRROR; run member(0); run member(1) } }
