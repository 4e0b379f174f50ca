/* Which part of a prepaid balance pays for a packet, while one bundle expires and another is sold. It follows
 * internal/control/home/rating.go and internal/usage/balance. Every packet is one unit.
 *
 * Each of the two changes begins a rating version. The phone hears of it at any time later, or never, and its counts reach the home
 * at any time and in any order. holds.pml has what passes from one session to the next. */
#include "check.h"

bit no_debt, right_part;

#define R_BY_VERSION 1 /* breaks no_debt: a count is charged to the parts of the version that allowed it, and not to those of its date */
#define R_REMAINDER  2 /* breaks no_debt: what a bundle has left at its end is kept for such counts */
#define R_RUNS_ON    3 /* breaks no_debt: the phone's spend runs on through a new rating version */
#define R_EXCHANGE   4 /* breaks right_part: a later bundle pays for an earlier count, as far as an earlier bundle has paid in its place */

#define LASTING 2
#define FIRST   2 /* the bundle that expires */
#define SECOND  2 /* the one that is sold */
#define NEVER   3

/* The home. Versions are numbered from 0. */
byte version, expiredAt = NEVER, soldAt = NEVER;
byte first = FIRST, second, spared, billed;
short lasting = LASTING;

/* The phone */
byte known, allowance = LASTING + FIRST, spend;

/* By version: what is on its way to the home, and what was carried. */
byte unbilled[3], carried[3];

#define BALANCE (lasting + (expiredAt == NEVER -> first : 0) + second)

inline charge(v) {
	if
	:: first > 0 && v < expiredAt && (KEPT(R_REMAINDER) || expiredAt == NEVER) -> first--; when(v >= soldAt, spared++)
	:: else ->
		if
		:: second > 0 && v >= soldAt -> second--
		:: second > 0 && v < soldAt && spared > 0 && KEPT(R_EXCHANGE) -> second--; spared--
		:: else -> lasting--
		fi
	fi;
	when(lasting < 0 && second > 0, lasting++; second--);
	billed++;
	promise(no_debt, lasting >= 0)
}

/* Once all is billed, the lasting credit has paid what it would have if each count had come at once. */
inline judge() {
	byte i, rest, paid, a = FIRST, b = SECOND, owed = 0;
	for (i : 0 .. 2) {
		rest = carried[i];
		when(i < expiredAt, paid = min(rest, a); a = a - paid; rest = rest - paid);
		when(i >= soldAt, paid = min(rest, b); b = b - paid; rest = rest - paid);
		owed = owed + rest
	};
	promise(right_part, lasting == LASTING - owed)
}

inline arrive(v) {
	d_step {
		unbilled[v] > 0 -> printf("the home bills a packet of version %d\n", v);
		unbilled[v]--;
		charge((KEPT(R_BY_VERSION) -> v : version));
		when(KEPT(R_BY_VERSION) && KEPT(R_REMAINDER) && KEPT(R_RUNS_ON) && unbilled[0] + unbilled[1] + unbilled[2] == 0, judge())
	}
}

active proctype world() {
	do
	:: d_step { expiredAt == NEVER -> printf("the first bundle expires\n"); version++; expiredAt = version }
	:: d_step { soldAt == NEVER -> printf("the second is sold\n"); version++; soldAt = version; second = SECOND }
	:: d_step {
		known < version || allowance != billed + BALANCE -> printf("the phone hears of version %d\n", version);
		when(known < version && !KEPT(R_RUNS_ON), spend = billed);
		known = version; allowance = billed + BALANCE
	}
	:: d_step { spend < allowance -> printf("a packet is carried under version %d\n", known); spend++; unbilled[known]++; carried[known]++ }
	:: arrive(0) :: arrive(1) :: arrive(2)
	od
}
