# Bug 4011: beside a dead node, one slow clock set a home's time

**Found by** a model tester of clocks. One of a home's three nodes was dead, and another restarted with its clock a day behind. An expired bundle was spent, and records' dates stood still.

**Cause.** The agreed time is the latest that a majority's readings have reached. A dead node's last reading counts, but a node that has just started has none. Of two readings it took the lower, so that a clock which is ahead could do no harm.

**Fix.** From level 7 each replica passes on the others' last readings, which fill only gaps. If both living nodes have restarted, nobody has the third. A reading that is over 10 s behind the log's time is then passed over, as long as only a minority's are. That part needs no level, since it changes only what a leader writes.

**Rejected.** Taking the higher of two lets one fast clock expire every bundle, which cannot be undone.

**Left.** If both restart, and the slow clock is behind by less than the shard was down, nothing tells it from a fast one. The shard is then late by that much, and never early.

**Cost.** A new message between siblings, once a second.

**Tests.** `TestOneWrongClockBesideADeadNodeDoesNotSetTheTime`, and the promises `outvoted` and `goes_on` in `spec/calendar.pml`, which fail without their rules.

**Runs.** Its outside case was right in its one run.
