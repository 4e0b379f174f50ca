/* Free and emergency packets, while the phone, its replica and the gateway have any revisions of the list of destinations.
 * It follows phone/exempt.go, servingpath/exempt.go and emergency.go, and gateway/written.go.
 *
 * There is one far address. Any packet or record may be lost, and the phone may mark falsely. */
#include "check.h"

bit paid_for, only_listed, recorded;

#define R_ORIGIN_MARKS   1 /* breaks paid_for: the gateway goes by the phone's mark, and not by its own list */
#define R_REPEAT_KEEPS   2 /* breaks paid_for: a repeat keeps the mark that it was first sent with */
#define R_REPLICA_CHECKS 3 /* breaks only_listed: the replica drops a mark that its own list does not bear out */
#define R_UNTIL_SAVED    4 /* breaks recorded: the replica keeps its record of a use until the log has saved it */

#define PACKETS 3

/* Whether each party's revision lists the address. */
bit phoneLists, replicaLists, gatewayLists, everListed;

byte sent;
bit marked[PACKETS], paid[PACKETS], lied[PACKETS], taken[PACKETS];
/* By packet and mark: a copy on its way to the replica, and to the gateway. */
bit onAir[2 * PACKETS], onMesh[2 * PACKETS];

bit used, kept, proposed, saved;

inline send(mark, lie) {
  marked[sent] = mark; paid[sent] = !(mark); lied[sent] = lie; onAir[2 * sent + (mark)] = 1; sent++
}

inline step(p, m) {
  if
  :: p < sent && m == (KEPT(R_REPEAT_KEEPS) -> marked[p] : phoneLists) -> onAir[2 * p + m] = 1
  :: onAir[2 * p + m] -> onAir[2 * p + m] = 0;
     if
     :: m && !replicaLists && KEPT(R_REPLICA_CHECKS)
     :: !m && replicaLists -> onMesh[2 * p + 1] = 1; when(!used, used = 1; kept = 1) /* the replica adds the mark */
     :: else -> onMesh[2 * p + m] = 1; when(m && !used, used = 1; kept = 1)
     fi
  :: onMesh[2 * p + m] && !taken[p] -> onMesh[2 * p + m] = 0; taken[p] = 1;
     if
     :: (KEPT(R_ORIGIN_MARKS) -> m : gatewayLists) -> promise(only_listed, everListed)
     :: else -> promise(paid_for, paid[p] || lied[p])
     fi
  fi
}

active proctype world() {
  do
  :: atomic { phoneLists = !phoneLists; everListed = 1 }
  :: atomic { replicaLists = !replicaLists; everListed = 1 }
  :: atomic { gatewayLists = !gatewayLists; everListed = 1 }
  :: atomic { sent < PACKETS -> send(phoneLists, 0) }
  :: atomic { sent < PACKETS && !phoneLists -> send(1, 1) }
  :: atomic { step(0, 0) }
  :: atomic { step(0, 1) }
  :: atomic { step(1, 0) }
  :: atomic { step(1, 1) }
  :: atomic { step(2, 0) }
  :: atomic { step(2, 1) }
  :: atomic { kept -> proposed = 1; when(!KEPT(R_UNTIL_SAVED), kept = 0) }
  :: atomic { proposed -> proposed = 0; saved = 1; kept = 0 }
  :: atomic { proposed -> proposed = 0; promise(recorded, kept || saved) }
  od
}
