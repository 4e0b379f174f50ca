/* The lease between a home shard and one replica of a serving shard, in ticks.
 *
 * The holder owns a session until it applies the feed's Drop. The home may take
 * the session once the lease has run out by its own clock. A message may be
 * lost, or wait any time and arrive again and again. The operator may change
 * the lease at any time, and each leader may go by either length.
 *
 * The holder asks itself, or has its own shard's leader ask. That one passes the answer on,
 * with the time of asking put on the holder's clock: internal/control/serving/renewals.go. */
#include "check.h"

bit single_owner, cut_off_ends;

#define R_COUNT_FROM_ASKING 1 /* breaks single_owner: the holder counts from when it asked */
#define R_MARGIN            2 /* breaks single_owner: the home adds a margin for drift and for its predecessor */
#define R_QUORUM            3 /* breaks single_owner: only a leader with a recent quorum renews */
#define R_NEW_LEADER        4 /* breaks single_owner: a new leader assumes that the lease was just renewed */
#define R_FEED_FIRST        5 /* breaks single_owner: a renewal counts only once the feed before it is applied */
#define R_NO_RENEW_EXPIRING 6 /* breaks single_owner: no renewal between proposing an expiry and applying it */
#define R_BOOT              7 /* breaks single_owner: a restarted holder ignores answers to its earlier lives */
#define R_ECHO              8 /* breaks cut_off_ends: only a request that echoes a recent answer renews */
#define R_STATED_LENGTH     9 /* breaks single_owner: the holder takes the length from the renewal, not from its own file */
#define R_LOG_FIRST        10 /* breaks single_owner: no renewal is longer than the log says */
#define R_KEEP_LONGEST     11 /* breaks single_owner: a short renewal does not cut a long one short */
#define R_LOGGED_LENGTH    12 /* breaks single_owner: a new leader takes the length from the log, not from its own file */
#define R_OUTLAST          13 /* breaks single_owner: a shorter length is logged only once no lease would outlast it */
#define R_PROPOSED_LENGTH  14 /* breaks single_owner: no renewal is longer than a length that has been proposed */
#define R_PASS_ASKING      15 /* breaks single_owner: a sibling passes on when it asked, and not when it was answered */
#define R_PASS_BOOT        16 /* breaks single_owner: what it passes on is for the life of the holder whose clock it knows */

#define LEASE 4
#define SHORT 1
#define DRIFT 1  /* the most ticks that the holder's clock loses */
#define WINDOW 1 /* how long a deposed leader may still believe in its quorum */
#define RECENT 1 /* the oldest answer that may be echoed */
#define AT_HOME(length) (length + (KEPT(R_MARGIN) -> DRIFT + WINDOW : 0))
#define HOME_LEASE AT_HOME(LEASE)

/* The home. */
byte homeLeft = HOME_LEASE;
bit expiring, taken;
bit deposed;      /* an earlier leader still runs, and knows of nothing since */
byte deposedLeft; /* ticks in which it may still answer, this one included */
byte wish = LEASE, logged = LEASE; /* the leader's file, and the log */
byte proposed;                     /* a length on its way into the log, or zero */
byte deposedLength;

/* The holder. */
byte holderLeft = LEASE, lost;
bit dropped, restarted;
#define STALE (RECENT + 1)
byte echoAge;
#define SILENT (RECENT + HOME_LEASE + 1)
byte silence; /* since an answer last arrived */

/* One request and one answer in the network. Ages are on the holder's clock, echoes on the home's. */
bit request, answer, renewed, afterDrop, requestOldLife, answerOldLife;
short requestAge, answerAge;
byte requestEcho, answerEcho, answerLength;

/* The sibling has read the holder's clock from a message. It is behind by that message's delay, less what the holder's clock has lost since. */
bit hasSibling; /* to bound the search, a world has either this or a change of length, unless BOTH is defined */
bit knowsClock, clockOldLife, passed;
short behind;

inline reply(renews, hasDrop) {
	when(!KEPT(R_STATED_LENGTH), answerLength = LEASE);
	answer = 1; renewed = renews; afterDrop = hasDrop;
	answerAge = requestAge; answerOldLife = requestOldLife; answerEcho = 0
}

inline tick(holderToo) {
	shorter(homeLeft); shorter(deposedLeft);
	older(echoAge, STALE); older(requestEcho, STALE); older(answerEcho, STALE); older(silence, SILENT);
	when(holderToo, shorter(holderLeft); older(requestAge, LEASE); older(answerAge, LEASE));
	when(!holderToo && knowsClock, behind--)
}

