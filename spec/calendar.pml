/* Three replicas of a shard date their log and judge an operator's deadline, while their wall clocks step and their leader changes.
 * It follows internal/control/calendar, internal/control/shard/time.go and internal/operator/api/once.go.
 * Any clock may step for less than calendar.StepHolds. One clock may be wrong for good, from its start.
 * The logged time then never stands for long, so its giving way after an hour is left out. */
#include "check.h"

bit never_ahead, never_falls, catches_up, outvoted, goes_on, bar_stands, made_once;

#define R_MAJORITY    1 /* breaks never_ahead: an entry bears a time that a majority's clocks have reached */
#define R_WAIT        2 /* breaks never_ahead: a leader writes none until it has a majority's readings */
#define R_STEADY      3 /* breaks never_ahead: a replica believes a step only once it has held */
#define R_HIGHEST     4 /* breaks never_falls: the logged time is the highest in the log */
#define R_NOT_SLOWEST 5 /* breaks catches_up: a leader does not wait for every clock */
#define R_MONOTONIC   6 /* breaks bar_stands: a deadline is by the leader's monotonic clock */
#define R_TERM        7 /* breaks bar_stands: and no other leader begins the change */
#define R_MADE_FIRST  8 /* breaks made_once: a new leader looks for the change in the log, before it has it sent again */
#define R_HEARSAY     9 /* breaks outvoted: a replica passes on the third's last reading */
#define R_BEHIND_LOG 10 /* breaks goes_on: of two readings, one that is well behind the log does not count */

#define N 3
#define TOLERANCE 1
#define END 2      /* ticks */
#define ZERO 2     /* what a true clock reads at first, so that none reads below zero */
#define PATIENCE 1 /* the ticks for which the operator waits */
#ifndef EVENTS
#define EVENTS 3   /* steps, restarts and elections */
#endif

/* Each error is from the truth, plus ZERO. */
byte error[N] = ZERO, believed[N] = ZERO;
byte heard[N * N]; /* by hearer and teller: one more than the error that was told, or zero */
bit couldKnow[N];  /* since its start it has heard from a replica that had the third's reading */
byte now, faulty, leader, term = 1, logged, events, r, e, agreed, known, reached;

/* The operator's unbar, and the bar that follows once it has been given up. */
byte deadline, ofTerm, sentAt, made;
bit sent, barred;

#define WALL(x) (now + error[x])
#define MONO(x) (now + 2 * (N - 1 - x)) /* the replicas' monotonic clocks are unrelated */
#define CLOCK (KEPT(R_MONOTONIC) -> MONO(leader) : WALL(leader))
#define VIEW(x) (x == leader -> believed[x] + 1 : heard[leader * N + x])
#define NEEDED (!KEPT(R_MAJORITY) -> 1 : (KEPT(R_NOT_SLOWEST) -> 2 : known))

inline count() { deadline = CLOCK + sentAt + PATIENCE - now; ofTerm = term }

inline write() {
	for (r : 0 .. N - 1) { when(VIEW(r), known++) };
	agreed = believed[leader];
	for (e : 0 .. 2 * ZERO) {
		reached = 0;
		for (r : 0 .. N - 1) { when(VIEW(r) > e, reached++) };
		when(known >= 2 && reached >= NEEDED, agreed = e)
	};
	for (r : 0 .. N - 1) {
		when(KEPT(R_BEHIND_LOG) && known == 2 && now + agreed + TOLERANCE < logged && VIEW(r) && now + VIEW(r) - 1 + TOLERANCE >= logged, agreed = VIEW(r) - 1)
	};
	if
	:: known >= 2 || !KEPT(R_WAIT) ->
		printf("replica %d logs %d at %d\n", leader, now + agreed, now + ZERO);
		promise(never_falls, KEPT(R_HIGHEST) || now + agreed >= logged);
		e = logged;
		logged = max(logged, now + agreed);
		promise(never_ahead, logged <= now + ZERO);
		promise(catches_up, known < N || logged == now + ZERO);
		promise(outvoted, !couldKnow[leader] || logged == now + ZERO);
		promise(goes_on, now + agreed + TOLERANCE >= e)
	:: else
	fi
}

init {
	atomic { select(faulty : 0 .. N - 1) };
	do
	:: atomic {
		select(r : 0 .. N - 1);
		if
		:: d_step { now < END -> now++ }
		:: events < EVENTS ->
			events++;
			if :: e = 0 :: e = ZERO :: e = 2 * ZERO fi;
			if
			:: printf("clock %d steps to %d\n", r, e - ZERO); error[r] = e;
				when(!KEPT(R_STEADY), believed[r] = e)
			:: printf("replica %d restarts\n", r);
				error[r] = (r == faulty -> e : ZERO); believed[r] = error[r];
				heard[r * N] = 0; heard[r * N + 1] = 0; heard[r * N + 2] = 0; couldKnow[r] = 0;
				when(r == leader, term++)
			:: printf("replica %d is elected\n", r); leader = r; term++
			fi
		:: d_step { r != leader -> heard[leader * N + r] = believed[r] + 1;
			e = N - leader - r; /* the third */
			when(heard[r * N + e], couldKnow[leader] = 1);
			when(KEPT(R_HEARSAY) && !heard[leader * N + e], heard[leader * N + e] = heard[r * N + e])
		}
		:: d_step { write() }
		:: d_step { !sent -> printf("an unbar is sent\n"); sent = 1; sentAt = now; count() }
		:: d_step { sent && now > sentAt + PATIENCE -> printf("a bar is confirmed\n"); barred = 1 }
		/* Copies of the unbar arrive at any time. One that is sent again is a new call, which the log does not know. */
		:: d_step {
			sent && (!made || !KEPT(R_MADE_FIRST) && ofTerm < term) ->
			if
			:: ofTerm < term && KEPT(R_TERM) ->
				if
				:: now <= sentAt + PATIENCE -> printf("it is sent again\n"); promise(made_once, !made); count()
				:: else
				fi
			:: else ->
				if
				:: CLOCK <= deadline -> printf("the unbar is made\n"); made = 1; promise(bar_stands, !barred)
				:: else
				fi
			fi
		}
		fi;
		r = 0; e = 0; agreed = 0; known = 0; reached = 0
	}
	od
}
