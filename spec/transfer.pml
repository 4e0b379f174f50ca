/* Who owns one session: its home, three serving cores and the phone, through
 * handovers, aborts, recalls, surrenders, parking and resumption. It follows
 * internal/control/home, internal/control/serving and internal/phone, and uses their names.
 *
 * Feeds and reports arrive in order and once, after any delay. A Resume or a
 * ticket may arrive late or again, and any radio message may be lost. A core is
 * one replica, which serves unless the home counts its lease as expired;
 * lease.pml and forwarding.pml justify that.
 *
 * After at most EVENTS events the world may turn calm, with one core dead for
 * good. The phone must then end up served. */
#include "check.h"

bit single_owner, atomic_handover, served_again;

#define R_FRESH_EPOCH     1 /* breaks atomic_handover: the epoch of an aborted grant is not issued again */
#define R_ONE_DECISION    2 /* breaks single_owner: a source that has released does not surrender */
#define R_TICKET          3 /* breaks single_owner: a grant wakes only on its ticket or the home's word */
#define R_READY           4 /* breaks atomic_handover: the source releases only after READY */
#define R_NO_TIMEOUT      5 /* breaks single_owner: the home never times a grant out */
#define R_COMPLETE_FIRST  6 /* breaks single_owner: it completes an expired source's grant before it moves the session on */
#define R_NO_LATE_WAKE    7 /* breaks single_owner: a late Wake does not revive an epoch that was given up */
#define R_NO_LATE_TICKET  8 /* breaks single_owner: nor does a replayed ticket */
#define R_LEASE           9 /* breaks single_owner: a core serves only under a lease */
#define R_FEED_FIRST     10 /* breaks single_owner: it applies its feed before it serves again */
#define R_RECALL         11 /* breaks single_owner: the home takes a session only by recall, proof or expiry */
#define R_PROOF_EPOCH    12 /* breaks single_owner: a proof of surrender counts only for its own epoch */
#define R_REPORT_RELEASE 13 /* breaks served_again: a source reports a release that nobody has confirmed */
#define R_RECALL_AGAIN   14 /* breaks served_again: a new owner is recalled in its turn */
#define R_ATTEMPT_ONCE   15 /* holds: the home grants each attempt to resume only once; a replay would cost only a needless recall */
#define R_NEW_ATTEMPT    16 /* breaks served_again: a phone that gets no answer makes a new attempt, even at the same core */
#define R_LEASE_QUORUM   17 /* breaks served_again: a shard that cannot log a surrender does not renew its lease */

#ifndef EVENTS
#define EVENTS 3
#endif
#define N 3
#define NOBODY N
#define MAX_EPOCH (1 + 3 * EVENTS + 6) /* more would mean that the protocol runs on by itself */

mtype = { Own, Stage, Granted, Wake, Recall, Drop, Ask, Abort, Released, Confirm, Surrender };
chan feed[N] = [2 * EVENTS + 3] of { mtype, byte };
chan reports[N] = [EVENTS + 2] of { mtype, byte };
/* An entry names an epoch and, in Granted and Ask, a target. */
#define WITH(e, core) ((e) + 32 * (core))
#define EPOCH (argument % 32)
#define TARGET (argument / 32)
mtype kind;
byte argument;

/* A claim is a Resume that has reached the home. */
typedef Claim { byte core = NOBODY, held, attempt, proof };

/* The home. */
byte issued = 1, owner = 0, epoch = 1, target = NOBODY, grant, proved, attempt;
bit recalled, expired[N];
Claim waiter;

/* The cores. */
#define ABSENT 0
#define STAGED 1
#define SHOWN 2 /* serving on the ticket, which it has yet to log */
#define SERVING 3
#define RELEASED 4
#define SURRENDERED 5
typedef Core { byte phase, held, to = NOBODY, next; bit asked, reported };
Core core[N];
#define C core[c]
#define LEASED(n) (!expired[n] || !KEPT(R_LEASE))
#define SERVES(n) ((core[n].phase == SHOWN || core[n].phase == SERVING) && LEASED(n) && n != dead)

/* The phone. */
byte tuned = 0, known = 1, tries, proof;
byte ticket, ticketFor = NOBODY; /* the last that it was given, which may be replayed */
bit searching;
Claim resume; /* on its way to the home */

byte events, dead = NOBODY, highest = 1; /* highest is what the anchor's fence may have reached */
bit calm;
#define EVENT (!calm && events < EVENTS)

/* ---- The home ---- */

inline issue(e) {
	issued++;
	promise(served_again, issued <= MAX_EPOCH);
	e = issued
}

inline setOwner(o) {
	owner = o;
	when(KEPT(R_RECALL_AGAIN) || o == NOBODY, recalled = 0);
	highest = max(highest, epoch);
	printf("  the home's owner is %d, under epoch %d\n", owner, epoch)
}

inline closeGrant() { feed[target]!Drop(grant); target = NOBODY; grant = 0 }

inline completeGrant() {
	feed[owner]!Drop(epoch);
	epoch = grant;
	setOwner(target);
	target = NOBODY; grant = 0
}

