# Bug 770: an earlier renewal day gave a second allowance at once

**Found by** changing a plan from the 15th to the 1st, on the 8th. By the new day the next month had begun, so a subscriber that had joined a minute before got a second allowance. A change of zone could do the same.

| option | verdict |
|---|---|
| Say so in the manual | That was the first answer. It left the wrong bill. |
| Renew next on the first new day after the change | From the 28th to the 26th, on the 27th, subscribers would lose a whole month's allowance. |
| Store the time at which the month was to end | The log's entries consult no time zone, since machines' tables differ. |
| **Store the present month with its old day and zone** | Chosen. The leader stays in that month while the old day says so. |

A second change in the same month keeps the first promise. It is part of the plan, so new homes, parcels and backups have it. The month after an earlier day is short, and has a whole allowance.

**Test.** `TestNoChangeOfDayOrZoneEndsAMonthEarly`.
