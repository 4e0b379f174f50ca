/* From a delivered packet to the bill. It follows internal/dataplane, internal/phone and
 * internal/usage/billing. Every packet is one unit.
 *
 * A run follows one of the three ways in which a packet is counted: downlink by the
 * phone, uplink by the gateway, or uplink by the phone that receives it. A count that has
 * been sent to the home may arrive at any time, again and again. Downlink takes two
 * replicas. Either they are the legs of a call, and both may send every packet, or they
 * share the packets, as data does and as the two ends of a handover do. */
#include "check.h"

bit only_delivered, all_billed, liar_pays, honest_free, never_stuck;

#define R_MAXIMUM         1 /* breaks only_delivered: two readings of a count merge by maximum */
#define R_PHONES_WORD     2 /* breaks only_delivered: downlink is billed on the phone's word, never on its replicas' */
#define R_FORGOTTEN       3 /* breaks only_delivered: the home refuses a gateway's count that it may have forgotten */
#define R_WARRANT         4 /* breaks only_delivered: a plane reports only on subscribers that it has held */
#define R_OWN_KEY         5 /* breaks only_delivered: a phone reports only its own downlink, also when no core serves it */
#define R_CAP             6 /* breaks only_delivered: receipts count only up to what the sender sent */
#define R_UNTIL_COUNTED   7 /* breaks all_billed: the phone repeats a count until a core has saved it */
#define R_COUNTED_VALUE   8 /* breaks all_billed: an answer to an older report does not end that */
#define R_LATE_REPORT     9 /* breaks all_billed: a phone that has no session reports to its home */
#define R_NAMED          10 /* breaks all_billed: each incarnation of a gateway has a count of its own */
#define R_ACK            11 /* breaks all_billed: a gateway acknowledges every second packet at once */
#define R_REPLICA_KEEPS  12 /* breaks all_billed: the replica saves the acknowledgements that pass it */
#define R_PHONE_KEEPS    13 /* breaks all_billed: the phone reports them too */
#define R_OWN_ROAD       14 /* breaks all_billed: the gateway also tells the home itself */
#define R_KEEP_RECEIPTS  15 /* breaks all_billed: a receipt above the cap waits for the cap to rise */
#define R_SLOW           16 /* breaks liar_pays: the home slows a phone that denies much of what its replicas sent */
#define R_LIMIT          17 /* breaks liar_pays: a replica stops sending when too much is unacknowledged */
#define R_SUM            18 /* breaks liar_pays: the words of replicas that share the packets are added up */
#define R_RAISE_CAP      19 /* breaks liar_pays: the cap is at least what the sender's replica carried */
#define R_VOICE_ONCE     20 /* breaks honest_free: the words of a call's two legs are not added up */
#define R_PROMPT         21 /* breaks never_stuck: a replica that has stopped sending asks for a report */

#ifndef PACKETS
#define PACKETS 3
#endif
#define LIARS_PACKETS 8
#define LIMIT 2
#define TOLERATED 1 /* of downlink that a phone denies */

#define DOWNLINK 1
#define TO_GATEWAY 2
#define TO_PHONE 3
byte way;
bit lying; /* the subscriber's phone */

byte made, delivered, billed, excused;

#define bill(count) billed = count; promise(only_delivered, billed <= delivered)

/* Downlink. Only the newest packet is still on its way to the replicas. */
bit taken, shared, crashed, ends, ended, slowed;
byte lostOnRadio;
byte counted;           /* the phone's count that needs no repeating */
bit news[2];            /* the phone has heard a record from that replica since its last report to it */
bit carried[2], due[2];
byte unacknowledged[2], reported[2], word[2]; /* word is what the replica has sent */
byte logged, loggedWord[2]; /* the greatest of each count in the logs */

#define ADDED (shared && KEPT(R_SUM) || !KEPT(R_VOICE_ONCE))
#define WORDS (ADDED -> loggedWord[0] + loggedWord[1] : max(loggedWord[0], loggedWord[1]))
#define FIGURE (KEPT(R_PHONES_WORD) -> logged : max(logged, WORDS))
#define STOPPED(r) (unacknowledged[r] >= LIMIT && KEPT(R_LIMIT))
#define SENDS(r) (made && !ended && !slowed && !STOPPED(r) && !carried[r] && !(shared && carried[1 - r]))

inline send(r) {
	if
	:: d_step {
		SENDS(r) ->
		printf("replica %d sends packet %d\n", r, made);
		carried[r] = 1; unacknowledged[r]++; word[r]++; news[r] = 1;
		when(!taken, delivered++; taken = 1)
	}
	:: d_step {
		SENDS(r) && !lying && lostOnRadio < LIMIT ->
		printf("replica %d sends packet %d, and the radio loses it\n", r, made);
		carried[r] = 1; unacknowledged[r]++; word[r]++; lostOnRadio++
	}
	:: d_step { !ended && STOPPED(r) && !lying && !news[r] && KEPT(R_PROMPT) -> printf("replica %d asks for a report\n", r); news[r] = 1 }
	fi
}

/* A liar acknowledges only to get more, and denies its voice. For data it gives each replica a count that covers what that one has sent. */
inline report(r) {
	d_step {
		!ended && (lying -> STOPPED(r) : news[r] || counted < delivered && reported[r] < delivered) ->
		reported[r] = (lying -> (shared -> word[r] : 0) : delivered);
		printf("the phone reports %d to replica %d\n", reported[r], r);
		due[r] = lying;
		when(news[r], unacknowledged[r] = 0; news[r] = 0);
		when(!KEPT(R_UNTIL_COUNTED), counted = reported[r])
	}
}

