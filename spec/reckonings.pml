/* How a home learns that no count of some open uplink is still to come, and gives the rest back.
 * It follows internal/control/home/round.go and inquiry.go, control/serving/reckon.go and gateway/counts.go.
 *
 * The sender's last two packets are open. A gateway node has taken one, and a phone at some core the other. Either count
 * may take any time on any road, and so may every request and answer. The home's leader may change, and forgets its round.
 * The gateway node may be killed, and its anchor then has the only count; or its process alone, and only its slate has it.
 * The sender may then ask its home what that process took, and need wait for no round. The replicas that have the phone's count may be
 * killed, and their shard's draft is then the only one.
 *
 * Time is in it twice. A count is "ripe" once a replica that lives has had time to log it: session.PhoneCountTakes
 * after the phone took its packet, and session.GatewayCountTakes after the gateway node died. */
#include "check.h"

bit never_overspent, comes_back;

#define R_EVERY_CORE     1 /* breaks never_overspent: the home waits for every core, however long one is silent */
#define R_EVERY_GATEWAY  2 /* breaks never_overspent: and for every gateway node */
#define R_RIPE           3 /* breaks never_overspent: it asks the cores only once a phone's count has had time to be logged */
#define R_GATEWAYS_FIRST 4 /* breaks never_overspent: and only once the gateway nodes have answered, and a dead one's count has had time too */
#define R_NUMBER         5 /* breaks never_overspent: the answer to an earlier request does not count */
#define R_BEHIND         6 /* breaks never_overspent: a core's answer goes behind its counts, in the same stream */
#define R_DRAFTS         7 /* breaks never_overspent: a core sends its drafts home before it answers */
#define R_LOGGED         8 /* breaks never_overspent: a gateway node answers only once the home has logged its count */
#define R_BEGIN_AGAIN    9 /* breaks comes_back: a new leader begins the round again */
#define R_ASK_ANCHOR     10 /* breaks never_overspent: the home answers a sender only once its anchor has reckoned */
#define R_ASK_GATEWAY    11 /* breaks never_overspent: and the gateway node's next process too, which hands in the slate */

#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#define PLANE  0
#define ANCHOR 1
#define COUNT  255 /* in a stream; any other entry is the number of an answer */

/* The cores. A feed's requests are numbered by their place in it. */
byte asked[2], answered[2];
chan stream[2] = [2 * ELECTIONS + 5] of { byte };
bit unsaved[2] = 1; /* a replica has the count in memory */
bit draft;          /* at the plane */

/* The gateway node */
bit counted = 1, batchOut, requestOut, answerOut, killed;

/* The home, and its leader */
bit billed[2], freed, told;
byte question; /* the request to the anchor that a sender waits for */
byte reckoned[2], awaited[2], entry, elections;
mtype = { idle, gateways, cores, lost };
mtype round = idle;

#define RIPE_PHONE   (!unsaved[PLANE])
#define RIPE_GATEWAY (!killed || !unsaved[ANCHOR])
#define HAS_RECKONED(c) (reckoned[c] >= awaited[c] || !KEPT(R_NUMBER) && reckoned[c])
#define ROUND_ENDS (round == cores && HAS_RECKONED(ANCHOR) && (HAS_RECKONED(PLANE) || !KEPT(R_EVERY_CORE)))

inline core(c) {
	if
	:: d_step { unsaved[c] && (c == PLANE || killed) -> printf("core %d logs its count\n", c); unsaved[c] = 0; when(c == PLANE, draft = 0); stream[c]!COUNT }
	:: d_step { !asked[c] -> printf("core %d is asked for another session\n", c); asked[c]++ }
	:: d_step {
		answered[c] < asked[c] -> answered[c]++; printf("core %d answers request %d\n", c, answered[c]);
		when(c == PLANE && draft && KEPT(R_DRAFTS), draft = 0; stream[c]!COUNT);
		if :: KEPT(R_BEHIND) -> stream[c]!answered[c] :: else -> reckoned[c] = answered[c] fi
	}
	:: d_step {
		nempty(stream[c]) -> stream[c]?entry; printf("the home has entry %d from core %d\n", entry, c);
		if :: entry == COUNT -> billed[c] = 1 :: else -> reckoned[c] = entry fi;
		entry = 0
	}
	fi
}

inline step() {
	if
	:: core(PLANE)
	:: core(ANCHOR)
	:: d_step { unsaved[PLANE] && !draft && !billed[PLANE] && empty(stream[PLANE]) -> printf("the plane logs a draft\n"); draft = 1 }
	:: d_step { unsaved[PLANE] && draft -> printf("the plane's replicas are killed\n"); unsaved[PLANE] = 0 }
	:: d_step { draft && !unsaved[PLANE] -> printf("the draft grows old\n"); draft = 0; stream[PLANE]!COUNT }

	:: d_step { counted && !batchOut -> printf("the gateway sends a batch\n"); batchOut = 1 }
	:: d_step { batchOut -> printf("the batch is lost\n"); batchOut = 0 }
	:: d_step { batchOut -> printf("the home logs the batch\n"); batchOut = 0; billed[ANCHOR] = 1 }
	:: d_step { counted && billed[ANCHOR] -> printf("the gateway hears of that\n"); counted = 0 }
	:: d_step { !killed -> printf("the gateway is killed, and starts again\n"); killed = 1; counted = 0 }
	:: d_step { !killed -> printf("its process is killed, and no anchor has heard its count\n"); killed = 1; unsaved[ANCHOR] = 0 }
	:: d_step { requestOut && (!counted || !KEPT(R_LOGGED)) -> printf("the gateway answers\n"); requestOut = 0; answerOut = 1 }

	:: d_step { round == idle && !freed -> printf("a round begins\n"); round = gateways; requestOut = 1 }
	:: d_step {
		round == gateways && (RIPE_PHONE || !KEPT(R_RIPE)) &&
		(answerOut && RIPE_GATEWAY || !KEPT(R_GATEWAYS_FIRST) || !KEPT(R_EVERY_GATEWAY) && RIPE_GATEWAY) ->
		printf("the cores are asked\n"); round = cores;
		asked[PLANE]++; asked[ANCHOR]++; awaited[PLANE] = asked[PLANE]; awaited[ANCHOR] = asked[ANCHOR]
	}
	:: d_step {
		ROUND_ENDS && (answerOut || !KEPT(R_EVERY_GATEWAY)) -> printf("what is unbilled is given back\n");
		freed = 1; round = idle; promise(never_overspent, billed[PLANE] && billed[ANCHOR])
	}
	:: d_step { killed && RIPE_GATEWAY && !question && !told -> printf("the sender asks its home\n"); asked[ANCHOR]++; question = asked[ANCHOR]; requestOut = 1 }
	:: d_step {
		question && (reckoned[ANCHOR] >= question || !KEPT(R_ASK_ANCHOR)) && (answerOut || !KEPT(R_ASK_GATEWAY)) ->
		printf("the sender is told, and spends the rest\n"); told = 1; question = 0; promise(never_overspent, billed[ANCHOR])
	}
	/* A request to a gateway node is numbered anew for each round. */
	:: d_step {
		round != idle && elections < ELECTIONS -> printf("the home changes leader\n"); elections++;
		requestOut = 0; answerOut = 0; question = 0; round = (KEPT(R_BEGIN_AGAIN) -> idle : lost)
	}
	fi
}

init {
	do
	:: atomic { step() }
	:: timeout -> promise(comes_back, freed && told); break
	od
}
