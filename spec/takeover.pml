/* The two members of an edge, and the witness of their pairings: internal/edge/pair and internal/edge/witness.
 *
 * Either member may suspect the other at any moment, and may stand still for any time between two steps, so pauses, cuts and false
 * alarms are all here. Any message may be lost, late or repeated. No clock decides who goes on; one only bounds how late a packet is.
 *
 * A turn takes one SCTP chunk from the gNB, seals one NAS message, and counts one downlink packet. Its number is the NAS COUNT, both
 * TSNs and the packet's number. A majority of a pairing's witnesses acts as the one witness here.
 *
 * A member that is alone enters a pairing by itself, behind a whole copy. It leaves one by the witness's verdict, or because the
 * mirror has released it. So a change of witness is a release, and then a new pairing. */
#include "check.h"

bit one_sealer, keeps_association, never_overbills, one_copy, little_unbilled, one_successor, one_beginner, none_late, records_last;

#define R_GATE          1 /* breaks one_sealer: a member sends nothing of a turn until its mirror has answered for that turn */
#define R_SACK          2 /* breaks keeps_association: not even a SACK */
#define R_WITNESS       3 /* breaks one_successor: a member goes on alone only if the witness gives it the pairing */
#define R_WITNESS_LIFE  4 /* breaks one_successor: a witness that has restarted decides no pairing of its earlier life */
#define R_DOUBT         5 /* breaks never_overbills: a successor takes the last turn's packets off the bill, unless it was told that they went */
#define R_ONCE          6 /* breaks one_copy: and it does not send them */
#define R_RELEASE       7 /* breaks keeps_association: a mirror releases only a pairing that it has, or that was made since it heard the other serve alone. An empty one may have won it before. */
#define R_RELEASED      8 /* breaks one_successor: a mirror that has released a pairing ignores a verdict on it */
#define R_MIRROR_LIFE   9 /* breaks one_successor: a stream names the mirror's life, so one that has lost its memory takes no old frame */
#define R_RESUME       10 /* breaks one_successor: a process that restarts from its memory is still in its pairing */
#define R_MARK         11 /* breaks one_successor: a pairing names how many the witness had decided, which refuses it once it has forgotten a later one */
#define R_BEGIN        12 /* breaks one_beginner: an empty member begins only by the witness's leave, which goes to one of them */
#define R_EMPTY        13 /* breaks one_successor: a member that can get no verdict gives up its records */
#define R_WHOLE_TURN   14 /* breaks never_overbills: a process that is killed in mid-turn leaves the turn before */
#define R_FRESH        15 /* breaks none_late: a member sends only on a fresh answer, and its mirror claims only when that is stale */
#define R_LOSER        16 /* breaks records_last: a member that loses its claim keeps its records, since the winner may release the pairing */
#define R_UNSEEN       17 /* breaks one_successor: a mirror that has released a pairing before it had it does not take it when it comes */

#ifndef TURNS
#define TURNS 2
#endif
#ifndef PAIRINGS
#define PAIRINGS 2
#endif
#ifndef FAULTS
#define FAULTS 1 /* a machine's death, a process's restart, or the witness's restart */
#endif
#define OTHER (1 - m)
#define NOBODY 2

mtype = { ALONE, ACTIVE, MIRROR };

/* What is mirrored. text says who sealed each NAS COUNT, and doubt is the turn whose packet may not have gone. */
typedef Records { byte turn, billed, doubt; byte text[TURNS + 1] }
#define copy(a, b) a.turn = b.turn; a.billed = b.billed; a.doubt = b.doubt; for (i : 1 .. TURNS) { a.text[i] = b.text[i] }; i = 0
#define wipe(a) a.turn = 0; a.billed = 0; a.doubt = 0; for (i : 1 .. TURNS) { a.text[i] = 0 }; i = 0

/* A pairing's name is random. These are its terms, which travel with it. */
byte witnessLifeOf[PAIRINGS + 1], markOf[PAIRINGS + 1], mirrorLifeOf[PAIRINGS + 1];

mtype role[2];
Records state[2];
byte life[2];
byte pairing[2]; /* that it may claim */
byte entered[2]; /* the latest that a mirror's stream has had */
byte claimed[2];
bit sawAlone[2]; /* the other member, since this one last served or lost its memory */
byte held[2];    /* the turn whose output waits */
bit waiting[2];  /* for the mirror's answer */
bit fresh[2];    /* that answer is less than the mirror's patience old */

