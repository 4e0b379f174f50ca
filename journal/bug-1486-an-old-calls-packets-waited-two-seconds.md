# Bug 1486: a paused edge sent 2 s of an older call's packets

**Found by** the audit's `edges`, at seed 52.

**How it showed.** An edge was paused for 2 s as a call was handed over. A hundred frames then came at once, and the last eight arrived "changed". That fits the allowance for voice, which clears the mark of what is beyond it.

**Cause.** The fix of [bug 1280](bug-1280-a-paused-edge-sent-its-backlog.md) drops what has waited a second. But a call that is over 2 s old may wait twice as long as the others, and that doubled this limit too.

**Fix.** A second is the limit for every call but an emergency's.

**Test.** `TestAnOldCallsFrameIsDroppedOnceItHasWaitedForASecond`, which printed "0 of the two are dropped".
