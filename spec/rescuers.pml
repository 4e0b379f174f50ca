/* How a rescuer's spend catches up with what its old edge had spent. It follows internal/control/home/untold.go.
 * rescues.pml has when a hold may fall, and takes the rescuer's spend for exact. Here the hold simply keeps what may still be billed.
 *
 * Every packet is one unit. One profile and one reading may be on their way, with any delay. A reading has the phone's own figure, or
 * the home's if its core has been told that. It also says at which allowance the phone has stopped. */
#include "check.h"

bit never_overspent, all_usable;

#define R_UNTOLD 1 /* breaks never_overspent: a hold that falls keeps what is billed and the phone has not stated */
#define R_STOP   2 /* breaks all_usable: a phone that has stopped is given the rest */
#define R_ECHO   3 /* breaks never_overspent: a figure is the phone's only if it is above all that the home has told */

#define BALANCE 2
#define TOP_UP  2

/* The home */
byte paid = BALANCE, oldBilled, newBilled, held = BALANCE, stated, untold, told;
/* The old edge, and the rescuer: what it has really spent, and what it believes */
byte oldSpent, newSpent, spend, allowance;
/* On their way */
bool profile, reading;
byte profileAllows, profileSpend, readingSpend, readingCount, readingStop;

#define BILL    (oldBilled + newBilled)
#define ALLOWED (paid - min(paid, held + untold))
#define STOP    (spend >= allowance -> allowance : 255)

inline follow(fell) { when(KEPT(R_UNTOLD), untold = min(BILL - min(BILL, stated), untold + fell)) }

active proctype rescuer() {
	select(oldSpent : 0 .. BALANCE);
	do
	:: atomic {
		if
		:: paid == BALANCE -> paid = BALANCE + TOP_UP; printf("a top-up\n")
		:: spend < allowance -> spend++; newSpent++; printf("the rescuer spends\n")
		:: oldBilled < oldSpent -> oldBilled++; printf("a packet of the old edge is billed\n")
		:: held > oldSpent - oldBilled ->
			if
			:: ALLOWED <= stated && untold == 0 -> stated = BILL
			:: else -> follow(1)
			fi;
			held--; printf("the hold falls\n")
		:: !profile && (allowance != ALLOWED || spend < BILL) -> profile = true; profileAllows = ALLOWED; profileSpend = BILL; told = BILL; printf("the home allows %d, and tells of %d\n", profileAllows, told)
		:: profile -> profile = false; allowance = profileAllows; spend = max(spend, profileSpend); profileAllows = 0; profileSpend = 0
		:: !reading && (newBilled < newSpent || max(stated, told) < spend || STOP == ALLOWED && untold > 0 && KEPT(R_STOP)) ->
			reading = true; readingCount = newSpent; readingStop = STOP;
			if
			:: readingSpend = spend
			:: readingSpend = max(spend, profileSpend)
			fi
		:: reading ->
			reading = false; newBilled = readingCount; printf("a reading counts %d, and states %d\n", readingCount, readingSpend);
			if
			:: readingStop == ALLOWED && KEPT(R_STOP) -> untold = 0; stated = BILL
			:: else -> when(readingSpend > told || !KEPT(R_ECHO), stated = max(stated, readingSpend)); follow(0)
			fi;
			readingSpend = 0; readingCount = 0; readingStop = 0
		:: else -> promise(all_usable, oldSpent + newSpent == paid); break
		fi;
		promise(never_overspent, oldSpent + newSpent <= paid)
	}
	od
}
