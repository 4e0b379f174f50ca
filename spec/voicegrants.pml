/* A voice grant on its way from Rx to a UE's context. It follows internal/operator/ims/rx.go and internal/edge/grants.go.
 *
 * The policy function grants a call, changes its media and releases it. It sends each order to any edge, any number of times, and
 * each copy may arrive at any later time, or never. It may give an order up unanswered. The UE is handed over meanwhile: its context is
 * copied to the target when the handover is prepared, and the handover may be cancelled. */
#include "check.h"

bit answered_is_kept, released_stays;

#define R_NOT_WHILE_MOVING 1 /* breaks answered_is_kept: neither edge of a handover takes an order */
#define R_ONLY_NEWER       2 /* breaks answered_is_kept: an edge takes no order that is older than the one it has */
#define R_TOMBSTONE        3 /* breaks released_stays: a released call keeps its number in the context */
#define R_RELEASE_UNKNOWN  4 /* breaks released_stays: so does one whose grant has yet to come */

#define RELEASE 3 /* the last order */
#define MOVES 2

byte issued, answered, moves;
bit holder, moving;
byte number[2]; /* of the order in each edge's copy of the context */
#define HAS_FLOW (number[holder] == 1 || number[holder] == 2)

inline judge() {
	promise(answered_is_kept, moving || answered == RELEASE || number[holder] >= answered || issued == RELEASE);
	promise(released_stays, moving || answered != RELEASE || !HAS_FLOW)
}

/* Any order that has been issued may arrive. */
inline take(edge, order) {
	d_step {
		order <= issued && (edge == holder || moving) && (!moving || !KEPT(R_NOT_WHILE_MOVING)) ->
		printf("edge %d takes order %d\n", edge, order);
		when((order > number[edge] || !KEPT(R_ONLY_NEWER)) && (order != RELEASE || number[edge] != 0 || KEPT(R_RELEASE_UNKNOWN)), number[edge] = order);
		when(order == RELEASE && !KEPT(R_TOMBSTONE), number[edge] = 0);
		when(order == issued, answered = order);
		judge()
	}
}

active proctype world() {
	do
	:: d_step { issued < RELEASE -> issued++; printf("order %d is issued\n", issued) }
	:: take(0, 1) :: take(0, 2) :: take(0, RELEASE)
	:: take(1, 1) :: take(1, 2) :: take(1, RELEASE)
	:: d_step { !moving && moves < MOVES -> printf("a handover is prepared\n"); moves++; moving = true; number[1 - holder] = number[holder] }
	:: d_step { moving -> printf("it is cancelled\n"); moving = false }
	:: d_step {
		moving -> printf("it completes\n");
		moving = false; holder = 1 - holder;
		judge()
	   }
	od
}
