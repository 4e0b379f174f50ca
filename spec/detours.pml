/* An emergency call whose anchor is away, or has lost the gateway. It follows leg/detour.go, anchorpath/detour.go and gateway/detour.go.
 *
 * There is one address. Its sessions and their epochs are numbered together, in order. The caller's core is honest. Another plane
 * may once have owned the address, holds the grant of the next epoch, and owns a later session on another address. It sends anything to
 * any ground shard. A packet's whole way is one step, and links fail and mend between steps. */
#include "check.h"

bit only_owners, call_kept, answered, no_loop, former_ousted;

#define R_TICKET       1 /* breaks only_owners: a ground shard routes an address that it does not anchor only by a ticket */
#define R_ADDRESS      2 /* breaks only_owners: a ticket is for one address */
#define R_ONLY_GROUND  3 /* breaks only_owners: only a ground shard is believed without one */
#define R_LATER_ROUTE  4 /* breaks answered: that route never goes back to an earlier epoch */
#define R_LATER_WAY    5 /* breaks answered: nor does the gateway's way to the caller */
#define R_NEW_WINDOW   6 /* breaks call_kept: a detour's epoch raises the gateway's fence, which undoes a former owner's leap */
#define R_PASS_ON      7 /* breaks call_kept: a ground shard that has lost the gateway passes the packet to another */
#define R_ASCEND       8 /* breaks no_loop: after the anchor, only to a later one */
#define R_PASS_BACK    9 /* breaks answered: that one passes the answers to the anchor, or back the way that the call came */
#define R_ROLL_CALL   10 /* breaks former_ousted: a shard that carries a detour asks every core for the address, and its holder answers */

#define GROUNDS 3
#define ANCHOR  1
#define NONE    GROUNDS
#define CALLER  4 /* the core that serves the caller */
#define ROGUE   5

#define FORMER    1
#define ELSEWHERE 4 /* the rogue's session on another address */

byte epoch = 2; /* the caller's */
bit away;       /* no other core hears the anchor */
bit reaches[GROUNDS] = 1; /* the gateway */

/* Each other ground shard's route: the epoch, and the core or ground shard that it came from. */
byte routed[GROUNDS], back[GROUNDS];
/* The gateway's. leapt says that the flow's window is far ahead of the caller's numbers. */
byte fence, wayEpoch, way = ANCHOR;
bit leapt;
/* The caller has been heard since the links last changed. */
bit spoken;
/* A roll call has been held since then. */
bit asked;

byte at, from, next, hops;
bit passed;

#define SOME_WAY (reaches[0] || reaches[2] || reaches[ANCHOR] && !away)

inline route(e) {
  if
  :: e >= routed[at] || !KEPT(R_LATER_ROUTE) -> routed[at] = e; back[at] = from
  :: else -> passed = 0
  fi
}

/* up takes a packet that the ground shard at has accepted, and leaves passed set if the gateway delivers it. */
inline up(e, leaps) {
  passed = 1; hops = 0;
  when(away, route(e));
  do
  :: passed && !reaches[at] ->
     next = (at == ANCHOR -> 0 : (at == 0 -> 2 : (KEPT(R_ASCEND) -> NONE : 0)));
     if
     :: next == NONE || !KEPT(R_PASS_ON) -> passed = 0
     :: else -> from = at; at = next; hops++; promise(no_loop, hops < GROUNDS); when(away, route(e))
     fi
  :: else -> break
  od;
  when(e < wayEpoch && KEPT(R_LATER_WAY), passed = 0);
  when(passed, wayEpoch = e; way = at);
  when(passed && e > fence && (at == ANCHOR || KEPT(R_NEW_WINDOW)), fence = e; leapt = 0);
  when(e < fence || leapt, passed = 0);
  when(passed && leaps, leapt = 1)
}

inline tidy() { at = 0; from = 0; next = 0; hops = 0; passed = 0 }

#define BELIEVED(e) (e == FORMER || e == ELSEWHERE && !KEPT(R_ADDRESS) || !KEPT(R_TICKET) || !KEPT(R_ONLY_GROUND))

inline forge(e) {
  away && BELIEVED(e) -> printf("the rogue sends under %d\n", e);
  if :: at = 0 :: at = 2 fi;
  from = ROGUE;
  up(e, 1);
  promise(only_owners, !passed || e == FORMER);
  promise(former_ousted, !passed || !asked);
  tidy()
}

active proctype world() {
  do
  :: atomic { away = !away; spoken = 0; asked = 0 }
  :: atomic { reaches[0] = !reaches[0]; spoken = 0; asked = 0 }
  :: atomic { reaches[1] = !reaches[1]; spoken = 0; asked = 0 }
  :: atomic { reaches[2] = !reaches[2]; spoken = 0; asked = 0 }
  :: atomic { epoch == 2 -> printf("the caller is handed over\n"); epoch = 3; spoken = 0; asked = 0 }
  :: atomic { routed[0] = 0; back[0] = 0; spoken = 0; asked = 0 } /* a ground replica restarts */
  :: atomic { fence = 0; wayEpoch = 0; way = ANCHOR; leapt = 0; spoken = 0; asked = 0 } /* the gateway does */
  :: atomic { forge(FORMER) }
  :: atomic { forge(3) }
  :: atomic { forge(ELSEWHERE) }
  :: atomic {
       printf("the caller speaks\n");
       at = (away -> 0 : ANCHOR); from = CALLER;
       up(epoch, 0);
       promise(call_kept, passed || !SOME_WAY);
       spoken = passed;
       tidy()
     }
  :: atomic {
       away && (back[0] == ROGUE || back[2] == ROGUE) -> printf("a roll call\n");
       at = 0; from = CALLER;
       if :: KEPT(R_ROLL_CALL) -> up(epoch, 0) :: else fi;
       asked = 1;
       tidy()
     }
  :: atomic {
       spoken -> printf("the centre answers\n");
       at = way;
       do
       :: at == ANCHOR -> at = CALLER
       :: at == 0 || at == 2 ->
          at = (away -> back[at] : ANCHOR);
          when(at < GROUNDS && !KEPT(R_PASS_BACK), at = NONE);
          hops++; promise(no_loop, hops < GROUNDS)
       :: else -> break
       od;
       promise(answered, at == CALLER);
       tidy()
     }
  od
}
