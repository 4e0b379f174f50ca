/* A native phone's text is saved by a core that may be cut off for good at any time. It follows internal/phone/texts.go.
 * A core that is not cut off passes a text on within a tick. It notices a cut only after NOTICE ticks. */
#include "check.h"

bit never_lost;

#define R_KEEP 1 /* breaks never_lost: a phone keeps a text past the first answer, and hands it to its next core */
#define R_WAIT 2 /* breaks never_lost: it asks again only once a cut that could hold the text would have been noticed */
#define R_ASK  3 /* breaks never_lost: it drops the text on the core's word, and not after a time */

#define NOTICE 2
#define WAIT (NOTICE + 1)

bit cut, saved, kept = 1, atHome, moved;
byte sinceCut, sinceSaved;

#define saysCutOff (cut && sinceCut == NOTICE)

init {
	do
	:: atomic {
		if
		:: when(saved && !cut, atHome = 1); when(cut, older(sinceCut, NOTICE)); when(saved, older(sinceSaved, WAIT))
		:: !cut -> printf("the core is cut off\n"); cut = 1
		:: !saved && !moved -> printf("it saves the text\n"); saved = 1; kept = KEPT(R_KEEP) || saysCutOff
		:: saved && !moved && (sinceSaved == WAIT || !KEPT(R_WAIT)) -> printf("the phone asks again\n"); kept = kept && saysCutOff && KEPT(R_ASK)
		:: printf("another core serves the phone\n"); moved = 1; atHome = atHome || kept
		fi;
		promise(never_lost, !moved || atHome)
	}
	od
}
