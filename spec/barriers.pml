/* When a home may forget a session that has ended. It follows internal/control/home/barrier.go and control/serving/barrier.go.
 *
 * The session ends at minute 0. Until a week later a core may save a count, a draft and a submitted record of it, and a gateway
 * node may take a packet. Every stream and message may then take any time, so time says nothing of what is still to come.
 * The home's ledger may be full, which holds up the records and not the counts. Its leader may change.
 * A count may come again at any time, as a phone repeats it. */
#include "check.h"

bit saved_is_billed, billed_once;

#define R_EVERY_CORE    1 /* breaks saved_is_billed: a barrier is passed only once the core has reached it */
#define R_EVERY_GATEWAY 2 /* breaks saved_is_billed: and the gateway node has answered a request that was made since it was raised */
#define R_BEHIND        3 /* breaks saved_is_billed: the core's answer goes behind its counts, in the same stream */
#define R_DRAFTS        4 /* breaks saved_is_billed: it sends its drafts home first */
#define R_RECORDS       5 /* breaks saved_is_billed: it says where its stream of records ends, and the home waits for those */
#define R_NUMBERED      6 /* breaks saved_is_billed: the answer to an earlier barrier does not count */
#define R_RAISED        7 /* breaks saved_is_billed: the horizon is the minute in which the barrier was raised, not passed */
#define R_REFUSE        8 /* breaks billed_once: a count of a forgotten session is refused */

#define WEEK 1
#define LAST 4

#define COUNT 101
#define DRAFT 102
#define NONE  255
chan counts = [4] of { byte, bit }; /* a count, or a barrier's minute and the end of the records */

byte minute, horizon;
byte raised = NONE, fed = NONE, reached = NONE; /* barriers: the open one, that in the core's feed, and its last answer */
bit recordsEnd, recordsSaved, recordsTaken;
bit countSaved, countBilled, draftSaved, drafted;
bit taken, logged;            /* the gateway node's count */
bit asked, covered, answered; /* the leader's request to it: covered if the count was taken before that came */
bit forgotten;
byte what;
bit end;

inline sendDraft() { if :: drafted -> drafted = 0; counts!DRAFT, 0 :: else fi }

init {
	do
	:: d_step { minute < LAST -> minute++; printf("minute %d\n", minute) }
	:: d_step { minute <= WEEK && !countSaved -> printf("the core saves a count\n"); countSaved = 1; counts!COUNT, 0 }
	:: d_step { minute <= WEEK && !draftSaved -> printf("the core logs a draft\n"); draftSaved = 1; drafted = 1 }
	:: d_step { minute <= WEEK && !recordsSaved -> printf("the core saves a record\n"); recordsSaved = 1 }
	:: d_step { minute <= WEEK && !taken -> printf("the gateway node takes a packet\n"); taken = 1 }
	:: d_step { drafted -> printf("the draft is overdue\n"); sendDraft() }
	:: d_step { raised == NONE && fed == NONE && minute > horizon -> printf("a barrier is raised\n"); raised = minute; fed = minute; asked = 0; covered = 0; answered = 0 }
	:: d_step {
		fed != NONE && len(counts) < 2 -> printf("the core reaches the barrier of minute %d\n", fed);
		when(KEPT(R_DRAFTS), sendDraft());
		if
		:: KEPT(R_BEHIND) -> counts!fed, recordsSaved
		:: else -> reached = fed; recordsEnd = recordsSaved
		fi;
		fed = NONE
	}
	:: d_step {
		len(counts) > 0 -> counts?what, end; printf("the home logs %d\n", what);
		if
		:: what < COUNT -> reached = what; recordsEnd = end
		:: else -> promise(saved_is_billed, !forgotten); countBilled = countBilled || what == COUNT
		fi;
		what = 0; end = 0
	}
	:: d_step { recordsSaved && !recordsTaken -> printf("the ledger takes the record\n"); promise(saved_is_billed, !forgotten); recordsTaken = 1 }
	:: d_step { taken && !logged -> printf("the home logs the gateway's count\n"); promise(saved_is_billed, !forgotten); logged = 1 }
	:: d_step { countBilled && forgotten -> printf("the count comes again\n"); promise(billed_once, KEPT(R_REFUSE)) }
	:: d_step { raised != NONE && !asked -> printf("the gateway node is asked\n"); asked = 1; covered = taken }
	:: d_step { asked && !answered && (logged || !covered) -> printf("it answers\n"); answered = 1 }
	:: d_step { asked -> printf("a new leader\n"); asked = 0; covered = 0; answered = 0 }
	:: d_step {
		raised != NONE && (reached == raised || reached != NONE && !KEPT(R_NUMBERED) || !KEPT(R_EVERY_CORE)) &&
		(recordsTaken >= recordsEnd || !KEPT(R_RECORDS)) && (answered || !KEPT(R_EVERY_GATEWAY)) ->
		printf("the barrier of minute %d is passed\n", raised);
		horizon = (KEPT(R_RAISED) -> raised : minute); raised = NONE; asked = 0; covered = 0; answered = 0
	}
	:: d_step { horizon > WEEK && !forgotten -> printf("the home forgets the session\n"); forgotten = 1 }
	od
}