/* What has been sent to each member. It stays, so it may come any number of times. One earlier frame may linger too. */
byte released[2], verdict[2];
bit leave[2];
Records frame[2], oldFrame;
byte framed[2], oldFramed, answeredIn[2], answered[2], sentIn[2], sent[2];

/* The witness remembers only its latest decision, and nothing through a restart. */
byte witnessLife, decisions, decided, winner, beginner = NOBODY;

/* The gNB and the UE. */
byte sacked, heard[TURNS + 1], delivered;

byte pairings, faults, successions, i;
bit begun;

#define bits(x) (((x) >> 1 & 1) + ((x) >> 2 & 1) + ((x) >> 3 & 1))
#define SERVES (role[m] != MIRROR)
#define MAY_SEND (role[m] == ALONE || !KEPT(R_GATE) || !waiting[m] && (fresh[m] || !KEPT(R_FRESH)))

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
	pairing[m] = 0; entered[m] = 0; claimed[m] = 0; held[m] = 0; waiting[m] = 0; fresh[m] = 0; leave[m] = 0; sawAlone[m] = 0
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
	role[m] = ALONE; pairing[m] = 0; claimed[m] = 0; waiting[m] = 0; fresh[m] = 0; sawAlone[m] = 0
}

/* A mirror goes on answering while its claim waits. So a false alarm beside a dead witness stops nothing. */
#define TAKES(p, f) (role[m] == MIRROR && p != 0 && (mirrorLifeOf[p] == life[m] || !KEPT(R_MIRROR_LIFE)) && \
	(p > entered[m] || p == entered[m] && f.turn > state[m].turn))

inline apply(p, f) {
	copy(state[m], f);
	when(p > entered[m], entered[m] = p; pairing[m] = p; claimed[m] = 0);
	answeredIn[OTHER] = p; answered[OTHER] = f.turn
}

