/* Which part of a prepaid balance pays for a packet, while bundles are sold and expire. It follows internal/control/home/rating.go
 * and internal/usage/balance. Every packet is one unit, and so is each bundle. They are numbered in the order of their expiry.
 *
 * Each change begins a rating version. The phone hears of it at any time later, or never, and its counts reach the home
 * at any time and in any order. holds.pml has what passes from one session to the next. */
#include "check.h"

bit no_debt, right_part;

#define R_BY_VERSION 1 /* breaks no_debt: a count is charged to the parts of the version that allowed it, and not to those of its date */
#define R_REMAINDER  2 /* breaks no_debt: what a bundle has left at its end is kept for such counts */
#define R_RUNS_ON    3 /* breaks no_debt: the phone's spend runs on through a new rating version */
#define R_DISPLACE   4 /* breaks right_part: a late count takes the place of a later one, which is charged again */

#define LASTING  1
#define BUNDLES  3
#define VERSIONS 7
#define NEVER    VERSIONS

/* The home. Versions are numbered from 0. */
byte version, expired, billed;
byte soldAt[BUNDLES] = NEVER, expiredAt[BUNDLES] = NEVER, paidFor[BUNDLES] = NEVER;
short lasting = LASTING;

/* The phone */
byte known, allowance = LASTING, spend;

/* By version: what is on its way to the home, and what was carried. */
byte unbilled[VERSIONS], carried[VERSIONS];

byte b, i, owing, other, rest, owed, used; /* zero between steps */

#define IN_FORCE(b, v) (soldAt[b] <= (v) && (v) < expiredAt[b])
#define LEFT(b) (IN_FORCE(b, version) && paidFor[b] == NEVER -> 1 : 0)
#define BALANCE (lasting + LEFT(0) + LEFT(1) + LEFT(2))

/* A packet that is displaced goes on to the next bundles: those before have paid for no later one. */
inline charge(v) {
	owing = v;
	for (b : 0 .. BUNDLES - 1) {
		when(owing != NEVER && IN_FORCE(b, owing) && (KEPT(R_REMAINDER) || expiredAt[b] == NEVER) &&
			(paidFor[b] == NEVER || paidFor[b] > owing && KEPT(R_DISPLACE)),
			other = paidFor[b]; paidFor[b] = owing; owing = other)
	};
	when(owing != NEVER, lasting--);
	billed++;
	when(KEPT(R_DISPLACE), promise(no_debt, lasting >= 0))
}

/* Once all is billed, the lasting credit has paid what it would have if each count had come at once. */
inline judge() {
	owed = 0; used = 0;
	for (i : 0 .. VERSIONS - 1) {
		rest = carried[i];
		for (b : 0 .. BUNDLES - 1) { when(rest > 0 && IN_FORCE(b, i) && !(used & BIT(b)), rest--; used = used | BIT(b)) };
		owed = owed + rest
	};
	promise(right_part, lasting == LASTING - owed)
}

inline arrive(v) {
	d_step {
		unbilled[v] > 0 -> printf("the home bills a packet of version %d\n", v);
		unbilled[v]--;
		charge((KEPT(R_BY_VERSION) -> v : version));
		when(KEPT(R_BY_VERSION) && KEPT(R_REMAINDER) && KEPT(R_RUNS_ON) && billed == spend, judge());
		b = 0; i = 0; owing = 0; other = 0; rest = 0; owed = 0; used = 0
	}
}

inline sell(n) { d_step { soldAt[n] == NEVER && n >= expired -> printf("bundle %d is sold\n", n); version++; soldAt[n] = version } }

active proctype world() {
	do
	:: sell(0) :: sell(1) :: sell(2)
	:: d_step { expired < BUNDLES && soldAt[expired] != NEVER -> printf("bundle %d expires\n", expired); version++; expiredAt[expired] = version; expired++ }
	:: d_step {
		known < version || allowance != billed + BALANCE -> printf("the phone hears of version %d\n", version);
		when(known < version && !KEPT(R_RUNS_ON), spend = billed);
		known = version; allowance = billed + BALANCE
	}
	:: d_step { spend < allowance -> printf("a packet is carried under version %d\n", known); spend++; unbilled[known]++; carried[known]++ }
	:: arrive(0) :: arrive(1) :: arrive(2) :: arrive(3) :: arrive(4) :: arrive(5) :: arrive(6)
	od
}
