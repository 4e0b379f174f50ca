/* Raft on three replicas, any of which may restart with a kept, power-cut, old
 * or empty disk, and the recovery that runs before Raft: internal/replica.
 *
 * Each leader appends one entry, so a log is the set of its entries' terms, and
 * the greater number is the more up-to-date log. A request is never taken off
 * the network: it may arrive at any time, again and again, or never.
 *
 * The first leader may put an entry before its own that votes a replica out. The
 * other two are then a pair: each is bound to do without the third, for a time
 * that may end at any moment, and holds the other's pledge of that. */
#include "check.h"

bit one_leader, commits_survive, recovers;

#define R_SUSPECT         1 /* breaks one_leader: a restarted replica recovers before it votes or acknowledges */
#define R_HEAR_ALL        2 /* breaks one_leader: it hears from every other member */
#define R_FRESH_ANSWERS   3 /* breaks one_leader: only answers to this life's question count */
#define R_ADOPT_TERM      4 /* breaks one_leader: it adopts the highest term */
#define R_VOTE_SPENT      5 /* breaks one_leader: it treats its vote in that term as spent */
#define R_ADOPT_LOG       6 /* breaks commits_survive: it adopts the most up-to-date log */
#define R_UNSYNCED_TERM   7 /* breaks one_leader: an answer gives the term in memory, not the one on disk */
#define R_UNSYNCED_LOG    8 /* breaks commits_survive: and the log in memory */
#define R_SUSPECTS_ANSWER 9 /* breaks recovers: suspects answer too */
#define R_LIVES          10 /* breaks one_leader: a vote counts only in the life of the candidate that asked for it */
#define R_PLEDGE         11 /* breaks commits_survive: a replica vouches on its partner's pledge, not on what its own log says */
#define R_HOLD_ENDS      12 /* breaks commits_survive: a pledge is no longer held when its giver's binding ends */
#define R_SHUN           13 /* breaks commits_survive: a bound replica does not vote for the third, or follow it */
#define R_LEARNER        14 /* breaks commits_survive: nor does it count the third's votes and acknowledgements */
#define R_INHERIT        15 /* breaks one_leader: a life that is vouched for is bound like the one before */
#define R_OLD_MEMBERS    16 /* breaks commits_survive: the members on a disk, or in a copied log, bind nobody */
#define R_SYNCED_FIRST   17 /* breaks commits_survive: a bound follower commits by itself only what its leader has synced */
#define R_PARTNER_ONLY   18 /* breaks commits_survive: and the third never does */
#define R_OLD_APPENDS    19 /* breaks commits_survive: nor one that it gets from a leader whose next life it has answered */

/* The search for a dropped rule's failure looks only at runs with a pair, or only at those without. */
#define WITH_PAIR (DROP == 0 || DROP >= R_PLEDGE)
#define WITHOUT_PAIR (DROP < R_PLEDGE)

#define me _pid
#define N 3
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define ALL (BIT(N) - 1)
#define AT(term, node) (((term) - 1) * N + (node))

byte term[N], log[N];
byte voted[N]; /* 1 + for whom */
bit candidate[N], leader[N];
bit dirty[N]; /* a candidate's term, or a leader's entry, is not yet on its disk */
#define LEADS_FIRST(n) (leader[n] && term[n] == 1)
#define DISK_TERM(n) (dirty[n] && candidate[n] -> term[n] - 1 : term[n])
#define DISK_LOG(n) (dirty[n] && leader[n] -> log[n] - BIT(term[n]) : log[n])

byte heard[N] = ALL, bestTerm[N], bestLog[N];
#define SUSPECT(node) (heard[node] != ALL)

#define MEMBERS BIT(0) /* in a log: the entry that votes a replica out */
byte out = N;          /* that replica */
bit bound[N], holds[N];
#define PAIRED(node) (out < N && (node) != out)
#define PARTNER (0 + 1 + 2 - out - me)
#define SHUNS(node) (bound[me] && (node) == out && KEPT(R_SHUN))
#define COUNTS(nodes) (bound[me] && KEPT(R_LEARNER) -> (nodes) & ~BIT(out) : (nodes))

/* The network, in terms 1 and 2. With its own, one vote or acknowledgement gives a replica a quorum. */
byte asked[2 * N]; /* 1 + the log of a candidate that asked for votes */
byte backed[2 * N]; /* who voted for it */
byte appended[3];  /* a leader's log */
byte author[3];    /* that leader */
byte acked;        /* who acknowledged the entry of term 1 */
bit synced;        /* that entry has been on its leader's disk */

