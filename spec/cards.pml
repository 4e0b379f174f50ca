/* Two nodes exchange cards after a revocation, beside a thief who has the member key and names either. It follows
 * internal/network/mesh/cards.go. Cards are lost, late and repeated, and a node restarts with the new file or the old. */
#include "check.h"

bit thief_ignored, joins;

#define R_REFUSE     1 /* breaks thief_ignored: a node that has the file refuses the member key */
#define R_COOKIE     2 /* breaks thief_ignored: it checks a certificate only if the card echoes its cookie */
#define R_ANSWER     3 /* breaks joins: a node with the old file answers cards too */
#define R_ASK_MEMBER 4 /* breaks joins: a node that is sent the member key asks the sender, though it has its card */
#define R_ASK_LOST   5 /* breaks joins: so does one whose peer does not answer */

#ifndef RESTARTS
#define RESTARTS 1
#endif

bit file[2], exchanging[2], knows[2];
byte life[2] = 1, restarts; /* a node's cookie is its life */

/* The cards that have ever been sent to each node: a bit for each cookie, echo and detail. */
#define CARD(cookie, echo, asks) BIT(((cookie) - 1) * 8 + (echo) * 2 + (asks))
int sent[2];

byte n, cookie, echo, turn;
bit asks, heard, held;

inline take(at, forged) {
	if
	:: file[at] || KEPT(R_ANSWER) ->
		exchanging[at] = 1; held = (echo == life[at]);
		if
		:: held || !KEPT(R_COOKIE) -> promise(thief_ignored, !forged); knows[at] = 1
		:: else
		fi;
		when(asks, sent[1 - at] = sent[1 - at] | CARD(life[at], cookie, !held))
	:: else -> asks = 0
	fi
}

/* A whole exchange, with no loss. */
inline exchange(from) {
	if
	:: exchanging[from] ->
		cookie = life[from]; echo = 0; asks = 1; take((1 - from), 0);
		if
		:: asks -> cookie = life[1 - from]; echo = life[from]; take(from, 0); cookie = life[from]; echo = life[1 - from]; asks = 0; take((1 - from), 0)
		:: else
		fi
	:: else
	fi
}

#define TAKES_MEMBER(at) (!file[at] || !KEPT(R_REFUSE))

/* One envelope, and the exchange that it sets off. */
inline envelope(by) {
	heard = (knows[by] -> knows[1 - by] : TAKES_MEMBER(1 - by));
	if
	:: !knows[by] && exchanging[by] || !heard && KEPT(R_ASK_LOST) && exchanging[by] -> exchange(by)
	:: else ->
		if
		:: !knows[1 - by] || !knows[by] && KEPT(R_ASK_MEMBER) -> exchange((1 - by))
		:: else
		fi
	fi
}

init {
	do
	:: atomic {
		select(n : 0 .. 1); select(cookie : 1 .. RESTARTS + 1); select(echo : 0 .. RESTARTS + 1); select(turn : 0 .. 1); asks = turn;
		if
		:: printf("%d takes the file\n", n); file[n] = 1; exchanging[n] = 1
		:: restarts < RESTARTS -> printf("%d restarts, with the file: %d\n", n, turn);
			restarts++; life[n]++; knows[n] = 0; file[n] = turn; exchanging[n] = turn
		:: exchanging[n] -> printf("%d asks\n", n); sent[1 - n] = sent[1 - n] | CARD(life[n], 0, 1)
		:: sent[n] & CARD(cookie, echo, asks) -> printf("%d takes a card\n", n); take(n, 0)
		:: echo != life[n] && cookie == 1 -> printf("%d takes the thief's card\n", n); cookie = life[1 - n]; take(n, 1)
		:: printf("%d is sent the thief's envelope\n", n); promise(thief_ignored, !(file[n] && TAKES_MEMBER(n)))
		:: printf("faults stop, and %d sends\n", n); envelope(n); envelope(n); promise(joins, heard); break
		fi;
		n = 0; cookie = 0; echo = 0; turn = 0; asks = 0; held = 0
	}
	od
}
