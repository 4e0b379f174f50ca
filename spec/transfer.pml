/* Who owns one session: its home, three serving cores and the phone, through
 * handovers, aborts, recalls, surrenders, parking, resumption and renunciation. It follows
 * internal/control/home, internal/control/serving and internal/phone, and uses their names.
 *
 * Feeds and reports arrive in order and once, after any delay. A Resume or a
 * ticket may arrive late or again, and any radio message may be lost. A core is
 * one replica, which serves unless the home counts its lease as expired;
 * lease.pml and forwarding.pml justify that.
 *
 * After at most EVENTS events the world may turn calm, with one core dead for
 * good. The phone must then end up served, although that core's lease never ends.
 * Only a phone that has lost its memory, and so can renounce nothing, waits for it.
 * Or else the home is lost for good just as the phone's radio fades, and the
 * phone must be served again all the same. */
#include "check.h"

bit single_owner, atomic_handover, served_again, address_reuse, cut_off, offer_holds;

#define R_FRESH_EPOCH     1 /* breaks single_owner: the epoch of an aborted grant is not issued again */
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
#define R_ATTEMPT_ONCE   15 /* breaks served_again: the home grants each attempt to resume only once */
#define R_NEW_ATTEMPT    16 /* breaks served_again: a phone that gets no answer makes a new attempt, even at the same core */
#define R_LEASE_QUORUM   17 /* breaks served_again: a shard that cannot log a surrender does not renew its lease */
#define R_RENUNCIATION   18 /* breaks single_owner: an offer wakes nothing; the phone's renunciation does */
#define R_NEVER_AGAIN    19 /* breaks single_owner: the phone takes no offer below an epoch that it has used */
#define R_ASK_FIRST      20 /* breaks served_again: the phone keeps its epoch while it asks */
#define R_RECENT_WORD    21 /* breaks cut_off: only a core with recent word from the home offers */
#define R_LATEST_ANSWER  22 /* breaks cut_off: the phone takes only an answer to its present visit */
#define R_SPARE          23 /* breaks served_again: the home opens a spare grant where the phone asks, and waits for no owner */
#define R_SPARE_BESIDE   24 /* breaks atomic_handover: a core keeps a spare beside an earlier epoch, and not in its place */
#define R_SPARE_PASSED   25 /* breaks single_owner: a spare is withdrawn when a later epoch becomes the owner's */
#define R_WOKEN_TOO_LATE 26 /* breaks served_again: the waking of a withdrawn grant renounces the owner too */
#define R_DROP_OWNER     27 /* breaks address_reuse: the renounced owner is told */
#define R_AWAIT_OWNER    28 /* breaks address_reuse: the address waits for that owner to confirm, or for its lease */
#define R_AWAIT_GRANTEE  29 /* breaks address_reuse: and likewise for a core whose grant was withdrawn */
#define R_SPARE_ONLY     30 /* breaks single_owner: a phone with no proof gets a spare even if its session is parked, or its owner expired */
#define R_WAKE_LAST      31 /* breaks single_owner: the home wakes a released grant only once no withdrawn one can be awake */
#define R_ATTACH_LAST    32 /* breaks single_owner: nor does it name an owner for a phone that has lost its memory until then */
#define R_AWAIT_SOURCE   33 /* breaks address_reuse: the address also waits for a source, one of whose replicas may lag behind its release */
#define R_SOUGHT_STAYS   34 /* breaks offer_holds: nothing that the owner says withdraws a spare that the phone has asked for, nor does late word of an earlier grant */

#ifndef EVENTS
#if DROP == R_NEVER_AGAIN || DROP == R_WAKE_LAST
#define EVENTS 3
#else
#define EVENTS 2
#endif
#endif
#define N 3
#define NOBODY N
#define MAX_EPOCH (4 * EVENTS + 10) /* more would mean that the protocol runs on by itself */

mtype = { Own, Stage, Granted, Wake, Recall, Drop, Ask, Abort, Released, Confirm, Surrender, Spare, AskBack, Renounced };
#define MAX_FEED (3 * EVENTS + 5)
chan feed[N] = [MAX_FEED] of { mtype, byte };
chan reports[N] = [2 * EVENTS + 3] of { mtype, byte };
/* An entry names an epoch and, in Granted and Ask, a target. */
#define WITH(e, core) ((e) + 32 * (core))
#define EPOCH (argument % 32)
#define TARGET (argument / 32)
mtype kind;
byte argument, mustStay;

