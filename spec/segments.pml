/* A sender hands in texts of two segments, one text after another and all under one reference. Texts may have segments in common.
 * After a break it repeats any segments, in any order, before it sends a new one. It follows internal/texts/smsc/readings.go.
 * A segment is a number from 1 to 2 * B, and is a first one up to B. A reading is named by the segment that waits in it, or by 0. */
#include "check.h"

bit never_spliced, no_vain_wait;

#define R_AGREE    1 /* breaks never_spliced: a text is delivered only if every reading has it */
#define R_REPEAT   2 /* breaks never_spliced: after a break, a segment that has come before is also read as a repeat */
#define R_NEW      3 /* breaks never_spliced: such a segment is also read as new, even out of order */
#define R_PATIENT  4 /* breaks never_spliced: a pause ends no reading that has kept order */
#define R_UNBROKEN 5 /* breaks no_vain_wait: with no break, no segment is read as a repeat */

#ifndef TEXTS
#define TEXTS 3
#endif
#define B 3
#define S (2 * B)
#define FIRST(s) ((s) <= B)
#define TEXT(s, o) (1 << (FIRST(s) -> ((s) - 1) * B + (o) - 1 - B : ((o) - 1) * B + (s) - 1 - B))

bit shuffles, broken, justBroken, repeating;
byte begun, texts, heard, unanswered; /* begun is a segment; heard and unanswered are sets */
short sent, got, agreed;              /* sets of texts */
byte alive = 1, inOrder = 1, mayRepeat; /* sets of readings */
short whole[S + 1];
byte nextAlive, nextInOrder, nextMayRepeat;
short nextWhole[S + 1];
byte s, r;

/* Readings in which the same segment waits have one future, and keep only the texts that both have. */
#define keep(name, has, ordered, repeats) \
	when(!(nextAlive & BIT(name)), nextWhole[name] = -1); \
	nextWhole[name] = nextWhole[name] & (has); nextAlive = nextAlive | BIT(name); \
	when(ordered, nextInOrder = nextInOrder | BIT(name)); \
	when(repeats, nextMayRepeat = nextMayRepeat | BIT(name))

inline deliver(givesUp) {
	agreed = -1;
	for (r : 0 .. S) { when(alive & BIT(r), agreed = (KEPT(R_AGREE) || agreed < 0 -> whole[r] & agreed : whole[r] | agreed)) };
	got = got | agreed;
	promise(never_spliced, (got & ~sent) == 0);
	promise(no_vain_wait, broken || got == sent);
	for (r : 0 .. S) { whole[r] = (givesUp || !(alive & BIT(r)) -> 0 : whole[r] & ~agreed) };
	when(alive == 1, inOrder = 1; mayRepeat = 0); /* the join has ended */
	agreed = 0
}

#define REPEATS (KEPT(R_REPEAT) && mayRepeat & BIT(r) && heard & BIT(s))

inline hear() {
	when(justBroken || alive == 1 && unanswered & BIT(s) || !KEPT(R_UNBROKEN), mayRepeat = alive);
	for (r : 0 .. S) {
		if
		:: alive & BIT(r) ->
			when(r == 0 && (KEPT(R_NEW) || FIRST(s) || !REPEATS), keep(s, whole[r], inOrder & BIT(r) && FIRST(s), 0));
			when(r != 0 && FIRST(r) != FIRST(s), keep(0, whole[r] | TEXT(r, s), inOrder & BIT(r), 0));
			when(r == s || REPEATS, keep(r, whole[r], inOrder & BIT(r), mayRepeat & BIT(r)));
			when(r != 0 && FIRST(s) && inOrder & BIT(r), keep(s, whole[r], 1, 0)) /* the last text was abandoned */
		:: else
		fi
	};
	alive = nextAlive; inOrder = nextInOrder; mayRepeat = nextMayRepeat;
	for (r : 0 .. S) { whole[r] = nextWhole[r]; nextWhole[r] = 0 };
	nextAlive = 0; nextInOrder = 0; nextMayRepeat = 0;
	heard = heard | BIT(s); unanswered = unanswered & ~BIT(s); justBroken = 0;
	deliver(0)
}

init {
	select(s : 0 .. 1); shuffles = s;
	do
	:: atomic {
		select(s : 1 .. S);
		if
		:: d_step {
			/* Bodies are used in order, since their names do not matter. Only a sender that keeps order abandons a text. */
			texts < TEXTS && (s == 1 || s == B + 1 || heard & BIT(s - 1)) && (!begun -> shuffles || FIRST(s) : !shuffles || FIRST(s) != FIRST(begun)) ->
			printf("segment %d is new\n", s);
			if
			:: begun && FIRST(s) != FIRST(begun) -> sent = sent | TEXT(s, begun); begun = 0; texts++
			:: else -> when(begun, texts++); begun = s
			fi;
			repeating = 0; hear(); skip
		}
		:: d_step { repeating && unanswered & BIT(s) -> printf("segment %d is repeated\n", s); hear(); skip }
		:: s == 1 -> printf("the connection breaks\n"); broken = 1; justBroken = 1; repeating = 1; unanswered = heard
		:: d_step {
			s == 1 && (!shuffles || !begun) -> printf("the sender pauses\n");
			nextAlive = alive & (KEPT(R_PATIENT) -> inOrder | 1 : 1);
			when(nextAlive, alive = nextAlive; inOrder = inOrder & alive; mayRepeat = mayRepeat & alive);
			nextAlive = 0; deliver(1); skip
		}
		fi;
		s = 0; r = 0
	}
	od
}
