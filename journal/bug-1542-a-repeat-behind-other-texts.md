# Bug 1542: at a busy application, a repeated ending spliced later texts

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** A client repeated A2 after a break, and sent five more texts under that reference. Another connection had sent 1,400 long texts meanwhile. All five were spliced.

**Cause.** The home remembered an application's last 4,096 segments, of all its connections together.

**Fix.** It also keeps the last 128 of each earlier connection, up to 2,048 in all.

**Cost.** Up to twice the memory for each sender.

**What is left (open).** Many short connections still crowd a segment out: `TestARepeatIsKnownBehindAnyNumberOfConnections`. No bounded memory can close that. A forgotten A2 and then B1 are the bytes of any text that comes out of order. So doubting such a segment, or dropping it at a pause, would fail texts that have a reference of their own.

**Test.** `TestABusyConnectionCrowdsOutNoOthersLastSegments`. Without the fix it printed "the repeat is spliced".

**Runs.** Its case was right three times on real processes, and so was its control.
