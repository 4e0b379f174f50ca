/* From a delivered packet to the bill. It follows internal/dataplane, internal/phone and
 * internal/control/billing. Every packet is one unit.
 *
 * A run follows one of the three ways in which a packet is counted: downlink by the
 * phone, uplink by the gateway, or uplink by the phone that receives it. A count that has
 * been sent to the home may arrive at any time, again and again. Downlink takes two
 * replicas, which are the legs of a call or the two ends of a handover. */
#include "check.h"

bit only_delivered, all_billed, liar_pays, never_stuck;

#define R_MAXIMUM        1 /* breaks only_delivered: two readings of a count merge by maximum */
#define R_SLACK          2 /* breaks only_delivered: a floor allows for copies that the phone already had */
#define R_SIGNED         3 /* breaks only_delivered: from the account's first byte, so it starts below zero */
#define R_UNACKNOWLEDGED 4 /* breaks only_delivered: and for what the replica has sent and not heard about */
#define R_SEND_ONCE      5 /* breaks only_delivered: a replica sends each stamp once */
#define R_BATCH_NUMBER   6 /* breaks only_delivered: the home applies each of a gateway's batches once */
#define R_WARRANT        7 /* breaks only_delivered: a plane reports only on subscribers that it has held */
#define R_OWN_ACCOUNT    8 /* breaks only_delivered: a phone reports only its own downlink */
#define R_CAP            9 /* breaks only_delivered: receipts count only up to what the sender sent */
#define R_UNTIL_COUNTED 10 /* breaks all_billed: the phone repeats a count until a core has saved it */
#define R_COUNTED_VALUE 11 /* breaks all_billed: an answer to an older report does not end that */
#define R_ONE_BATCH     12 /* breaks all_billed: a gateway starts a batch only when the home has logged the last */
#define R_KEEP_RECEIPTS 13 /* breaks all_billed: a receipt above the cap waits for the cap to rise */
#define R_FLOOR         14 /* breaks liar_pays: a replica bills what the phone acknowledged, whatever count it gives */
#define R_LIMIT         15 /* breaks liar_pays: it stops sending when too much is unacknowledged */
#define R_VOUCHER       16 /* breaks liar_pays: the target's floor starts from the source's */
#define R_RAISE_CAP     17 /* breaks liar_pays: the cap is at least what the sender's replica carried */
#define R_PROMPT        18 /* breaks never_stuck: a replica that has stopped sending asks for a report */

#ifndef PACKETS
#define PACKETS 3
#endif
#define LIARS_PACKETS 12
#define SLACK 1 /* at least the copies by which one replica can trail the other, which is one here */
#define LIMIT 2

#define DOWNLINK 1
#define TO_GATEWAY 2
#define TO_PHONE 3
byte way;
bit lying; /* the subscriber's phone */

byte made, delivered, lostOnRadio, billed;

/* Downlink. Only the newest packet is still on its way to the replicas. */
bit taken;
byte counted;           /* the phone's count that needs no repeating */
bit news[2];            /* the phone has heard a record from that replica since its last report to it */
byte heard[2];          /* how many of the unacknowledged records its next report covers */
bit carried[2], crashed;
byte unacknowledged[2], reported[2];
short floor[2];
byte logged;            /* the greatest count in the serving logs */
bit inTurn, handedOver; /* a liar that uses the replicas one after the other */

#define BELOW_ZERO (KEPT(R_SLACK) && KEPT(R_SIGNED) -> 0 - SLACK : 0)
#define FIGURE(r) (KEPT(R_FLOOR) -> max(reported[r], floor[r]) : reported[r])
#define SERVES(r) (way == DOWNLINK && (!inTurn || handedOver == r))
#define STOPPED(r) (unacknowledged[r] >= LIMIT && KEPT(R_LIMIT))

#define see(r, count) \
	floor[r] = max(floor[r], count - (KEPT(R_UNACKNOWLEDGED) -> unacknowledged[r] : 0) - (KEPT(R_SLACK) -> SLACK : 0))

#define bill(count) billed = count; promise(only_delivered, billed <= delivered + lostOnRadio)

#define SENDS(r) (SERVES(r) && !STOPPED(r) && (!carried[r] || !KEPT(R_SEND_ONCE)))

inline send(r) {
	if
	:: d_step {
		SENDS(r) ->
		printf("replica %d sends packet %d\n", r, made);
		carried[r] = 1; unacknowledged[r]++; heard[r] = unacknowledged[r]; news[r] = 1;
		when(!taken, delivered++; taken = 1)
	}
	:: d_step {
		SENDS(r) && !lying && lostOnRadio < LIMIT ->
		printf("replica %d sends packet %d, and the radio loses it\n", r, made);
		carried[r] = 1; unacknowledged[r]++; lostOnRadio++
	}
	:: d_step {
		SERVES(r) && STOPPED(r) && !lying && !news[r] && KEPT(R_PROMPT) ->
		printf("replica %d asks for a report\n", r);
		heard[r] = unacknowledged[r]; news[r] = 1
	}
	fi
}