proctype member(byte m) {
	do
	/* Who begins. Only the first beginning is here: a later one shares no key, count or association with it. */
	:: d_step { role[m] == MIRROR && life[m] == 0 && !leave[m] && (beginner != OTHER || !KEPT(R_BEGIN)) && pairings == 0 -> beginner = m; leave[m] = 1 }
	:: d_step { leave[m] && role[m] == MIRROR && pairings == 0 -> promise(one_beginner, !begun); begun = 1; role[m] = ALONE }

	:: d_step {
		SERVES && !waiting[m] && held[m] == 0 && state[m].turn < TURNS ->
		state[m].turn++; held[m] = state[m].turn; state[m].doubt = held[m];
		state[m].text[held[m]] = 1 + m + 2 * life[m];
		state[m].billed = state[m].billed | BIT(held[m]);
		when(!KEPT(R_SACK), sacked = max(sacked, held[m]));
		when(role[m] == ACTIVE, post())
	}
	:: d_step {
		held[m] != 0 && MAY_SEND && state[m].doubt != 0 ->
		promise(none_late, role[OTHER] != ALONE || !KEPT(R_GATE) || !KEPT(R_ONCE));
		signal(held[m]); deliver(held[m]); state[m].doubt = 0
	}
	:: d_step { held[m] != 0 && !waiting[m] && state[m].doubt == 0 -> sentIn[OTHER] = pairing[m]; sent[OTHER] = held[m]; held[m] = 0 }
	/* It repeats a chunk, and reports its counts. */
	:: d_step {
		SERVES && !waiting[m] && held[m] == 0 && state[m].turn > 0 ->
		i = state[m].turn; signal(i); i = 0;
		promise(never_overbills, !(state[m].billed & ~delivered));
		promise(little_unbilled, role[m] == ACTIVE || bits(delivered & ~state[m].billed) <= successions)
	}
	:: d_step { waiting[m] && answeredIn[m] == pairing[m] && answered[m] == state[m].turn -> waiting[m] = 0 }
	/* An answer is fresh if the mirror has lately heard the member. It may grow stale at any time. */
	:: d_step { role[m] == ACTIVE && !fresh[m] && role[OTHER] == MIRROR && claimed[OTHER] == 0 && pairing[OTHER] == pairing[m] -> fresh[m] = 1 }
	:: d_step { fresh[m] -> fresh[m] = 0 }

	/* The mirror. */
	:: d_step { TAKES(framed[m], frame[m]) -> apply(framed[m], frame[m]) }
	:: d_step { m == 1 && TAKES(oldFramed, oldFrame) -> apply(oldFramed, oldFrame) }
	:: d_step { role[m] == MIRROR && entered[m] != 0 && sentIn[m] == entered[m] && sent[m] == state[m].doubt -> state[m].doubt = 0 }

	/* A new pairing, and its release. */
	:: d_step {
		role[m] == ALONE && pairings < PAIRINGS && held[m] == 0 ->
		pairings++; witnessLifeOf[pairings] = witnessLife; markOf[pairings] = decisions; mirrorLifeOf[pairings] = life[OTHER];
		role[m] = ACTIVE; pairing[m] = pairings; post()
	}
	:: d_step { role[m] == MIRROR && pairing[m] != 0 -> released[OTHER] = pairing[m]; pairing[m] = 0 }
	:: d_step { role[m] == MIRROR && role[OTHER] == ALONE && !sawAlone[m] -> sawAlone[m] = 1 }
	:: d_step {
		role[m] == MIRROR && pairing[m] == 0 && role[OTHER] == ACTIVE && (sawAlone[m] || !KEPT(R_RELEASE)) ->
		released[OTHER] = pairing[OTHER]; when(KEPT(R_UNSEEN), entered[m] = pairing[OTHER])
	}
	:: d_step { role[m] == ACTIVE && released[m] == pairing[m] -> goOnAlone() }

	/* Suspicion. A claim goes to the witness, whose verdict may be late too. */
	:: d_step { pairing[m] != 0 && !fresh[OTHER] -> claimed[m] = pairing[m] }
	:: d_step {
		claimed[m] != 0 && (witnessLifeOf[claimed[m]] == witnessLife || !KEPT(R_WITNESS_LIFE)) &&
		(claimed[m] == decided || decisions - markOf[claimed[m]] <= 1 || !KEPT(R_MARK)) && decisions <= PAIRINGS ->
		when(claimed[m] != decided, decisions++; decided = claimed[m]; winner = m);
		if
		:: winner == m || !KEPT(R_WITNESS) -> verdict[m] = claimed[m]
		:: else ->
			if
			:: role[m] == MIRROR -> pairing[m] = 0; claimed[m] = 0
			:: role[m] == ACTIVE && (role[OTHER] != MIRROR || life[OTHER] != mirrorLifeOf[pairing[m]] || !KEPT(R_LOSER)) ->
				promise(records_last, role[OTHER] != MIRROR || faults > 0); clear()
			:: else
			fi
		fi
	}
	:: d_step { claimed[m] != 0 && verdict[m] == claimed[m] && (pairing[m] == claimed[m] || !KEPT(R_RELEASED)) -> goOnAlone() }
	:: d_step {
		claimed[m] != 0 && claimed[m] == pairing[m] && witnessLifeOf[claimed[m]] != witnessLife ->
		if :: KEPT(R_EMPTY) -> clear() :: else -> goOnAlone() fi
	}

	/* A machine dies. A member that is alone is not protected. */
	:: d_step { faults < FAULTS && role[m] != ALONE && begun -> faults++; clear() }
	/* A process restarts, with its shared memory. It may have been killed between counting a packet and queueing it. */
	:: d_step {
		faults < FAULTS && SERVES -> faults++;
		when(role[m] == ALONE || state[m].doubt != 0, succeed());
		when(!KEPT(R_WHOLE_TURN) && state[m].turn < TURNS, state[m].billed = state[m].billed | BIT(state[m].turn + 1));
		held[m] = 0; fresh[m] = 0;
		when(role[m] == ACTIVE && !KEPT(R_RESUME), goOnAlone())
	}
	:: d_step { m == 0 && faults < FAULTS && begun -> faults++; witnessLife++; decisions = 0; decided = 0; winner = 0 }
	od
}

init { atomic { role[0] = MIRROR; role[1] = MIRROR; run member(0); run member(1) } }
