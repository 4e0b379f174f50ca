# 3193: one replica could date a drop early

**Found by** `TestAHistoryHasADropJustIfItsCallHeardOne`, under one seed of 150: a gateway's report was dated 0.6 s early beside a pause of the home's leader.

**The cause.** Each replica of a home dates a gateway's report by its own agreed time. One that was paused reads its siblings' clocks late, so that time is slow until their next readings. A reader took the earliest copy's date, since it expected only late ones.

**The fix.** A reader takes the median, and of two dates the earlier. So with one replica of three dead and another just paused, a date can still be early by up to that pause. The calendar was left as it is: it could refuse a reading that is slower than the last, but a clock that is set back gives the same.

**The cost** is none. **The test** is `TestOneReplicaDoesNotMisdateASighting`, which fails without the fix.