/* A claim is a Resume that has reached the home. */
typedef Claim { byte core = NOBODY, held, attempt, proof };

/* The home. */
byte issued = 1, owner = 0, epoch = 1, target = NOBODY, grant, proved, attempt;
byte spareAt = NOBODY, spare, askedFor; /* askedFor is the last spare that the phone asked for, while that is open */
byte lastOwned = 1;
bit released; /* the source keeps saying that it has released to the grant */
bit recalled, expired[N];
bit awaited[N]; /* it may serve an epoch whose Drop it has yet to confirm */
int unsure[N]; /* a bit for each grant among those epochs */
Claim waiter;

/* The cores. */
#define ABSENT 0
#define STAGED 1
#define SHOWN 2 /* serving on the ticket, which it has yet to log */
#define SERVING 3
#define RELEASED 4
#define SURRENDERED 5
typedef Core { byte phase, held, to = NOBODY, next, spare; bit asked, reported, renounced };
Core core[N];
#define C core[c]
#define LEASED(n) (!expired[n] || !KEPT(R_LEASE))
#define SERVES(n) ((core[n].phase == SHOWN || core[n].phase == SERVING) && LEASED(n) && n != dead)

/* The phone. */
byte tuned = 0, known = 1, tries, proof;
byte ticket, ticketFor = NOBODY; /* the last that it was given, which may be replayed */
bit renunciation; /* that ticket is the phone's own secret */
byte offer, offerFrom = NOBODY; /* the last that was sent, which may be replayed */
byte sought; /* the spare that the home opened for the present attempt */
bit offerIsLatest; /* it answers an attempt of the phone's present visit */
bit searching, forgetful;
bit strict; /* it was forgetful from the start. That search is smaller, and gets one more event. */
Claim resume; /* on its way to the home */

byte events, dead = NOBODY, highest = 1; /* highest is what the anchor's fence may have reached */
byte renouncedBelow, fadedAt = NOBODY;
int withdrawn; /* a bit for each grant that the home has closed */
bit calm;
#define HOME_UP (fadedAt == NOBODY)
#define EVENT (!calm && events < EVENTS + strict)

/* ---- The home ---- */

inline issue(e) {
	issued++;
	promise(served_again, issued <= MAX_EPOCH);
	e = issued
}

inline withdraw(from, e) {
	feed[from]!Drop(e);
	withdrawn = withdrawn | BIT(e);
	when(!expired[from], unsure[from] = unsure[from] | BIT(e); when(KEPT(R_AWAIT_GRANTEE), awaited[from] = 1));
	when(askedFor == e, askedFor = 0);
	from = NOBODY; e = 0
}

inline closeGrant() { withdraw(target, grant); released = 0 }
inline closeSpare() { when(spare, withdraw(spareAt, spare)) }

#define UNSURE_ABOVE(e) ((unsure[0] | unsure[1] | unsure[2]) & ~(BIT((e) + 1) - 1))
#define CLEAR_TO_WAKE (!(UNSURE_ABOVE(epoch) & (BIT(grant) - 1)) || !KEPT(R_WAKE_LAST))
#define AWAITS_GRANTEES (forgetful && owner == NOBODY && !spare && UNSURE_ABOVE(lastOwned) && KEPT(R_ATTACH_LAST))
#define SOUGHT(e) ((e) && (e) == askedFor && KEPT(R_SOUGHT_STAYS))

inline stopAwaiting(n) { awaited[n] = 0; unsure[n] = 0 }

inline giveUpGrant() {
	if
	:: SOUGHT(grant) ->
		closeSpare();
		spare = grant; spareAt = target; target = NOBODY; grant = 0; released = 0;
		feed[spareAt]!Spare(spare)
	:: else -> when(grant, closeGrant())
	fi
}

inline openSpare(at) {
	promise(served_again, len(feed[at]) < MAX_FEED - 2);
	closeSpare();
	issue(spare);
	spareAt = at;
	feed[spareAt]!Spare(spare)
}

inline dismissOwner() {
	when(owner != NOBODY && KEPT(R_DROP_OWNER), feed[owner]!Drop(epoch); when(KEPT(R_AWAIT_OWNER) && !expired[owner], awaited[owner] = 1))
}

inline setOwner(o) {
	owner = o; released = 0;
	when(o != NOBODY, lastOwned = epoch; when(askedFor == epoch, askedFor = 0));
	when(spare < epoch && KEPT(R_SPARE_PASSED), closeSpare());
	when(KEPT(R_RECALL_AGAIN) || o == NOBODY, recalled = 0);
	highest = max(highest, epoch);
	printf("  the home's owner is %d, under epoch %d\n", owner, epoch)
}