bit committed; /* the entry of term 1 */
byte restarts;
byte damaged; /* 1 + the replica that has lost part of its disk and not yet recovered */

inline stepDown() {
	when(LEADS_FIRST(me), acked = 0);
	when(candidate[me] && KEPT(R_LIVES), backed[AT(term[me], me)] = 0);
	candidate[me] = 0; leader[me] = 0; dirty[me] = 0
}

inline follow(t) {
	stepDown();
	when(t > term[me], term[me] = t; voted[me] = 0)
}

inline vote(t, c) {
	d_step {
		!SUSPECT(me) && !SHUNS(c) && c != me && asked[AT(t, c)] > log[me] && (t > term[me] || t == term[me] && (!voted[me] || voted[me] == c + 1)) ->
		printf("%d votes for %d in term %d\n", me, c, t);
		follow(t);
		voted[me] = c + 1;
		when(candidate[c] && term[c] == t || !KEPT(R_LIVES), backed[AT(t, c)] = backed[AT(t, c)] | BIT(me))
	}
}

#define FOLLOWS(t) (!SUSPECT(me) && appended[t] && !SHUNS(author[t]) && t >= term[me] && !(leader[me] && t == term[me]))

inline acknowledge(t) {
	d_step {
		FOLLOWS(t) && (t == 2 || log[me] & MEMBERS || out == N) ->
		printf("%d acknowledges the entry of term %d\n", me, t);
		follow(t);
		log[me] = appended[t];
		when(t == 1 && !committed && LEADS_FIRST(0) + LEADS_FIRST(1) + LEADS_FIRST(2), acked = acked | BIT(me))
	}
}

inline heardFrom(peer) {
	printf("%d hears from %d; the best so far is term %d, log %d\n", me, peer, bestTerm[me], bestLog[me]);
	when(author[1] == me && peer != out && !(log[peer] & BIT(1)) && KEPT(R_OLD_APPENDS), synced = 0);
	heard[me] = (KEPT(R_HEAR_ALL) -> heard[me] | BIT(peer) : ALL);
	if
	:: PAIRED(me) && (holds[peer] || !KEPT(R_PLEDGE) && bound[peer]) ->
		printf("%d vouches for %d\n", peer, me);
		heard[me] = ALL;
		when(KEPT(R_INHERIT), bound[me] = 1)
	:: else
	fi;
	when(!SUSPECT(me), recover())
}

inline recover() {
	when(KEPT(R_ADOPT_TERM), term[me] = bestTerm[me]);
	when(KEPT(R_ADOPT_LOG), log[me] = bestLog[me]);
	when(KEPT(R_VOTE_SPENT), voted[me] = me + 1);
	bestTerm[me] = 0; bestLog[me] = 0;
	when(damaged == me + 1, damaged = 0);
	when(!KEPT(R_OLD_MEMBERS) && log[me] & MEMBERS && PAIRED(me), bound[me] = 1)
}

inline hear(peer) {
	if
	:: d_step {
		!(heard[me] & BIT(peer)) && (KEPT(R_SUSPECTS_ANSWER) || !SUSPECT(peer)) ->
		bestTerm[me] = max(bestTerm[me], (KEPT(R_UNSYNCED_TERM) -> term[peer] : DISK_TERM(peer)));
		bestLog[me] = max(bestLog[me], (KEPT(R_UNSYNCED_LOG) -> log[peer] : DISK_LOG(peer)));
		heardFrom(peer)
	}
	:: d_step { !(heard[me] & BIT(peer)) && !KEPT(R_FRESH_ANSWERS) -> heardFrom(peer) }
	fi
}

inline restart() {
	printf("%d restarts with term %d and log %d\n", me, term[me], log[me]);
	restarts++;
	bound[me] = 0; holds[me] = 0;
	if
	:: KEPT(R_SUSPECT) ->
		heard[me] = BIT(me); bestTerm[me] = term[me]; bestLog[me] = log[me];
		when(KEPT(R_VOTE_SPENT), voted[me] = 0) /* recovery will overwrite it */
	:: else
	fi
}

#define MAY_RESTART (restarts < RESTARTS && (WITHOUT_PAIR || out < N))