/* A replica saves a liar's reading because it has reported, so one that never does is seen by nobody. */
inline save(r) {
	if
	:: d_step {
		reported[r] > logged || word[r] > loggedWord[r] && (!lying || due[r]) ->
		due[r] = 0;
		logged = max(logged, reported[r]); loggedWord[r] = max(loggedWord[r], word[r]);
		printf("replica %d saves %d, and that it has sent %d\n", r, logged, loggedWord[r]);
		slowed = KEPT(R_SLOW) && WORDS > logged + TOLERATED;
		when(slowed, printf("the home slows the phone\n"))
	}
	:: d_step {
		!ended && reported[r] > counted && reported[r] <= logged ->
		printf("replica %d answers Counted\n", r);
		counted = (KEPT(R_COUNTED_VALUE) -> reported[r] : delivered)
	}
	:: d_step {
		!lying && !crashed && r == 0 ->
		printf("replica %d crashes\n", r);
		crashed = 1; unacknowledged[r] = 0; news[r] = 0; reported[r] = 0; word[r] = 0
	}
	fi
}

proctype downlink() {
	do
	:: d_step {
		made < (lying -> LIARS_PACKETS : PACKETS) && (!made || carried[0] || carried[1]) ->
		made++; taken = 0; carried[0] = 0; carried[1] = 0
	}
	:: send(0) :: send(1) :: report(0) :: report(1) :: save(0) :: save(1)
	:: d_step { ends && !ended -> printf("the session ends\n"); ended = 1 }
	:: d_step {
		ended && counted < delivered && KEPT(R_LATE_REPORT) ->
		printf("the phone reports %d to its home\n", delivered);
		logged = delivered; counted = delivered
	}
	:: d_step {
		FIGURE > billed || FIGURE > 0 && !KEPT(R_MAXIMUM) ->
		printf("the home makes it %d\n", FIGURE);
		bill((KEPT(R_MAXIMUM) -> FIGURE : billed + FIGURE))
	}
	:: d_step { !KEPT(R_WARRANT) -> printf("a plane that never held the phone reports for it\n"); bill(PACKETS) }
	:: d_step { !KEPT(R_OWN_KEY) -> printf("another phone names its account\n"); bill(PACKETS) }
	od
}

/* Uplink to the data network, through two incarnations of a gateway. The first dies, or ends when the home has logged
 * its count. The home then may forget that. Besides a death, the phone may lie or hear nothing, or its replica may crash. */
byte took[2], acked[2], atReplica[2], atPhone[2], atHome[2];
bit life, died, forgotten, acksLost;

#define NAME(i) (KEPT(R_NAMED) -> i : 0)

inline merge(i, count) {
	printf("the home hears that incarnation %d has taken %d\n", i, count);
	bill(billed + count - atHome[NAME(i)]);
	atHome[NAME(i)] = count
}

#define NEWS(i, count) (count > atHome[NAME(i)] && !(i == 0 && forgotten && KEPT(R_FORGOTTEN)))

inline acknowledge() {
	acked[life] = took[life];
	when(!acksLost && KEPT(R_REPLICA_KEEPS), atReplica[life] = took[life]);
	when(!acksLost && !lying && KEPT(R_PHONE_KEEPS), atPhone[life] = took[life])
}

inline roads(i) {
	if
	:: d_step { NEWS(i, atReplica[i]) -> merge(i, atReplica[i]) }
	:: d_step { NEWS(i, atPhone[i]) -> merge(i, atPhone[i]) }
	:: d_step { NEWS(i, took[i]) && !(i == 0 && died) && KEPT(R_OWN_ROAD) -> merge(i, took[i]) }
	fi
}

proctype gateway() {
	do
	:: d_step {
		delivered < PACKETS + 1 ->
		printf("incarnation %d sends a packet out\n", life);
		delivered++; took[life]++;
		when(took[life] - acked[life] == 2 && KEPT(R_ACK), acknowledge())
	}
	:: d_step { acked[life] < took[life] -> printf("it acknowledges %d\n", took[life]); acknowledge() }
	:: d_step { !life && !acksLost -> printf("it dies\n"); life = 1; died = 1; excused = 1 }
	:: d_step { !life && atHome[0] == took[0] -> printf("it begins a new life\n"); life = 1 }
	:: d_step { life && !died && !forgotten && KEPT(R_NAMED) -> printf("the home forgets the first count\n"); forgotten = 1; atHome[0] = 0 }
	:: d_step { !lying && !crashed -> printf("the replica crashes\n"); crashed = 1; atReplica[0] = 0; atReplica[1] = 0 }
	:: roads(0) :: roads(1)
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

init {
	atomic {
		if
		:: way = DOWNLINK; if :: skip :: lying = 1 :: ends = 1 fi; if :: skip :: shared = 1 fi; run downlink()
		:: way = TO_GATEWAY; if :: skip :: lying = 1 :: acksLost = 1 fi; run gateway()
		:: way = TO_PHONE; if :: skip :: lying = 1 :: receiverLies = 1 fi; run phones()
		fi
	};
	atomic {
		timeout ->
		printf("nothing more can happen: %d delivered, %d billed\n", delivered, billed);
		if
		:: !lying || way == TO_GATEWAY ->
			promise(all_billed, billed + excused >= delivered);
			promise(honest_free, lostOnRadio || ended || !slowed);
			promise(never_stuck, ended || !STOPPED(0) && !STOPPED(1))
		:: lying && way == TO_PHONE -> promise(liar_pays, billed == delivered)
		:: lying && shared -> promise(liar_pays, slowed || delivered <= billed + TOLERATED + 2 * (LIMIT - 1))
		/* The legs' words merge by maximum, so a liar that stops each leg in turn is judged by one share. */
		:: else -> promise(liar_pays, slowed || delivered <= 2 * (billed + TOLERATED + LIMIT - 1))
		fi
	}
}
