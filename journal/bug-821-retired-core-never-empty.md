# Bug 821: under load, a retired ground core could not be removed

**How it was found.** The audit's `shrinkage` schedule ran `baton apply --remove ground-3` after the retirement had finished. For 60 s the command said "0 sessions and 1 usage records are left", and then gave up.

**Cause.** It waits for four seconds with an empty outbox. A home asks every shard for a reckoning before it gives credit back, even one that serves nobody, and the answers go by the stream of counts. They were counted as usage.
This is from reading the code; the entries of that run were not recorded. Texts in transit have the same effect at a home, which is [bug 774](bug-774-texts-keep-a-retired-home-draining.md).
Its fix has a ground shard's drain pass over the outbox, so this one now matters for planes, and for the last check before a removal.

| option | outcome |
|---|---|
| Time the four seconds from the last session, and want an empty outbox only once | A replica's late reading would no longer give its siblings more time. |
| Leave the answers out of `outbox_records` | The simulation and the alert use that to see that a stream is stuck, whatever it holds. |
| **Report the answers beside it** | Chosen. `apply` and `backup --final` subtract them. |

A status looks at only 16 entries of each outbox. Any further answer counts as usage, which can only make the command wait.

**Tests.** `TestAShardThatOnlyAnswersReckoningsIsEmpty`, `TestAReckoningComesBehindTheDraftsThatItsHomeMayBeWaitingFor`.
