/* One prepaid session: the phone, one receiver of its uplink, its replica and the home. It follows
 * internal/phone, internal/dataplane and internal/control/home. Every packet is one unit.
 *
 * The receiver is a gateway, or a phone, which acknowledges only when it is asked. Packets, Closes and
 * answers may be lost, or wait for any time and overtake one another. The bill trails delivery in the
 * same way; bills.pml shows that it catches up. holds.pml has what passes from one session to the next. */
#include "check.h"

bit never_overspent, all_usable, liar_stops;

#define R_OPEN           1 /* breaks never_overspent: a packet that the phone sends must fit beside what is open */
#define R_DOWN_FITS      2 /* breaks never_overspent: so must one that it receives */
#define R_FLOOR          3 /* breaks never_overspent: the receiver takes nothing that has been closed */
#define R_ANSWER         4 /* breaks never_overspent: while the receiver is there, only its answer gives credit back */
#define R_PHONE_KEEPS    5 /* breaks never_overspent: the phone keeps its books when it leaves a core without a word */
#define R_ASK_HOME       6 /* breaks never_overspent: the phone asks the home what a receiver that has gone took last */
#define R_CLOSE          7 /* breaks all_usable: the phone closes what stays open */
#define R_LESS_OPEN      8 /* breaks all_usable: it takes over the home's figure less what it has open */
#define R_GONE           9 /* breaks all_usable: it takes back what is open at a receiver that has gone */
#define R_SAY_GONE      10 /* breaks all_usable: a receiver that has forgotten the flow answers a Close with GONE */
#define R_NEVER_AGAIN   11 /* breaks never_overspent: it never begins that flow again */
#define R_REPLICA_STOPS 12 /* breaks liar_stops: a replica stops when the home's spend reaches the allowance */
#define R_FEED_BILL     13 /* breaks liar_stops: that spend is at least the bill */
#define R_DENIAL        14 /* breaks liar_stops: downlink that a phone denies past a limit counts as spent */

#ifndef BALANCE
#define BALANCE 3
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#define TOLERATED 1 /* of downlink that a phone denies */
#define LAG 2       /* how many packets a liar gets before the home's word reaches its replica */

bit lying, toPhone;
byte faults, delivered;

/* The phone, and its books of the flow. Packets are numbered from 1. */
byte spent, told, sent, taken, lost;

/* What is on its way: a bit for each packet, the Sent of a Close, and an answer. */
byte flying, closing, answerTaken, answerClosed;
bit answering;

/* The receiver */
byte took, floor;
bit gone, forgot;

/* The home */
byte bill, reported, billedUp;
byte unreported; /* downlink that only the phone knows it took */

#define OPEN (sent - taken - lost)
#define SPEND max(bill, reported)
#define FAULT (faults < FAULTS)

inline deliver() {
	delivered++;
	promise(never_overspent, delivered <= BALANCE)
}

inline adopt() { spent = max(spent, told - (KEPT(R_LESS_OPEN) -> min(told, OPEN) : 0)) }

inline answer(closed) { answering = 1; answerTaken = took; answerClosed = closed }

inline arrive(n) {
	if
	:: d_step {
		flying & BIT(n) ->
		flying = flying & ~BIT(n);
		when((!gone && !forgot || forgot && !KEPT(R_NEVER_AGAIN)) && (n > floor || !KEPT(R_FLOOR)), printf("the receiver takes packet %d\n", n); took++; deliver(); when(!toPhone, answer(0)))
	}
	:: d_step { flying & BIT(n) && FAULT -> faults++; printf("packet %d is lost\n", n); flying = flying & ~BIT(n) }
	fi
}