inline wake() { feed[target]!Wake(grant); completeGrant() }

inline park() {
	when(grant, closeGrant());
	feed[owner]!Drop(epoch);
	issue(epoch);
	setOwner(NOBODY)
}

inline take() {
	do
	:: owner != NOBODY && (expired[owner] || !KEPT(R_RECALL)) ->
		if
		:: grant && KEPT(R_COMPLETE_FIRST) -> wake()
		:: else -> park()
		fi
	:: else -> break
	od;
	when(owner != NOBODY && !recalled, recalled = 1; feed[owner]!Recall(epoch))
}

#define CURRENT(k) (k.attempt >= waiter.attempt && (k.attempt > attempt || !KEPT(R_ATTEMPT_ONCE)) && k.held >= proved && \
	(owner != k.core || epoch <= k.held || recalled))
#define PROVES(k) (k.proof && owner != NOBODY && (k.proof == k.held && (k.held == epoch || k.held == grant) || !KEPT(R_PROOF_EPOCH)))
#define SAME(j, k) (j.core == k.core && j.held == k.held && j.attempt == k.attempt && j.proof == k.proof)

inline set(k, c_, held_, attempt_, proof_) { k.core = c_; k.held = held_; k.attempt = attempt_; k.proof = proof_ }

inline serveWaiter() {
	when(waiter.core != NOBODY && owner != NOBODY && !CURRENT(waiter), set(waiter, NOBODY, 0, 0, 0));
	when(waiter.core != NOBODY, take());
	if
	:: waiter.core != NOBODY && owner == NOBODY ->
		attempt = waiter.attempt;
		issue(epoch);
		setOwner(waiter.core);
		feed[owner]!Own(epoch);
		set(waiter, NOBODY, 0, 0, 0)
	:: else
	fi
}

inline applyReport() {
	reports[c]?kind(argument);
	printf("the home applies %e(%d) from %d\n", kind, EPOCH, c);
	if
	:: kind == Ask && owner == c && epoch == EPOCH && !grant && !recalled ->
		issue(grant);
		target = TARGET;
		feed[target]!Stage(grant);
		feed[owner]!Granted(WITH(grant, target))
	:: kind == Abort && owner == c && grant == EPOCH ->
		when(!KEPT(R_FRESH_EPOCH), issued--);
		closeGrant()
	:: kind == Released && owner == c && grant == EPOCH -> wake(); serveWaiter()
	:: kind == Confirm && target == c && grant == EPOCH -> proved = grant; completeGrant(); serveWaiter()
	:: kind == Surrender && owner == c && epoch == EPOCH -> park(); serveWaiter()
	:: else
	fi;
	kind = 0; argument = 0
}

proctype home() {
	do
	:: d_step {
		resume.core != NOBODY && CURRENT(resume) && (!SAME(resume, waiter) || expired[owner] || PROVES(resume)) ->
		printf("the home applies attempt %d to resume at %d\n", resume.attempt, resume.core);
		set(waiter, resume.core, resume.held, resume.attempt, resume.proof);
		when(PROVES(resume), when(resume.held == grant, completeGrant()); park());
		serveWaiter()
	}
	:: d_step { grant && !calm && !KEPT(R_NO_TIMEOUT) -> printf("the home times the grant out\n"); closeGrant() }
	:: d_step {
		dead != NOBODY && !expired[dead] && KEPT(R_LEASE_QUORUM) ->
		printf("the lease of %d expires\n", dead);
		expired[dead] = 1
	}
	od
}

/* ---- A serving core ---- */

inline hold(phase_, e) { C.phase = phase_; C.held = e; C.to = NOBODY; C.next = 0; C.asked = 0; C.reported = 0 }

#define MAY_SURRENDER (C.phase == SERVING || C.phase == RELEASED && !KEPT(R_ONE_DECISION))
inline surrender() { hold(SURRENDERED, C.held); reports[c]!Surrender(C.held) }

#define MAY_REPORT (C.phase == RELEASED && !C.reported && KEPT(R_REPORT_RELEASE))
inline reportRelease() { C.reported = 1; reports[c]!Released(C.next) }

inline applyFeed() {
	feed[c]?kind(argument);
	printf("%d applies %e(%d)\n", c, kind, EPOCH);
	if
	:: kind == Own -> hold(SERVING, EPOCH)
	:: kind == Stage -> hold(STAGED, EPOCH)
	:: kind == Granted && C.phase == SERVING -> C.asked = 0; C.to = TARGET; C.next = EPOCH
	:: kind == Wake && C.held == EPOCH && (C.phase <= SHOWN || !KEPT(R_NO_LATE_WAKE)) -> C.phase = SERVING
	:: kind == Recall && C.held == EPOCH && MAY_SURRENDER -> surrender()
	:: kind == Recall && C.held == EPOCH && !MAY_SURRENDER && MAY_REPORT -> reportRelease()
	:: kind == Drop && C.held == EPOCH -> hold(ABSENT, 0)
	:: else
	fi;
	kind = 0; argument = 0
}

