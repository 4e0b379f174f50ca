# Bug 397: usage was dated when it got home, and booked to the next plane

**Found by** a model that read other billing systems' bug reports about usage that is handed in after its period.

**How it showed.** Two phones talked on board a plane whose feeder was out. The month ended, and the feeder returned 15 s later. None of their 40,000 bytes was dated in that month.
With no fault at all, the bytes of up to ten seconds before a handover went into one record with those after it, under the second plane.

**Cause.** A count is a running total, with no time. The home merged an account's rises for ten seconds, and stamped the record with its own clock and the latest owner.

**Fix.** A serving shard dates each count by its log: by the first draft of it if there is one, or else by the reading. A gateway node whose batch has waited for 3 s says how old each count is, by its monotonic clock.
The home begins a new record at another owner, at a count that is dated 30 s from the record's first, and at each quarter of an hour. A record has the earliest date of its counts.

| option | verdict |
|---|---|
| Date by the phone's clock | The phone would choose its tariff period. |
| A gateway gives the age of a count's first unsaved rise | A gateway that is cut off from the home for hours has most of its count billed through the sender's core meanwhile. The rest is its newest bytes, and would be dated hours early. It gives the age of the last rise. |
| Fill `duration` for bytes | The manual has said that it is 0, so a sum of that column gives call seconds. |
| Cut records as usual while the ledger is full | They would wait in memory: about 1.3 GB a day for 100,000 sessions that move every seven minutes. A session then makes one a day. |
| Hold a record back until every former owner has reported | One dead plane would stop the bills of its 25,000 phones until it was retired. |

**Cost.** Six bytes in each entry of the counts stream, and a record or two more for each handover of a busy session.

**Tests.** `TestARecordSaysWhereAndWhenItsBytesWereCarried`, `TestABarrierIsAnsweredBehindADraftWhichKeepsItsDate`, and in the simulation `TestUsageIsDatedWhenItWasCarriedThoughItsHomeIsAway` and `TestBytesAreBookedToThePlaneThatCarriedThem`.
The third at first passed without the gateway's ages: the anchor had kept the same count, and handed it in with a date. It now lets only the gateway through at first.

## When the next core reports first

That fix left a phone's counts running on across a handover. If the target's first reading got home first, it included what the source had carried since its last. That was put down to sources that are cut off.
But a standard UE's target saves its first report at once, so it also happened in a sound N2 handover.

The phone now adds a second reading of each count: where that stood when it left an epoch. It goes ahead of the count in every report until it is saved, and the home books the rise up to there to that epoch's owner.

| option | verdict |
|---|---|
| A new count for each epoch | A row at the home for each handover, kept for a week |
| The home subtracts what the target's replicas say they sent | Each replica reports alone, and data takes only one, so sound readings would be booked to the source. |
| The phone names the old core | A phone could book its bytes to a core that it never used. |
| **The phone names the epoch, and the home looks its owner up** | Chosen. The home already had the last four cores, and now keeps their shards too, in 3 bytes. |

The reading is added when a count first rises or is reported under the new epoch, so an idle phone's move still costs nothing. It is an ordinary count of a new kind, which changes no format between the phone and the home. It needs level 4, and a phone of this release.

**What is left** is in the manual's limits: such bytes are dated at the handover, and uplink's last batch may go to the target.

**Test.** `TestBytesAreBookedToAPlaneThatReportsThemLast`, which demands the exact bytes.

## An attempt that failed: an age from the phone

The phone says how long before it left an epoch its counts last rose. The home dates that epoch's reading so, and no earlier than the epoch began: `paths/ages-from-phones.patch`.

| on board a cut-off plane, ending 40 s before the move | its record |
|---|---|
| One call, from 0 to 2 s | Dated at 3.1 s. The known test passes. |
| Two, from 0 and from 42 s | Both are dated at 46.1 s. |

One age dates only the last burst, and the others stay up to a lease late. It would pass the test and leave the bug, and let a liar choose any date in its epoch.
Right dates need a history. A phone of 0.6.0 has none, and a later one's could not be believed. The cut-off core has it, so the only exact way is to hold back the record until that core is heard, which the first table rejects.

## A first and a last time

From level 6 no credit depends on a date: see [rating versions](rating-versions.md). And a record no longer claims one date for bytes that have none. It opens at the earliest time that the home cannot rule out, and its `duration` ends at the latest.

For an epoch that was left with no ticket, the earliest is the latest of three: the epoch's start, the count's last rise, and 12 s before the date of the old core's last counts of any session.
The third matters because every standard UE leaves with no ticket. Without it, a UE that had been idle for hours, and woke just before a sound handover, would have a record that opens hours early. It still does at a core that reports nothing else.

| where the last time goes | verdict |
|---|---|
| A new column | Every table in PostgreSQL would need `alter table`, which the job has no right to, and every CSV would grow a field. |
| **`duration`** | Chosen, against the first table. It is the standard's field for that. A sum over all rating groups no longer gives call seconds, and the changelog says so. The ledger's format is unchanged, since a record of bytes had no use for its units. |

## A postpaid phone's last second

Replicas told the home what they had sent since a phone's last report only if it was prepaid. So a postpaid phone's last second of downlink before a loss of cover was dated at its return.

| option | verdict |
|---|---|
| Give the figure for every phone | A count more in most readings, and a list of figures in every tab |
| The replica dates the late report, since it knows when it sent those packets | The phone may return to another replica, or to one that has restarted. |
| **Give a postpaid phone's figure only once its report is overdue** | Chosen. A sound session sends nothing more. The home forgets the figure at the next rise, so none of zero is needed either. |

The first version made a reading due at every packet. That moved sound sessions' readings, and one seed in 60 of `TestCallsOutliveAHostThatKeepsStallingBesideABusyOne` then had too many silences. Now a replica only looks, once a second.

The figure alone would have made some dates worse. A fade takes packets, so there is often a figure, and the whole next rise then opened at the count's last, which may be hours back. Prepaid records did that already.
So the home splits the rise. Only as many bytes as the figure get the span, and it opens no more than 12 s before the figure came.

`TestAPhonesLastDownlinkBeforeAFadeKeepsItsDate` is the story, and `TestOnlyWhatAPostpaidPhoneHadNotReportedSpansALossOfCover` has the split.

## Bug 2290: the same, for the phone that sent those packets

Uplink to a phone is billed by its receiver's count. So the last second before the *receiver's* fade was dated at its return, prepaid or not: a minute late in `TestUplinkToAPhoneThatFadesKeepsItsDate`.

| option | verdict |
|---|---|
| Go by the sender's figure of what is open to phones | Tried, and the test failed as before. A postpaid phone reports nothing as open. |
| Go by what was sent and has no receipt | That never falls to zero after a loss, so ordinary calls would get records that open hours early. |
| **The receiver's replica tells the senders' homes, when it finds the report overdue** | Chosen. It travels as a receipt does, and only for a phone that has fallen silent. |
