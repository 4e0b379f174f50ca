/* What a home holds of a prepaid phone's downlink: the phone's last report, what its replica has sent that no report has acknowledged,
 * and a packet for each gap below that. It follows internal/phone/books.go and internal/usage/meter/downlink.go. Every packet is one unit.
 *
 * The radio loses and reorders packets and reports. The phone may keep a packet, and take it later. It may be switched off at any time. */
#include "check.h"

bit never_overspent;

#define R_KEEP_BACK 1 /* breaks never_overspent: a phone that keeps a packet acknowledges nothing */
#define R_GAPS 2 /* breaks never_overspent: a report says how many acknowledged packets the phone may yet take */
#define R_CLOSE 3 /* breaks never_overspent: only a report that acknowledges closes a gap */
#define R_LATEST 4 /* breaks never_overspent: and only the latest */

#ifndef PACKETS
#define PACKETS 4
#endif
#define REPORTS 4

/* The replica numbers its packets from one. */
byte sent, counted, cleared, gaps, latest;

/* The radio. A report that it holds may arrive at any time, or never. */
byte onAir;
byte reportNumber[2], reportCount[2], reportAcknowledges[2], reportGaps[2];

/* The phone */
byte highest, kept, taken, reports;
byte i;

active proctype downlink() {
	do
	:: atomic {
		if
		:: sent < PACKETS -> sent++; onAir = onAir | BIT(sent); printf("packet %d is sent\n", sent)
		:: select (i : 1 .. 7);
			if
			:: onAir & BIT(i) -> onAir = onAir & ~BIT(i); highest = max(highest, i); printf("packet %d arrives\n", i);
				if :: taken++ :: kept++; printf("it is kept\n") fi
			:: else
			fi
		:: kept > 0 -> kept--; taken++; printf("a kept packet is taken\n")
		:: reports < REPORTS -> select (i : 0 .. 1);
			reports++; reportNumber[i] = reports; reportCount[i] = taken;
			reportAcknowledges[i] = (kept > 0 && KEPT(R_KEEP_BACK) -> 0 : highest);
			reportGaps[i] = (reportAcknowledges[i] > 0 && KEPT(R_GAPS) -> highest - taken - kept : 0);
			printf("the phone reports %d, and acknowledges %d with %d gaps\n", taken, reportAcknowledges[i], reportGaps[i])
		:: select (i : 0 .. 1);
			if
			:: (reportNumber[i] >= latest || !KEPT(R_LATEST)) && (reportAcknowledges[i] > 0 || !KEPT(R_CLOSE)) -> gaps = 0
			:: else
			fi;
			gaps = max(gaps, reportGaps[i]); latest = max(latest, reportNumber[i]);
			counted = max(counted, reportCount[i]); cleared = max(cleared, reportAcknowledges[i]);
			printf("the replica has a report of %d\n", reportCount[i])
		fi;
		i = 0;
		promise(never_overspent, counted + sent - cleared + gaps >= taken)
	}
	od
}