inline completeGrant() {
	feed[owner]!Drop(epoch);
	epoch = grant;
	setOwner(target);
	target = NOBODY; grant = 0
}

inline wake() { feed[target]!Wake(grant); completeGrant() }

inline parkAt(newEpoch) {
	when(grant, closeGrant());
	when(owner != NOBODY, feed[owner]!Drop(epoch));
	when(newEpoch, issue(epoch));
	setOwner(NOBODY)
}

inline park() { parkAt(1) }

inline parkUnderWoken() {
	when(grant, closeGrant());
	feed[owner]!Drop(epoch);
	epoch = EPOCH;
	setOwner(NOBODY)
}

/* The phone has woken epoch EPOCH at core c. It may have asked for a later spare since. */
#define GONE_ON (spare > EPOCH && waiter.core == NOBODY)
inline takeRenunciation() {
	if
	:: EPOCH == grant || EPOCH == spare ->
		dismissOwner();
		if
		:: EPOCH == grant -> target = NOBODY; grant = 0
		:: else -> spareAt = NOBODY; spare = 0; when(grant, closeGrant())
		fi;
		epoch = EPOCH; proved = epoch;
		setOwner(c)
	:: else ->
		if
		:: !KEPT(R_WOKEN_TOO_LATE) || owner == NOBODY
		:: KEPT(R_WOKEN_TOO_LATE) && owner != NOBODY && SOUGHT(spare) && GONE_ON -> dismissOwner(); parkUnderWoken()
		:: else -> dismissOwner(); park()
		fi
	fi
}

inline take() {
	do
	:: owner != NOBODY && (expired[owner] || !KEPT(R_RECALL)) ->
		if
		:: grant && KEPT(R_COMPLETE_FIRST) ->
			when(spare < grant, closeSpare());
			if
			:: CLEAR_TO_WAKE -> wake()
			:: else -> break
			fi
		:: else -> park()
		fi
	:: else -> break
	od;
	when(owner != NOBODY && !recalled, recalled = 1; feed[owner]!Recall(epoch))
}

#define CURRENT(k) (k.attempt >= waiter.attempt && (k.attempt > attempt || !KEPT(R_ATTEMPT_ONCE)) && k.held >= proved && \
	(owner != k.core || epoch <= k.held || recalled))
#define PROVES(k) (k.proof && owner != NOBODY && (k.proof == k.held && k.held >= epoch || !KEPT(R_PROOF_EPOCH)))
#define SAME(j, k) (j.core == k.core && j.held == k.held && j.attempt == k.attempt && j.proof == k.proof)

inline set(k, c_, held_, attempt_, proof_) { k.core = c_; k.held = held_; k.attempt = attempt_; k.proof = proof_ }

inline serveWaiter() {
	when(waiter.core != NOBODY && owner != NOBODY && !CURRENT(waiter), set(waiter, NOBODY, 0, 0, 0));
	when(waiter.core != NOBODY, take());
	when(waiter.core != NOBODY && owner == NOBODY && forgetful, closeSpare());
	when(AWAITS_GRANTEES, set(waiter, NOBODY, 0, 0, 0));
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
	mustStay = (kind == Ask || kind == AskBack || kind == Abort || kind == Renounced && GONE_ON && spare == askedFor -> askedFor : 0);
	printf("the home applies %e(%d) from %d\n", kind, EPOCH, c);
	if
	:: kind == Ask && owner == c && epoch == EPOCH && !grant && !recalled ->
		if
		:: spareAt == TARGET && KEPT(R_SOUGHT_STAYS) -> grant = spare; spare = 0; spareAt = NOBODY
		:: else -> when(spareAt == TARGET, closeSpare()); issue(grant)
		fi;
		target = TARGET;
		feed[target]!Stage(grant);
		feed[owner]!Granted(WITH(grant, target))
	:: kind == AskBack && owner == c && epoch == EPOCH && grant && !recalled && (spareAt != c || spare < grant) && !SOUGHT(spare) -> openSpare(c)
	:: kind == Renounced && EPOCH > epoch -> takeRenunciation(); serveWaiter()
	:: kind == Renounced && EPOCH <= epoch -> proved = max(proved, EPOCH)
	:: kind == Abort && owner == c && grant == EPOCH ->
		when(!KEPT(R_FRESH_EPOCH), issued--);
		giveUpGrant()
	:: kind == Released && owner == c && grant == EPOCH -> released = 1; when(spare < grant, closeSpare())
	:: kind == Confirm && target == c && grant == EPOCH ->
		when(KEPT(R_AWAIT_SOURCE) && !expired[owner], awaited[owner] = 1);
		proved = grant; completeGrant(); serveWaiter()
	:: kind == Surrender && owner == c && epoch == EPOCH ->
		when(waiter.core == NOBODY, giveUpGrant());
		parkAt(!spare || waiter.core != NOBODY); serveWaiter()
	:: else
	fi;
	promise(offer_holds, !mustStay || mustStay == askedFor);
	kind = 0; argument = 0; mustStay = 0
}

