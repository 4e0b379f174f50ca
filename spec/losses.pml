/* A stream's sender accepts losses, while its receiver is cut off for any time. It follows internal/protocol/stream/doubt.go and
 * internal/control/shard/witness.go. Each entry is a new number. Messages may be lost and repeated, but none outlives the operator's acceptance of a loss. */
#include "check.h"

bit no_mixed_history, no_lease_out_of_step;

#define R_HOLD       1 /* breaks no_mixed_history: an outbox that is doubted sends no entry */
#define R_COMPARE    2 /* breaks no_lease_out_of_step: it is trusted only if its receiver has taken no more than it had at the loss */
#define R_KEEP_DOUBT 3 /* breaks no_lease_out_of_step: a second loss keeps that end, if the outbox is still doubted */
#define R_WITNESS    4 /* breaks no_lease_out_of_step: a request for a lease is compared with that end too */

#ifndef ENTRIES
#define ENTRIES 5
#endif
#define NONE 9

/* A history is a set of entries, as bits. Their order is that of their numbers. */
byte sent[ENTRIES + 1];                  /* the sender's history before each position */
byte end, made, atLoss;
bit doubted;
byte taken, next;                        /* the receiver's history, and its length */
byte batchAt, batchBefore, batchEntry;   /* one entry on its way */
byte acked = NONE;                       /* an acknowledgement on its way */
byte p;

#define VOUCHED (doubted -> atLoss : end)

init {
	do
	:: atomic {
		select(p : 0 .. ENTRIES);
		if
		:: d_step { made < ENTRIES -> printf("the sender makes entry %d\n", made); sent[end + 1] = sent[end] | BIT(made); end++; made++ }
		:: d_step {
			p < end && (!doubted || !KEPT(R_HOLD)) -> printf("it sends position %d\n", p);
			batchAt = p; batchBefore = sent[p]; batchEntry = sent[p + 1] & ~sent[p]
		}
		:: d_step {
			batchEntry && batchAt == next -> printf("the receiver takes it\n");
			promise(no_mixed_history, batchBefore == taken); taken = taken | batchEntry; next++
		}
		:: d_step { printf("the receiver acknowledges %d\n", next); acked = next }
		:: d_step { doubted && acked != NONE && (acked <= atLoss || !KEPT(R_COMPARE)) -> printf("the sender trusts it\n"); doubted = 0 }
		:: d_step {
			p <= end -> printf("the sender goes on from an old log, with %d entries\n", p);
			do :: end > p -> sent[end] = 0; end-- :: else -> break od;
			atLoss = (KEPT(R_KEEP_DOUBT) -> min(VOUCHED, end) : end); doubted = 1; batchEntry = 0; batchAt = 0; batchBefore = 0; acked = NONE
		}
		:: d_step {
			next <= (KEPT(R_WITNESS) -> VOUCHED : end) -> printf("the receiver gets a lease\n");
			promise(no_lease_out_of_step, taken == sent[next])
		}
		:: true
		fi;
		p = 0
	}
	od
}
