/* A gateway node's uplink counts, mirrored to a sibling at its site. It follows gateway/mirror.go and gateway/sibling.go.
 *
 * Two sessions send packets, each one unit of the bill and one tick of the window. A batch or its confirmation may be lost
 * or late. The sibling may restart, die, or take the node for dead at any time. The node may die with its machine.
 * The anchors' Acks are left out, so the bound rests on the mirror alone. */
#include "check.h"

bit only_delivered, little_unbilled, reckoned_whole, goes_on;

#define R_HOLD    1 /* breaks little_unbilled: the node sends nothing out while a window is unconfirmed */
#define R_NUMBER  2 /* breaks little_unbilled: a confirmation counts only for the batch that it names */
#define R_WHOLE   3 /* breaks little_unbilled: after a batch that may be lost, the next has every unlogged count */
#define R_RESTART 4 /* breaks little_unbilled: and so it has after word from a new process of the sibling */
#define R_LOGGED  5 /* breaks little_unbilled: the sibling drops a count only once the node has said that it is logged */
#define R_MAXIMUM 6 /* breaks only_delivered: a count from the sibling merges with the node's own by maximum */
#define R_RECKON  7 /* breaks reckoned_whole: the sibling answers a home only once the counts that it holds are logged */
#define R_ALONE   8 /* breaks goes_on: the node goes on without a sibling that is silent */

#define PACKETS 4
#define WINDOW  2
#define BATCHES 4
#define both(action) i = 0; action; i = 1; action; i = 0

/* The node. Unconfirmed packets are in the batch that is out, or wait for the next. */
byte took[2], logged[2], number, inBatch, waiting, knownLife;
bit dirty[2], out, whole = 1, sentWhole, dead, alone;

/* The latest batch on its way, and the latest confirmation */
byte sent[2], sentLogged[2], sentNumber, confirmedNumber, confirmedBy;

/* The sibling. It is exposed from its restart until the node has had a whole batch confirmed by the new process, or been fooled. */
byte kept[2], life = 1;
bit gone, exposed;

byte billed[2], i;

#define TOOK     (took[0] + took[1])
#define UNBILLED (TOOK - max(billed[0], kept[0]) - max(billed[1], kept[1]))
#define OPEN     (inBatch + waiting < WINDOW || alone || !KEPT(R_HOLD))

inline session(s) {
	if
	:: d_step { !dead && TOOK < PACKETS && OPEN -> printf("a packet of session %d goes out\n", s); took[s]++; dirty[s] = 1; waiting++ }
	:: d_step { !dead && billed[s] < took[s] -> printf("the home logs the node's count of %d\n", s); billed[s] = took[s] }
	:: d_step { !dead && logged[s] < billed[s] -> printf("the node hears of that\n"); logged[s] = billed[s] }
	:: d_step {
		kept[s] -> printf("the sibling hands in its count of %d\n", s);
		billed[s] = (KEPT(R_MAXIMUM) -> max(billed[s], kept[s]) : billed[s] + kept[s]); kept[s] = 0;
		promise(only_delivered, billed[s] <= took[s])
	}
	fi
}

inline step() {
	if
	:: session(0)
	:: session(1)
	:: d_step {
		!dead && !out && number < BATCHES -> number++; printf("the node sends batch %d\n", number);
		both(sent[i] = (dirty[i] || whole && logged[i] < took[i] -> took[i] : 0); sentLogged[i] = logged[i]; dirty[i] = 0);
		sentNumber = number; sentWhole = whole; whole = 0; out = 1; inBatch = inBatch + waiting; waiting = 0
	}
	:: d_step { !dead && out -> printf("the node gives up waiting\n"); out = 0; whole = KEPT(R_WHOLE) }
	:: d_step {
		sentNumber && !gone -> printf("the sibling takes batch %d\n", sentNumber);
		both(when(kept[i] <= sentLogged[i] || !KEPT(R_LOGGED), kept[i] = 0); kept[i] = max(kept[i], sent[i]));
		confirmedNumber = sentNumber; confirmedBy = life; sentNumber = 0
	}
	:: d_step {
		!dead && out && confirmedNumber && (confirmedNumber == number || !KEPT(R_NUMBER)) -> printf("the node has a confirmation\n");
		out = 0;
		if
		:: confirmedBy != knownLife && !sentWhole && KEPT(R_RESTART) -> whole = 1
		:: else -> inBatch = 0; knownLife = confirmedBy; when(confirmedBy == life, exposed = 0)
		fi
	}
	:: d_step { life == 1 && !gone -> printf("the sibling restarts\n"); life++; both(kept[i] = 0); exposed = 1 }
	:: d_step { !gone -> printf("the sibling dies\n"); gone = 1; both(kept[i] = 0) }
	:: d_step { gone && !alone && KEPT(R_ALONE) -> printf("the node finds it silent\n"); alone = 1 }
	:: d_step {
		!dead && !gone && !exposed -> printf("the node dies with its machine\n"); dead = 1;
		promise(little_unbilled, UNBILLED <= WINDOW)
	}
	:: d_step {
		dead && !gone && !exposed && (!kept[0] && !kept[1] || !KEPT(R_RECKON)) -> printf("the sibling answers the home, which gives credit back\n");
		promise(reckoned_whole, TOOK - billed[0] - billed[1] <= WINDOW)
	}
	fi
}

init {
	do
	:: atomic { step() }
	:: timeout -> promise(goes_on, dead || TOOK == PACKETS); break
	od
}
