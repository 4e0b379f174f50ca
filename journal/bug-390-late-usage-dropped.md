# Bug 390: saved usage was dropped if it came a week late

**How it showed.** A plane saves a count and a call record, and is cut off. A week later, or a day later on a crowded shard, its home forgets the session. The count is then refused.
The record is taken for a repeat, since forgetting a session also closes the gaps in its subscriber's record numbers. No metric showed that.

**Cause.** A timer decided that nothing more would come. Time says nothing of that.

**The same mistake elsewhere.**

| what was forgotten | by | now |
|---|---|---|
| An ended session, and the gaps in record numbers before it | A week, or a day | The horizon |
| The account of a replaced balance | A week | The horizon |
| A prepaid hold, so the credit could be spent again before the late count came | A week | The horizon |
| A gateway node's process | 256 later processes | Those, and the horizon |
| The oldest gap in a phone's record numbers | 16,384 later gaps | A subscriber with 8,192 gaps and as many kept sessions is refused an attach. Only a phone that numbers at random still loses a gap, and the loss is of its own records. |

**Fix.** A home sends every core a barrier once an hour. The answer comes behind the core's counts and drafts, and names the end of its stream of records. When all have answered, the barrier's minute is the home's horizon,
and whatever ended a week before the horizon may go. So the week now bounds when usage is saved, and not when it arrives. spec/barriers.pml was written first.

**Options.**

| option | verdict |
|---|---|
| A longer timer | It moves the fault. |
| The reckonings that holds use | They follow only the counts. A full ledger holds up the records, and the test with one loses a call if the answer does not name that stream's end. A reckoning also lives in one leader's memory, and a barrier may stand for a month. |
| Wait only for the cores that served the session | A dead plane would then pin a week's sessions, and no more. But a receipt is saved at the receiver's core, which may be any, and a phone reports an earlier session's counts to its present core. Every call that lost a packet would have to wait for all cores anyway. |
| Raise the barrier at the session's end, and count the week from there | A count that a phone hands to a plane on the sixth day, just before that is cut off, would be lost. |
| Wait for every gateway node in the file | A new federation's file lists a gateway that may never run, and the home would never forget. So it waits only for nodes that have sent it a count. The senders' cores report the counts of any other too. |
| Refuse all attaches once too many sessions are kept | One dead plane would close the home. Only a subscriber with 8,192 kept sessions is refused. That was 1,024 for a day, so nobody who was admitted before is refused now. |

**Cost.** One feed entry and one answer an hour for each pair of a home and a serving shard. While a core is away a home keeps every ended session: see [bug 417](bug-417-ended-sessions-outgrow-the-sizing.md).
A prepaid phone that lost its memory at a core that then died has its credit held until that core is retired, where it was a week. `status` names the core.
Every hold that waits so keeps its session's tab in memory. A plane that is in the file and never runs holds the horizon back like one that has died.

**Tests.** `TestUsageThatAPlaneSavedIsBilledOnceAfterAMonthAwayFromACrowdedHome` plays 30 days beside 270,000 ended sessions, with real logs and streams and a restart.
`TestARecordThatWaitsForAFullLedgerIsBilledAfterAMonth`, `TestAHomeForgetsOnceAPlaneThatIsLostHasBeenRetired`, `TestALifeStaysOpenWhileACoreMayHaveItsCount` and `TestAPhoneIsRefusedASessionBeforeItsGapsWouldBeClosed` have the rest.
The first three fail when the horizon is the present minute.