/* A liar says that it has received nothing, and acknowledges only to get more. */
inline report(r) {
	d_step {
		SERVES(r) && (lying -> STOPPED(r) : news[r] || counted < delivered && reported[r] < delivered) ->
		when(!lying, reported[r] = delivered);
		printf("the phone reports %d to replica %d, and acknowledges %d\n", reported[r], r, heard[r]);
		floor[r] = floor[r] + heard[r];
		unacknowledged[r] = unacknowledged[r] - heard[r];
		heard[r] = 0; news[r] = 0;
		see(r, reported[r]);
		when(!KEPT(R_UNTIL_COUNTED), counted = reported[r])
	}
}

inline save(r) {
	if
	:: d_step {
		FIGURE(r) > logged ->
		logged = FIGURE(r);
		printf("replica %d saves %d\n", r, logged)
	}
	:: d_step {
		reported[r] > counted && reported[r] <= logged ->
		printf("replica %d answers Counted\n", r);
		counted = (KEPT(R_COUNTED_VALUE) -> reported[r] : delivered)
	}
	:: d_step {
		SERVES(r) && !inTurn && floor[r] + unacknowledged[r] + SLACK < logged ->
		printf("replica %d sees %d in the log\n", r, logged);
		see(r, logged)
	}
	:: d_step {
		way == DOWNLINK && !lying && !crashed && r == 0 ->
		printf("replica %d crashes\n", r);
		crashed = 1; carried[r] = 0; unacknowledged[r] = 0; heard[r] = 0; news[r] = 0; reported[r] = 0; floor[r] = BELOW_ZERO
	}
	fi
}

proctype downlink() {
	/* Packet 0 was taken under the account before this one. Its copies are still about. */
	d_step { taken = 1; floor[0] = BELOW_ZERO; floor[1] = BELOW_ZERO };
	do
	:: d_step {
		made < (lying -> LIARS_PACKETS : PACKETS) && (carried[0] || carried[1]) ->
		made++; taken = 0; carried[0] = 0; carried[1] = 0
	}
	:: send(0) :: send(1) :: report(0) :: report(1) :: save(0) :: save(1)
	:: d_step { inTurn && !handedOver -> printf("the phone moves\n"); handedOver = 1; when(KEPT(R_VOUCHER), see(1, FIGURE(0))) }
	:: d_step {
		logged > billed || logged > 0 && !KEPT(R_MAXIMUM) ->
		printf("the home hears %d\n", logged);
		bill((KEPT(R_MAXIMUM) -> logged : billed + logged))
	}
	:: d_step { !KEPT(R_WARRANT) -> printf("a plane that never held the phone reports for it\n"); bill(PACKETS) }
	:: d_step { !KEPT(R_OWN_ACCOUNT) -> printf("another phone names its account\n"); bill(PACKETS) }
	od
}

/* Uplink to the data network. Batches are numbered from 1. */
proctype gateway() {
	byte waiting, batch[PACKETS + 1], batches, applied, n;
	do
	:: d_step { delivered < PACKETS -> printf("the gateway sends a packet out\n"); delivered++; waiting++ }
	:: d_step {
		waiting && (applied == batches || !KEPT(R_ONE_BATCH)) ->
		batches++;
		printf("it sends batch %d, of %d\n", batches, waiting);
		batch[batches] = waiting; waiting = 0
	}
	:: atomic {
		applied < batches ->
		select(n : 1 .. batches);
		printf("batch %d reaches the home\n", n);
		when(n > applied || !KEPT(R_BATCH_NUMBER), bill(billed + batch[n]); applied = max(applied, n));
		n = 0
	}
	od
}

/* Uplink to another phone. The receiver, or its plane, may claim any number. */
bit receiverLies;

proctype phones() {
	byte cap, receipt, receiptSent;
	do
	:: d_step { delivered < PACKETS -> printf("the receiver takes a packet\n"); delivered++ }
	:: d_step { receiptSent < (receiverLies -> PACKETS : delivered) ->
		receiptSent = (receiverLies -> PACKETS : delivered);
		printf("the home hears a receipt for %d\n", receiptSent);
		receipt = (KEPT(R_KEEP_RECEIPTS) -> receiptSent : min(receiptSent, cap));
		bill((KEPT(R_CAP) -> min(receipt, cap) : receipt))
	}
	:: d_step {
		cap < delivered && (!lying || KEPT(R_RAISE_CAP)) ->
		cap = delivered;
		printf("the home hears that the sender sent %d\n", cap);
		bill((KEPT(R_CAP) -> min(receipt, cap) : receipt))
	}
	od
}

/* What a liar can keep from one replica */
#define HIDDEN (LIMIT + SLACK)

init {
	atomic {
		if
		:: way = DOWNLINK; if :: skip :: lying = 1 :: lying = 1; inTurn = 1 fi; run downlink()
		:: way = TO_GATEWAY; run gateway()
		:: way = TO_PHONE; if :: skip :: lying = 1 :: receiverLies = 1 fi; run phones()
		fi
	};
	atomic {
		timeout ->
		printf("nothing more can happen: %d delivered, %d billed\n", delivered, billed);
		if
		:: !lying ->
			promise(all_billed, billed >= delivered);
			promise(never_stuck, !STOPPED(0) && !STOPPED(1))
		:: lying && way == TO_PHONE -> promise(liar_pays, billed == delivered)
		:: inTurn -> promise(liar_pays, delivered <= billed + 2 * HIDDEN)
		/* Floors merge by maximum, so a liar that shares its downlink among replicas pays for one share. */
		:: else -> promise(liar_pays, delivered <= 2 * (billed + HIDDEN))
		fi
	}
}
