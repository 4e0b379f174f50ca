/* A roamer is enrolled at its default home, while another home may be silent. It follows internal/operator/api/roamers.go and
 * internal/control/home/strays.go. A desk that lacks the roaming agreement imports the same IMSI at that other home, and may stall at any step. */
#include "check.h"

bit one_holder;

#define R_CLOSE       1 /* breaks one_holder: a home that has logged a partner's prefix creates no stray under it */
#define R_CLOSE_FIRST 2 /* breaks one_holder: a census scans a home only after that */
#define R_CENSUS      3 /* breaks one_holder: a silent home is passed over only if a census saw no such stray there */

bit atDefault, atOther;
bit closed;           /* the other home has logged the prefix */
bit counted, strayed; /* the census is whole, and what it saw */
bit importerLooked, enrollerLooked;

active proctype world() {
  do
  :: d_step { closed = 1 }
  :: d_step { !counted && (closed || !KEPT(R_CLOSE_FIRST)) -> counted = 1; strayed = atOther }
  :: d_step { !atDefault && !atOther -> importerLooked = 1 }
  :: d_step { importerLooked && !(closed && KEPT(R_CLOSE)) -> atOther = 1; promise(one_holder, !atDefault) }
  /* With no census, the enroller has the other home log the prefix, and then asks it. */
  :: d_step { closed && !atOther -> enrollerLooked = 1 }
  :: d_step { counted && !strayed || !KEPT(R_CENSUS) -> enrollerLooked = 1 }
  :: d_step { enrollerLooked -> atDefault = 1; promise(one_holder, !atOther) }
  od
}
