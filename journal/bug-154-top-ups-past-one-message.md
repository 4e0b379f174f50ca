# Bug 154: top-ups counted twice after a move

**Found by** a model testing the clients and connectors.

**How it showed.** A subscriber with 17,000 top-ups was moved, and its payments were replayed: 616 counted again. After a restore, the newest keys could be the first to be forgotten.

**Cause.** One message carried a subscriber's keys to its next home, or into a backup, so only the last 16,384 went. And the shard's index forgot in the order of loading.

**Fix.** No key is forgotten: those that leave the index stay with their subscriber. A move sends a long list ahead in pieces of 16,384. A backup reads it in pieces too, up to the length that it had when the balance was read.

**A first try** refused the 16,385th top-up. That counted nothing twice, but a ship that is topped up every five minutes would have been shut out after two months.

**Not changed.** A key names a payment for one subscriber. Its use for another is refused only where one shard can see both, since a top-up needs no other home.

**Cost.** 24 bytes for each top-up, for ever. An IMSI can have 524,288, which is one every five minutes for five years and fills most of a backup's page. Further ones are refused.

**Test.** `TestMoreTopUpsThanAMessageCarriesMoveWithTheirSubscriber`, `TestMoreTopUpsThanAMessageCarriesOutlastAMoveAndARestore`, `TestATopUpCountsOnceHoweverManyFollow`.
