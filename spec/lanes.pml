/* One turn of an edge over the memories of its lanes: internal/edge/records/lanes.go.
 *
 * takeover.pml takes a turn to be whole or absent. Here it is written to several memories, word by word, and the process may be killed
 * between any two. The first memory has the front's records, and so the NGAP messages that wait. A turn moves one of those to a lane,
 * which seals an answer. A lane that has no message writes nothing. */
#include "check.h"

bit acts_once;

#define R_ONE_WORD  1 /* breaks acts_once: a lane's changes count only once the first memory has committed their turn */
#define R_PREPARED  2 /* breaks acts_once: and that waits for every lane */
#define R_UNDO      3 /* breaks acts_once: a successor strikes out a turn that was not committed, since it will use that number again */

#ifndef TURNS
#define TURNS 4
#endif
#ifndef KILLS
#define KILLS 2
#endif
#define LANES 2

/* A lane's memory has two marks. Each says how many messages it had acted on by the end of some turn. */
typedef Marks { byte turn[2], acted[2] }
Marks lane[LANES];

/* The first memory's commit is one store. */
byte committed, given[LANES];

byte kills, l, spare, to;

#define COUNTS(n, i) (lane[n].turn[i] <= committed || !KEPT(R_ONE_WORD))
#define LATEST(n) (COUNTS(n, 1) && (!COUNTS(n, 0) || lane[n].turn[1] > lane[n].turn[0]) -> 1 : 0)

inline mayDie() { if :: kills < KILLS -> kills++; goto successor :: true fi }

init {
successor:
	skip;
	for (l : 0 .. LANES - 1) {
		promise(acts_once, lane[l].acted[LATEST(l)] == given[l]);
		spare = 1 - LATEST(l);
		when(KEPT(R_UNDO), lane[l].turn[spare] = 0);
		mayDie()
	}
	do
	:: committed < TURNS ->
		if :: to = 0 :: to = 1 fi;
		spare = 1 - LATEST(to);
		when(!KEPT(R_PREPARED), d_step { committed++; given[to]++ }; mayDie(); d_step { committed--; given[to]-- });
		lane[to].acted[spare] = given[to] + 1;
		mayDie();
		lane[to].turn[spare] = committed + 1;
		mayDie();
		d_step { committed++; given[to]++ };
		mayDie()
	od
}
