/* What a home holds of a prepaid phone's uplink when its session ends: its spend, and the figures of two replicas.
 * It follows internal/usage/meter/meter.go and internal/usage/billing/unreported.go. Every packet is one unit.
 *
 * A report may miss either replica. One replica is stopped and started, and a new balance reaches each party at any time.
 * A replica carries nothing once it has missed more than MISSED reports. holds.pml has what becomes of the hold. */
#include "check.h"

bit never_overspent, all_usable;

#define R_ADD        1 /* breaks never_overspent: the replicas' figures are added up */
#define R_PATIENCE   2 /* breaks never_overspent: a figure that is a few reports behind still counts, unless the phone has detached */
#define R_OWN_ROW    3 /* breaks never_overspent: what a restarted replica carries before its first report is a figure of its own */
#define R_AWARE      4 /* breaks never_overspent: a replica refuses a phone that has not heard of its balance */
#define R_DETACHED   5 /* breaks all_usable: after a detach only the figures of the latest report count */
#define R_ROW_ENDS   6 /* breaks all_usable: a replica's next report replaces what it carried before its first */
#define R_HOME_DROPS 7 /* breaks all_usable: the home drops its figures at a new balance, and takes none of an earlier one */
#define R_NAMED      8 /* breaks all_usable: a report names the balance of its open bytes, and a replica keeps none of an earlier one */

#ifndef PACKETS
#define PACKETS 2
#endif
#ifndef REPORTS
#define REPORTS 3
#endif
#define MISSED 1

/* The phone. It has sent and spent under the balance that it knows of. */
bit credit, detached, restarted;
byte packets, reports, sent, spent;
byte billable; /* to the latest balance */

/* The replicas */
bit knows[2], under[2], unsaved[2];
byte report[2], open[2], spend[2];

/* The home */
bit balance;
byte homeSpend, figureReport[2], figure[2], early[2];
byte i, k, held;

#define LATEST     max(figureReport[0], figureReport[1])
#define COUNTS(k)  (LATEST - figureReport[k] <= ((detached -> KEPT(R_DETACHED) : !KEPT(R_PATIENCE)) -> 0 : MISSED))
#define FIGURE(k)  (early[k] + (COUNTS(k) -> figure[k] : 0))
/* More is held while a replica that has carried has had no report, or if the last report reached none that knew of the balance. */
#define IN_DOUBT   (!report[0] && early[0] || !report[1] && early[1] || credit == balance && LATEST < reports)

inline dropOld(k) { when(under[k] < knows[k] && KEPT(R_NAMED), open[k] = 0) }

inline hear(k) {
	report[k] = reports; open[k] = sent - spent; under[k] = credit; unsaved[k] = 1;
	spend[k] = spent; /* with its receipts, which name their balance */
	dropOld(k)
}

inline merge(k) {
	when(under[k] == balance, homeSpend = max(homeSpend, spend[k]));
	if
	:: knows[k] != balance && KEPT(R_HOME_DROPS)
	:: else ->
		if
		:: report[k] == 0 -> when(figureReport[k] == 0 || KEPT(R_OWN_ROW), early[k] = max(early[k], open[k]))
		:: report[k] > figureReport[k] -> figureReport[k] = report[k]; figure[k] = open[k]; when(KEPT(R_ROW_ENDS), early[k] = 0)
		:: else -> figure[k] = max(figure[k], open[k])
		fi
	fi
}

init {
	do
	:: atomic {
		select(i : 0 .. 1);
		if
		:: d_step {
			!detached && packets < PACKETS && (report[i] == 0 || reports - report[i] <= MISSED) && (credit >= knows[i] || !KEPT(R_AWARE)) ->
			printf("replica %d carries a packet\n", i);
			packets++; sent++; open[i]++; unsaved[i] = 1; when(knows[i] == balance, billable++)
		}
		:: d_step { spent < sent && !detached -> printf("the phone is told that it arrived\n"); spent++ }
		:: !detached && reports < REPORTS ->
			reports++; printf("report %d reaches replica %d\n", reports, i); hear(i);
			if :: printf("and the other\n"); k = 1 - i; hear(k) :: true fi;
			if :: printf("the phone detaches with it\n"); detached = 1 :: true fi
		:: d_step { unsaved[i] -> printf("the home has a reading of replica %d\n", i); merge(i); unsaved[i] = 0 }
		/* A restart takes longer than the time between reports. */
		:: d_step {
			!restarted && !unsaved[i] && report[i] > 0 -> printf("replica %d restarts\n", i);
			restarted = 1; report[i] = 0; open[i] = 0; spend[i] = 0; under[i] = 0
		}
		:: d_step {
			!balance -> printf("the home has a new balance\n"); balance = 1; billable = 0; homeSpend = 0;
			when(KEPT(R_HOME_DROPS), for (k : 0 .. 1) { figureReport[k] = 0; figure[k] = 0; early[k] = 0 }); k = 0
		}
		:: d_step { knows[i] < balance -> printf("replica %d learns of it\n", i); knows[i] = 1; dropOld(i) }
		:: d_step { credit < knows[i] && !detached -> printf("the phone learns of it\n"); credit = 1; sent = 0; spent = 0 }
		:: d_step {
			!unsaved[0] && !unsaved[1] ->
			held = homeSpend + (KEPT(R_ADD) -> FIGURE(0) + FIGURE(1) : max(FIGURE(0), FIGURE(1)));
			printf("the session ends, and %d is held\n", held);
			promise(never_overspent, held >= billable);
			when(detached && (spent == sent || credit < balance) && !IN_DOUBT, promise(all_usable, held <= (credit == balance -> sent : 0)))
		}
		:: true
		fi;
		i = 0; k = 0; held = 0
	}
	od
}
