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
The old version's downlink then finds nothing, and takes lasting credit, while the new bundle is whole. `EXCHANGE` in the model is that case.

| option | verdict |
|---|---|
| Keep each version's bytes, and work the balance out again in order | Exact for any number of parts, but a list in every row that has a month |
| **A bundle notes how much earlier parts have paid in its place, and pays as much for earlier counts** | Chosen. 16 bytes for a bundle. It is exact for one sale and one expiry in any order, which the model and `TestTheOrderOfCountsChangesNoBalance` search. |

If counts are overtaken across two sales, and the bundle between is emptied too, the two may differ by the overtaken bytes in which part pays.

## Bug 1910: an expiry ended a UE's session

A test of the new rules found it, and 0.7.0 has the same arithmetic. An expiry takes all that the bundle had left from the allowance, while the phone's spend has up to 10 s of bytes that the bundle has yet to pay for.
With 150 kB of other credit and a download of 50 kB/s the phone was then past its allowance, and the UE lost its PDU session a moment before the allowance rose again.

The phone now reports at once, and a UE is not told for 2 s that its credit is gone. That timer decides no bill: the UE is stopped meanwhile if its figures say so.

**What is left** is that pause, of 400 to 460 ms in the simulation: bug 1911. It takes a phone whose other credit would last for under 10 s.
To end it, the allowance could keep what the ended part has left, beside a second limit on the bytes of the new version. The phone, its replicas and the holds would each need that limit. It was not built.

## Phones of 0.7.0

Such a phone keeps its flows' books under the credit version, and would take every acknowledgement under another number for a loss. It also cannot read a longer profile.
So a phone says in its attach that it knows rating versions, and only such a session is told of them. The others go by date as before, in `home/old_dates.go`, which old logs need anyway.
An edge's session from before `finalise` changes over at its next rating version, and a native phone's at its next attach.

## Cost

- A postpaid renewal now sends a profile to each attached phone, as a prepaid one did. Chores pace that.
- At each change the core refuses a prepaid phone's uplink for one radio round trip, and the phone repeats it, as when a balance is set. `TestACallGoesOnThroughTheSaleAndTheExpiryOfABundle` allows a silence of 100 ms.
- A session has an account for each version, for a week after the next began. A top-up starts one only under a plan that slows, where it must not pay for bytes that had passed the balance.
- A phone that lies could name an old version for its downlink. That offsets nothing of what its replicas say they sent under the present one, so it is slowed like one that denies its downlink.
