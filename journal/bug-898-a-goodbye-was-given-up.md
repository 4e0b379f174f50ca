# Bug 898: a UE that deregistered during a cut kept its session

**Found by** a model that tested the edges from outside.

**How it showed.** The edge could not reach its core for 5 s. 130 s later the home still had the session and its address.

**Cause.** An edge's phone said goodbye as a native one does: twelve times in 3 s. A restart dropped the goodbye too.

**Fix.** A relayed phone whose goodbye is unanswered searches, unseen by its UE. A core that serves it again is told again. Otherwise the home says that the session has gone or moved on. The record of such a UE has no data, by which the next process knows to go on.

| option | verdict |
|---|---|
| Repeat the goodbye for longer | A core is silent about a session that it has ended, so one lost answer would cost 30 minutes of repeats. |
| Go on with an unfinished attach too | It could complete late, and end the UE's next session. |
| A new message to the home | It would need a level, and the search asks the same question. |

**Cost.** During a cut such a phone sends what any searching one does, about eight datagrams a second. It gives up after 30 minutes with no word. The session then stays until the subscriber attaches again, as that of a phone whose battery is taken out.

**Test.** `TestAnEdgeAndItsCoreComeToAgree`.
