/* One prepaid balance: the phone, two replicas and the home. It follows internal/phone,
 * internal/dataplane and internal/control/home. Every packet is one unit.
 *
 * The replicas are the legs of a call, or belong to different cores. Whatever they and
 * the home tell each other may wait for any time, so either may be cut off. The bill
 * trails delivery in the same way; bills.pml shows that it catches up. */
#include "check.h"

bit never_overspent, all_usable, liar_stops;

#define R_PHONE_STOPS   1 /* breaks never_overspent: the phone, where all legs and flows meet, stops at the allowance */
#define R_PHONE_KEEPS   2 /* breaks never_overspent: it keeps its spend when it leaves a core without a word */
#define R_COUNTS_IN     3 /* breaks never_overspent: a write-off waits for every count of the spend that it noted */
#define R_OWN_FIGURE    4 /* breaks never_overspent: it notes the phone's spend, since a replica's includes copies */
#define R_RAISE_BILL    5 /* breaks never_overspent: what was written off is not written off again */
#define R_WRITE_OFF     6 /* breaks all_usable: the home gives back what was spent and never delivered */
#define R_REPLICA_STOPS 7 /* breaks liar_stops: each replica stops at the allowance too */
#define R_FEED_BILL     8 /* breaks liar_stops: the home feeds its bill, which alone adds up the replicas' spends */
#define R_BOUNDED       9 /* breaks liar_stops: there is a limit to what is written off */

#define BALANCE 2
#define MOST_WRITTEN_OFF 2
#ifndef FAULTS
#define FAULTS 2
#endif

bit lying; /* the phone */
byte faults, delivered;

byte spent, allowed = BALANCE; /* the phone */

/* Each replica: its spend and allowance, the phone's last figure, and whether it was fed a bill that had reached the allowance. */
byte carried[2], limit[2] = BALANCE, figure[2];
bit toldDry[2];

/* The home. Its bill includes what it has written off. */
byte allowance = BALANCE, bill, reported, phoneReported;
byte unbilled;       /* counts that are on their way */
byte noted, awaited; /* a spend in doubt, and how many of those counts were made before it was noted */

#define PHONE_MAY (lying || spent < allowed || !KEPT(R_PHONE_STOPS))
#define REPLICA_MAY(r) (carried[r] < limit[r] || !KEPT(R_REPLICA_STOPS))
#define FED (KEPT(R_FEED_BILL) -> max(reported, bill) : reported)
#define DOUBTED (KEPT(R_OWN_FIGURE) -> phoneReported : reported)
#define ROOM (KEPT(R_BOUNDED) -> BALANCE + MOST_WRITTEN_OFF - allowance : BALANCE)

inline deliver(by) {
	carried[by]++; delivered++;
	promise(never_overspent, lying || delivered <= BALANCE);
	promise(liar_stops, !toldDry[by] && delivered <= 2 * (BALANCE + MOST_WRITTEN_OFF))
}

inline serve(r) {
	if
	:: d_step {
		PHONE_MAY && REPLICA_MAY(r) ->
		printf("replica %d carries a packet\n", r);
		when(!lying, spent++);
		unbilled++;
		deliver(r)
	}
	:: d_step { lying && REPLICA_MAY(r) -> printf("the phone takes a packet from replica %d and never acknowledges it\n", r); deliver(r) }
	:: d_step { !lying && spent < allowed && !REPLICA_MAY(r) -> printf("replica %d refuses the phone's packet\n", r); spent++ }
	:: d_step {
		figure[r] < (lying -> limit[r] : spent) ->
		figure[r] = (lying -> limit[r] : spent);
		printf("the phone reports %d to replica %d\n", figure[r], r);
		carried[r] = max(carried[r], figure[r])
	}
	:: d_step {
		!lying && !REPLICA_MAY(r) && spent < carried[r] ->
		spent = carried[r];
		printf("replica %d has stopped, and the phone takes its spend of %d\n", r, spent)
	}
	:: d_step { allowed < limit[r] && !lying -> allowed = limit[r]; printf("replica %d tells the phone of allowance %d\n", r, allowed) }
	:: d_step {
		reported < min(carried[r], allowance) || phoneReported < figure[r] ->
		printf("the home hears a spend of %d from replica %d\n", carried[r], r);
		reported = max(reported, min(carried[r], allowance));
		phoneReported = max(phoneReported, figure[r])
	}
	:: d_step {
		limit[r] < allowance || carried[r] < FED || !toldDry[r] && bill >= allowance ->
		printf("replica %d is fed a spend of %d and allowance %d\n", r, FED, allowance);
		limit[r] = allowance; carried[r] = max(carried[r], FED); toldDry[r] = bill >= allowance
	}
	fi
}

#define FAULT (!lying && faults < FAULTS)

proctype replicas() {
	do
	:: serve(0) :: serve(1)
	/* The replicas are alike, so the faults strike one. */
	:: d_step { FAULT && spent < allowed -> faults++; printf("the phone's packet is lost\n"); spent++ }
	:: d_step { FAULT && REPLICA_MAY(0) -> faults++; printf("replica 0 counts a copy, or downlink that is lost\n"); carried[0]++ }
	:: d_step { FAULT && carried[0] < limit[0] -> faults++; printf("its plane lies that all is spent\n"); carried[0] = limit[0] }
	:: d_step { FAULT && carried[0] > reported -> faults++; printf("replica 0 crashes\n"); carried[0] = reported; figure[0] = 0; toldDry[0] = 0 }
	:: d_step { FAULT && !KEPT(R_PHONE_KEEPS) -> faults++; printf("the phone attaches anew\n"); spent = FED }
	od
}

proctype home() {
	do
	:: d_step { unbilled -> printf("a count reaches the home\n"); unbilled--; bill++; shorter(awaited) }
	:: d_step {
		!noted && DOUBTED > bill && ROOM > 0 && KEPT(R_WRITE_OFF) ->
		noted = DOUBTED; awaited = unbilled;
		printf("the home notes a spend of %d\n", noted)
	}
	:: d_step {
		noted && (!awaited || !KEPT(R_COUNTS_IN)) ->
		noted = min(max(noted - bill, 0), ROOM);
		printf("the home writes off %d\n", noted);
		allowance = allowance + noted;
		when(KEPT(R_RAISE_BILL), bill = bill + noted);
		noted = 0; awaited = 0
	}
	od
}

init {
	atomic { if :: skip :: lying = 1 fi; run replicas(); run home() };
	timeout -> promise(all_usable, lying || delivered == BALANCE || ROOM == 0)
}
