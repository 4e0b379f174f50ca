/* A prepaid UE is rescued from an old checkpoint, while its old edge may spend on. It follows internal/control/home/rescue.go.
 *
 * Every packet is one unit. A feed and a stream of counts are in order, with any delay. The old edge reports to its core at any time,
 * or never. The old core's figure is what it has sent since. A top-up is left out, since it adds to both sides. */
#include "check.h"

bit never_overspent, comes_back;

#define R_HOLD 1 /* breaks never_overspent: the home holds what is left before it gives the rescuer a secret */
#define R_WAKING 2 /* breaks never_overspent: it asks for a reckoning only once one of the two epochs has ended */
#define R_RECKON 3 /* breaks never_overspent: the hold waits for the answers */
#define R_ORPHANS 4 /* breaks never_overspent: and then still covers the old core's figure, which no later report includes */
#define R_WITHDRAW 5 /* breaks comes_back: a grant that the rescuer does not wake is withdrawn */
#define R_ANY_BALANCE 6 /* breaks never_overspent: it holds at any balance, since a cut may last until the old edge has spent it all */

#define BALANCE 3
#define AMPLE 3

/* The home */
byte billed, figure, held;
bool given, woken, withdrawn, asked, oldReckoned, newReckoned, released;

/* The old edge and its core; the rescuer and its */
byte oldSpent, reported;
bool oldDropped;
byte newSpent, newAllowed;
bool awake, newDropped, dead;

#define LEFT (BALANCE - min(billed + held, BALANCE))

active proctype rescue() {
	do
	:: atomic {
		if
		:: !oldDropped && oldSpent < BALANCE -> oldSpent++; printf("the old edge spends\n")
		:: reported < oldSpent && !oldDropped -> reported = oldSpent
		:: !oldReckoned && (billed != reported || figure != oldSpent - reported) -> billed = reported; figure = oldSpent - reported
		:: !given -> given = true; when(KEPT(R_HOLD) && (KEPT(R_ANY_BALANCE) || LEFT < AMPLE), held = LEFT); newAllowed = LEFT; printf("the rescuer has its secret\n")
		:: given && !dead && !awake -> dead = true; printf("the rescuer dies\n")
		:: given && !dead && !awake && !newDropped -> awake = true; printf("it wakes its grant\n")
		:: awake && !woken -> woken = true
		:: given && !woken && !withdrawn && KEPT(R_WITHDRAW) -> withdrawn = true; printf("the grant is withdrawn\n")
		:: woken && !oldDropped -> oldDropped = true
		:: withdrawn && !newDropped -> newDropped = true
		:: given && !asked && (woken || withdrawn || !KEPT(R_WAKING)) -> asked = true
		:: asked && !oldReckoned && (oldDropped || !woken) -> oldReckoned = true; billed = reported; figure = oldSpent - reported
		:: asked && !newReckoned && (newDropped || !withdrawn) -> newReckoned = true
		:: asked && !released && (oldReckoned && newReckoned || !KEPT(R_RECKON)) ->
			released = true; held = (KEPT(R_ORPHANS) -> min(held, figure) : 0); printf("%d stay held\n", held)
		:: given && !withdrawn && newAllowed != LEFT -> newAllowed = LEFT
		:: awake && !newDropped && newSpent < newAllowed -> newSpent++; printf("the rescuer spends\n")
		:: else -> promise(comes_back, released); break
		fi;
		promise(never_overspent, oldSpent + newSpent <= BALANCE)
	}
	od
}
