/* Either end of a stream goes on from an old log, again and again and without knowing it, while the other is cut off for any time.
 * It follows internal/protocol/stream/sum.go. Each entry is a new number, and a sum is taken to tell any two runs of entries apart.
 * A batch, an acknowledgement or a witness may be lost, late or repeated, also across a loss. */
#include "check.h"

bit no_mixed_history, no_false_drop, no_lease_out_of_step, no_false_alarm;

#define R_CHECK_BATCH 1 /* breaks no_mixed_history: an inbox takes no entry that follows other entries than its own */
#define R_CHECK_ACK   2 /* breaks no_false_drop: an acknowledgement with another sum is ignored */
#define R_WITNESS_END 3 /* breaks no_lease_out_of_step: a peer that has taken more than was sent gets no lease */
#define R_WITNESS_SUM 4 /* breaks no_lease_out_of_step: nor does one whose sum differs */
#define R_KEPT_ONLY   5 /* breaks no_false_alarm: a witness from before the first entry that is kept is not compared */

#ifndef ENTRIES
#define ENTRIES 4
#endif

/* A history is a set of entries, as bits. Their order is that of their numbers. */
byte sent[ENTRIES + 1];             /* the sender's history before each position */
byte first, end, made;
byte taken, next;                   /* the receiver's history, and its length */
byte batchAt, batchSum, batchEntry; /* one entry on its way */
byte seen, seenAt;                  /* an acknowledgement or a witness on its way */
byte p;

#define DIFFERS (seenAt <= end && (seenAt >= first -> sent[seenAt] != seen : !KEPT(R_KEPT_ONLY)))
#define LACKS   (KEPT(R_WITNESS_END) && seenAt > end || KEPT(R_WITNESS_SUM) && DIFFERS)
#define IN_STEP ((seen & ~sent[end]) == 0)

init {
	do
	:: atomic {
		select(p : 0 .. ENTRIES - 1);
		if
		:: d_step { made < ENTRIES -> printf("the sender makes entry %d\n", made); sent[end + 1] = sent[end] | BIT(made); end++; made++ }
		:: d_step { p >= first && p < end -> printf("it sends position %d\n", p); batchAt = p; batchSum = sent[p]; batchEntry = sent[p + 1] & ~sent[p] }
		:: d_step {
			batchEntry && batchAt == next && (batchSum == taken || !KEPT(R_CHECK_BATCH)) -> printf("the receiver takes it\n");
			promise(no_mixed_history, batchSum == taken); taken = taken | batchEntry; next++
		}
		:: d_step { printf("the receiver says that it has %d\n", next); seen = taken; seenAt = next }
		:: d_step {
			seenAt > first && seenAt <= end && (sent[seenAt] == seen || !KEPT(R_CHECK_ACK)) -> printf("the sender drops what is acknowledged\n");
			promise(no_false_drop, (sent[seenAt] & ~seen) == 0); first = seenAt
		}
		:: d_step {
			p < end -> printf("the sender goes on from an old log, with %d entries\n", p);
			do :: end > p -> sent[end] = 0; end-- :: else -> break od;
			first = min(first, end)
		}
		:: d_step {
			next > 0 -> printf("the receiver goes on from a log that lacks its last entry\n");
			p = ENTRIES - 1;
			do :: !(taken & BIT(p)) -> p-- :: else -> break od;
			taken = taken & ~BIT(p); next--
		}
		/* A receiver that lacks what the sender has dropped finds that out from the answer, and takes no lease. */
		:: d_step { seen == taken && next >= first && !LACKS -> printf("the receiver gets a lease\n"); promise(no_lease_out_of_step, IN_STEP) }
		:: d_step { LACKS -> printf("the sender finds a loss\n"); promise(no_false_alarm, !IN_STEP) }
		:: true
		fi;
		p = 0
	}
	od
}
