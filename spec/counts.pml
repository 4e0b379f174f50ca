/* One session's uplink through the lives of one gateway node, under changing balances, with every table of the home
 * bounded at one or two rows. It follows internal/usage/billing. Every packet is one unit.
 *
 * A count goes home in the gateway's batches, and as a claim through the phone's core. Whatever has been put on
 * either road may arrive at any time, in any order and any number of times. A life may end at any
 * moment. The phone may invent a life, and bill itself for it. */
#include "check.h"

bit only_delivered, all_billed, bounded;

#define R_KEEP_ROWS   1 /* breaks only_delivered: a row is dropped only when its life or its account is closed */
#define R_KEEP_LIVES  2 /* breaks only_delivered: the home forgets no life that it has heard from */
#define R_UNHEARD     3 /* breaks all_billed: a claim may begin the row of a life that the home has not heard from */
#define R_REFUSE      4 /* breaks all_billed: a balance is refused while every account is younger than a week */
#define R_OWN_WORD    5 /* breaks all_billed: claims do not crowd out a gateway's own count */
#define R_ROOM        6 /* breaks bounded: claims for unheard lives are refused when their room is full */
#define R_CLOSE       7 /* breaks bounded: a life is closed once enough later ones have been heard */

#ifndef LIVES
#define LIVES 3
#endif
#ifndef PACKETS
#define PACKETS 3
#endif
#define VERSIONS 3
#define ACCOUNTS 2
#define OPEN_LIVES 1
#define UNHEARD 1
#define N ((LIVES + 1) * VERSIONS) /* the last life is the invented one */
#define LIFE(k) (k / VERSIONS)
#define VERSION(k) (k % VERSIONS)

byte life, version, packets, took[N], batched[N], claimed[N];
byte aged; /* the balances below this one were replaced over a week ago */

/* The home. A row of zero is none. The accounts are those from oldest to version. */
byte row[N], billed[N], number[LIVES + 1], latest, oldest;

byte i, rows, strangers, n;

#define CLOSED(l) (KEPT(R_CLOSE) && number[l] && latest - number[l] >= OPEN_LIVES)

/* Counts the rows of one account. */
inline survey(v) {
	rows = 0; strangers = 0;
	for (i : 0 .. LIVES) { when(row[i * VERSIONS + v], rows++; when(!number[i], strangers++)) }
}

inline merge(k, bytes, own) {
	survey(VERSION(k));
	when(VERSION(k) >= oldest && (row[k] || !CLOSED(LIFE(k)) &&
			(own && KEPT(R_OWN_WORD) || !own && number[LIFE(k)] || (own || KEPT(R_UNHEARD)) && (strangers < UNHEARD || !KEPT(R_ROOM)))),
		when(!row[k], for (i : 0 .. LIVES) {
			when(CLOSED(i) || !KEPT(R_KEEP_ROWS), row[i * VERSIONS + VERSION(k)] = 0);
			when(CLOSED(i) && !KEPT(R_KEEP_LIVES), number[i] = 0)
		});
		when(bytes > row[k], billed[k] = billed[k] + bytes - row[k]; row[k] = bytes));
	promise(only_delivered, billed[k] <= took[k]);
	/* A count that has arrived is billed whole, but for the three stated limits. */
	promise(all_billed, billed[k] >= bytes || VERSION(k) < aged || CLOSED(LIFE(k)) || !number[LIFE(k)] && strangers >= UNHEARD);
	survey(VERSION(k));
	promise(bounded, rows <= OPEN_LIVES + UNHEARD)
}

inline roads(k) {
	if
	:: d_step { LIFE(k) == life && batched[k] < took[k] -> batched[k] = took[k] }
	:: d_step { LIFE(k) == life && claimed[k] < took[k] -> claimed[k] = took[k] }
	:: atomic {
		batched[k] ->
		if :: n = batched[k] :: n = 1 fi;
		d_step {
			printf("the batch of life %d, balance %d, says %d\n", LIFE(k), VERSION(k), n);
			when(!number[LIFE(k)], latest++; number[LIFE(k)] = latest);
			merge(k, n, true); n = 0
		}
	}
	:: atomic {
		claimed[k] ->
		if :: n = claimed[k] :: n = 1 fi;
		d_step { printf("a claim for life %d, balance %d, says %d\n", LIFE(k), VERSION(k), n); merge(k, n, false); n = 0 }
	}
	fi
}

byte k;

inline step() {
	if
	:: d_step { packets < PACKETS -> packets++; took[life * VERSIONS + version]++; printf("life %d takes a packet under balance %d\n", life, version) }
	:: d_step {
		version < VERSIONS - 1 && (version - aged + 1 < ACCOUNTS || !KEPT(R_REFUSE)) ->
		version++; oldest = max(aged, version + 1 - ACCOUNTS);
		for (i : 0 .. N - 1) { when(VERSION(i) < oldest, row[i] = 0) };
		printf("a new balance; the accounts below %d are closed\n", oldest)
	}
	:: d_step { aged < version -> aged = version; printf("a week passes\n") }
	:: d_step { life < LIVES - 1 -> life++; printf("the gateway starts again\n") }
	:: d_step { packets < PACKETS && !claimed[LIVES * VERSIONS] -> packets++; took[LIVES * VERSIONS] = 1; claimed[LIVES * VERSIONS] = 1; printf("the phone invents a life\n") }
	:: select(k : 0 .. N - 1); if :: roads(k) :: else fi
	fi
}

init {
	do :: atomic { step(); i = 0; k = 0; rows = 0; strangers = 0 } od
}
