/* An emergency attach overtakes a prepaid session whose owner is silent, and the UE may then register as usual. It follows
 * internal/control/home/emergency.go. The old owner may be alive, and serving a copy of the SIM, until it applies its Drop or its lease ends. */
#include "check.h"

bit address_reuse, never_overspent, caller_served;

#define R_DISMISS     1 /* breaks address_reuse: the old session's address is awaited */
#define R_NEW_ADDRESS 2 /* breaks address_reuse: the caller gets another */
#define R_NOT_FIXED   3 /* breaks caller_served: even if the awaited one is the subscriber's fixed address */
#define R_UNHEARD     4 /* breaks never_overspent: all that the old session was allowed stays held until its owner has reckoned */

#define BALANCE 2
#define FIRST   1 /* the old session's address */
#define POOLED  2

bit fixed;          /* FIRST is the subscriber's fixed address */
bit oldServes = 1;  /* at the old owner */
bit ended, awaited; /* the old session and its address, at the home */
bit usual;          /* the latest session may spend */
byte address;       /* of the latest session, once the old one has ended */
byte oldSpent, newSpent, held;

active proctype world() {
	if :: fixed = 1 :: skip fi;
	do
	:: d_step { oldServes && oldSpent < BALANCE -> oldSpent++; promise(never_overspent, oldSpent + newSpent <= BALANCE) }
	:: d_step { usual && newSpent + held < BALANCE -> newSpent++; promise(never_overspent, oldSpent + newSpent <= BALANCE) }
	:: d_step { oldServes -> printf("the old owner stops\n"); oldServes = 0 }
	:: d_step { !oldServes && awaited -> awaited = 0 }
	:: d_step { !oldServes && ended -> held = oldSpent }
	:: d_step {
		!ended -> printf("an emergency attach overtakes\n");
		ended = 1;
		awaited = KEPT(R_DISMISS);
		held = (KEPT(R_UNHEARD) -> BALANCE : oldSpent);
		address = (awaited && KEPT(R_NEW_ADDRESS) -> POOLED : FIRST);
		when(fixed && awaited && !KEPT(R_NOT_FIXED), address = 0);
		promise(caller_served, address != 0);
		promise(address_reuse, !(oldServes && address == FIRST))
	}
	:: d_step {
		ended && !usual && !(fixed && awaited) -> printf("the UE registers as usual\n");
		usual = 1;
		when(fixed, address = FIRST);
		promise(address_reuse, !(oldServes && address == FIRST))
	}
	od
}
