/* How old a phone's latest count in its shard's log can be, in ticks of 100 ms, when its first replica stops logging at any moment.
 * It follows internal/control/shard/standby.go and internal/dataplane/servingpath/readings.go. The log takes one to three ticks.
 *
 * A report is known by its age. The first replica drafts every other one as it comes, and may save its latest as a reading at any time. */
#include "check.h"

bit two_seconds, no_needless_draft;

#define R_STANDBY  1 /* breaks two_seconds: the second replica logs a report that has waited 1.1 s */
#define R_NOT_OWN  2 /* breaks two_seconds: its own draft does not end the wait of a later report */
#define R_COVERS   3 /* breaks two_seconds: nor does a reading that lacks that report */
#define R_FIRST    4 /* breaks no_needless_draft: a draft of the first replica does */

#define REPORT_EVERY 6
#define STANDBY_FOR  11
#define SLOWEST      3
#define NONE         99

#define DRAFT   0
#define READING 1
#define STANDBY 2

byte reportAge, loggedAge, waited = NONE;
byte age[3] = NONE, left[3]; /* of each kind, one may be on its way into the log */
bit drafted = 1, stopped;
byte k;

inline propose(kind) { age[kind] = reportAge; select(k : 1 .. SLOWEST); left[kind] = k }

inline tick(kind) {
	when(age[kind] != NONE, age[kind]++; left[kind]--);
	if
	:: age[kind] != NONE && left[kind] == 0 ->
		printf("the log has kind %d, of age %d\n", kind, age[kind]);
		loggedAge = min(loggedAge, age[kind]);
		when(kind == DRAFT && KEPT(R_FIRST) || kind == READING && (age[kind] <= reportAge || !KEPT(R_COVERS)) || kind == STANDBY && !KEPT(R_NOT_OWN), waited = NONE);
		age[kind] = NONE
	:: else
	fi
}

init {
	do
	:: atomic {
		reportAge++; loggedAge++; when(waited != NONE, waited++);
		when(reportAge == REPORT_EVERY, printf("the phone reports\n"); reportAge = 0; drafted = !drafted; when(waited == NONE, waited = 0));
		tick(DRAFT); tick(READING); tick(STANDBY);
		when(reportAge == 0 && drafted && !stopped, propose(DRAFT));
		promise(two_seconds, loggedAge <= 20);
		when(waited == STANDBY_FOR && KEPT(R_STANDBY), printf("the second drafts\n"); promise(no_needless_draft, stopped); waited = NONE; propose(STANDBY));
		if
		:: !stopped && age[READING] == NONE -> printf("the first saves a reading\n"); propose(READING)
		:: !stopped -> printf("the first stops logging\n"); stopped = 1
		:: true
		fi;
		k = 0
	}
	od
}
