# Allowances that renew, bundles and slowing

**The problem.** A plan had only rates, and a balance only top-ups. To sell 10 GB a month, a carrier had to set a million balances from outside at midnight, and each of those begins a credit version and forgets any top-up.

## Cores know nothing of it

| option | against it |
|---|---|
| Several balances in the profile | Phones of the last release could not read it, and every count, hold and voucher would need a name for its balance. |
| A new credit version each month | A call's open bytes are refused at the change, and what is on its way is never taken from either balance. |
| **One balance, whose parts only the home knows** | Usage that arrives after midnight counts against the new month: 12 s of downlink. |

So to a core a renewal is a top-up, and an expiry is like a hold. The home slows a subscriber by changing the profile's rate.

## Slowing a prepaid phone

It stops itself at the last packet, so to slow it from the home would first drop its call.

| option | against it |
|---|---|
| The phone marks all its packets [free](emergency.md) once it is dry | Exact, and needs no home. But the profile has no room for a second rate, old phones would still stop, and the traffic would be in no record. |
| The home makes it postpaid, and back at a top-up | Each return begins a credit version, with the faults above. |
| **Its profile allows more than was paid, and the home forgives the rest** | Chosen. Up to 512 KiB go at full speed unpaid. It follows from the balance and the plan, so there is no state to move or back up. |

While it is slowed its allowance is one huge constant. One that rose with each forgiven bill would make two profile versions a second.

## What counts as voice

In the simulation a plan of 32 kbit/s carried 200 of marked packets. With a list of voice destinations it carries 32 to any other, and with a cap of 40 on voice, 72. The phone sends the excess as data.
A gateway knows no plan, so coming down the replicas judge, and only the first passes the excess: two would each pass the plan's rate. The cap is coded in the byte that says whether a plan has voice, which an old phone reads as a flag.

## Once

The first idea was to renew when the month is greater than the last. But the logged time can fall, after it has been ahead for an hour. Clocks that were once a year ahead would then stop all renewals for a year.
So a plan lists the months that it has begun, and forgets any that lie beyond the one that it begins. Each subscriber bears its own month, which goes into backups, so a restored home needs no list.

Only the leader reads a time zone. Replicas with different zone files would otherwise apply one entry differently.

Two cases are left. A plan that gets its first allowance while the clocks are far ahead waits for that date, until its allowance is set to 0 and back. And a restore just after a plan's day was moved later can renew once more.

## Bounded work

A walk renews 8,192 subscribers to a chore, and their profiles go out through the lists that a change of plan uses. A subscriber whose usage comes before the walk is renewed then, so its place in the table does not change its month.

It was tried in the lab with a million subscribers at two homes, on ten processors. The plan had a zone of its own, whose midnight fell 1 s into a storm of 20,000 phones with 2,000 calls.
Within half a second of midnight one home's clocks were set back two hours, and the other's leader was killed. The first home's leader was killed 11 s later.
The allowance was 2 GB at midnight, and was raised to 3 GB before that second election, so that a second renewal after it would show. Then every subscriber was read through the API.

| Run | Had exactly 2 GB | Of 304 histories, with one renewal at midnight | The last of those | Longest silence |
|---|---|---|---|---|
| 1 | 1,000,000 | 304 | 1.8 s after midnight | 69 ms |
| 2 | 1,000,000 | 304 | 1.0 s | 49 ms |

## Webhooks

A notice could have come from the subscribers' histories, but those may have gaps. So it is replicated, and made by the entry that bills the bytes. A job sends it, as one exports records. If the nodes did, each would need the secret and a way out to the receiver.

## Deleting a plan

A subscriber may join at any home while another is being asked. So the plan is first closed at every home, then they are scanned, and it is deleted only if nobody has reopened it. A count of members would have spared the scan, but four places would have had to keep it.
