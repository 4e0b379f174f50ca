# Bug 154: top-ups counted twice after a move

**Found by** a model testing the clients and connectors.

**How it showed.** A subscriber with 17,000 top-ups was moved, and its payments were replayed: 616 counted again. After a restore, the newest keys could be the first to be forgotten.

**Cause.** One message carried a subscriber's keys to its next home, or into a backup, so only the last 16,384 went. And the shard's index forgot in the order of loading.

**Fix.** No key is forgotten: those that leave the index stay with their subscriber. A move sends a long list ahead in pieces of 16,384. A backup reads it in pieces too, up to the length that it had when the balance was read.

**A first try** refused the 16,385th top-up. That counted nothing twice, but a ship that is topped up every five minutes would have been shut out after two months.

**Not changed.** A key names a payment for one subscriber. Its use for another is refused only where one shard can see both, since a top-up needs no other home.

**Cost.** 24 bytes for each top-up, for ever. An IMSI can have 524,288, which is one every five minutes for five years and fills most of a backup's page. Further ones are refused.

**Test.** `TestMoreTopUpsThanAMessageCarriesMoveWithTheirSubscriber`, `TestMoreTopUpsThanAMessageCarriesOutlastAMoveAndARestore`, `TestATopUpCountsOnceHoweverManyFollow`.

## Why a key cannot be refused across shards

Let A and B live at two homes, and let A's be cut off. A top-up for B comes with the key K. Either K has paid for A during the cut, or it has not, and B's home sees the same in both cases.
If it takes the top-up, K has paid twice in the first. If it refuses or waits, a payment in the second needs another home than its own, which the API promises that it does not.
A register of keys only changes which home's outage stops the others' payments. To ask the other homes when they happen to answer would make the result depend on timing, would let two racers through, and would cost each top-up a request to every shard.

So a key names a payment for one subscriber, as the manual says, and no such payment counts twice. `TestATopUpsKeyIsRefusedForASubscriberOfAnotherHome` stays marked.

## The argument, read again

It holds. It needs only two facts: a top-up needs no home but its subscriber's, and a home that is cut off tells nobody of its payments. Every design that refuses a key across homes gives up the first.

| design | what a top-up for B then needs | what is lost |
|---|---|---|
| A register at the home that the key's hash names | That home too | With two ground cores, an outage of one stops half of the other's top-ups. A key that is registered and then not paid needs a release, and a restore must rebuild the register. |
| Claims at every home, as for an IMSI | Every home | Any outage stops all top-ups, and each costs a log write at every shard. |
| Feed each home's keys to the others | Only its own | Every shard stores every key, and a second use within the feed's delay, or during a cut, still passes. |

What they would buy is a check of the caller's own mistake: one payment's reference sent for two subscribers. No repeat of a request does that, since a repeat names the same IMSI. A phone whose credit has run out, and that cannot be topped up because some other home is down, is the greater harm.
So `docs/reference/api.md` now states the contract: a payment is an IMSI and a key. `TestATopUpIsNamedByItsSubscriberAndItsKey` holds the product to it.
