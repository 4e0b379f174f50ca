# Bug 4091: segments with a curly apostrophe stalled a home

**Found by** a model tester of texts. An application sent 20,000 segments, each with one `’`. The first home had up to 13 elections, bars took 4.6 s, and a call dropped.

**Cause.** A segment stays in 7 bits if some national tables allow it. The home encoded it with each of 196 pairs of tables in turn, and did so twice, while applying the log. A character that no table has, late in the text, made every trial long.

**Fix.** One pass over the characters finds, for each locking table, the length and the single tables that would do. At most 14 choices are then measured, and one is encoded. The choice is the same as before, so it needs no level.

**Rejected.** Deciding before the log, and storing the verdict, changes the entry's format. It would save 15 µs a segment, measured on busy processors, and a full request is bulk work that bars already pass.

**Tests.** `TestASegmentThatNoTableHasIsNotTriedInEach`, and `TestOnePassChoosesTheTablesThatTrialsWould`, which holds the choice to that of 0.8.0.

**Runs.** Its outside case was right: the campaign took 1.1 s, with no election. Beside a simulation on the same four processors it took 2.1 s and the leader 150 MB. At ten times the size that was 23 s and 458 MB, with one election, no failed change, and a longest silence of 60 ms.

## The same mistake elsewhere (4191)

A model read every path by which an application or a phone decides the work of an entry, and timed full requests of seven kinds of text to four kinds of receiver. Whole texts cost in proportion to their bytes. Three steps grew with what had been sent before:

| step | was | is |
|---|---|---|
| Expiring up to 2,000 texts in transit | A copy of the whole route, of up to 1.5 million | It moves only those that it has looked at. |
| Dropping letters of an inbox out of turn | A test of each letter up to the highest number named, even one that the inbox lacked | A search for each number, and one move of the nearer side |
| Each count of a prepaid subscriber, while anybody had a hold | A walk over all its sessions of the last week | A walk over its own holds |

**Left.** A letter in the middle of a full inbox still moves 250,000 others, as one copy of memory. A phone that claims bytes at each attach and never reports them keeps a hold for each, and its own counts walk those.

**Tests.** `TestAnExpiryDoesNotCopyItsRoute` and `TestSettlingMovesOnlyTheNearerSideOfAnInbox`. The index of holds changes no result, and has only the existing tests of holds.