proctype honest() {
	do
	:: d_step {
		!gone && sent < 6 && spent + (KEPT(R_OPEN) -> OPEN : 0) < BALANCE ->
		sent++; flying = flying | BIT(sent);
		printf("the phone sends packet %d\n", sent)
	}
	:: d_step {
		spent + (KEPT(R_DOWN_FITS) -> OPEN : 0) < BALANCE ->
		printf("the phone takes a packet\n");
		spent++; unreported++; deliver()
	}
	:: arrive(1) :: arrive(2) :: arrive(3) :: arrive(4) :: arrive(5) :: arrive(6)
	:: d_step { OPEN && !closing && !answering && !gone && KEPT(R_CLOSE) -> closing = sent; printf("the phone closes up to %d\n", sent) }
	:: d_step {
		closing && !gone && !forgot ->
		printf("the receiver raises its floor to %d\n", closing);
		floor = max(floor, closing); answer(closing); closing = 0
	}
	:: d_step {
		answering ->
		printf("the phone hears that %d were taken, and %d closed\n", answerTaken, answerClosed);
		answerTaken = max(answerTaken, taken);
		when(OPEN, spent = spent + answerTaken - taken; taken = answerTaken; lost = max(lost, answerClosed - min(answerClosed, answerTaken)));
		adopt();
		answering = 0; answerTaken = 0; answerClosed = 0
	}
	:: d_step { answering && FAULT -> faults++; printf("an answer is lost\n"); answering = 0; answerTaken = 0; answerClosed = 0 }
	:: d_step { OPEN && !KEPT(R_ANSWER) -> printf("the phone tires of waiting\n"); lost = sent - taken }
	:: d_step { !gone && FAULT && !KEPT(R_PHONE_KEEPS) -> faults++; printf("the phone starts again from the home's spend\n"); spent = SPEND }

	/* What a receiver took and told nobody is left to the allowance for its death. */
	:: d_step { !gone && FAULT && billedUp == took -> faults++; printf("the receiver goes for good\n"); gone = 1; closing = 0 }
	:: d_step { toPhone && !gone && !forgot && FAULT -> faults++; printf("the receiver forgets the flow\n"); forgot = 1 }
	:: d_step { closing && forgot && !gone && billedUp == took && KEPT(R_SAY_GONE) -> printf("it says GONE, and the cores reckon\n"); gone = 1; closing = 0 }
	:: d_step {
		gone && OPEN && KEPT(R_GONE) ->
		when(KEPT(R_ASK_HOME), printf("the home says that %d were taken\n", billedUp); spent = spent + billedUp - taken; taken = billedUp);
		printf("the phone takes back %d\n", OPEN);
		lost = sent - taken; adopt()
	}

	:: d_step { unreported || reported < spent -> printf("the home hears the phone's report\n"); bill = bill + unreported; unreported = 0; reported = spent }
	:: d_step { billedUp < took -> printf("the home hears the receiver's count\n"); billedUp++; bill++ }
	:: d_step { told < SPEND -> printf("the phone is told a spend of %d\n", SPEND); told = SPEND; adopt() }
	od
}

/* A liar reports no spend and no downlink. */
proctype liar() {
	byte fed, denied, unheard, unbilled;
	do
	:: atomic {
		unheard < LAG && (fed < BALANCE || !KEPT(R_REPLICA_STOPS)) ->
		if
		:: printf("the phone sends a packet\n"); unbilled++
		:: printf("the phone takes a packet, and denies it\n"); denied++
		fi;
		unheard++; delivered++;
		promise(liar_stops, delivered < BALANCE + TOLERATED + LAG)
	}
	:: d_step {
		unheard ->
		bill = bill + unbilled; unbilled = 0; unheard = 0;
		when(denied > TOLERATED && KEPT(R_DENIAL), reported = bill + denied - TOLERATED);
		fed = (KEPT(R_FEED_BILL) -> SPEND : reported);
		printf("the replica is fed a spend of %d\n", fed)
	}
	od
}

init {
	atomic { if :: run honest() :: toPhone = 1; run honest() :: lying = 1; run liar() fi };
	timeout -> promise(all_usable, lying || delivered == BALANCE)
}
