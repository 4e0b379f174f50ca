/* How a new pool comes into use, in ticks, while the revisions of the federation file reach each process late or never.
 * It follows internal/model/federation/growth.go, internal/control/shard/layout.go and internal/operator/reshape/layout.go.
 *
 * One shard of two replicas stands for every shard that carries packets. Version 1 announces the pool, and version 2 opens it.
 * A replica that forwards may go on doing so however far its log lags, which is more than the code allows.
 * A new shard of a plane comes into use in the same way. forwarding.pml models the lease and the settled index themselves. */
#include "check.h"

bit carriers_know_the_pool, gateway_knows_the_pool, log_never_goes_back;

#define R_ANNOUNCE_FIRST 1 /* breaks carriers_know_the_pool: a home allocates only from a range that is open */
#define R_WITHHOLD       2 /* breaks carriers_know_the_pool: a replica whose file is behind its log does not renew its lease */
#define R_SETTLED        3 /* breaks carriers_know_the_pool: a leader counts from when every replica that forwards has applied the version */
#define R_ONE_LEASE      4 /* breaks carriers_know_the_pool: and waits one lease from then */
#define R_GATEWAYS       5 /* breaks gateway_knows_the_pool: `baton apply` waits for each gateway that runs */
#define R_PULL_AT_START  6 /* breaks gateway_knows_the_pool: and one that starts first pulls the latest revision */
#define R_LATER_ONLY     7 /* breaks log_never_goes_back: a shard passes over an earlier version */

#define LEASE 2

byte published, logged, gatewayFile;
byte file[2], applied[2], forwards[2];
byte settledFor; /* 1 more than the ticks since the leader saw version 1 settle, or 0 */
bit leader, shardReported, gatewayRuns = 1;

#define IN_USE      (published == 2 || published == 1 && !KEPT(R_ANNOUNCE_FIRST) && gatewayFile == 1)
#define HAS(r)      (applied[r] >= 1 || forwards[r] == 0)
#define SETTLED     (applied[leader] >= 1 && (HAS(0) && HAS(1) || !KEPT(R_SETTLED)))

inline replica(r) {
	if
	:: file[r] < published -> printf("replica %d gets a revision\n", r); file[r]++
	:: applied[r] != logged -> printf("replica %d applies the log\n", r); applied[r] = logged
	:: (applied[r] == logged || forwards[r] > 0) && (file[r] >= applied[r] || !KEPT(R_WITHHOLD)) -> printf("replica %d renews its lease\n", r); forwards[r] = LEASE
	:: leader != r -> printf("replica %d is elected\n", r); leader = r; applied[r] = logged; settledFor = 0
	:: leader == r && file[r] > 0 ->
		printf("replica %d logs version %d\n", r, file[r]);
		when(file[r] > logged || !KEPT(R_LATER_ONLY), promise(log_never_goes_back, file[r] >= logged); logged = file[r])
	fi
}

init {
	do
	:: atomic {
		if
		:: published == 0 -> printf("the pool is announced\n"); published = 1
		:: replica(0)
		:: replica(1)
		:: settledFor == 0 && SETTLED -> printf("the leader sees it settle\n"); settledFor = 1
		:: settledFor > LEASE || settledFor > 0 && !KEPT(R_ONE_LEASE) -> printf("the leader reports it in force\n"); shardReported = 1
		:: published == 1 && shardReported && (gatewayFile == 1 || !gatewayRuns || !KEPT(R_GATEWAYS)) -> printf("the pool is opened\n"); published = 2
		:: gatewayRuns && gatewayFile < published -> printf("the gateway gets a revision\n"); gatewayFile++
		:: gatewayRuns -> printf("the gateway stops\n"); gatewayRuns = 0
		:: !gatewayRuns -> printf("the gateway starts\n"); gatewayRuns = 1; when(KEPT(R_PULL_AT_START), gatewayFile = published)
		:: true -> printf("a tick passes\n"); shorter(forwards[0]); shorter(forwards[1]); when(settledFor > 0, older(settledFor, LEASE + 1))
		fi;
		promise(carriers_know_the_pool, !IN_USE || (forwards[0] == 0 || file[0] >= 1) && (forwards[1] == 0 || file[1] >= 1));
		promise(gateway_knows_the_pool, !IN_USE || !gatewayRuns || gatewayFile >= 1)
	}
	od
}
