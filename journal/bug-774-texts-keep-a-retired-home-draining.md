# Bug 774: texts kept a retired home from ever draining

**Found by** [retiring ground shards under texts](check-where-features-meet.md). `baton apply` said "0 sessions and 10 usage records are left" until it gave up, three times in a row, with six phones and twelve texts a second.

**Cause.** Texts between homes travel in the counts streams, which a drain took for usage. Two things kept them flowing:

- The first home keeps the applications, and sends their texts on, also once it is retired.
- A home remembers where each number was, so the next text for each went to the retired home, to be turned away.

**Fix.** A drain no longer waits for a ground shard's outbox. That shard goes on running, and `--remove` has a wait of its own. And a home forgets where numbers were when the layout changes, so that wait ends:
`TestNoTextGoesToAReceiversFormerHomeOnceTheLayoutHasChanged`.

**Test.** `TestOnlyAPlanesDrainWaitsForItsOutbox`.
