/* What a home holds of a prepaid phone's downlink: the phone's last report, and what its replica has sent that the report did not acknowledge.
 * It follows internal/phone/downlink.go and internal/usage/meter/downlink.go. Every packet is one unit.
 *
 * The radio loses packets, and loses and reorders reports. With -DREORDER it reorders packets too, and the promise breaks: that is bug 362.
 * The phone may keep a packet, and take it later. It may be switched off at any time. */
#include "check.h"

bit never_overspent;

#define R_KEEP_BACK 1 /* breaks never_overspent: a phone that keeps a packet acknowledges nothing */

#ifdef REORDER
#define MAY_ARRIVE(i) true
#else
#define MAY_ARRIVE(i) (i > highest)
#endif

#ifndef PACKETS
#define PACKETS 4
#endif

/* The replica numbers its packets from one. */
byte sent, counted, cleared;

/* The radio. A report that it holds may arrive at any time, or never. */
byte onAir;
byte reportCount[2], reportAcknowledges[2];

/* The phone */
byte highest, kept, taken;
byte i;

active proctype downlink() {
	do
	:: atomic {
		if
		:: sent < PACKETS -> sent++; onAir = onAir | BIT(sent); printf("packet %d is sent\n", sent)
		:: select (i : 1 .. 7);
			if
			:: onAir & BIT(i) && MAY_ARRIVE(i) -> onAir = onAir & ~BIT(i); highest = max(highest, i); printf("packet %d arrives\n", i);
				if :: taken++ :: kept++; printf("it is kept\n") fi
			:: else
			fi
		:: kept > 0 -> kept--; taken++; printf("a kept packet is taken\n")
		:: select (i : 0 .. 1);
			reportCount[i] = taken; reportAcknowledges[i] = (kept > 0 && KEPT(R_KEEP_BACK) -> 0 : highest);
			printf("the phone reports %d, and acknowledges %d\n", taken, reportAcknowledges[i])
		:: select (i : 0 .. 1);
			counted = max(counted, reportCount[i]); cleared = max(cleared, reportAcknowledges[i]);
			printf("the replica has a report of %d\n", reportCount[i])
		fi;
		i = 0;
		promise(never_overspent, counted + sent - cleared >= taken)
	}
	od
}
