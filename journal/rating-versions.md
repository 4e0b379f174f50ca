# Bytes are charged to the version that allowed them

**The problem.** A count was charged to the month and the bundles of its date, and that date was often a guess. Five bugs came of it:
[397](bug-397-usage-dated-on-arrival.md), [1205](bug-1205-late-dates-took-other-credit.md), [1261](bug-1261-a-cores-wrong-clocks.md), [1600](bug-1600-new-credit-is-not-drawn.md) and [1601](bug-1601-an-expiry-leaves-a-debt.md).
The last shows that even a true date is the wrong key. A phone spends a bundle until it hears of the expiry, and the home charged those bytes to credit that was never there.

Every party already keeps a count for each credit version: the phone, each gateway, and each phone that is called. The core stamps that number on the uplink.
So the fix is a second number in that place, the *rating version*, which rises whenever a month or a bundle begins or ends. Gateways, anchors and frames do not change.

| option | verdict |
|---|---|
| Note a rise with new credit (`paths/note-a-rise-with-new-credit.patch`), and let an ended part pay any debt | They hide 1600 and 1601. The second forgives overdrafts that have nothing to do with the expiry. |
| A new credit version at each change | The phone's spend starts again at zero, while up to 10 s of its bytes are unbilled, or any amount at a cut-off core. It can spend those twice: `RUNS_ON` in `spec/ratings.pml`. To hold them instead would stop each call at each expiry. |
| The same, with a flag that the spend runs on | A phone that has missed a version cannot tell whether the balance was set in between. |
| The phone reports where its counts stood at each profile | Uplink goes from the gateway straight home, ahead of that report. The home would have to take charges back. |
| Count under the profile's own version | No uplink would be refused at a change. But each revision of a hold makes a profile, and so an account that is kept for a week. |
| **A rating version beside the credit version** | Chosen. The allowance, the spend and the holds stay with the credit version. |

All but the last were only reasoned, or modelled.

## What the model added

The first design charged each count to the parts of its version, in the order of arrival. That is not enough. A bundle is nearly used up, and another is sold. The new version's uplink comes first, and empties the old bundle.
The old version's downlink then finds nothing, and takes lasting credit, while the new bundle is whole. `DISPLACE` in the model is that case.

| option | verdict |
|---|---|
| Keep each version's bytes, and work the balance out again in order | Exact for any number of parts, but a list in every row that has a month |
| **A bundle notes how much earlier parts have paid in its place, and pays as much for earlier counts** | Chosen. 16 bytes for a bundle. It is exact for one sale and one expiry in any order, which the model and `TestTheOrderOfCountsChangesNoBalance` search. |

That was exact for two bundles only. With three, counts that were overtaken across two sales left a debt: bug 2054.

## Bug 2054: a late count displaces later ones

The note was a summary of who had paid for whom, and every summary loses some order. The rule that ends the kind is to have none: **the parts must stand as if every count had come at once.**

| option | verdict |
|---|---|
| A note for each pair of bundles | A longer summary. A month, which pays first and can end, would be the next case. |
| Keep each version's bytes and each part's first size, and work all out again | It must also replay top-ups, debts, grace and balances that are set, and needs a checkpoint to replay from. |
| **A part lists what it has paid for each version. A late count takes the place of the latest of those bytes, which are drawn again under their own version.** | Chosen |

That is the replay, done only where it differs. An empty part need not be kept: if it has paid for a later version and began by the count's, it was in force for the count too.
The feared list in every row does not arise. A part's first version needs no entry, and neither does a subscriber with no bundle. `Spared`, `spare` and `exchange` are gone.

`ratings.pml` now has three bundles, in 76,818 states. `TestTheOrderOfCountsChangesNoPart` compares every part with a copy that is charged at once, with months too, and held for 100,000 histories.

**Bounds.** The latest 128 payments are kept for 14 days, which covers the 32 remainders. Two bundles with the same expiry are one bundle, from the first sale, so the second can pay for late bytes in place of lasting credit. That leaves no debt.

## Bug 1910: an expiry ended a UE's session

A test of the new rules found it, and 0.7.0 has the same arithmetic. An expiry takes all that the bundle had left from the allowance, while the phone's spend has up to 10 s of bytes that the bundle has yet to pay for.
With 150 kB of other credit and a download of 50 kB/s the phone was then past its allowance, and the UE lost its PDU session a moment before the allowance rose again.

The phone now reports at once, and a UE is not told for 2 s that its credit is gone. That timer decides no bill: the UE is stopped meanwhile if its figures say so.

## Bug 1911: the pause at an expiry

That left a pause of 400 to 460 ms, for a phone whose other credit would last for under 10 s. The home cannot know how much the ended part has yet to pay for. The phone can, so either the phone works it out, or the home errs.

| option | verdict |
|---|---|
| Ask for the counts a second before the expiry | It turns 10 s into 1 s, and leaves the bug. |
| The phone goes on under its old allowance for 2 s, and the ended part pays what would be a debt | It needs no figures. But a bundle then outlives its expiry, and pays for overdrafts that have nothing to do with it. |
| A limit on the new version's bytes: the credit that ranks behind the ended part | Unsafe. Bytes from before the bundle's sale may be unbilled too, and they come off that credit. |
| The same in terms of the whole spend | Unsafe in the same way |
| **The profile says which bytes of the last version the ended parts will pay for, and the phone adds those that it has carried** | Chosen |

The home works that out from the parts each time, so it keeps nothing. As a late count is billed the allowance rises and the profile's remainder falls by as much, so the phone's sum does not move, and no timer is needed.
The phone counts only bytes that are surely of that version, so every error is a pause and never a debt. `TestTheOrderOfCountsChangesNoPart` checks the home's figures against a trial charge.

A replica cannot know the phone's share, so it allows the whole remainder. The home leaves that out once the other credit is billed, which stops a liar as before.

The report at once and the 2 s stay, for a phone that has missed a whole version in a cut, or whose bytes an edge carried that it never heard from. Such a phone can still pause. The manual says so.

## Phones of 0.7.0

Such a phone keeps its flows' books under the credit version, and would take every acknowledgement under another number for a loss. It also cannot read a longer profile.
So a phone says in its attach that it knows rating versions, and only such a session is told of them. The others go by date as before, in `home/old_dates.go`, which old logs need anyway.
An edge's session from before `finalise` changes over at its next rating version, and a native phone's at its next attach.

## Cost

- A postpaid renewal now sends a profile to each attached phone, as a prepaid one did. Chores pace that.
- At each change the core refuses a prepaid phone's uplink for one radio round trip, and the phone repeats it, as when a balance is set. `TestACallGoesOnThroughTheSaleAndTheExpiryOfABundle` allows a silence of 100 ms.
- A session has an account for each version, for a week after the next began. A top-up starts one only under a plan that slows, where it must not pay for bytes that had passed the balance.
- A phone that lies could name an old version for its downlink. That offsets nothing of what its replicas say they sent under the present one, so it is slowed like one that denies its downlink.
