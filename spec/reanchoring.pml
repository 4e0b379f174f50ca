/* One address moves from an old anchor to a new one, while its session is handed over, barred, ended and begun anew.
 * It follows internal/model/federation/reanchoring.go, internal/control/home/reanchor.go,
 * internal/dataplane/servingpath/reanchor.go and internal/operator/reshape/reanchor.go.
 *
 * Each step reaches the home, the serving core and a gateway in its own time. layout.pml shows that "in force" means what it does here.
 * Each anchor is one replica, fed in order. A frame arrives at once. A claim may come before its route, or be lost,
 * but one is taken to arrive between the copy and the switch: the code repeats it, and cannot be sure. */
#include "check.h"

bit frames_pass, route_is_there, bar_holds, fence_holds, address_once, nothing_left, count_awaited;

#define R_COPY          1 /* breaks route_is_there: the home copies each route to the anchor that joins */
#define R_AWAIT_COPY    2 /* breaks route_is_there: and the switch waits until that has applied them */
#define R_OPEN_AT_BOTH  3 /* breaks route_is_there: a session that begins meanwhile is opened at both */
#define R_COPY_BAR      4 /* breaks bar_holds: the copy has the bar */
#define R_BAR_AT_BOTH   5 /* breaks bar_holds: a later bar goes to both */
#define R_CLAIM_AGAIN   6 /* breaks fence_holds: the serving core claims its sessions at the new anchor, after the copy */
#define R_CLAIM_AT_BOTH 7 /* breaks fence_holds: and shows each later ticket to both */
#define R_OPEN_ONCE     8 /* breaks fence_holds: an anchor ignores the opening of a session that it has */
#define R_TAKE_BOTH     9 /* breaks frames_pass: cores and gateways take frames from both anchors */
#define R_JOIN_IN_FORCE 10 /* breaks frames_pass: the switch waits until they all do */
#define R_SWITCH_IN_FORCE 11 /* breaks frames_pass: and the parting until they all send to the new one */
#define R_FREE_BY_BOTH  12 /* breaks address_once: an address is free once both anchors have dropped it */
#define R_CLOSE         13 /* breaks nothing_left: the home closes each route at the anchor that parts */
#define R_NO_LATE_OPEN  14 /* breaks nothing_left: and opens no more there */
#define R_RECKON        15 /* breaks count_awaited: and has its answer, behind the counts that it kept, before it stops asking it */

#define BEFORE   0
#define JOINING  1
#define SWITCHED 2
#define PARTING  3
#define AFTER    4
#define CALLED_OFF 5 /* PARTING with no swap, which may follow JOINING */
#define UNDONE   6
#define OLD 0
#define NEW 1
#ifndef EVENTS
#define EVENTS 4
#endif

mtype = { OPEN, ROUTE, BAR, CLOSE, RECKON };
chan feed[2] = [2 * EVENTS + 3] of { mtype, byte, byte };

byte published, atHome, atCore, atGateway, events;
byte id = 1, lastId = 1, known = 1; /* the home's session, or 0, and the epoch that it knows */
byte epoch = 1;                     /* that the core serves */
bit barred, walked, answered, claimed;
bit keptCount = 1;                  /* the old anchor has a gateway's count that the home lacks */
byte closing;                       /* a bit for each anchor that the address waits for */
byte routeId[2], fence[2];
bit routeBarred[2];
byte kind, about, value;

#define USED(step)      (step >= SWITCHED && step <= AFTER -> NEW : OLD)
#define BOTH(step)      (step == JOINING || step == SWITCHED)
#define TAKES(step, a)  (USED(step) == a || BOTH(step) && KEPT(R_TAKE_BOTH))
#define IN_USE(a)       (USED(atCore) == a || USED(atGateway) == a)
#define IN_FORCE        (atCore == published && atGateway == published)
#define FIRST           USED(atHome)
#define SECOND          (1 - USED(atHome))
#define HAS_SECOND      (atHome != BEFORE && atHome != AFTER && atHome != UNDONE)
#define PARTS(step)     (step == PARTING || step == CALLED_OFF)
#define ROUTED          (atHome == published && answered)
/* An anchor in use has all that the home has said, but for what is still in its feed. */
#define CAUGHT_UP(a)    (IN_USE(a) && id != 0 && len(feed[a]) == 0)

inline feed_anchors(k, v, both) {
	feed[FIRST]!k, id, v;
	when(HAS_SECOND && (both), feed[SECOND]!k(id, v))
}

inline follow(step) {
	if
	:: published < CALLED_OFF || step != JOINING -> step++
	:: published >= CALLED_OFF && step <= JOINING -> step = CALLED_OFF
	fi
}

inline claim(a) {
	when(routeId[a] == id, fence[a] = max(fence[a], epoch))
}

