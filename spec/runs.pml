/* A phone sends texts through cores that pass them home in any order, and is killed or given an old directory between them.
 * It follows internal/texts/text/runs.go, internal/texts/smsc/runs.go and internal/phone/tunnel/texts.go.
 * A text is its place among all. Each follows one other: the last of its run, or the one that its run's name states. */
#include "check.h"

bit in_order, never_lost, no_vain_wait, no_vain_report;

#define R_NEW_RUN  1 /* breaks never_lost: a phone that starts numbers nothing in its old run */
#define R_FOLLOW   2 /* breaks in_order: a run's first part waits for the part that the run follows */
#define R_STORE    3 /* breaks in_order: a phone stores a part's ID before it says that the part is saved */
#define R_SAVED    4 /* breaks no_vain_wait: it stores only the ID of a part that a core has saved */
#define R_OVERTAKE 5 /* breaks in_order: a part that a later run has given up is reported, and not delivered */

#define R_RECKON   6 /* breaks no_vain_report: a UE remembers only its TP-MR. After a gap in those, the home waits until the cores have passed on all. */
#define R_PASSED   7 /* breaks in_order: a text that one of a later run has passed is reported, though the home never knew that it was missing */

#define N 4

byte sent, last, stored, copy, confirmed; /* the phone; last, stored and copy are texts, and confirmed is a set */
bit fresh, rolledBack, standard, gaveUp;
byte follows[N + 1], first, reused;       /* first and reused are sets: of runs' first parts, and of those with another's ID */
byte logged, atCores, early, taken, skipped, got, reported, latest;
byte t, i;

inline take(x) {
	early = early & ~BIT(x); taken = taken | BIT(x);
	if
	:: skipped & BIT(x) || standard && x < latest && KEPT(R_PASSED) -> promise(no_vain_report, !standard || gaveUp); reported = reported | BIT(x)
	:: else -> promise(in_order, x > latest || rolledBack || !(confirmed & BIT(x))); latest = max(latest, x); got = got | BIT(x)
	fi
}
inline release() { for (i : 1 .. N) { when(early & BIT(i) && (!follows[i] || taken & BIT(follows[i])), take(i)) } }

init {
	select(t : 0 .. 1); standard = t;
	do
	:: atomic {
		select(t : 1 .. N);
		if
		:: d_step {
			t == sent + 1 && (fresh || last == stored && (!last || confirmed & BIT(last)) || !KEPT(R_STORE) && confirmed & BIT(last)) -> printf("text %d follows %d\n", t, last);
			for (i : 1 .. sent) { when(!fresh && follows[i] == last && !(first & BIT(i)), reused = reused | BIT(t)) };
			when(fresh, first = first | BIT(t));
			follows[t] = last; sent = t; last = t; fresh = 0; when(!KEPT(R_SAVED), stored = t); skip
		}
		:: t == last && t == sent && !fresh -> printf("a core logs text %d\n", t); logged = logged | BIT(t); atCores = atCores | BIT(t)
		:: t == last && logged & BIT(t) -> printf("text %d is said to be saved\n", t); when(KEPT(R_STORE), stored = t); confirmed = confirmed | BIT(t)
		:: standard && (!last || confirmed & BIT(last)) -> printf("the UE registers afresh\n"); fresh = 1
		:: standard && fresh && t == sent + 1 -> printf("text %d is refused, and has used a TP-MR\n", t); sent = t; last = t; stored = t
		:: d_step {
			standard && early & first & BIT(t) && !((atCores | early) % BIT(t)) -> printf("the cores have reckoned for text %d\n", t);
			take(t); release(); skip
		}
		:: d_step { standard && early & first & BIT(t) -> printf("text %d waits no longer for the cores\n", t); gaveUp = 1; take(t); release(); skip }
		:: !standard -> printf("the phone is killed\n"); last = stored; fresh = KEPT(R_NEW_RUN)
		:: !standard -> copy = stored
		:: !standard && copy != stored -> printf("its directory is put back\n"); stored = copy; last = copy; fresh = KEPT(R_NEW_RUN); rolledBack = 1
		:: d_step {
			atCores & BIT(t) -> printf("text %d reaches the home\n", t); atCores = atCores & ~BIT(t);
			if
			:: (taken | reused) & BIT(t)
			:: else -> if :: first & BIT(t) && (standard && !KEPT(R_RECKON) || !standard && !KEPT(R_FOLLOW)) -> take(t) :: else -> early = early | BIT(t) fi
			fi;
			release(); skip
		}
		/* The home knows of the one text that t follows, and of no earlier one. So the search gives up only where that has all before it. */
		:: d_step {
			!standard && early & BIT(t) && !(early & BIT(follows[t])) && (!follows[follows[t]] || taken & BIT(follows[follows[t]])) ->
			printf("text %d waits no longer\n", t);
			when(KEPT(R_OVERTAKE) || !(first & BIT(t)), skipped = skipped | BIT(follows[t]));
			take(t); release(); skip
		}
		fi;
		promise(no_vain_wait, atCores || !early || reused || standard && early & first);
		promise(never_lost, atCores || early || (confirmed & ~(got | reported)) == 0);
		t = 0; i = 0
	}
	od
}
