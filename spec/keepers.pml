/* What a captured edge can do to a UE that it has never served. It follows internal/edge/keepers.go, inquiry.go, copies.go and
 * dismissal.go, and internal/control/home/vector.go.
 *
 * The UE is HOLDER's, and turns up under ASKER. THIEF is a keeper of it, and is asked about it. It remembers all that it is sent, asks
 * the home for anything, and says anything to any edge. The holder may be lost at any time. Keys are known or not, and are never guessed. */
#include "check.h"

bit keys_hidden, not_taken, not_spoiled;

#define R_SEALED_KEYS  1 /* breaks keys_hidden: a keeper's copy has the NAS keys sealed for the home */
#define R_ONLY_ANSWERS 2 /* breaks keys_hidden: the home gives out no key for a first message, which every edge that is asked has seen */
#define R_MARK         3 /* breaks not_taken: an edge relays only a challenge that the home has marked for it */
#define R_NO_LOCKS     4 /* breaks not_taken: the answer to a marked challenge unlocks nothing */
#define R_OWN_NUMBER   5 /* breaks not_spoiled: the number by which a rescuer tells the holder is inside the seal */
#define R_OWN_SLOT     6 /* breaks not_spoiled: a copy displaces only one from the same sender */
#define R_PROTECTED    7 /* breaks not_spoiled: another edge dismisses a stranger only by a message under its NAS key */

#define HOLDER 1
#define ASKER  2
#define THIEF  3
#define VECTORS 3

typedef Vector {
	byte owner;    /* the edge that the home gave it to */
	byte markedAt; /* the edge that may relay it for that owner, or zero */
	bit locks;     /* its answer unlocks the copy */
	bit seen;      /* the thief has its challenge */
	bit answered;  /* and its answer */
}

Vector vector[VECTORS];
byte vectors;

bit heard;         /* the UE has spoken under the asker, which has shown that message to the others */
bit lost;          /* the holder is */
bit trueCopy = 1;  /* an honest keeper has the holder's copy */
bit hasKeys, hasNumber; /* what the thief knows */
bit served;        /* by the asker */

inline issue(owner_, at) {
	vector[vectors].owner = owner_; vector[vectors].markedAt = at; vector[vectors].locks = (at == 0 || !KEPT(R_NO_LOCKS));
	vector[vectors].seen = (owner_ == THIEF || at == THIEF);
	vectors++
}

#define RELAYS(v, from) (vector[v].markedAt == ASKER && vector[v].owner == from || !KEPT(R_MARK))

proctype challenge(byte v) {
	do
	/* The asker puts a challenge of its own, or relays the holder's. */
	:: d_step { vector[v].owner == ASKER && trueCopy -> served = 1 }
	:: d_step { vector[v].owner == HOLDER && vector[v].markedAt == ASKER && !lost -> served = 1; vector[v].answered = 1 /* it may go to every challenger */ }

	/* The thief offers the asker any challenge that it has seen, and uses any answer. */
	:: d_step { heard && !served && vector[v].seen && RELAYS(v, THIEF) -> vector[v].answered = 1 }
	:: d_step { vector[v].answered && vector[v].owner == HOLDER && !lost -> promise(not_taken, vector[v].markedAt != THIEF) }
	:: d_step { vector[v].answered && vector[v].owner == THIEF -> promise(not_taken, !vector[v].locks) }
	od
}

init {
	atomic { run challenge(0); run challenge(1); run challenge(2) }
	do
	:: heard = 1
	:: lost = 1
	:: d_step { !lost -> hasKeys = hasKeys || !KEPT(R_SEALED_KEYS); hasNumber = !KEPT(R_OWN_NUMBER) } /* the thief is sent a copy */
	:: d_step { true -> promise(keys_hidden, !hasKeys) }

	/* The holder challenges the UE wherever its message is shown from. The asker rescues it, or has it register afresh. */
	:: d_step { heard && !lost && vectors < VECTORS -> issue(HOLDER, ASKER) }
	:: d_step { heard && !lost && vectors < VECTORS -> issue(HOLDER, THIEF) }
	:: d_step { heard && lost && trueCopy && vectors < VECTORS -> issue(ASKER, 0) }
	:: d_step { heard && lost && !served -> promise(not_spoiled, trueCopy) }

	/* The thief shows the home its copy and the message. It may also have a claim from before level 7. */
	:: d_step { heard && vectors < VECTORS -> issue(THIEF, 0); hasKeys = hasKeys || !KEPT(R_ONLY_ANSWERS) }
	:: d_step { vectors < VECTORS -> issue(THIEF, ASKER) }

	/* It says that it has rescued the UE, sends the honest keeper a copy of a later epoch, or says that the UE is barred. */
	:: d_step { !lost -> promise(not_spoiled, !hasNumber) }
	:: d_step { !KEPT(R_OWN_SLOT) -> trueCopy = 0 }
	:: d_step { heard && !served && !hasKeys -> promise(not_spoiled, KEPT(R_PROTECTED)) }
	od
}
