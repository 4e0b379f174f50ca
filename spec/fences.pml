/* One handover or surrender, seen from the packet path while the profile changes:
 * a source and a target whose replicas lag by any amount, the anchor, a gateway and the phone.
 * It follows internal/dataplane, internal/control/serving and internal/phone.
 *
 * The source serves epoch 1, the target holds the grant of epoch 2, and parking
 * uses epoch 3. The last profile version is a bar. Whatever has been sent on the
 * radio, to the anchor or to the gateway may arrive at any time, again and again, or never.
 * So one anchor replica stands for all: what a slow one passes on is just late. */
#include "check.h"

bit stale_rejected, profile_order, revocation, atomic_handover;

#define R_PHONE_FENCE      1 /* breaks stale_rejected: a phone that holds a ticket never accepts the old epoch */
#define R_SURRENDER_FENCE  2 /* breaks stale_rejected: nor does one that has seen the surrender */
#define R_ANCHOR_FENCE     3 /* breaks stale_rejected: the anchor rejects an epoch below its fence */
#define R_TICKET_FENCE     4 /* breaks stale_rejected: a ticket raises that fence, without waiting for the home */
#define R_PARKING_FENCE    5 /* breaks stale_rejected: and so does parking */
#define R_FENCE_STAYS      6 /* breaks stale_rejected: logged state that is behind the ticket does not lower it */
#define R_PHONE_ORDER      7 /* breaks profile_order: the phone ignores a replica that quotes an older profile */
#define R_ECHO             8 /* breaks revocation: a replica that is behind the phone's profile does not serve it */
#define R_FEED_GRANTEE     9 /* breaks revocation: the home feeds every change to the grantee too */
#define R_ANCHOR_BARS     10 /* breaks revocation: the anchor enforces a bar, whatever the owner knows */
#define R_READY_VERSION   11 /* breaks atomic_handover: the source releases only to a profile no older than its own */
#define R_CHECK_ON_APPLY  12 /* breaks atomic_handover: and checks that again when it applies the release */
#define R_FREEZE          13 /* breaks atomic_handover: it quotes no newer profile afterwards */
#define R_LAST_FENCE      14 /* breaks stale_rejected: each packet carries its epoch to the last receiver, which fences too */
#define R_LOG_TICKET      15 /* breaks stale_rejected: a ticket is logged when the home's route is overdue, and then outlives a restart */
#define R_ASK_SIBLINGS    16 /* breaks stale_rejected: until then, a replica that restarts has it from a sibling that was shown it */

#define BARRED 3
#define SOURCE 1 /* a core goes by its epoch */
#define TARGET 2
#define PARKED 3
#define RECORD(e, v) BIT(((e) - 1) * BARRED + (v) - 1)

/* The home, and how far each feed goes. */
byte version = 1, owner = SOURCE;
byte sourceSent = 1, targetSent = 1;

/* The source's log is profiles up to decidedAt, the decision, and later profiles. */
#define SERVING 0
#define RELEASED 1
#define SURRENDERED 2
byte sourceFed = 1, decision, decidedAt;
byte ready, proposed; /* the target's version, in a READY and in a release that is not yet applied */
#define SOURCE_VERSION (decision && KEPT(R_FREEZE) -> decidedAt : sourceFed)
byte targetFed = 1;

/* One replica of each core, at any place in its log. Its leader speaks too, and does not lag. */
byte sourceAt = 1, targetAt = 1;
bit sourceStopped, shown;

/* The anchor: what it has logged, and its fence in memory. */
byte logged = SOURCE, fence = SOURCE;
byte siblingFence = SOURCE; /* a sibling that does not restart with it */
bit barred;

/* The gateway's fence, which is the highest epoch that it has taken. */
byte taken = SOURCE;

/* The phone. */
byte epoch = SOURCE, floor = SOURCE, seen = 1;