/* Only a phone that has no epoch to keep is given one by the home's word. */
#define TICKET_MAY_BE_OUT (resume.held != lastOwned && resume.held != grant && (grant > resume.held || UNSURE_ABOVE(resume.held)))
#define HAS_NO_EPOCH (forgetful || (PROVES(resume) || owner == NOBODY && resume.proof == resume.held) && !TICKET_MAY_BE_OUT)
#define OWNER_IS_GONE (owner == NOBODY || expired[owner])
#define NEEDS_SPARE (!HAS_NO_EPOCH && KEPT(R_SPARE) && (!OWNER_IS_GONE || KEPT(R_SPARE_ONLY)))
#define AWAITS (awaited[0] || awaited[1] || awaited[2])
#define ASKED (HOME_UP && resume.core != NOBODY && CURRENT(resume))

proctype home() {
	do
	:: d_step {
		ASKED && NEEDS_SPARE && (spareAt != resume.core || spare <= resume.held || resume.proof) ->
		printf("the home opens a spare for attempt %d at %d\n", resume.attempt, resume.core);
		attempt = resume.attempt;
		openSpare(resume.core);
		askedFor = spare;
		when(resume.attempt == tries, sought = spare)
	}
	:: d_step {
		HOME_UP && released && (spare >= grant || !spare) && CLEAR_TO_WAKE ->
		printf("the home wakes the grant\n");
		wake(); serveWaiter()
	}
	:: d_step { spare && !calm -> printf("the home withdraws the spare\n"); closeSpare() }
	:: d_step {
		ASKED && !NEEDS_SPARE && !AWAITS_GRANTEES && (!SAME(resume, waiter) || expired[owner] && (!grant || CLEAR_TO_WAKE) || PROVES(resume)) ->
		printf("the home applies attempt %d to resume at %d\n", resume.attempt, resume.core);
		set(waiter, resume.core, resume.held, resume.attempt, resume.proof);
		when(PROVES(resume), dismissOwner(); park());
		serveWaiter()
	}
	:: d_step { grant && !calm && !KEPT(R_NO_TIMEOUT) -> printf("the home times the grant out\n"); closeGrant() }
	:: d_step {
		dead != NOBODY && forgetful && !expired[dead] && KEPT(R_LEASE_QUORUM) ->
		printf("the lease of %d expires\n", dead);
		expired[dead] = 1; stopAwaiting(dead)
	}
	od
}

/* ---- A serving core ---- */

inline hold(phase_, e) { C.phase = phase_; C.held = e; C.to = NOBODY; C.next = 0; C.asked = 0; C.reported = 0; C.renounced = 0 }
inline takeUpSpare() { hold(STAGED, C.spare); C.spare = 0 }

#define MAY_SURRENDER (C.phase == SERVING || C.phase == RELEASED && !KEPT(R_ONE_DECISION))
inline surrender() { hold(SURRENDERED, C.held); reports[c]!Surrender(C.held) }

#define MAY_REPORT (C.phase == RELEASED && !C.reported && KEPT(R_REPORT_RELEASE))
inline reportRelease() { C.reported = 1; reports[c]!Released(C.next) }

inline applyFeed() {
	feed[c]?kind(argument);
	printf("%d applies %e(%d)\n", c, kind, EPOCH);
	if
	:: kind == Own -> hold(SERVING, EPOCH)
	:: kind == Stage && (C.held != EPOCH || !KEPT(R_FRESH_EPOCH)) -> hold(STAGED, EPOCH)
	:: kind == Spare && C.held != EPOCH -> C.spare = EPOCH; when(C.phase == ABSENT || !KEPT(R_SPARE_BESIDE), takeUpSpare())
	:: kind == Granted && C.phase == SERVING && C.asked -> C.asked = 0; C.to = TARGET; C.next = EPOCH
	:: kind == Wake && C.held == EPOCH && (C.phase <= SHOWN || !KEPT(R_NO_LATE_WAKE)) -> C.phase = SERVING
	:: kind == Recall && C.held == EPOCH && MAY_SURRENDER -> surrender()
	:: kind == Recall && C.held == EPOCH && !MAY_SURRENDER && MAY_REPORT -> reportRelease()
	:: kind == Drop && C.held == EPOCH -> hold(ABSENT, 0); when(C.spare, takeUpSpare())
	:: kind == Drop && C.spare == EPOCH -> C.spare = 0
	:: else
	fi;
	when(len(feed[c]) == 0, stopAwaiting(c));
	kind = 0; argument = 0
}

