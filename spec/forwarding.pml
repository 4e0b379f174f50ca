/* The forwarding lease of one lagging replica, in ticks: internal/replica.
 *
 * Its shard commits an entry that ends its service, such as a surrender, and
 * tells the home once that entry is settled. From then on the replica must not
 * forward on its old state, whatever it has heard and whoever leads. */
#include "check.h"

bit laggard_stops;

#define R_BARRIER           1 /* breaks laggard_stops: the home is told only of what every replica has applied or cannot forward without */
#define R_COUNT_FROM_ASKING 2 /* breaks laggard_stops: a replica counts its lease from when it asked */
#define R_QUORUM_AGE        3 /* breaks laggard_stops: and takes off the age of the leader's last quorum */
#define R_APPLY_FIRST       4 /* breaks laggard_stops: a lease starts once the entries committed before it are applied */
#define R_NEW_LEADER        5 /* breaks laggard_stops: a new leader assumes that every replica has a whole lease */
#define R_MARGIN            6 /* breaks laggard_stops: the leader adds a margin for drift */
#define R_LIVES             7 /* breaks laggard_stops: a restarted replica takes no lease that was meant for its earlier life */

#define LEASE 5
#define DRIFT 1  /* the most ticks that the replica's clock loses */
#define MARGIN (KEPT(R_MARGIN) -> DRIFT : 0)

/* The leader. It grants on a quorum of any age. */
bit committed, knownApplied, told;
byte quorumAge;
byte oldStateLeft = LEASE + MARGIN; /* until every lease granted before the entry has ended */
bit deposed;
byte deposedQuorumAge;

/* The replica. */
bit applied, restarted;
byte left = LEASE, lost;

/* One request and one grant in the network. Either may wait any time, and arrive again and again. */
bit request, grant, grantNeedsEntry;
byte requestAge, grantAge, grantQuorumAge;

inline offer(age, needsEntry) {
	grant = 1; grantNeedsEntry = needsEntry; grantAge = requestAge;
	grantQuorumAge = (KEPT(R_QUORUM_AGE) -> age : 0)
}

inline tick(replicaToo) {
	shorter(oldStateLeft); older(quorumAge, LEASE);
	when(deposed, older(deposedQuorumAge, LEASE));
	when(replicaToo, shorter(left); older(requestAge, LEASE); older(grantAge, LEASE))
}

#define SPENT (grantQuorumAge + (KEPT(R_COUNT_FROM_ASKING) -> grantAge : 0))

active proctype world() {
	do
	:: d_step { printf("a tick passes\n"); tick(true) }
	:: d_step { lost < DRIFT -> printf("a tick passes, but not for the replica\n"); lost++; tick(false) }
	:: d_step { printf("a quorum answers the leader\n"); quorumAge = 0 }
	:: d_step { printf("the replica asks\n"); request = 1; requestAge = 0 }
	:: d_step {
		request ->
		printf("the leader grants\n");
		offer(quorumAge, committed);
		when(!committed, oldStateLeft = max(oldStateLeft, LEASE + MARGIN - (KEPT(R_QUORUM_AGE) -> quorumAge : 0)))
	}
	:: d_step {
		request && deposed ->
		printf("the deposed leader grants\n");
		offer(deposedQuorumAge, false)
	}
	:: d_step {
		grant && SPENT + left < LEASE && (applied || !grantNeedsEntry || !KEPT(R_APPLY_FIRST)) ->
		printf("the replica takes the grant\n");
		left = LEASE - SPENT
	}
	:: d_step {
		!deposed ->
		printf("the shard elects a new leader\n");
		deposed = 1; knownApplied = 0;
		deposedQuorumAge = (committed -> LEASE : quorumAge); /* if it knows of the entry, it is as good as the new one */
		oldStateLeft = (KEPT(R_NEW_LEADER) -> LEASE + MARGIN : 0)
	}
	:: d_step {
		!restarted ->
		printf("the replica restarts, and must apply the log again\n");
		restarted = 1; applied = 0; left = 0; request = 0;
		when(deposed, deposedQuorumAge = LEASE); /* recovery teaches it the new term */
		when(KEPT(R_LIVES), grant = 0)
	}
	:: d_step { !committed -> printf("the shard commits the entry\n"); committed = 1 }
	:: d_step { committed && !applied -> printf("the replica applies it\n"); applied = 1 }
	:: d_step { applied && !knownApplied -> printf("the leader learns that\n"); knownApplied = 1 }
	:: d_step {
		committed && !told && (knownApplied || oldStateLeft == 0 || !KEPT(R_BARRIER)) ->
		printf("the shard tells the home\n");
		told = 1
	}
	:: d_step { promise(laggard_stops, !(told && left > 0 && !applied)) }
	od
}
