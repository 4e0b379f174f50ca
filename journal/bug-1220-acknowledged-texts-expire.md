# Bug 1220: SMPP reported acknowledged texts as expired

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A client acknowledged ten codes within a second, and took 20 s over the 200 texts behind them. The codes had 10 s of validity, and were reported as expired.

**Cause.** The server told the home only at the end of a page of 500. It also had no way to name a letter that had passed one which the client refused for now.

**Fix.** It tells the home within 250 ms of an answer, also while it pauses after a refusal. `PUT /inbox/taken` has `also` for the letters that have passed another.

**Runs.** Its case was right three times on real processes, and so was its control.

**Cost.** Up to four takes a second from a slow client. `also` needs level 5.

**Tests.** `TestTheHomeHearsOfEachAnswerWithinASecond`, `TestALetterIsTakenAheadOfAnEarlierOne`.