inline ask(t, inCall) {
	d_step {
		EVENT && C.phase == SERVING && !C.asked && C.to != t ->
		printf("%d asks for a grant to %d\n", c, t);
		events++;
		when(C.next, reports[c]!Abort(C.next));
		C.to = NOBODY; C.next = 0; C.asked = 1;
		reports[c]!Ask(WITH(C.held, t));
		when(inCall && !forgetful, reports[c]!AskBack(C.held))
	}
}

#define HEARS (tuned == c && dead != c)

inline activate(byPhone) { C.phase = SHOWN; C.renounced = byPhone; highest = max(highest, C.held) }

inline logWaking() {
	C.phase = SERVING;
	if
	:: C.renounced -> reports[c]!Renounced(C.held)
	:: else -> reports[c]!Confirm(C.held)
	fi
}

#define ASKS_HERE (HEARS && searching && !forgetful)
#define OFFERED (C.spare -> C.spare : (C.phase == STAGED -> C.held : 0))
#define MAY_OFFER (OFFERED && (!proof || OFFERED == sought) && (OFFERED > known || !KEPT(R_NEVER_AGAIN)) && (HOME_UP && !expired[c] || !KEPT(R_RECENT_WORD)))

proctype serving(byte c) {
	do
	:: d_step { HOME_UP && c != dead && len(feed[c]) > 0 -> applyFeed() }
	:: d_step { HOME_UP && c != dead && len(reports[c]) > 0 -> applyReport() }
	:: ask((c + 1) % N, 0) :: ask((c + 1) % N, 1)
	:: ask((c + 2) % N, 0) :: ask((c + 2) % N, 1)
	:: d_step {
		/* The command may be applied long after HEARD and READY, when the phone, the lease and even the grant are gone. */
		!calm && C.phase == SERVING && C.next && known >= C.held &&
			(core[C.to].held >= C.next || grant != C.next || !KEPT(R_READY)) ->
		printf("%d releases to epoch %d\n", c, C.next);
		C.phase = RELEASED
	}
	:: d_step { c != dead && MAY_REPORT -> printf("%d reports its release\n", c); reportRelease() }
	:: d_step { EVENT && MAY_SURRENDER -> printf("%d surrenders, asked by the phone or missing it\n", c); events++; surrender() }
	:: d_step {
		c != dead && LEASED(c) && (C.phase == STAGED || C.phase > SERVING && !KEPT(R_NO_LATE_TICKET)) &&
			(C.held == ticket && ticketFor == c || !KEPT(R_TICKET)) && (!calm || HEARS) ->
		printf("%d activates epoch %d\n", c, C.held);
		activate(renunciation && C.held == ticket)
	}
	:: d_step {
		/* The earlier epoch leaves the log only when the spare's waking enters it, so here the two are one step. */
		c != dead && LEASED(c) && C.spare && C.spare == ticket && (!calm || HEARS) ->
		printf("%d activates its spare, epoch %d\n", c, C.spare);
		takeUpSpare();
		activate(1);
		logWaking()
	}
	:: d_step { c != dead && C.phase == SHOWN -> printf("%d logs the ticket\n", c); logWaking() }
	:: d_step {
		ASKS_HERE && MAY_OFFER && (offer != OFFERED || !offerIsLatest) ->
		printf("%d offers epoch %d\n", c, OFFERED);
		offer = OFFERED; offerFrom = c; offerIsLatest = 1;
		when(!KEPT(R_RENUNCIATION), when(C.spare, takeUpSpare()); activate(1))
	}
	:: d_step { EVENT && !expired[c] -> printf("the lease of %d expires\n", c); events++; expired[c] = 1; stopAwaiting(c) }
	:: d_step {
		HOME_UP && c != dead && expired[c] && (len(feed[c]) == 0 || !KEPT(R_FEED_FIRST)) ->
		printf("the lease of %d is renewed\n", c);
		expired[c] = 0
	}
	od
}

