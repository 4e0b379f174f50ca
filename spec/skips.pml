/* A home of three replicas loses any of its disks, at any time, and the operator accepts each loss that it waits for.
 * It follows internal/replica/recovery.go and internal/control/home/loss.go. recovery.pml has Raft itself.
 *
 * A log is known by its last entry, which is on two disks at once. A term is known by the losses that it shows.
 * The home gives out one number in a tick. */
#include "check.h"

bit issued_once, no_needless_wait;

#define R_WAIT      1 /* breaks issued_once: a shard whose disks are mostly empty goes on only in a term that shows a loss */
#define R_ADOPT     2 /* breaks issued_once: an empty replica adopts the highest term, so the one that accepted need not lead */
#define R_SKIP_TIME 3 /* breaks issued_once: the skip grows with the time since the last entry that is left */
#define R_REFILLING 4 /* breaks issued_once: a disk counts as empty until its copy is whole */
#define R_HAS_RUN   5 /* breaks issued_once: such a disk shows that the shard has run, though no log does */
#define R_REFILLED  6 /* breaks no_needless_wait: it counts no longer once it has recovered */

#ifndef WIPES
#define WIPES 4
#endif
#ifndef TICKS
#define TICKS 3
#endif

typedef Log { byte losses, length, number, madeGood, at }; /* losses is of its last entry's term */
Log log[4];
#define NOTHING 3    /* an empty log, or no replica */
byte term[3];
bit ran[3] = 1;      /* its term is not zero */
bit suspect[3], refilling[3];
byte source[3] = NOTHING; /* whose log it has decided to copy */
byte now, wipes, unused, i, j, best;
bit beyond;          /* a majority of the disks have been lost at once */

#define NEWER(a, b) (log[a].losses > log[b].losses || log[a].losses == log[b].losses && log[a].length > log[b].length)
#define EMPTY(k)    (!ran[k] || refilling[k] && KEPT(R_REFILLING))
#define HAS_RUN     (log[best].length > 0 || (refilling[0] || refilling[1] || refilling[2]) && KEPT(R_HAS_RUN))
#define LOSES       (EMPTY(i) && EMPTY(0) + EMPTY(1) + EMPTY(2) >= 2 && HAS_RUN)
#define VOTES       (i != j && !suspect[i] && !suspect[j] && !NEWER(j, i))

inline copy(to, from) {
	log[to].losses = log[from].losses; log[to].length = log[from].length; log[to].number = log[from].number;
	log[to].madeGood = log[from].madeGood; log[to].at = log[from].at; term[to] = max(term[to], log[to].losses)
}

inline commit() {
	log[i].losses = term[i]; log[i].length++; log[i].at = now;
	term[j] = term[i]; copy(j, i)
}

init {
	d_step { for (i : 0 .. 2) { log[i].length = 1 }; i = 0 };
	do
	:: atomic {
		select(i : 0 .. 2); select(j : 0 .. 2);
		best = (NEWER(1, 0) -> 1 : 0); best = (NEWER(2, best) -> 2 : best);
		if
		:: d_step {
			VOTES && max(term[i], term[j]) > log[i].madeGood -> printf("%d leads with %d, and skips ahead\n", i, j);
			term[i] = max(term[i], term[j]); log[i].madeGood = term[i];
			log[i].number = log[i].number + (KEPT(R_SKIP_TIME) -> now - log[i].at : 1); commit()
		}
		:: d_step {
			VOTES && max(term[i], term[j]) <= log[i].madeGood && now < TICKS -> printf("%d leads with %d, and gives out %d\n", i, j, log[i].number);
			promise(issued_once, log[i].number >= unused);
			term[i] = max(term[i], term[j]); now++; log[i].number++; unused = log[i].number; commit()
		}
		:: d_step { VOTES && i == best && term[i] >= term[j] -> printf("%d catches up with %d\n", j, i); term[j] = term[i]; copy(j, i) }
		:: d_step {
			wipes < WIPES -> printf("%d starts with an empty disk\n", i);
			wipes++; copy(i, NOTHING); term[i] = 0; ran[i] = 0; refilling[i] = 0; suspect[i] = 1; source[i] = NOTHING;
			for (j : 0 .. 2) { when(source[j] == i, source[j] = NOTHING) };
			beyond = beyond || suspect[0] + suspect[1] + suspect[2] >= 2
		}
		:: d_step {
			suspect[i] && source[i] == NOTHING && (ran[0] || ran[1] || ran[2]) -> printf("%d decides for the log of %d\n", i, best);
			when(KEPT(R_ADOPT) || LOSES, term[i] = max(term[0], max(term[1], term[2])));
			when(LOSES && KEPT(R_WAIT), printf("the operator accepts the loss\n"); promise(no_needless_wait, beyond); term[i]++);
			when(!ran[i] && log[best].length > 0, refilling[i] = 1);
			ran[i] = 1; source[i] = best
		}
		:: d_step { source[i] != NOTHING && log[i].length == 0 && log[source[i]].length > 1 -> printf("%d copies the first entry\n", i); log[i].length = 1 }
		:: d_step {
			source[i] != NOTHING -> printf("%d has recovered\n", i);
			j = source[i]; copy(i, j); source[i] = NOTHING; suspect[i] = 0; when(KEPT(R_REFILLED), refilling[i] = 0)
		}
		:: true
		fi;
		i = 0; j = 0; best = 0
	}
	od
}
