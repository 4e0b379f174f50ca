# Bug 365: the worst drops counted as none

**Found by** a model testing the clients and connectors.

**How it showed.** A phone's radio was cut while the far end talked on. After 50 s that counted as one drop and 2,540 lost frames. After 65 s, or if both hung up after 8 s, it counted as none of either, and
neither `BatonCallsDropping` nor `BatonVoiceFramesLost` fired.

**Cause.** Only the phone's next frame counted a drop, and one that came after a minute began another call.

**Fix.** A silence that the far end talks through counts as a drop after 5 s, and not again when it ends. It is the same call however long that takes, so the gap in its numbers counts too.
This rests on the fix of [bug 364](bug-364-moved-calls-called-silent.md), or each call that moved would count.

**Weighed, and left.** Counting after 300 ms would make a drop of every call whose far end hangs up a little later than the phone.

**Cost.** A far end that sends voice for over 5 s after the phone has hung up looks like a drop. A call that resumes at another node after 5 s may be counted at both.

**What a gateway cannot know.** Without a later frame it has no number to go by, so a call that never resumes adds no lost frames, nor does one that lacks over 6,000. A silence in which both ends give up within 5 s looks like a call's end.

**Test.** `TestASilenceCountsAsOneDropHoweverItEnds`.
