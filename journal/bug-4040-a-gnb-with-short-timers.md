# Bug 4040: a gNB with short timers did not outlast a restart

**Found by** a model tester, with srsRAN's SCTP timers on Linux. It gave up after 5 s, where 10 are promised.

**Cause.** The keeper of the sockets read nothing, so ten retransmissions in a row had no answer.

**Fix.** The edge leaves its associations' tags in the keeper's memory each second. After 1 s with no edge, the keeper answers heartbeats, which Linux sends from the first timeout on, and which clear its count of errors. The keeper puts all that it has read on the tape, so the next process loses nothing.

A SACK with a closed window would need the exact cumulative TSN, which a killed process does not leave.

**Runs.** Its outside case needs UERANSIM, and was not played. A plain client on Debian's 6.1 kernel, with those timers and 8.5 s with no edge, timed out after 9 retransmissions under 0.8.0. It kept its association through 18 in both runs of the fix.

**Cost.** 64 kB more for each tape. A stack that sends no heartbeat while it retransmits gains nothing, and nor does an association that is under a second old.

**Test.** `TestAKeeperAnswersHeartbeatsAndKeepsWhatItHasRead`.
