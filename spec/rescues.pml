/* A prepaid UE is rescued from an old checkpoint, while its old edge may spend on. It follows internal/control/home/rescue.go.
 *
 * Every packet is one unit. A feed and a stream of counts are in order, with any delay. The old edge reports to its core at any time,
 * or never. The old core's figure is what it has sent since. An old edge that lives has a last word, in a late report.
 * Its uplink is counted by a gateway, and the core's figure of that is all that it has carried. Its anchor's fence is part of the waking.
 * rescuers.pml has a top-up, and how the rescuer learns what is spent. */
#include "check.h"

bit never_overspent, comes_back;

#define R_HOLD 1 /* breaks never_overspent: the home holds what is left before it gives the rescuer a secret */
#define R_WAKING 2 /* breaks never_overspent: it asks for a reckoning only once one of the two epochs has ended */
#define R_RECKON 3 /* breaks never_overspent: the hold waits for the answers */
#define R_ORPHANS 4 /* breaks never_overspent: and then still covers the old core's figure, which no later report includes */
#define R_WITHDRAW 5 /* breaks comes_back: a grant that the rescuer does not wake is withdrawn */
#define R_ANY_BALANCE 6 /* breaks never_overspent: it holds at any balance, since a cut may last until the old edge has spent it all */
#define R_LAST_WORD 7 /* breaks comes_back: the old edge's last word ends the hold for the figure */
#define R_WORD_LAST 8 /* breaks never_overspent: that word comes with the edge's final count, and not before */
#define R_GATEWAYS 9 /* breaks never_overspent: uplink is held until the gateways have reckoned */
#define R_NEW_ROUND 10 /* breaks never_overspent: in a round that began after the rescuer had woken */

#define BALANCE 3
#define AMPLE 3

/* The home */
byte billed, figure, held;
bool given, woken, withdrawn, asked, oldReckoned, newReckoned, released;
byte uplinkBilled;
bool lastWord, gatewaysReckoned;

/* The old edge and its core; the rescuer and its */
byte oldSpent, reported, carried, delivered;
bool oldDropped;
byte newSpent, newAllowed;
bool awake, newDropped, dead;

#define LEFT (BALANCE - min(billed + uplinkBilled + held, BALANCE))
#define OPEN (((lastWord && KEPT(R_LAST_WORD)) -> 0 : figure) + ((gatewaysReckoned || !KEPT(R_GATEWAYS)) -> 0 : carried))

active proctype rescue() {
	do
	:: atomic {
		if
		:: !oldDropped && oldSpent + carried < BALANCE -> oldSpent++; printf("the old edge spends\n")
		:: !woken && oldSpent + carried < BALANCE -> carried++; if :: delivered++; printf("its uplink reaches a gateway\n") :: skip fi
		:: !gatewaysReckoned && (asked || !KEPT(R_NEW_ROUND)) -> gatewaysReckoned = true; uplinkBilled = delivered
		:: oldDropped && !lastWord -> lastWord = true; when(KEPT(R_WORD_LAST), billed = oldSpent); printf("the old edge has its last word\n")
		:: reported < oldSpent && !oldDropped -> reported = oldSpent
		:: !oldReckoned && (billed < reported || figure != oldSpent - reported) -> billed = max(billed, reported); figure = oldSpent - reported
		:: !given -> given = true; when(KEPT(R_HOLD) && (KEPT(R_ANY_BALANCE) || LEFT < AMPLE), held = LEFT); newAllowed = LEFT; printf("the rescuer has its secret\n")
		:: given && !dead && !awake -> dead = true; printf("the rescuer dies\n")
		:: given && !dead && !awake && !newDropped -> awake = true; printf("it wakes its grant\n")
		:: awake && !woken -> woken = true
		:: given && !woken && !withdrawn && KEPT(R_WITHDRAW) -> withdrawn = true; printf("the grant is withdrawn\n")
		:: woken && !oldDropped -> oldDropped = true
		:: withdrawn && !newDropped -> newDropped = true
		:: given && !asked && (woken || withdrawn || !KEPT(R_WAKING)) -> asked = true
		:: asked && !oldReckoned && (oldDropped || !woken) -> oldReckoned = true; billed = max(billed, reported); figure = oldSpent - reported
		:: asked && !newReckoned && (newDropped || !withdrawn) -> newReckoned = true
		:: asked && !released && (oldReckoned && newReckoned || !KEPT(R_RECKON)) ->
			released = true; held = (KEPT(R_ORPHANS) -> min(held, OPEN) : 0); printf("%d stay held\n", held)
		:: released && held > OPEN -> held = OPEN
		:: given && !withdrawn && newAllowed != LEFT -> newAllowed = LEFT
		:: awake && !newDropped && newSpent < newAllowed -> newSpent++; printf("the rescuer spends\n")
		:: else -> promise(comes_back, released && (!woken || held == 0)); break
		fi;
		promise(never_overspent, oldSpent + delivered + newSpent <= BALANCE)
	}
	od
}
