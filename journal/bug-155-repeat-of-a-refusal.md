# Bug 155: a repeat ran the rows that had been refused

**Found by** a model testing the clients and connectors.

**How it showed.** A batch had a row refused as `no_subscriber` or `number_taken`. The cause was mended, and the batch repeated under its key. In 0.4.0 all of it ran again, over a later bar and top-up. After the fix of bug 114 only the refused row did, with another answer than the first.

**Cause.** Those refusals are made by the API, from several shards' answers, so no shard remembered them.

**Fix.** Under a key, a refusal is logged at one home as a part of the batch. A subscriber that was absent may later be created at any home, where a repeat would find it and ask no further. So each home that was asked in vain keeps a mark, and a repeat that meets a mark waits for every home.

**Cost.** A request with a key that ends in 404 or 409 makes up to one log write at each ground core.

**Test.** `TestARepeatIsRefusedAsAtFirstThoughTheCauseIsMended`.
