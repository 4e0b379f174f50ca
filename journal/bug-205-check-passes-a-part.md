# Bug 205: a failed run of many hosts was judged as passed

**Found by.** A model following a newcomer's path.

**How it showed.** `baton check` on the second host of a failed run, or on a copy without `hosts/`, exited 0 and rewrote the report as passed. A node crashed,
its host lost power and came back, and every host exited 0.

**Cause.** A host of nodes may be missing at the end, so the checker took any number of summaries. A host's failures travelled only in its summary, from memory.

**Fix.** The first host keeps a summary for every host, with a stand-in for one that is gone, and the checker needs them all. A failure goes on the first host's
board as it happens. A host that comes back reads its own from there, and a stand-in carries them.

**Cost.** A failure on a host that is cut off until it loses power is still lost.

**Test.** `TestARunIsJudgedOnlyWithWordOfEveryHost` in internal/verify/lab/check, and `TestACrashOutlastsItsHost` in internal/verify/lab.
