/* From a delivered packet to the bill. It follows internal/dataplane, internal/phone and
 * internal/control/billing. Every packet is one unit.
 *
 * A run follows one of the three ways in which a packet is counted: downlink by the
 * phone, uplink by the gateway, or uplink by the phone that receives it. A count that has
 * been sent to the home may arrive at any time, again and again. Downlink takes two
 * replicas. Either they are the legs of a call, and both may send every packet, or they
 * share the packets, as data does and as the two ends of a handover do. */
#include "check.h"

bit only_delivered, all_billed, liar_pays, never_stuck;

#define R_MAXIMUM         1 /* breaks only_delivered: two readings of a count merge by maximum */
#define R_SLACK           2 /* breaks only_delivered: a replica's word allows for copies that the phone already had */
#define R_VOICE_ONCE      3 /* breaks only_delivered: the words of a call's two legs are not added up */
#define R_SEND_ONCE       4 /* breaks only_delivered: a replica sends each stamp once */
#define R_BATCH_NUMBER    5 /* breaks only_delivered: the home applies each of a gateway's batches once */
#define R_WARRANT         6 /* breaks only_delivered: a plane reports only on subscribers that it has held */
#define R_OWN_ACCOUNT     7 /* breaks only_delivered: a phone reports only its own downlink */
#define R_CAP             8 /* breaks only_delivered: receipts count only up to what the sender sent */
#define R_UNTIL_COUNTED   9 /* breaks all_billed: the phone repeats a count until a core has saved it */
#define R_COUNTED_VALUE  10 /* breaks all_billed: an answer to an older report does not end that */
#define R_ONE_BATCH      11 /* breaks all_billed: a gateway starts a batch only when the home has logged the last */
#define R_KEEP_RECEIPTS  12 /* breaks all_billed: a receipt above the cap waits for the cap to rise */
#define R_WORD           13 /* breaks liar_pays: a replica bills what the phone acknowledged, whatever count it gives */
#define R_LIMIT          14 /* breaks liar_pays: it stops sending when too much is unacknowledged */
#define R_SUM            15 /* breaks liar_pays: the words of replicas that share the packets are added up */
#define R_RAISE_CAP      16 /* breaks liar_pays: the cap is at least what the sender's replica carried */
#define R_PROMPT         17 /* breaks never_stuck: a replica that has stopped sending asks for a report */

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
short word[2];          /* what the replica knows to have been acknowledged, less its slack */
byte copies[2];
byte logged, loggedWord[2]; /* the greatest of each count in the serving logs */
bit shared;

#define BELOW_ZERO (KEPT(R_SLACK) -> 0 - SLACK : 0)
#define ADDED (shared && KEPT(R_SUM) || !KEPT(R_VOICE_ONCE))
#define WORDS (ADDED -> loggedWord[0] + loggedWord[1] : max(loggedWord[0], loggedWord[1]))
#define FIGURE (KEPT(R_WORD) -> max(logged, WORDS) : logged)
#define STOPPED(r) (unacknowledged[r] >= LIMIT && KEPT(R_LIMIT))

#define bill(count) billed = count; promise(only_delivered, billed <= delivered + lostOnRadio)

#define SENDS(r) (!STOPPED(r) && (!carried[r] || !KEPT(R_SEND_ONCE)) && (!shared || !taken || copies[r] < SLACK))

inline send(r) {
	if
	:: d_step {
		SENDS(r) ->
		printf("replica %d sends packet %d\n", r, made);
		carried[r] = 1; unacknowledged[r]++; heard[r] = unacknowledged[r]; news[r] = 1;
		when(taken && shared, copies[r]++);
		when(!taken, delivered++; taken = 1)
	}
	:: d_step {
		SENDS(r) && !lying && lostOnRadio < LIMIT ->
		printf("replica %d sends packet %d, and the radio loses it\n", r, made);
		carried[r] = 1; unacknowledged[r]++; lostOnRadio++
	}
	:: d_step {
		STOPPED(r) && !lying && !news[r] && KEPT(R_PROMPT) ->
		printf("replica %d asks for a report\n", r);
		heard[r] = unacknowledged[r]; news[r] = 1
	}
	fi
}

/* A liar says that it has received nothing, and acknowledges only to get more. */
inline report(r) {
	d_step {
		(lying -> STOPPED(r) : news[r] || counted < delivered && reported[r] < delivered) ->
		when(!lying, reported[r] = delivered);
		printf("the phone reports %d to replica %d, and acknowledges %d\n", reported[r], r, heard[r]);
		word[r] = word[r] + heard[r];
		unacknowledged[r] = unacknowledged[r] - heard[r];
		heard[r] = 0; news[r] = 0;
		when(!KEPT(R_UNTIL_COUNTED), counted = reported[r])
	}
}

inline save(r) {
	if
	:: d_step {
		reported[r] > logged || word[r] > loggedWord[r] ->
		logged = max(logged, reported[r]); loggedWord[r] = max(loggedWord[r], word[r]);
		printf("replica %d saves %d, and its own word of %d\n", r, logged, loggedWord[r])
	}
	:: d_step {
		reported[r] > counted && reported[r] <= logged ->
		printf("replica %d answers Counted\n", r);
		counted = (KEPT(R_COUNTED_VALUE) -> reported[r] : delivered)
	}
	:: d_step {
		!lying && !crashed && r == 0 ->
		printf("replica %d crashes\n", r);
		crashed = 1; carried[r] = 0; unacknowledged[r] = 0; heard[r] = 0; news[r] = 0; reported[r] = 0; word[r] = BELOW_ZERO
	}
	fi
}

proctype downlink() {
	/* Packet 0 was taken under the account before this one. Its copies are still about. */
	d_step { taken = 1; word[0] = BELOW_ZERO; word[1] = BELOW_ZERO };
	do
	:: d_step {
		made < (lying -> LIARS_PACKETS : PACKETS) && (carried[0] || carried[1]) ->
		made++; taken = 0; carried[0] = 0; carried[1] = 0
	}
	:: send(0) :: send(1) :: report(0) :: report(1) :: save(0) :: save(1)
	:: d_step {
		FIGURE > billed || FIGURE > 0 && !KEPT(R_MAXIMUM) ->
		printf("the home makes it %d\n", FIGURE);
		bill((KEPT(R_MAXIMUM) -> FIGURE : billed + FIGURE))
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
		:: way = DOWNLINK; if :: skip :: lying = 1 fi; if :: skip :: shared = 1 fi; run downlink()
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
		:: shared -> promise(liar_pays, delivered <= billed + 2 * HIDDEN)
		/* The legs' words merge by maximum, so a liar that stops each leg in turn pays for one share. */
		:: else -> promise(liar_pays, delivered <= 2 * (billed + HIDDEN))
		fi
	}
}
