/* A prepaid UE is handed over, and its target may have to go on from the snapshot. It follows internal/phone/slice.go.
 *
 * Every packet is one unit, and its count reaches the home at any time, or is known only to the source until that is heard.
 * The source's core knows what it has carried. The source may die once it has frozen, and one that is dead returns with no memory, or is retired.
 * The last state is always lost: with it the target has the whole spend, and reserves nothing. */
#include "check.h"

bit never_overspent, all_usable;

#define R_RESERVE 1 /* breaks never_overspent: the target leaves the source's slice unspent */
#define R_CEILING 2 /* breaks never_overspent: a source that has spent more than its slice does not tell the UE to go */
#define R_RECKON  3 /* breaks never_overspent: the home answers only once it has every count from before the target's mark */
#define R_MARK    4 /* breaks never_overspent: the target compares the answer with its spend at that mark, and not with a later one */
#define R_ASK     5 /* breaks all_usable: the target asks the home, since its source may never speak */
#define R_AGAIN   6 /* breaks all_usable: it asks again once it has stopped, since the first answer may include later packets */
#define R_FIGURE  7 /* breaks never_overspent: the most that the source has spent includes what its core has carried and it has not reported */
#define R_WAIT    8 /* breaks never_overspent: the home gives no bill while the source may have such packets */

#define BALANCE 5
#define SLICE   2
#define NONE    255

byte bySource, byTarget;             /* since the snapshot */
byte sourceBilled, targetBilled;     /* at the home */
byte spend, reserved, mark = NONE, answer = NONE;
byte unreported;                     /* of the source's */
bool committed, dead, told, asked, bounded;

#define LEFT (BALANCE - min(spend + reserved, BALANCE))
#define RECKONED (sourceBilled + unreported == bySource && targetBilled >= marked)
byte marked; /* how many packets the target had carried at its mark */

active proctype handover() {
	do
	:: atomic {
		if
		:: !committed && bySource < BALANCE -> bySource++; if :: unreported++ :: skip fi; printf("the source spends\n")
		:: !committed && (bySource <= SLICE || !KEPT(R_CEILING)) ->
			committed = true; reserved = (KEPT(R_RESERVE) -> SLICE : 0); printf("the target goes on from the snapshot\n")
		:: committed && !told && !dead -> dead = true; printf("the source dies\n")
		:: committed && !told && !dead ->
			told = true; unreported = 0; when(!asked, reserved = min(reserved, bySource)); printf("the source says what it spent\n")
		:: committed && LEFT > 0 -> spend++; byTarget++; printf("the target spends\n")
		:: sourceBilled + unreported < bySource -> sourceBilled++
		:: dead && unreported > 0 -> bySource = bySource - unreported; unreported = 0; printf("ten minutes pass, and those are never billed\n")
		:: committed && !bounded && !asked ->
			bounded = true; reserved = min(reserved, bySource - (KEPT(R_FIGURE) -> 0 : unreported)); printf("the source's core is heard\n")
		:: targetBilled < byTarget -> targetBilled++
		:: committed && KEPT(R_ASK) && (KEPT(R_AGAIN) || !asked) && mark == NONE && reserved > 0 && LEFT <= reserved ->
			mark = spend; marked = byTarget; printf("the target marks a spend of %d\n", mark)
		:: mark != NONE && answer == NONE && (RECKONED || !KEPT(R_RECKON)) && (unreported == 0 || !KEPT(R_WAIT)) -> answer = sourceBilled + targetBilled
		:: answer != NONE ->
			printf("the home answers %d\n", answer);
			asked = true;
			if
			:: spend == mark -> spend = max(spend, answer); reserved = 0
			:: else -> reserved = min(reserved, answer - min(answer, (KEPT(R_MARK) -> mark : spend)))
			fi;
			mark = NONE; answer = NONE; marked = 0
		:: else -> promise(all_usable, bySource + byTarget == BALANCE); break
		fi;
		promise(never_overspent, bySource + byTarget <= BALANCE)
	}
	od
}
