/* A replica's copy of the senders that a phone has answered, once strangers have used up the phone's limit.
 * It follows phone/guests.go and meter/screen.go.
 *
 * Sets of senders are bit masks, and a set is its own digest. Each page names one sender.
 * Pages, questions and the phone's packets are lost, repeated and reordered, until the radio mends. */
#include "check.h"

bit never_partial, guests_heard, strangers_stopped;

#define R_WHOLE  1 /* breaks never_partial: a list is used only once its pages add up to its digest */
#define R_ASK    2 /* breaks guests_heard: a replica that meets a stranger shows the phone its digest */
#define R_RETELL 3 /* breaks strangers_stopped: a phone sends its list again to a replica that passes a stranger unasked */

#define SENDERS 3
#define ALL     7
#define OPEN    8 /* in place of a list: the phone has room for strangers */
#define CHANGES 3

byte answered = 1, changes;
bit spent;
#define said (spent -> answered : OPEN)

short everSaid;   /* a bit for each list whose pages may be on the air */
byte everSent;    /* the senders for which a packet may be */
byte list = OPEN, staged, stagedFor;
byte s, d;        /* a sender and a digest, within one step */

inline page(digest, sender) {
  when(stagedFor != digest, stagedFor = digest; staged = 0);
  staged = staged | (digest & BIT(sender));
  if
  :: digest == OPEN -> list = OPEN
  :: digest != OPEN && (staged == digest || !KEPT(R_WHOLE)) -> list = staged; promise(never_partial, list == digest)
  :: else
  fi
}

inline tell() { d = said; page(d, 0); page(d, 1); page(d, 2) }

/* A sender's packet reaches the replica, over a sound radio. */
inline arrive(sender) {
  if
  :: list != OPEN && !(list & BIT(sender)) -> when(KEPT(R_ASK) && list != said, tell())
  :: else -> when(KEPT(R_RETELL) && spent && !(answered & BIT(sender)), tell())
  fi
}

active proctype world() {
  do
  :: atomic { changes < CHANGES -> changes++; select(s : 0 .. 2); answered = answered ^ BIT(s); everSent = everSent | (answered & BIT(s)); s = 0 }
  :: atomic { spent = !spent }
  :: atomic { everSaid = everSaid | BIT(said) }
  :: atomic { select(d : 0 .. 8); select(s : 0 .. 2); when(everSaid & BIT(d), page(d, s)); s = 0; d = 0 }
  :: atomic { select(s : 0 .. 2); when(list != OPEN, list = list | (everSent & BIT(s))); s = 0 }
  :: atomic {
       select(s : 0 .. 2); arrive(s);
       if
       :: spent && !(answered & BIT(s)) -> promise(strangers_stopped, list != OPEN && !(list & BIT(s)))
       :: else -> promise(guests_heard, list == OPEN || (list & BIT(s)))
       fi;
       break
     }
  od
}
