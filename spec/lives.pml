/* A node, and two processes that shake hands with it in one name. It follows internal/network/mesh/handshake.go.
 * Each end starts its streams afresh when the other's life has changed. Any process may restart. A handshake is one step. */
#include "check.h"

bit streams_agree;

#define R_RETURN   1 /* breaks streams_agree: a node that meets a former life of its peer does not take the keys */
#define R_NEW_LIFE 2 /* breaks streams_agree: it draws a new life of its own for the next handshake */

#define NODE 2
#define STEPS 8

/* The two processes, and the node. Lives and handshakes are numbered by the step that made them. */
byte life[3], knows[3], began[3];
int former;
byte step = 3, i;

inline draw(n) { life[n] = step; knows[n] = 0; began[n] = 0 }

inline establish(n, other) { when(knows[n] != life[other], began[n] = step); knows[n] = life[other] }

active proctype link() {
	life[0] = 1; life[1] = 2; life[NODE] = 3;
	do
	:: atomic {
		step < 3 + STEPS -> step++;
		if
		:: select (i : 0 .. NODE); printf("process %d restarts\n", i); draw(i); when(i == NODE, former = 0)
		:: select (i : 0 .. 1); printf("process %d shakes hands\n", i);
			when(knows[NODE] && knows[NODE] != life[i], former = former | BIT(knows[NODE]));
			establish(i, NODE);
			if
			:: former & BIT(life[i]) && KEPT(R_RETURN) -> former = 0; knows[NODE] = 0; when(KEPT(R_NEW_LIFE), draw(NODE))
			:: else -> establish(NODE, i); promise(streams_agree, began[i] == began[NODE])
			fi
		fi;
		i = 0
	}
	od
}
