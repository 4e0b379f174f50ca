/* Two operators want one revision of the federation file. The first ground shard's log stood still for one, who claims the revision
 * at its replicas and then publishes past it. The log has resumed for the other, at any moment, and either may reach any replicas.
 * It follows internal/model/federation/claim.go. A claim lasts here; in the code it ends after 30 s, or with its process. */
#include "check.h"

bit one_confirmed;

#define R_KEEP_MOST  1 /* breaks one_confirmed: a commit is confirmed only once most replicas keep its revision from claims */
#define R_CLAIM_MOST 2 /* breaks one_confirmed: a claim needs most replicas of that shard, and not only most ground nodes */
#define R_KEEP       3 /* breaks one_confirmed: a replica that is asked refuses later claims, though its log lacks the file */

#define MOST(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2) >= 2)

byte logged, claimed, kept; /* a bit for each replica */
bit confirmed, superseded;

inline replica(i) {
	if
	:: d_step { !(logged & BIT(i)) -> printf("%d logs the file\n", i); logged = logged | BIT(i) }
	:: d_step { MOST(logged) && !((claimed | kept) & BIT(i)) -> printf("%d has no claim\n", i); kept = kept | BIT(i) }
	:: d_step { !((logged | claimed) & BIT(i)) && (!(kept & BIT(i)) || !KEPT(R_KEEP)) -> printf("%d grants the claim\n", i); claimed = claimed | BIT(i) }
	fi
}

active proctype operators() {
	do
	:: replica(0) :: replica(1) :: replica(2)
	:: d_step { !confirmed && (MOST(kept) || !KEPT(R_KEEP_MOST) && kept) -> printf("the commit is confirmed\n"); confirmed = 1 }
	:: d_step { !superseded && (MOST(claimed) || !KEPT(R_CLAIM_MOST) && claimed) -> printf("the claimant publishes\n"); superseded = 1 }
	:: promise(one_confirmed, !(confirmed && superseded))
	od
}
