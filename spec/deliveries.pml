/* A home delivers a mailbox to a standard UE through edges. The first letter has two SMS and may expire, and the second has one.
 * It follows internal/texts/smsc/courier.go, internal/phone/texts.go and internal/edge/sms.go.
 * A delivery that arrives takes under a tick. An edge's messages may arrive at any later time. The UE's answers are not lost. */
#include "check.h"

bit none_after_expiry, true_report, sent_once;

#define R_LEASE    1 /* breaks none_after_expiry: an edge sends only from a fresh delivery */
#define R_OUTWAIT  2 /* breaks none_after_expiry: a home lets a letter expire only once its last delivery is stale */
#define R_ELECTION 3 /* breaks none_after_expiry: a new leader takes it that the last has just delivered */
#define R_HALT     4 /* breaks true_report: an edge sends nothing behind a rejected letter until the home has dropped that */
#define R_AWAITED  5 /* breaks sent_once: a handover takes along that an SMS awaits its answer */
#define R_RESUME   6 /* breaks sent_once: a new context goes on from what the home has heard */
#define R_TAKER    7 /* breaks none_after_expiry: a home that takes a mailbox over takes it that the last has just delivered */
#define R_CROSSED  8 /* breaks sent_once: a source tells the home of an RP-ACK that has crossed its Handover Command */

#define LEASE 2
#define SMS_OF(n) (3 - (n))

byte waiting = 6, expired, heard[3], sinceSent = LEASE + 1; /* the home: sets of letters, and each one's Taken */
bit due;
byte held, toldTaken, age = LEASE;                          /* the edge's copy of a delivery */
byte highest, letter, taken;                                /* the UE's context */
bit awaited, rejected;
byte tooks, partials, rejections;                           /* sets of letters, on their way home */
byte onAir, onAirIndex, stored[3], lost[3];                 /* the UE. lost counts the acknowledgements that a context took with it. */
byte n, k;

#define first(set) (((set) & BIT(1)) -> 1 : 2)

init {
	do
	:: atomic {
		select(n : 1 .. 2);
		if
		:: older(age, LEASE); older(sinceSent, LEASE + 1)
		:: !due -> printf("the first letter's validity ends\n"); due = 1
		:: printf("another leader\n"); sinceSent = (KEPT(R_ELECTION) -> 0 : LEASE + 1)
		:: printf("another home\n"); sinceSent = (KEPT(R_TAKER) -> 0 : LEASE + 1)
		:: due && (waiting & BIT(1)) && (sinceSent > LEASE || !KEPT(R_OUTWAIT)) ->
			printf("it is reported as expired\n"); waiting = waiting & ~BIT(1); expired = BIT(1)
		:: waiting && !(due && (waiting & BIT(1))) ->
			printf("a delivery\n"); sinceSent = n - 1;
			if
			:: first(waiting) <= highest -> tooks = tooks | BIT(highest)
			:: else -> held = waiting; toldTaken = heard[1]; age = 0
			fi
		:: held && !awaited && (age < LEASE || !KEPT(R_LEASE)) && !(rejected && letter == first(held)) ->
			when(letter != first(held), letter = first(held); taken = 0; rejected = 0);
			when(letter == 1 && KEPT(R_RESUME), taken = max(taken, toldTaken));
			printf("SMS %d of letter %d is sent\n", taken, letter);
			promise(none_after_expiry, !(expired & BIT(letter)));
			promise(sent_once, !onAir && taken + lost[letter] >= stored[letter]);
			awaited = 1; onAir = letter; onAirIndex = taken
		:: onAir ->
			printf("RP-ACK\n"); stored[onAir] = max(stored[onAir], onAirIndex + 1); onAir = 0; awaited = 0; taken++;
			if
			:: taken == SMS_OF(letter) -> highest = letter; held = held & ~BIT(letter); tooks = tooks | BIT(letter)
			:: else -> partials = partials | BIT(letter)
			fi
		:: onAir ->
			printf("RP-ERROR\n"); onAir = 0; awaited = 0; rejected = 1; rejections = rejections | BIT(letter);
			when(!KEPT(R_HALT), held = held & ~BIT(letter))
		:: printf("a handover\n"); held = 0; rejected = 0; when(!KEPT(R_AWAITED), awaited = 0)
		/* The target waits for the answer until the source's word has reached the home. If that is lost, so is the acknowledgement. */
		:: onAir ->
			printf("an RP-ACK crosses a Handover Command\n"); stored[onAir] = max(stored[onAir], onAirIndex + 1); onAir = 0; awaited = 0; held = 0;
			when(KEPT(R_CROSSED) && taken + 1 == SMS_OF(letter), waiting = waiting & ~(BIT(letter + 1) - 1));
			when(KEPT(R_CROSSED) && taken + 1 < SMS_OF(letter), heard[letter] = 1)
		:: printf("the UE registers anew\n");
			for (k : 1 .. 2) { lost[k] = stored[k] - heard[k] };
			held = 0; highest = 0; letter = 0; taken = 0; awaited = 0; rejected = 0; onAir = 0
		:: partials & waiting & BIT(n) -> printf("the home hears of the first SMS\n"); heard[n] = 1
		:: rejections & waiting & BIT(n) -> printf("letter %d is reported as rejected\n", n); waiting = waiting & ~BIT(n)
		:: tooks & BIT(n) ->
			printf("letters up to %d are reported as delivered\n", n);
			for (k : 1 .. n) { promise(true_report, !(waiting & BIT(k)) || stored[k] == SMS_OF(k)); waiting = waiting & ~BIT(k) }
		fi;
		n = 0; k = 0
	}
	od
}
