/* A UE's request for a session crosses Handover Command. It follows internal/edge/nas.go and internal/edge/notes.go.
 * A request is its NAS count. The UE may repeat it at the target, under the next count. */
#include "check.h"

bit once_in_order, by_its_edge, never_ignored;

#define R_PASS  1 /* breaks never_ignored: the source passes the request on, still sealed */
#define R_HOLD  2 /* breaks by_its_edge: the target holds it until the UE has arrived */
#define R_COUNT 3 /* breaks once_in_order: the target checks its count like any other's */

bit noted, held, arrived, cancelled;
byte taken;

inline take(count) {
	if
	:: count > taken || !KEPT(R_COUNT) -> promise(once_in_order, count > taken); promise(by_its_edge, arrived); taken = count
	:: else
	fi
}

init {
	noted = KEPT(R_PASS);
	do
	:: atomic {
		if
		:: noted -> printf("the note comes, and may come again\n"); if :: noted = 0 :: skip fi; if :: arrived || !KEPT(R_HOLD) -> take(1) :: else -> held = 1 fi
		:: !arrived && !cancelled -> printf("the UE arrives\n"); arrived = 1; when(held, take(1)); held = 0
		:: !arrived -> printf("the handover is cancelled\n"); cancelled = 1
		:: arrived && taken < 2 -> printf("the UE asks again\n"); take(2)
		fi;
		promise(never_ignored, !arrived || noted || taken)
	}
	od
}
