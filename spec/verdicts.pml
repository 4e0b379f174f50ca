/* The bill for the packets that a source's gNB has yet to answer for when its UE is handed over. It follows internal/phone/verdict.go
 * and internal/edge/proxy/verdicts.go. Every packet is one unit, and has a round of its own. The home keeps a count's greatest reading.
 *
 * The verdict may come before or after the commit. The source may die. The target's patience is a timer, so it may also
 * run out beside a living source whose verdict is late. The target may then write the listed packets off, as it does when its UE leaves. */
#include "check.h"

bit only_delivered, all_billed;

#define R_LISTED 1 /* breaks only_delivered: the target reports nothing that the last state lists as unproven, until the verdict */
#define R_WHOLE 2 /* breaks all_billed: the last state's count includes the unproven packets */
#define R_EARLY 3 /* breaks all_billed: a verdict that comes before the commit is kept for it */
#define R_PATIENCE 4 /* breaks only_delivered: a target that has no verdict never bills the listed packets (bug 2051) */

#define PACKETS 3

byte delivered, bill;

/* The source. Of its open packets some have been lost, which it has yet to learn. */
byte sent, count, open, lost;
bit frozen, dead, judged, verdictOnWay;

/* The last state, and the verdict */
byte lastCount, listed, verdict;

/* The target */
byte theirCount, theirOpen, theirSent, unbilled;
bit committed, early, forgotten, settled;

inline settle(by) { theirCount = theirCount - (KEPT(R_WHOLE) -> by : 0); theirOpen = 0; settled = 1 }

active proctype handover() {
	do
	:: atomic {
		if
		:: !frozen && sent < PACKETS -> sent++; count++; open++;
			if :: delivered++; printf("a packet arrives\n") :: lost++; printf("a packet is lost\n") fi
		:: !dead && (open > 0 || frozen && !judged) -> printf("the source learns that %d are lost\n", lost);
			count = count - lost; verdict = lost; open = 0; lost = 0; judged = frozen; verdictOnWay = frozen
		:: !dead -> bill = max(bill, count - open); printf("the source reports\n")
		:: !frozen -> frozen = 1; printf("the source sends its last state\n");
			lastCount = (KEPT(R_WHOLE) -> count : count - open); listed = (KEPT(R_WHOLE) && KEPT(R_LISTED) -> open : 0)
		:: frozen && !dead -> dead = 1; printf("the source dies\n")
		:: verdictOnWay -> verdictOnWay = 0; printf("the verdict arrives\n");
			if :: committed && !settled -> settle(verdict) :: committed && settled :: !committed -> early = KEPT(R_EARLY); forgotten = !early fi
		:: frozen && !committed -> committed = 1; theirCount = lastCount; theirOpen = listed; printf("the target commits\n");
			if :: early -> settle(verdict) :: else fi
		:: committed && !settled ->
			unbilled = listed; if :: KEPT(R_PATIENCE) -> settle(listed) :: else -> settle(0) fi; printf("the target gives up\n")
		:: committed && theirSent == 0 -> theirSent++; theirCount++; delivered++; printf("the target delivers a packet\n")
		:: committed -> bill = max(bill, theirCount - theirOpen); printf("the target reports\n");
			promise(all_billed, bill + unbilled >= delivered || !settled && !forgotten)
		fi;
		promise(only_delivered, bill <= delivered)
	}
	od
}
