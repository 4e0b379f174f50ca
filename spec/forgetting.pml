/* `billing forget` ends a consumer a home at a time, while its old store, and a new one, run rounds that miss homes and are killed anywhere.
 * It follows internal/usage/charging/consumer.go and internal/control/home/consumers.go. consumers.pml has the records. */
#include "check.h"

bit no_new_refusal, no_undone_forgetting;

#define R_REVIVE_MISSED 1 /* breaks no_new_refusal: a store undoes a forgetting at a home where it has no position yet */
#define R_REVIVE_FIRST  2 /* breaks no_new_refusal: a new store does so before it takes a position there */
#define R_ASK_OTHERS    3 /* breaks no_undone_forgetting: but not if a home where it has a position says that it is forgotten */
#define R_NOT_A_STRAY   4 /* breaks no_undone_forgetting: and a new store not while a home lists its consumer */

#define HOMES 2
#define ALL (BIT(HOMES) - 1)
#define OLD 0
#define NEW 1

/* All of these are sets of homes. */
byte listed, forgotten, told; /* told: those that the command has reached */
byte position[2];             /* by store */
byte heard, h;
bit s, accepted;              /* the new store has found no home that lists its consumer */

#define SAYS_FORGOTTEN(x) (position[x] & heard & forgotten)

init {
	select(heard : 1 .. ALL); position[OLD] = heard; listed = heard;
	do
	:: atomic {
		select(h : 1 .. HOMES); select(heard : 1 .. ALL); select(s : OLD .. NEW);
		if
		:: d_step { !(told & h) && !accepted -> printf("the homes %d forget\n", h); told = told | h; forgotten = forgotten | h; listed = listed & ~h }
		:: d_step {
			/* A survey that misses every home which lists the consumer proves nothing, as in consumers.pml. */
			!position[NEW] && !(listed & heard) && told == ALL -> printf("a new store is accepted\n"); accepted = 1
		}
		:: d_step {
			!position[NEW] && (accepted || !KEPT(R_NOT_A_STRAY)) -> printf("it revives the consumer at %d\n", h);
			promise(no_undone_forgetting, accepted || !(forgotten & h)); forgotten = forgotten & ~h
		}
		:: d_step {
			!position[NEW] && accepted && (!(forgotten & heard) || !KEPT(R_REVIVE_FIRST)) -> printf("it takes positions at %d\n", heard); position[NEW] = heard
		}
		:: d_step {
			position[s] -> printf("store %d hears the homes %d, and runs at %d\n", s, heard, h);
			if
			:: forgotten & h && !(position[s] & h) && KEPT(R_REVIVE_MISSED) && (!SAYS_FORGOTTEN(s) || !KEPT(R_ASK_OTHERS)) ->
				/* The old store cannot know, if it hears no home that it is in and that has been told. */
				promise(no_undone_forgetting, s == NEW || accepted || !(position[OLD] & heard & told)); forgotten = forgotten & ~h
			:: else
			fi;
			promise(no_new_refusal, s == OLD || !(forgotten & h));
			when(!(forgotten & h), position[s] = position[s] | h; listed = listed | h)
		}
		:: true
		fi;
		h = 0; heard = 0; s = 0
	}
	od
}