inline ask(t) {
	d_step {
		EVENT && C.phase == SERVING && !C.asked && C.to != t ->
		printf("%d asks for a grant to %d\n", c, t);
		events++;
		when(C.next, reports[c]!Abort(C.next));
		C.to = NOBODY; C.next = 0; C.asked = 1;
		reports[c]!Ask(WITH(C.held, t))
	}
}

#define HEARS (tuned == c && dead != c)

proctype serving(byte c) {
	do
	:: d_step { c != dead && len(feed[c]) > 0 -> applyFeed() }
	:: d_step { c != dead && len(reports[c]) > 0 -> applyReport() }
	:: ask((c + 1) % N)
	:: ask((c + 2) % N)
	:: d_step {
		/* The command may be applied long after HEARD and READY, when the phone, the lease and even the grant are gone. */
		!calm && C.phase == SERVING && C.next && known >= C.held &&
			(core[C.to].held == C.next || grant != C.next || !KEPT(R_READY)) ->
		printf("%d releases to epoch %d\n", c, C.next);
		C.phase = RELEASED
	}
	:: d_step { c != dead && MAY_REPORT -> printf("%d reports its release\n", c); reportRelease() }
	:: d_step { EVENT && MAY_SURRENDER -> printf("%d surrenders, asked by the phone or missing it\n", c); events++; surrender() }
	:: d_step {
		c != dead && LEASED(c) && (C.phase == STAGED || C.phase > SERVING && !KEPT(R_NO_LATE_TICKET)) &&
			(C.held == ticket && ticketFor == c || !KEPT(R_TICKET)) && (!calm || HEARS) ->
		printf("%d activates epoch %d\n", c, C.held);
		C.phase = SHOWN;
		highest = max(highest, C.held)
	}
	:: d_step { c != dead && C.phase == SHOWN -> printf("%d logs the ticket\n", c); C.phase = SERVING; reports[c]!Confirm(C.held) }
	:: d_step { EVENT && !expired[c] -> printf("the lease of %d expires\n", c); events++; expired[c] = 1 }
	:: d_step {
		c != dead && expired[c] && (len(feed[c]) == 0 || !KEPT(R_FEED_FIRST)) ->
		printf("the lease of %d is renewed\n", c);
		expired[c] = 0
	}
	od
}

/* ---- The phone ---- */

#define T core[tuned]
#define FENCE (proof == known -> known + 1 : known)
#define IS_SERVED (!searching && T.held == known && SERVES(tuned))

inline search(c_) {
	printf("the phone searches at %d\n", c_);
	tuned = c_; searching = 1; tries++
}

inline wander(c_) { d_step { EVENT -> events++; search(c_) } }

proctype phone() {
	do
	:: d_step {
		tuned != dead && T.phase == RELEASED && T.held == known && FENCE == known ->
		printf("the phone takes the ticket of epoch %d\n", T.next);
		known = T.next; ticketFor = T.to; ticket = known; searching = 0;
		tuned = ticketFor
	}
	:: d_step {
		tuned != dead && T.phase == SURRENDERED && T.held == known && FENCE == known ->
		printf("the phone takes the proof of surrender\n");
		proof = known;
		search(tuned)
	}
	:: d_step {
		searching && SERVES(tuned) && T.held >= FENCE ->
		printf("the phone is served by %d under epoch %d\n", tuned, T.held);
		known = T.held; searching = 0; proof = 0
	}
	:: d_step {
		/* A core that serves what the phone asks for answers it, and relays nothing. */
		searching && tuned != dead && !(SERVES(tuned) && T.held >= known) &&
			!(resume.core == tuned && resume.attempt == tries && resume.held == known) ->
		printf("the phone asks to resume\n");
		set(resume, tuned, known, tries, proof)
	}
	:: wander(0) :: wander(1) :: wander(2)
	od
}

/* ---- The world ---- */

inline turnCalm(c_) {
	d_step { !calm -> printf("the world turns calm, with core %d dead\n", c_); calm = 1; events = 0; dead = c_ }
}

/* Once the source has released, the ticket alone lets the target finish. */
#define ATOMIC (!grant || core[owner].phase != RELEASED || core[owner].next != grant || core[target].held == grant)
#define FENCED(n) (!SERVES(n) || core[n].held == highest)
#define SINGLE (FENCED(0) && FENCED(1) && FENCED(2) && SERVES(0) + SERVES(1) + SERVES(2) <= 1)

init {
	atomic {
		core[0].phase = SERVING; core[0].held = 1;
		run home(); run phone(); run serving(0); run serving(1); run serving(2)
	}
	do
	:: !SINGLE -> assert(single_owner)
	:: !ATOMIC -> assert(atomic_handover)
	:: turnCalm(0) :: turnCalm(1) :: turnCalm(2) :: turnCalm(NOBODY)
	:: atomic {
		/* Nothing more can happen until the phone's patience ends. */
		calm && timeout && !IS_SERVED ->
		if
		:: tuned == dead -> search((tuned + 1) % N)
		:: tuned != dead && (!searching || tries <= attempt && KEPT(R_NEW_ATTEMPT)) -> search(tuned)
		:: else -> assert(served_again)
		fi
	}
	od
}
