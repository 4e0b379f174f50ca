/* The bill for a packet that a gNB hands back in a handover. It follows internal/edge/forwarding.go and internal/phone/handedback.go.
 *
 * The source has counted one packet, and sent a request behind it. The UE has left, so the gNB hands the packet back, and then answers.
 * The source may lose what it has yet to act on, the message may be lost, the target may pass it back to a third edge, and the turn in
 * which that is sent may be saved and never leave. */
#include "check.h"

bit only_delivered, all_billed, once;

#define R_WRITE_OFF 1 /* breaks only_delivered: the source takes an unproven packet off the bill */
#define R_COUNT_AGAIN 2 /* breaks all_billed: the edge that sends it counts it */
#define R_LABEL 3 /* breaks only_delivered: and its successor takes that back if the turn has not left */
#define R_MISSED 4 /* breaks only_delivered: a successor that may have missed the packet writes off what is unproven */
#define R_NO_COPY 5 /* breaks once: an edge that passes it on keeps no copy */

byte count = 1, delivered, travelling, queued;
bit unproven = 1, onN3 = 1, passedOn;

active proctype handback() {
	do
	:: atomic {
		if
		:: onN3 -> onN3 = 0; when(KEPT(R_WRITE_OFF), count--); unproven = 0; travelling++; printf("the source passes it on\n")
		:: onN3 -> onN3 = 0; when(KEPT(R_MISSED), count--; unproven = 0); printf("a takeover of the source loses it\n")
		:: !onN3 && unproven -> unproven = 0; printf("an answer proves the rest\n")
		:: travelling -> travelling--; printf("it is lost or dropped on its way\n")
		:: travelling && !passedOn -> passedOn = 1; when(!KEPT(R_NO_COPY), travelling++); printf("the UE goes on to a third edge\n")
		:: travelling -> travelling--; queued++; when(KEPT(R_COUNT_AGAIN), count++); printf("an edge queues it for the UE's gNB\n")
		:: queued -> queued--; delivered++; printf("that turn leaves\n")
		:: queued -> queued--; when(KEPT(R_LABEL) && KEPT(R_COUNT_AGAIN), count--); printf("a takeover loses that turn\n")
		fi;
		promise(once, delivered <= 1);
		promise(only_delivered, unproven || queued || count <= delivered);
		promise(all_billed, count >= delivered)
	}
	od
}