/* The network. */
byte down;            /* RECORDs to the phone */
byte stopNotice;      /* the version on a Release or Surrendered */
byte up;              /* RECORDs from the phone, by the version that they echo */
bit toAnchor[3], toGateway[3]; /* by epoch */

/* What each has had proved to it. */
byte phoneProved = SOURCE, anchorProved = SOURCE;
byte logProved = SOURCE; /* what the anchor must still know after a restart */

inline hear(e, v) {
	d_step {
		(down & RECORD(e, v)) && e >= floor && e <= epoch && (v >= seen || !KEPT(R_PHONE_ORDER)) ->
		printf("the phone accepts epoch %d, version %d\n", e, v);
		promise(stale_rejected, e >= phoneProved);
		promise(profile_order, v >= seen);
		seen = v
	}
}

#define SERVES(e) (e == SOURCE -> !sourceStopped : shown)
#define AT(e) (e == SOURCE -> sourceAt : targetAt)

inline carry(e, v) {
	d_step {
		(up & RECORD(e, v)) && SERVES(e) && AT(e) < BARRED && (v <= AT(e) || !KEPT(R_ECHO)) ->
		printf("the replica of epoch %d carries a packet that echoes version %d\n", e, v);
		promise(revocation, v < BARRED);
		toAnchor[e] = 1
	}
}

inline anchor(e) {
	d_step {
		toAnchor[e] ->
		printf("a packet of epoch %d reaches the anchor\n", e);
		anchorProved = max(anchorProved, e);
		when(KEPT(R_TICKET_FENCE), fence = max(fence, e));
		if
		:: (e == fence || !KEPT(R_ANCHOR_FENCE)) && !(barred && KEPT(R_ANCHOR_BARS)) ->
			promise(stale_rejected, e >= anchorProved);
			promise(revocation, !barred);
			toGateway[e] = 1
		:: else
		fi
	}
}

inline gateway(e) {
	d_step {
		toGateway[e] && (e >= taken || !KEPT(R_LAST_FENCE)) ->
		printf("the gateway takes a packet of epoch %d\n", e);
		promise(stale_rejected, e >= taken);
		taken = e
	}
}

inline routed() { fence = (KEPT(R_FENCE_STAYS) -> max(fence, logged) : logged) }

active proctype home() {
	do
	:: d_step {
		version < BARRED ->
		version++;
		printf("the home commits version %d\n", version);
		when(owner == SOURCE, sourceSent = version);
		when(owner == TARGET || owner == SOURCE && KEPT(R_FEED_GRANTEE), targetSent = version)
	}
	:: d_step { owner == SOURCE && decision == RELEASED -> printf("the home completes the grant\n"); owner = TARGET }
	:: d_step { owner == SOURCE && decision == SURRENDERED -> printf("the home parks the session\n"); owner = PARKED }
	od
}

active proctype source() {
	do
	:: d_step { sourceFed < sourceSent -> sourceFed++; printf("the source logs version %d\n", sourceFed) }
	:: d_step { !decision && ready < targetFed -> ready = targetFed; printf("READY says version %d\n", ready) }
	:: d_step {
		!decision && ready && (ready >= sourceFed || !KEPT(R_READY_VERSION)) ->
		printf("the source proposes the release\n");
		proposed = ready
	}
	:: d_step {
		!decision && proposed && (proposed >= sourceFed || !KEPT(R_READY_VERSION) || !KEPT(R_CHECK_ON_APPLY)) ->
		printf("the source logs the release\n");
		decision = RELEASED; decidedAt = sourceFed; ready = 0; proposed = 0
	}
	:: d_step {
		!decision ->
		printf("the source logs a surrender\n");
		decision = SURRENDERED; decidedAt = sourceFed; ready = 0; proposed = 0
	}
	:: d_step { !sourceStopped && sourceAt < (decision -> decidedAt : sourceFed) -> sourceAt++; printf("its replica applies version %d\n", sourceAt) }
	:: d_step { decision && !sourceStopped && sourceAt == decidedAt -> printf("its replica stops\n"); sourceStopped = 1 }
	:: d_step { !sourceStopped -> printf("its replica sends version %d\n", sourceAt); down = down | RECORD(SOURCE, sourceAt) }
	:: d_step { !decision -> printf("its leader sends version %d\n", sourceFed); down = down | RECORD(SOURCE, sourceFed) }
	:: d_step { decision -> stopNotice = SOURCE_VERSION; printf("its leader tells the phone, under version %d\n", stopNotice) }
	:: carry(SOURCE, 1) :: carry(SOURCE, 2) :: carry(SOURCE, 3)
	od
}

