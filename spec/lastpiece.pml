/* The bill for the pieces that a member was sending when its mirror took over. It follows internal/edge/pair/lastpiece.go and
 * internal/phone/lastpiece.go. Every piece is one packet of one UE. The home keeps a count's greatest reading.
 *
 * The member may be paused or die at any step, and any word of its progress may be lost. One that has passed its check sends that piece
 * when it wakes. The successor's patience may run out at any time, its UE may leave, and it may restart from its records. */
#include "check.h"

bit only_delivered, all_billed;

#define R_WITHHELD 1 /* breaks only_delivered: no report has the piece that is in doubt */
#define R_UNRECORDED 2 /* breaks only_delivered: nor has any record */
#define R_PLACE 3 /* breaks only_delivered: the word must reach beyond the start of that piece */
#define R_FIRST 4 /* breaks only_delivered: only the first piece waits for it */
#define R_STAYS 5 /* breaks only_delivered: a UE that leaves loses the piece, which may yet be sent to its old gNB */
#define R_FINAL 6 /* breaks all_billed: the word is taken only from a member that has stepped down */

#define PIECES 3

byte delivered, bill;

/* The member has counted all the pieces, and its mirror has those counts. */
byte sent, told;
bit checked, dead, steppedDown, wordLost;

/* The successor */
byte count, doubt;
bit serves, awaits, left, heard;

inline settle(hasLeft) { count = count - (hasLeft -> 0 : doubt); doubt = 0; awaits = 0 }

active proctype takeover() {
	do
	:: atomic {
		if
		:: !dead && !serves && !checked && sent < PIECES -> checked = 1; wordLost = wordLost || told < sent; printf("the member may send a piece\n")
		:: !dead && checked -> checked = 0; sent++; delivered = delivered + !left; printf("it sends that\n")
		:: !dead && !serves && told < sent -> told = sent; printf("the mirror hears so\n")
		:: !dead -> dead = 1; printf("the member dies\n")
		:: !dead && serves && !checked && !steppedDown -> steppedDown = 1; printf("it steps down\n")
		:: !serves -> serves = 1; awaits = told < PIECES; doubt = (KEPT(R_FIRST) -> awaits : PIECES - told); count = told + doubt;
			printf("the mirror takes over\n")
		:: awaits && !dead && (steppedDown || !KEPT(R_FINAL)) -> printf("it hears that %d were sent\n", sent);
			heard = !left; settle((sent > told || !KEPT(R_PLACE)))
		:: awaits -> settle(0); printf("its patience ends\n")
		:: awaits -> settle(!KEPT(R_UNRECORDED)); printf("it restarts\n")
		:: serves && !left -> left = 1; when(KEPT(R_STAYS), settle(0)); printf("the UE leaves\n")
		:: serves -> bill = max(bill, count - (KEPT(R_WITHHELD) -> doubt : 0)); printf("the successor reports\n");
			promise(all_billed, bill >= delivered || !heard || wordLost)
		fi;
		promise(only_delivered, bill <= delivered)
	}
	od
}
