/* How a rescuer's spend catches up with what its old edge had spent. It follows internal/control/home/untold.go.
 * rescues.pml has when a hold may fall, and takes the rescuer's spend for exact. Here the hold simply keeps what may still be billed.
 *
 * Every packet is one unit. One profile and one reading may be on their way, with any delay. A reading has the phone's own figure. */
#include "check.h"

bit never_overspent, all_usable;

#define R_UNTOLD 1 /* breaks never_overspent: a hold that falls keeps what is billed and the phone has not stated */
#define R_STATED 2 /* breaks all_usable: a reading gives back what the phone has caught up with */

#define BALANCE 2
#define TOP_UP  2

/* The home */
byte paid = BALANCE, oldBilled, newBilled, held = BALANCE, stated, most, untold;
/* The old edge, and the rescuer: what it has really spent, and what it believes */
byte oldSpent, newSpent, spend, allowance;
/* On their way */
bool profile, reading;
byte profileAllows, profileSpend, readingSpend, readingCount;

#define BILL    (oldBilled + newBilled)
#define ALLOWED (paid - min(paid, held + untold))

inline follow() { when(KEPT(R_UNTOLD), untold = min(BILL - min(BILL, stated), most)) }

active proctype rescuer() {
	select(oldSpent : 0 .. BALANCE);
	do
	:: atomic {
		if
		:: paid == BALANCE -> paid = BALANCE + TOP_UP; printf("a top-up\n")
		:: spend < allowance -> spend++; newSpent++; printf("the rescuer spends\n")
		:: oldBilled < oldSpent -> oldBilled++
		:: held > oldSpent - oldBilled ->
			if
			:: ALLOWED <= stated && most == 0 -> stated = BILL
			:: else -> most++; follow()
			fi;
			held--; printf("the hold falls\n")
		:: !profile && (allowance != ALLOWED || spend < BILL) -> profile = true; profileAllows = ALLOWED; profileSpend = BILL
		:: profile -> profile = false; allowance = profileAllows; spend = max(spend, profileSpend); profileAllows = 0; profileSpend = 0
		:: !reading && (newBilled < newSpent || stated < spend && KEPT(R_STATED)) -> reading = true; readingSpend = spend; readingCount = newSpent
		:: reading ->
			reading = false; newBilled = readingCount;
			when(KEPT(R_STATED), stated = max(stated, readingSpend); follow());
			readingSpend = 0; readingCount = 0
		:: else -> promise(all_usable, oldSpent + newSpent == paid); break
		fi;
		promise(never_overspent, oldSpent + newSpent <= paid)
	}
	od
}