active proctype target() {
	do
	:: d_step { targetFed < targetSent -> targetFed++; printf("the target logs version %d\n", targetFed) }
	:: d_step { targetAt < targetFed -> targetAt++; printf("the target's replica applies version %d\n", targetAt) }
	:: d_step { epoch == TARGET && !shown && seen <= targetAt -> printf("it is shown the ticket\n"); shown = 1; toAnchor[TARGET] = 1 }
	:: d_step { shown -> printf("it sends version %d\n", targetAt); down = down | RECORD(TARGET, targetAt) }
	:: d_step { shown -> printf("the target's leader sends version %d\n", targetFed); down = down | RECORD(TARGET, targetFed) }
	:: carry(TARGET, 1) :: carry(TARGET, 2) :: carry(TARGET, 3)
	od
}

active proctype anchorReplica() {
	do
	:: anchor(SOURCE) :: anchor(TARGET)
	:: d_step {
		logged < owner ->
		printf("the anchor logs the route of epoch %d\n", owner);
		anchorProved = owner; logProved = owner;
		when(owner == TARGET || KEPT(R_PARKING_FENCE), logged = owner);
		routed()
	}
	:: d_step { version == BARRED && !barred -> printf("the anchor logs the bar\n"); barred = 1; routed() }
	:: d_step { printf("the anchor reloads its routes from a snapshot\n"); routed() }
	:: d_step { toAnchor[TARGET] && siblingFence == SOURCE -> printf("its sibling is shown the ticket\n"); siblingFence = TARGET }
	:: d_step {
		fence > logged ->
		printf("the anchor restarts, and forgets a ticket that is not logged\n");
		fence = (KEPT(R_ASK_SIBLINGS) -> max(logged, siblingFence) : logged);
		anchorProved = max(logProved, siblingFence)
	}
	:: d_step {
		fence > logProved ->
		printf("the home's route is overdue, and the anchor logs the ticket\n");
		logProved = fence;
		when(KEPT(R_LOG_TICKET), logged = fence)
	}
	od
}

active proctype lastReceiver() { do :: gateway(SOURCE) :: gateway(TARGET) od }

/* The phone may turn its radio to either core at any time. */
active proctype phone() {
	do
	:: hear(SOURCE, 1) :: hear(SOURCE, 2) :: hear(SOURCE, 3)
	:: hear(TARGET, 1) :: hear(TARGET, 2) :: hear(TARGET, 3)
	:: d_step { epoch >= floor -> printf("the phone sends a packet\n"); up = up | RECORD(epoch, seen) }
	:: d_step {
		stopNotice >= seen && phoneProved == SOURCE ->
		printf("the phone learns that the source has stopped\n");
		seen = stopNotice;
		phoneProved = TARGET;
		if
		:: decision == RELEASED ->
			epoch = TARGET;
			when(KEPT(R_PHONE_FENCE), floor = TARGET);
			/* With every link cut, the target must still be fit to serve this phone. */
			promise(atomic_handover, targetFed >= seen)
		:: else -> when(KEPT(R_SURRENDER_FENCE), floor = TARGET)
		fi
	}
	od
}

/* Once the target has applied all that it was sent, it serves under no older profile. */
active proctype watch() { shown && targetAt == targetSent && targetAt < version -> assert(revocation) }
