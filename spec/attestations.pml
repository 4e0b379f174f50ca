/* A taker gives credit back only once it has every count that a party had made, though a count may pass
 * the session's issuer and then a giver. It follows internal/control/home/attest.go.
 *
 * Streams and feeds are in order, with any delay. The issuer sends by way of the giver until it has logged the round's end,
 * which may be at any time. A question takes no feed. The party is a core or a gateway node, and answers behind its counts. */
#include "check.h"

bit has_every_count, comes_back;

#define R_ATTEST 1 /* breaks has_every_count: the issuer asks the party to reckon, and attests that in its feed to the taker */
#define R_FIRST_HOP 2 /* breaks has_every_count: but only once the giver has applied its feed */
#define R_IN_TURN 3 /* breaks has_every_count: up to where that ended when the party answered */
#define R_SECOND_HOP 4 /* breaks has_every_count: the taker then waits for an answer in the giver's feed */

mtype = { count, end, ofParty, flushed };

chan partyToIssuer = [3] of { mtype };
chan issuerToGiver = [3] of { mtype };
chan issuerToTaker = [4] of { mtype };
chan giverToTaker = [3] of { mtype };

#define COUNTS 2

byte taken;
bool roundEnded, askedParty, hasParty, reckoned, noted, applied, attested, askedFlush, hasFlush, returned;

#define PARTY (hasParty || !KEPT(R_ATTEST))
#define SECOND (PARTY && (hasFlush || !KEPT(R_SECOND_HOP)))

init {
	partyToIssuer!count; partyToIssuer!count;
	do
	:: atomic {
		if
		:: !roundEnded -> roundEnded = true
		:: partyToIssuer?count -> if :: roundEnded -> issuerToTaker!count :: else -> issuerToGiver!count fi
		:: issuerToGiver?count -> giverToTaker!count
		:: issuerToTaker?count -> taken++
		:: giverToTaker?count -> taken++

		:: !askedParty -> askedParty = true; partyToIssuer!ofParty
		:: partyToIssuer?ofParty -> reckoned = true
		:: !noted && (reckoned || !KEPT(R_IN_TURN)) -> noted = true; issuerToGiver!end
		:: issuerToGiver?end -> applied = true
		:: reckoned && !attested && (applied || !KEPT(R_FIRST_HOP)) -> attested = true; issuerToTaker!ofParty
		:: issuerToTaker?ofParty -> hasParty = true

		:: PARTY && !askedFlush -> askedFlush = true; giverToTaker!flushed
		:: giverToTaker?flushed -> hasFlush = true

		:: SECOND && !returned -> returned = true; promise(has_every_count, taken == COUNTS)
		:: timeout -> promise(comes_back, returned); break
		fi
	}
	od
}
