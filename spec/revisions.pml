/* A signed revision of the federation file reaches a plane of three nodes, from a ground shard's leader that has it.
 * It follows internal/node/swap.go, as below level 4. Nodes stop and start with their disks, and any that runs may lead while two do. */
#include "check.h"

bit all_learn;

#define R_PULL      1 /* breaks all_learn: a follower takes a later file from its leader */
#define R_PUSH      2 /* breaks all_learn: it hands a later file to its leader */
#define R_TELL      3 /* breaks all_learn: a ground shard's leader swaps with every other shard */
#define R_ASK_AGAIN 4 /* breaks all_learn: it does not believe for good that a shard has the file */

#ifndef FAULTS
#define FAULTS 4
#endif

bit has[3], up[3] = 1;
bit believed; /* the ground's leader takes it that the plane has the file */
bit reached = 1;
byte leader, faults;

#define LED (up[leader] && up[0] + up[1] + up[2] >= 2)

inline node(i) {
	if
	:: d_step { LED && up[i] && has[leader] > has[i] && KEPT(R_PULL) -> printf("%d takes it from its leader\n", i); has[i] = 1 }
	:: d_step { LED && up[i] && has[i] > has[leader] && KEPT(R_PUSH) -> printf("%d hands it to its leader\n", i); has[leader] = 1 }
	:: d_step { up[i] && !up[leader] -> printf("%d is elected\n", i); leader = i }
	fi
}

inline trouble(i) {
	if
	:: d_step { printf("%d stops or starts\n", i); up[i] = !up[i] }
	:: d_step { up[i] && leader != i -> printf("%d is handed the lead\n", i); leader = i }
	fi
}

active proctype swaps() {
	do
	:: node(0) :: node(1) :: node(2)
	:: d_step { LED && reached && !believed && KEPT(R_TELL) -> printf("the ground swaps with %d\n", leader); believed = has[leader]; has[leader] = 1 }
	/* Asking again changes nothing unless the leader lacks the file. */
	:: d_step { believed && !has[leader] && KEPT(R_ASK_AGAIN) -> printf("the ground forgets what it was told\n"); believed = 0 }
	od
}

/* Once the faults stop, all that run have the file, if the ground is in reach or any of them has it. */
init {
	do
	:: atomic { faults < FAULTS -> faults++; if :: trouble(0) :: trouble(1) :: trouble(2) :: printf("the ground is cut off, or back\n"); reached = !reached fi }
	:: break
	od;
	timeout ->
	when(LED && (reached || up[0] && has[0] || up[1] && has[1] || up[2] && has[2]), promise(all_learn, has[0] >= up[0] && has[1] >= up[1] && has[2] >= up[2]))
}
