# Each election began the 10 minutes before parking again

**Found by** a model testing owners and bills.

**How it showed.** A plane died, and the home's nodes were restarted five minutes later. After 11.5 minutes the session was still the plane's. The other trigger, a hold renewed by every attach, no longer showed once each session had a hold of its own.

**Cause.** The wait ran on the leader's clock, and a new leader assumes that every lease was just renewed. The logged minutes of parked sessions and holds had the same flaw in small: with an election every 50 s, none ever passed.

**Fix.** The leader logs each 5 s while anything waits, and the state counts how long a core has been away (`home/elapsed.go`). Doing so whenever there is a tab was tried first, but an idle home then writes twelve times as often, so tabs alone keep the minute.

**Cost.** A log entry every 5 s while a session is parked, credit is held or a core has lately gone.

**Test.** `TestAnElectionDoesNotPutOffParking`.
