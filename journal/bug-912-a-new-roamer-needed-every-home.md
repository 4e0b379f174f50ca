# Bug 912: a new roamer needed every home

**Found by** a model that tested emergency calls and roaming from outside.

**How it showed.** With one of three ground cores down, no new roamer registered, even for an emergency. `partner_failing` blamed the partner.

**Cause.** A roamer was created as the API creates any subscriber. An IMSI may live at any home, so that claims it at all of them.

| option | verdict |
|---|---|
| Create it at any home that answers | Each outage would double the roamers of the silent home, and lift their bars. |
| **A roamer is only ever created at its IMSI's default home** | Chosen. Every rival claims the IMSI there too, so that one claim decides. |

The API now refuses to create a partner's subscriber at another home. A silent home of the federation's own no longer raises `partner_failing`.

**Cost.** The other homes are still asked, so while one is silent a new roamer's registration takes a second more. A roamer that lived at that one got a second copy, with no bar: see [bug 1224](bug-1224-a-stray-roamer-was-doubled.md).

**Tests.** `TestANewRoamerNeedsOnlyItsOwnHome`, `TestARoamerLivesAtOneHome`, and a case in `TestOnlyWhatAnOperatorMustMendRaisesAWarning`.