inline apply(a) {
	feed[a]?kind, about, value;
	printf("anchor %d applies %e\n", a, kind);
	if
	:: kind == OPEN && (routeId[a] != about || !KEPT(R_OPEN_ONCE)) ->
		promise(fence_holds, routeId[a] != about || fence[a] == 0);
		routeId[a] = about; routeBarred[a] = value; fence[a] = 0
	:: kind == ROUTE && routeId[a] == about -> fence[a] = max(fence[a], value)
	:: kind == BAR && routeId[a] == about -> routeBarred[a] = 1
	:: kind == CLOSE -> when(routeId[a] == about, routeId[a] = 0); when(about == lastId && id == 0, closing = closing & ~BIT(a))
	:: kind == RECKON -> answered = (value == atHome); when(a == OLD, keptCount = 0)
	:: else
	fi;
	kind = 0; about = 0; value = 0
}

inline walk() {
	printf("the home walks its sessions\n");
	walked = 1;
	if
	:: id != 0 && atHome == JOINING && KEPT(R_COPY) -> feed[NEW]!OPEN, id, barred && KEPT(R_COPY_BAR); feed[NEW]!ROUTE, id, known
	:: id != 0 && PARTS(atHome) && KEPT(R_CLOSE) -> feed[SECOND]!CLOSE, id, 0
	:: else
	fi;
	feed[SECOND]!RECKON, 0, atHome /* a request has a number, so no earlier answer counts for it */
}

inline event() {
	if
	:: id != 0 -> printf("a handover\n"); epoch++; claim(USED(atCore)); when(BOTH(atCore) && KEPT(R_CLAIM_AT_BOTH), claim(1 - USED(atCore)))
	:: id != 0 && !barred -> printf("a bar\n"); barred = 1; feed_anchors(BAR, 1, KEPT(R_BAR_AT_BOTH))
	:: id != 0 ->
		printf("the session ends\n");
		feed_anchors(CLOSE, 0, 1);
		closing = (HAS_SECOND && KEPT(R_FREE_BY_BOTH) -> 3 : BIT(FIRST)); id = 0
	:: id == 0 && closing == 0 ->
		printf("another session gets the address\n");
		promise(address_once, (!IN_USE(OLD) || routeId[OLD] == 0) && (!IN_USE(NEW) || routeId[NEW] == 0));
		lastId++; id = lastId; epoch = 1; known = 1; barred = 0;
		feed_anchors(OPEN, 0, (PARTS(atHome) -> !KEPT(R_NO_LATE_OPEN) : KEPT(R_OPEN_AT_BOTH)));
		feed_anchors(ROUTE, 1, 1)
	:: else
	fi
}

inline check(a) {
	promise(route_is_there, !CAUGHT_UP(a) || routeId[a] == id);
	promise(bar_holds, !CAUGHT_UP(a) || routeBarred[a] == barred)
}

init {
	routeId[OLD] = 1; fence[OLD] = 1;
	do
	:: atomic {
		if
		:: published == BEFORE -> printf("JOINING is published\n"); published++
		:: published == JOINING && (ROUTED && (claimed || !KEPT(R_CLAIM_AGAIN)) || !KEPT(R_AWAIT_COPY) && !walked) && (IN_FORCE || !KEPT(R_JOIN_IN_FORCE)) ->
			printf("SWITCHED is published\n"); published++
		:: published == SWITCHED && atHome == published && (IN_FORCE || !KEPT(R_SWITCH_IN_FORCE)) -> printf("PARTING is published\n"); published++
		:: published == PARTING && (ROUTED || !KEPT(R_RECKON)) -> printf("the move is over\n"); published++
		:: published == JOINING -> printf("the move is called off\n"); published = CALLED_OFF
		:: published == CALLED_OFF && ROUTED -> printf("the move is undone\n"); published++
		:: atCore < published -> printf("the core gets a revision\n"); follow(atCore)
		:: atGateway < published -> printf("the gateway gets a revision\n"); follow(atGateway)
		:: atHome < published -> printf("the home logs a version\n"); follow(atHome); walked = 0; answered = 0
		:: (atHome == JOINING || PARTS(atHome)) && !walked -> walk()
		:: len(feed[OLD]) > 0 -> apply(OLD)
		:: len(feed[NEW]) > 0 -> apply(NEW)
		:: BOTH(atCore) && KEPT(R_CLAIM_AGAIN) -> printf("a lap of claims\n"); claim(NEW); claimed = claimed || answered
		:: id != 0 && known < epoch -> printf("the home hears of the handover\n"); known = epoch; feed_anchors(ROUTE, known, 1)
		:: events < EVENTS -> events++; event()
		:: true
		fi;
		promise(frames_pass, TAKES(atGateway, USED(atCore)) && TAKES(atCore, USED(atGateway)) && (published != PARTING && published != AFTER || !IN_USE(OLD)));
		promise(count_awaited, published != AFTER || !keptCount);
		promise(route_is_there, id != 1 || !IN_USE(NEW) || routeId[NEW] == 1);
		check(OLD); check(NEW);
		promise(fence_holds, id != 1 || !IN_USE(NEW) || fence[NEW] == epoch);
		promise(nothing_left, (published != AFTER || routeId[OLD] == 0) && (published != UNDONE || routeId[NEW] == 0))
	}
	od
}
