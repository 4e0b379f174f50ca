/* A serving shard dates usage by its home's clock, whatever its own reads.
 * It follows internal/control/shard/skew.go and internal/control/serving/skew.go.
 * The home's clock reads the true time. The shard's may step at any moment, and its leader may change. */
#include "check.h"

bit dated_rightly, no_worse, known_with_lease;

#define R_PROMPT     1 /* breaks dated_rightly: an answer that was long on its way corrects the time only as far as it proves that wrong */
#define R_MONOTONIC  2 /* breaks dated_rightly: it keeps the home's time against its monotonic clock, and not as a difference */
#define R_EACH_ENTRY 3 /* breaks dated_rightly: it compares the clocks at the head of each entry, and not only at an answer */
#define R_AT_SAVE    4 /* breaks dated_rightly: a draft is dated as it is logged, and not as it is passed on */
#define R_RUN_ON     5 /* breaks no_worse: a leader with no answer keeps a skew only if the clock has run on from the last entry */
#define R_FOLLOWERS  6 /* breaks known_with_lease: every replica keeps the home's time, and not only a leader */
#define R_SIBLINGS   7 /* breaks known_with_lease: one that takes a sibling's lease has asked it for the home's time too */
#define R_AWAIT      8 /* breaks known_with_lease: a lease whose answer comes first waits for the time */

#define END 7
#define STEP 20     /* of a wrong clock, either way */
#define PATIENCE 1  /* for an answer */
#define TOLERANCE 1

short now, error, askedAt, told, heard, skew, draft, draftAt, lastWall, events;
short slack, draftSlack, skewSlack; /* how long the answer took that has corrected a wrong time */
bit asked, answered, knows, drafted;
bit leased; /* the leader's lease. The answer that brings its first also brings the time. */

#define WALL (now + error)
#define HOMES (KEPT(R_MONOTONIC) -> now + heard : WALL + heard)
#define NEAR(a, b, by) ((a) - (b) <= by && (b) - (a) <= by)

inline compare() { when(!NEAR(WALL + skew, HOMES, TOLERANCE), skew = HOMES - WALL); lastWall = WALL; skewSlack = slack }

init {
	do
	:: d_step { now < END -> now++ }
	:: atomic { events < 3 -> events++; if :: error = -STEP :: error = 0 :: error = STEP fi }
	/* The next leader has run on; or it has restarted, and has a sibling's lease; or the whole shard has restarted. */
	:: atomic {
		events < 3 -> events++; asked = 0; answered = 0;
		if
		:: knows = knows && KEPT(R_FOLLOWERS)
		:: knows = knows && KEPT(R_SIBLINGS)
		:: knows = 0; leased = 0
		fi;
		promise(known_with_lease, knows || !leased)
	}
	:: d_step { !asked -> asked = 1; askedAt = now }
	:: d_step { answered && (knows || !KEPT(R_AWAIT)) -> leased = 1; promise(known_with_lease, knows) }
	:: d_step { asked && !answered -> answered = 1; told = now }
	:: d_step {
		answered ->
		if
		:: now - askedAt > PATIENCE && KEPT(R_PROMPT) -> told = min(max((knows -> HOMES : WALL), told), told + now - askedAt)
		:: else
		fi;
		if
		:: now - askedAt <= PATIENCE -> slack = 0
		:: now - askedAt > PATIENCE && !knows -> slack = (error == 0 -> 0 : now - askedAt)
		:: else
		fi;
		knows = 1; leased = 1; heard = told - (KEPT(R_MONOTONIC) -> now : WALL); when(!KEPT(R_EACH_ENTRY), compare());
		asked = 0; answered = 0; askedAt = 0; told = 0
	}
	/* Before a leader's first answer, a date must be right or else be its own clock's. */
	:: d_step {
		!knows && !drafted ->
		when(KEPT(R_RUN_ON) && !NEAR(WALL, lastWall, PATIENCE), skew = 0);
		lastWall = WALL;
		promise(no_worse, skew == 0 || NEAR(WALL + skew, now, (skewSlack + PATIENCE + TOLERANCE)))
	}
	:: d_step {
		knows && !drafted ->
		when(KEPT(R_EACH_ENTRY), compare());
		drafted = 1; draftAt = now; draftSlack = slack; draft = WALL + (KEPT(R_AT_SAVE) -> skew : 0)
	}
	:: d_step {
		drafted ->
		when(knows && KEPT(R_EACH_ENTRY), compare());
		when(!KEPT(R_AT_SAVE), draft = draft + skew);
		promise(dated_rightly, NEAR(draft, draftAt, (draftSlack + PATIENCE + TOLERANCE)));
		drafted = 0; draft = 0; draftAt = 0; draftSlack = 0
	}
	od
}