/* ---- The phone ---- */

#define T core[tuned]
#define FENCE (proof == known || searching && !KEPT(R_ASK_FIRST) -> known + 1 : known)
#define IS_SERVED (!searching && T.held == known && SERVES(tuned))

inline search(c_) {
	printf("the phone searches at %d\n", c_);
	offerIsLatest = offerIsLatest && searching && tuned == c_;
	tuned = c_; searching = 1; tries++; sought = 0
}

inline wander(c_) { d_step { EVENT -> events++; search(c_) } }

proctype phone() {
	do
	:: d_step {
		tuned != dead && T.phase == RELEASED && T.held == known && FENCE == known ->
		printf("the phone takes the ticket of epoch %d\n", T.next);
		known = T.next; ticketFor = T.to; ticket = known; renunciation = 0; searching = 0; offerIsLatest = 0;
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
		known = T.held; searching = 0; proof = 0; offerIsLatest = 0
	}
	:: d_step {
		searching && !forgetful && offerFrom == tuned && (offerIsLatest || !KEPT(R_LATEST_ANSWER)) &&
			(offer > known || offer < known && !KEPT(R_NEVER_AGAIN)) ->
		printf("the phone renounces all below epoch %d\n", offer);
		renouncedBelow = max(renouncedBelow, offer);
		known = offer; ticket = known; ticketFor = tuned; renunciation = 1; searching = 0; proof = 0; offerIsLatest = 0
	}
	:: d_step { !calm && !forgetful -> printf("the phone loses its memory\n"); forgetful = 1; strict = (events == 0) }
	:: d_step {
		/* A core that serves what the phone asks for answers it, and relays nothing. */
		HOME_UP && searching && tuned != dead && !(SERVES(tuned) && T.held >= known) &&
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

inline fade(c_) {
	d_step {
		!calm && IS_SERVED && tuned != c_ ->
		printf("the home is lost, and the radio fades\n");
		calm = 1; events = 0; fadedAt = tuned;
		search(c_)
	}
}

/* Once the source has released, the ticket alone lets the target finish. */
#define ATOMIC (!grant || core[owner].phase != RELEASED || core[owner].next != grant || core[target].held == grant || grant < renouncedBelow)
/* An epoch is valid until it is released, surrendered, expired or renounced. A phone may wake a grant just as the home withdraws it.
 * That one is fenced, and is alone too. */
#define TOO_LATE(n) (core[n].renounced && (withdrawn & BIT(core[n].held)))
#define VALID(n) (SERVES(n) && core[n].held >= renouncedBelow)
#define FENCED(n) (!VALID(n) || TOO_LATE(n) || core[n].held == highest)
#define SINGLE (FENCED(0) && FENCED(1) && FENCED(2) && VALID(0) + VALID(1) + VALID(2) <= 1)
/* A parked session may end at any time, which withdraws its spare. Its address then goes to another, once no core is awaited.
 * Until a release has been reported, one of the source's replicas may not have applied it. */
#define MAY_SERVE(n) (SERVES(n) || core[n].phase == RELEASED && !core[n].reported && LEASED(n) && n != dead)
#define ADDRESS_SAFE (owner != NOBODY || spare || AWAITS || !MAY_SERVE(0) && !MAY_SERVE(1) && !MAY_SERVE(2))

init {
	atomic {
		core[0].phase = SERVING; core[0].held = 1;
		run home(); run phone(); run serving(0); run serving(1); run serving(2)
	}
	do
	:: !SINGLE -> assert(single_owner)
	:: !ATOMIC -> assert(atomic_handover)
	:: SINGLE && !ADDRESS_SAFE -> assert(address_reuse)
	:: fade(0) :: fade(1) :: fade(2)
	:: atomic {
		!HOME_UP && timeout && !IS_SERVED ->
		if
		:: tuned != fadedAt -> search(fadedAt)
		:: else -> assert(cut_off)
		fi
	}
	:: turnCalm(0) :: turnCalm(1) :: turnCalm(2) :: turnCalm(NOBODY)
	:: atomic {
		/* Nothing more can happen until the phone's patience ends. */
		calm && HOME_UP && timeout && !IS_SERVED ->
		if
		:: tuned == dead -> search((tuned + 1) % N)
		:: tuned != dead && (!searching || tries <= attempt && KEPT(R_NEW_ATTEMPT)) -> search(tuned)
		:: else -> assert(served_again)
		fi
	}
	od
}
