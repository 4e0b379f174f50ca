/* The replicas of a home get empty disks one after another, and each copies the histories that it lacks from its peers, an hour at a time.
 * A copy is cut short by any restart, and a peer may be replaced in the middle of it. It follows internal/history/eventstore/backfill.go. */
#include "check.h"

bit never_lost, honest_spans;

#define R_WAIT       1 /* breaks never_lost: a disk is given up only while no other replica is copying */
#define R_EVERY_PEER 2 /* breaks never_lost: a replica copies from each peer, since one may have been down for an hour */
#define R_EACH_PIECE 3 /* breaks honest_spans: it claims only what a peer claimed with every piece, and not just with the last */

#define NODES 3
#define HOURS 2
#define WEEK (BIT(HOURS) - 1)
#define PEERS(n) (BIT(NODES) - 1 - BIT(n))

/* Sets of hours: whose events a replica has, which it claims, which its present source has always claimed, and which its finished sources did. */
byte has[NODES], claims[NODES], offered[NODES], earned[NODES];
byte owed[NODES];                /* the peers that it has yet to copy from */
byte source[NODES], hour[NODES]; /* its cursor */
byte n, p, starts;

inline start() { owed[n] = PEERS(n); earned[n] = 0; offered[n] = 0; hour[n] = 0; source[n] = 0; starts++ }

init {
	has[0] = WEEK; has[1] = WEEK; has[2] = 1;
	claims[0] = WEEK; claims[1] = WEEK; claims[2] = 1;
	do
	:: atomic {
		select(n : 0 .. 2); select(p : 0 .. 2);
		if
		:: d_step {
			starts < 4 && (!owed[(n + 1) % NODES] && !owed[(n + 2) % NODES] || !KEPT(R_WAIT)) -> printf("%d gets an empty disk\n", n);
			has[n] = 0; claims[n] = 0; start();
			promise(never_lost, (has[0] | has[1] | has[2]) == WEEK)
		}
		:: d_step {
			starts < 4 && has[(n + 1) % NODES] == WEEK -> printf("%d loses its disk, unasked\n", n);
			has[n] = 0; claims[n] = 0; start()
		}
		:: d_step { starts < 4 -> printf("%d restarts\n", n); start() }
		:: d_step {
			owed[n] & BIT(p) && (!hour[n] || source[n] == p) -> printf("%d copies hour %d from %d\n", n, hour[n], p);
			when(!hour[n] || !KEPT(R_EACH_PIECE), offered[n] = WEEK);
			offered[n] = offered[n] & claims[p];
			has[n] = has[n] | has[p] & BIT(hour[n]) & ~claims[n];
			source[n] = p; hour[n]++;
			if
			:: hour[n] == HOURS ->
				earned[n] = earned[n] | offered[n]; offered[n] = 0; hour[n] = 0; source[n] = 0;
				owed[n] = (KEPT(R_EVERY_PEER) -> owed[n] & ~BIT(p) : 0);
				when(!owed[n], claims[n] = claims[n] | earned[n]; earned[n] = 0)
			:: else
			fi;
			promise(honest_spans, !(claims[n] & ~has[n]))
		}
		:: true
		fi;
		n = 0; p = 0
	}
	od
}
