/* Desks race to give out one IMSI, or one number, each at a home of its choice. It follows internal/operator/api/put.go and
 * internal/control/home/ballots.go. A desk may stall for any time between two steps, its claims may arrive again at any time,
 * a home may drop its claim or one for another IMSI, and the holder may be deleted. */
#include "check.h"

bit one_holder;

#define R_CLAIM_ALL   1 /* breaks one_holder: a desk claims at every home, and not only at its own */
#define R_CLAIM_FIRST 2 /* breaks one_holder: it looks only once all have logged its claim */
#define R_CHECK       3 /* breaks one_holder: a home writes only for the ballot that has the claim */
#define R_HIGHEST     4 /* breaks one_holder: a claim does not displace a higher one */
#define R_FLOOR       5 /* breaks one_holder: a home that has dropped a claim takes no lower one */
#define R_ABOVE_FLOOR 6 /* breaks one_holder: nor does it write for a lower one that it still has */

#ifndef HOMES
#define HOMES 2
#endif
#ifndef DESKS
#define DESKS 3
#endif
#define EVERY (BIT(HOMES) - 1)

byte claim[HOMES], floor[HOMES]; /* ballots, of which zero is none */
byte holders;                    /* a bit for each home */

/* A desk's ballot is one more than its number. */
byte own[DESKS], claimed[DESKS], clear[DESKS], d, h;

#define CLAIMED (claimed[d] == EVERY || !KEPT(R_CLAIM_ALL) && claimed[d])
#define HOLDS   (claim[h] == d + 1 && (d + 1 > floor[h] || !KEPT(R_ABOVE_FLOOR)))

init {
	atomic { for (d : 0 .. DESKS - 1) { select(h : 0 .. HOMES - 1); own[d] = h }; d = 0; h = 0 }
	do
	:: atomic {
		select(d : 0 .. DESKS - 1); select(h : 0 .. HOMES - 1);
		if
		:: d_step {
			KEPT(R_CLAIM_ALL) || h == own[d] -> printf("%d claims at %d\n", d + 1, h); claimed[d] = claimed[d] | BIT(h);
			when(d + 1 > floor[h] && (d + 1 > claim[h] || !KEPT(R_HIGHEST)), claim[h] = d + 1)
		}
		:: d_step {
			(CLAIMED || !KEPT(R_CLAIM_FIRST)) && !(holders & BIT(h)) -> printf("%d sees nobody at %d\n", d + 1, h);
			clear[d] = clear[d] | BIT(h)
		}
		:: d_step {
			h == own[d] && CLAIMED && clear[d] == EVERY && (HOLDS || !KEPT(R_CHECK)) -> printf("%d writes at %d\n", d + 1, h);
			holders = holders | BIT(h); promise(one_holder, holders == BIT(h))
		}
		:: d_step { d == 0 -> printf("%d drops its claim\n", h); when(KEPT(R_FLOOR), floor[h] = max(floor[h], claim[h])); claim[h] = 0 }
		:: d_step { DROP == 0 || DROP == R_ABOVE_FLOOR -> printf("%d drops another IMSI's claim %d\n", h, d + 1); floor[h] = max(floor[h], d + 1) }
		:: d_step { d == 0 -> printf("%d deletes\n", h); holders = holders & ~BIT(h) }
		:: else
		fi;
		d = 0; h = 0
	}
	od
}
