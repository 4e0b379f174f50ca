/* Nodes get each other's cards over one-way links: from a helper, or by a relayed card. It follows internal/network/mesh/cards.go and
 * relayedcard.go. Any links are cut that leave a way from each node to each other, any nodes have restarted, and any one card is lost. */
#include "check.h"

bit thief_ignored, joins;

#define R_SILENT  1 /* breaks thief_ignored: a relay takes a relayed card under the member key only from a node that does not echo */
#define R_MAKE_DO 2 /* breaks joins: from such a node it does */
#define R_RELAYED 3 /* breaks joins: a node that hears one which does not echo sends it a relayed card */
#define R_UNKEYED 4 /* breaks joins: once a relayed card has come, an envelope that it cannot check counts as heard */
#define R_SEEK    5 /* breaks joins: a node also asks its helpers for a card that it lacks */

#ifndef NODES
#define NODES 3
#endif
#ifndef LOST
#define LOST 40 /* the latest of the cards that may be the one lost */
#endif

/* Each has a bit for each pair. In cookie, a has b's. */
int link, knows, asked, heard, cookie, way;
#define PAIR(a, b) BIT((a) * NODES + (b))
#define HAS(set, a, b) ((set & PAIR(a, b)) != 0)
#define PUT(set, a, b) set = set | PAIR(a, b)
#define CUT(set, a, b) set = set & ~PAIR(a, b)
#define EACH(a, b) for (pair : 0 .. NODES * NODES - 1) { a = pair / NODES; b = pair % NODES; if :: a == b :: else ->
#define END fi }

byte untilLoss, pair, n, m, i, j, from, to, step, round, holders, among;
bit asks, echoed, there;

inline travel(a, b) {
	there = HAS(link, a, b) && untilLoss != 1;
	when(HAS(link, a, b), shorter(untilLoss))
}

/* A card has come from one node to another, and each answer goes straight back. */
inline converse(direct) {
	do
	:: there ->
		PUT(cookie, to, from);
		if
		:: echoed -> PUT(knows, to, from); CUT(asked, to, from); CUT(heard, to, from)
		:: else -> PUT(asked, to, from); when(direct, PUT(heard, to, from))
		fi;
		if
		:: asks -> asks = !echoed; echoed = 1; step = from; from = to; to = step; travel(from, to)
		:: else -> there = 0
		fi
	:: else -> break
	od
}

inline ask(a, b) { PUT(asked, a, b); from = a; to = b; asks = 1; echoed = 0; travel(a, b); converse(1) }

#define KEYED(a, b) (HAS(knows, a, b) && HAS(knows, b, a))
#define MAKES_DO(relay, sender) (KEPT(R_MAKE_DO) && (HAS(asked, relay, sender) || !KEPT(R_SILENT)))

inline relay_card(a, b) {
	holders = BIT(a);
	for (step : 2 .. NODES) {
		for (i : 0 .. NODES - 1) {
			for (j : 0 .. NODES - 1) {
				if
				:: holders & BIT(i) && i != b && j != a && HAS(link, i, j) ->
					when(KEYED(i, j) || j == b || MAKES_DO(j, i), holders = holders | BIT(j); among = among | BIT(j));
					when(!KEYED(i, j), PUT(heard, j, i))
				:: else
				fi
			}
		}
	}
	from = a; to = b; asks = 1; echoed = HAS(cookie, a, b); there = (holders & BIT(b)) != 0; converse(0);
	CUT(heard, a, b)
}

init {
	atomic {
		EACH(n, m) if :: printf("%d reaches %d\n", n, m); PUT(link, n, m) :: skip fi END;
		way = link;
		for (i : 0 .. NODES - 1) { EACH(n, m) when(HAS(way, n, i) && HAS(way, i, m), PUT(way, n, m)) END };
		there = 1;
		EACH(n, m) there = there && HAS(way, n, m) END
	};
	there;
	atomic {
		for (n : 0 .. NODES - 1) {
			if
			:: printf("%d has restarted\n", n)
			:: for (m : 0 .. NODES - 1) { PUT(knows, n, m) }
			fi
		};
		select(untilLoss : 0 .. LOST); printf("card %d is lost\n", untilLoss)
	};
	d_step {
		for (round : 0 .. 2 * NODES) {
			EACH(n, m)
				if
				:: !HAS(knows, n, m) ->
					ask(n, m);
					when(KEPT(R_UNKEYED) && among & BIT(n) && HAS(link, m, n) && !HAS(knows, n, m), PUT(heard, n, m));
					for (i : 0 .. NODES - 1) {
						when(KEPT(R_SEEK) && round > 0 && HAS(link, n, i) && HAS(link, i, n) && KEYED(n, i) && HAS(knows, i, m), PUT(knows, n, m))
					}
				:: else
				fi
			END;
			EACH(n, m) if :: KEPT(R_RELAYED) && HAS(heard, n, m) && HAS(asked, n, m) -> relay_card(n, m) :: else fi END
		};
		untilLoss = 0
	};
	atomic {
		EACH(n, m) promise(joins, !HAS(link, n, m) || KEYED(n, m)) END;
		/* The thief sends n relayed cards in m's name. The first has n ask m. */
		EACH(n, m)
			ask(n, m);
			promise(thief_ignored, !(HAS(link, n, m) && HAS(link, m, n) && MAKES_DO(n, m)))
		END
	}
}