#define FRESH (requestEcho <= RECENT || !KEPT(R_ECHO))
#define LOGGED (KEPT(R_LOG_FIRST) -> logged : LEASE)
#define PROPOSED (proposed > 0 && KEPT(R_PROPOSED_LENGTH) -> proposed : LEASE)
#define LENGTH min(wish, min(LOGGED, PROPOSED))

#ifndef BOTH
#define BOTH 0
#endif

active proctype world() {
	if :: hasSibling = 1 :: !BOTH fi;
	do
	:: d_step { printf("a tick passes\n"); tick(true) }
	:: d_step { lost < DRIFT -> printf("a tick passes, but not for the holder\n"); lost++; tick(false) }
	:: d_step {
		printf("the holder asks\n");
		request = 1; requestAge = 0; requestEcho = echoAge; requestOldLife = 0; passed = 0
	}
	:: atomic { hasSibling -> printf("the sibling reads the holder's clock\n"); knowsClock = 1; clockOldLife = 0; if :: behind = 0 :: behind = 1 fi }
	:: d_step {
		knowsClock ->
		printf("the sibling asks\n");
		request = 1; requestAge = behind; requestEcho = echoAge; requestOldLife = clockOldLife;
		passed = !KEPT(R_PASS_ASKING) || !KEPT(R_PASS_BOOT) /* nothing else tells the two kinds apart */
	}
	:: d_step { answer && passed && !KEPT(R_PASS_ASKING) -> printf("the sibling gets the answer\n"); answerAge = behind }
	:: d_step {
		request ->
		answerLength = LENGTH;
		reply(FRESH && !(expiring && KEPT(R_NO_RENEW_EXPIRING)), taken);
		printf("the home answers; renewed: %d\n", renewed);
		when(renewed, homeLeft = max((KEPT(R_KEEP_LONGEST) -> homeLeft : 0), AT_HOME(LENGTH)))
	}
	:: d_step {
		request && deposed && (deposedLeft > 0 || !KEPT(R_QUORUM)) ->
		answerLength = deposedLength;
		reply(FRESH, false);
		printf("the deposed leader answers; renewed: %d\n", renewed)
	}
	:: d_step {
		answer && !(answerOldLife && KEPT(R_BOOT) && (!passed || KEPT(R_PASS_BOOT))) ->
		printf("the answer arrives\n");
		silence = 0;
		echoAge = min(echoAge, answerEcho);
		when(renewed && (dropped || !afterDrop || !KEPT(R_FEED_FIRST)),
			holderLeft = max(holderLeft, answerLength - min(answerLength, (KEPT(R_COUNT_FROM_ASKING) && !answerOldLife -> answerAge : 0))))
	}
	:: d_step {
		!restarted ->
		printf("the holder restarts, and its clock with it\n");
		restarted = 1; holderLeft = 0; echoAge = STALE; requestOldLife = 1; answerOldLife = 1; clockOldLife = knowsClock
	}
	:: d_step {
		!deposed && !taken ->
		printf("the home elects a new leader\n");
		deposed = 1; silence = 0;
		deposedLeft = (expiring -> 0 : WINDOW + 1);
		expiring = 0; deposedLength = LENGTH;
		when(proposed > 0, logged = proposed); /* or it was lost, which is as if it had not been made */
		proposed = 0;
		homeLeft = (KEPT(R_NEW_LEADER) -> AT_HOME((KEPT(R_LOGGED_LENGTH) -> logged : wish)) : 0)
	}
	:: d_step { !hasSibling || BOTH -> wish = LEASE + SHORT - wish; printf("the leader's file now has a lease of %d\n", wish) }
	:: d_step {
		proposed == 0 && wish != logged && (homeLeft <= AT_HOME(wish) || !KEPT(R_OUTLAST)) ->
		printf("the home proposes a longest lease of %d\n", wish); proposed = wish
	}
	:: d_step { proposed > 0 -> printf("the home applies that\n"); logged = proposed; proposed = 0 }
	:: d_step { homeLeft == 0 && !expiring && !taken -> printf("the home proposes the expiry\n"); expiring = 1 }
	:: d_step { expiring -> printf("the home takes the session\n"); expiring = 0; taken = 1 }
	:: d_step { taken && !dropped -> printf("the holder applies the Drop\n"); dropped = 1 }
	:: d_step {
		promise(single_owner, !(taken && holderLeft > 0 && !dropped));
		promise(cut_off_ends, !(silence == SILENT && homeLeft > 0))
	}
	od
}
