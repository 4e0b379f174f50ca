/* A sender's texts reach its home through cores that may be cut off for good, before and after an upgrade to level 6.
 * It follows internal/phone/outbox.go, internal/control/shard/texts.go, and intake.go and old_intake.go of internal/texts/smsc.
 * A text is its place among all. What a core has forwarded may arrive at any time, and again.
 * Each run is under an epoch of its own. A UE's repeat in a later run is known by its digest, as if by its number. */
#include "check.h"

bit never_lost, taken_once, in_order, refused_is_not_sent, no_vain_wait;

#define R_HOME_FIRST 1 /* breaks never_lost: a core acknowledges a text only once its home has committed it */
#define R_REPEATS    2 /* breaks taken_once: the home takes no number up to the last of its run */
#define R_FENCE      3 /* breaks in_order: it takes nothing from an epoch that is over */
#define R_FORGET     4 /* breaks refused_is_not_sent: a core keeps no copy of a text that it refuses */
#define R_AWAIT_OLD  5 /* breaks never_lost: until every core has emptied its stream, the home holds a text behind a missing one */
#define R_RAISE      6 /* breaks never_lost: a core is at level 6 before it says that its stream is empty */
#define R_RELEASE    7 /* breaks no_vain_wait: after that the home holds nothing */

#define N 3
#define EPOCHS 2

byte sending = 1, epoch, acknowledged, refused, forwarded; /* the sender; the last three are sets of texts */
byte inFlight[EPOCHS], oldStream, runOf[N + 1];                       /* sets. One core is at level 5 until it is raised. */
bit raised, emptied;
byte last[EPOCHS], early, taken, latest;                   /* the home */
byte t, e, i;

inline take(x) {
	promise(taken_once, !(taken & BIT(x)));
	promise(in_order, x > latest);
	promise(refused_is_not_sent, !(refused & BIT(x)));
	taken = taken | BIT(x); latest = x; early = early & ~BIT(x)
}
inline release() { for (i : 1 .. N) { when(early & BIT(i) && (i == latest + 1 || emptied && KEPT(R_RELEASE)), take(i)) } }

init {
	do
	:: atomic {
		select(t : 1 .. N); select(e : 0 .. EPOCHS - 1);
		if
		:: t == sending && !raised ->
			printf("a core of level 5 saves text %d\n", t); oldStream = oldStream | BIT(t); runOf[t] = epoch; acknowledged = acknowledged | BIT(t); sending++
		:: !raised -> printf("that core learns of level 6\n"); raised = 1
		:: d_step { !emptied && !oldStream && (raised || !KEPT(R_RAISE)) -> printf("it has emptied its stream\n"); emptied = 1; release(); skip }
		:: d_step {
			oldStream & BIT(t) && oldStream % BIT(t) == 0 -> printf("text %d comes by that stream\n", t); oldStream = oldStream & ~BIT(t);
			last[runOf[t]] = max(last[runOf[t]], t); when(t > latest, early = early | BIT(t); release()); skip
		}
		:: t == sending -> printf("a core forwards text %d\n", t); inFlight[epoch] = inFlight[epoch] | BIT(t); forwarded = forwarded | BIT(t)
		:: t == sending && ((taken | early) & BIT(t) || !KEPT(R_HOME_FIRST)) ->
			printf("text %d is acknowledged\n", t); acknowledged = acknowledged | BIT(t); sending++
		:: t == sending ->
			printf("a core refuses text %d, and its sender gives it up\n", t); sending++;
			when(!(forwarded & BIT(t)), refused = refused | BIT(t)); when(!KEPT(R_FORGET), inFlight[epoch] = inFlight[epoch] | BIT(t))
		:: epoch < EPOCHS - 1 -> printf("the sender registers afresh, or its SIM goes to another phone\n"); epoch++
		:: d_step {
			inFlight[e] & BIT(t) -> printf("text %d of epoch %d reaches the home\n", t, e);
			if
			:: e < epoch && KEPT(R_FENCE) || (t <= last[e] || (taken | early) & BIT(t)) && KEPT(R_REPEATS)
			:: else -> last[e] = t; if :: !emptied && KEPT(R_AWAIT_OLD) -> early = early | BIT(t); release() :: else -> take(t) fi
			fi; skip
		}
		fi;
		promise(never_lost, (acknowledged & ~(taken | early | oldStream)) == 0);
		promise(no_vain_wait, !emptied || !early);
		t = 0; e = 0; i = 0
	}
	od
}