/* The one assumption: disks are lost one at a time. */
#define MAY_ROLL_BACK (MAY_RESTART && (!damaged || damaged == me + 1))
inline rollBack() { voted[me] = 0; damaged = me + 1; restart() }

/* lead makes the winner of an election its leader, which votes a replica out unless that is N.
 * To keep the search small, only 0 does so, to 2, before any restart and unopposed by 1. */
inline lead(gone) {
	d_step {
		candidate[me] && !dirty[me] && COUNTS(backed[AT(term[me], me)]) &&
		(gone == N && (WITHOUT_PAIR || out < N) || gone < N && WITH_PAIR && term[me] == 1 && me == 0 && !restarts && !asked[AT(1, 1)]) ->
		printf("%d leads term %d and sends its entry\n", me, term[me]);
		promise(one_leader, !appended[term[me]]);
		stepDown();
		leader[me] = 1; dirty[me] = 1; author[term[me]] = me;
		when(gone < N, printf("%d votes %d out\n", me, gone); out = gone; bound[me] = 1; log[me] = MEMBERS);
		log[me] = log[me] | BIT(term[me]);
		appended[term[me]] = log[me];
		promise(commits_survive, !committed || (log[me] & BIT(1)))
	}
}

inline commit() {
	printf("%d commits the entry of term 1\n", me);
	committed = 1; acked = 0;
	promise(commits_survive, !appended[2] || (appended[2] & BIT(1)))
}

active [N] proctype replica() {
	do
	:: d_step {
		/* The replicas are alike, so 0 may as well be the first to stand. */
		!SUSPECT(me) && term[me] < 2 && (me == 0 || asked[AT(1, 0)]) ->
		stepDown();
		term[me]++;
		printf("%d stands in term %d\n", me, term[me]);
		voted[me] = me + 1; candidate[me] = 1; dirty[me] = 1;
		asked[AT(term[me], me)] = log[me] + 1
	}
	:: d_step { dirty[me] -> printf("%d syncs\n", me); dirty[me] = 0; when(LEADS_FIRST(me) && out < N, synced = 1) }
	:: lead(2) :: lead(N)
	:: d_step { LEADS_FIRST(me) && !dirty[me] && COUNTS(acked) -> commit() }
	:: d_step {
		!committed && FOLLOWS(1) && author[1] != me && log[me] & BIT(1) && (synced || !KEPT(R_SYNCED_FIRST)) &&
		(bound[me] || !KEPT(R_PARTNER_ONLY) && me == out) -> commit()
	}
	:: d_step {
		FOLLOWS(1) && out < N && !log[me] ->
		printf("%d appends the members\n", me);
		follow(1); log[me] = MEMBERS; bound[me] = PAIRED(me)
	}
	:: d_step { !SUSPECT(me) && bound[me] && !holds[me] && bound[PARTNER] -> printf("%d takes a pledge\n", me); holds[me] = 1 }
	:: d_step {
		bound[me] ->
		printf("%d is no longer bound\n", me);
		bound[me] = 0; holds[me] = 0;
		when(KEPT(R_HOLD_ENDS), holds[PARTNER] = 0)
	}
	:: vote(1, 0) :: vote(1, 1) :: vote(1, 2)
	:: vote(2, 0) :: vote(2, 1) :: vote(2, 2)
	:: acknowledge(1) :: acknowledge(2)
	:: d_step {
		MAY_RESTART ->
		log[me] = DISK_LOG(me);
		if
		:: dirty[me] && candidate[me] -> stepDown(); term[me]--
		:: else -> stepDown()
		fi;
		restart()
	}
	:: d_step { MAY_ROLL_BACK -> stepDown(); term[me] = 0; log[me] = 0; rollBack() }
	:: d_step { MAY_ROLL_BACK && term[me] > 0 -> stepDown(); term[me] = 1; log[me] = 0; rollBack() }
	:: d_step { MAY_ROLL_BACK && term[me] == 2 -> stepDown(); term[me] = 1; log[me] = log[me] & (MEMBERS | BIT(1)); rollBack() }
	:: d_step { MAY_ROLL_BACK && log[me] & MEMBERS -> stepDown(); term[me] = 1; log[me] = MEMBERS; rollBack() }
	:: hear(0) :: hear(1) :: hear(2)
	od
}

/* When nothing more can happen, no replica may still be waiting. */
active proctype watch() { timeout -> promise(recovers, !SUSPECT(0) && !SUSPECT(1) && !SUSPECT(2)) }
