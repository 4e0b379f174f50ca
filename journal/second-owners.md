# Owners that stop late, and addresses that come back too soon

**Problem.** The audit and 20,000 seeds found five ways in which two cores acted for one session or one address, and the checker excused a sixth.

| how | what happened |
|---|---|
| The home is down, and one end of a call on board renounces | Only the home told the old owner, which went on switching the call to the phone that had left: 25 s and more, dead one way. |
| A ground core that is home and owner restarts whole | It gave itself a lease, and sent packets under epochs that had been renounced 14 s before. |
| A replica of a source lags, and the phone attaches anew at the target | The address was reused while that replica still served it. Only renounced owners and withdrawn grants were waited for. |
| A phone wakes a grant, loses its memory and attaches | The new session began while the grant's core still served the old. |
| The proof of a withdrawn grant is shown | The home named an owner while the source's ticket for a later grant was out. |
| A source stalls as a window opens | Its late request withdrew the spare that its calls had been offered: 140 of 150 dropped. |

`sim/owners_test.go` has a script for each, and each fails at 26866c5. Seed 78 of a trial of shedding, which nobody had traced, was the third kind too.

## Telling a renounced owner

| option | verdict |
|---|---|
| Each grant names the owner that it would replace | The name goes stale: a spare outlives a handover. It also needs a new feed entry and a field in every snapshot. |
| The target shows a grant's source its ticket | Built first. The audit then killed a home and anchor just after a handover: the calls took their way back, which has no source, and the target sent on for 3 s and more. |
| The anchor tells the former owner at every change | Nine frames over the feeder for each handover, about 4% of a storm's, to say what a source knows. |
| **The phone names the core that it left, with a tag under the old key, and the target passes that on. The anchor tells the former owner of a renunciation, and an owner asks when its phone stops reporting** | Chosen. Nothing is stored, and no timer is new. The first works with home and anchor both dead, the second where the two cores have no link open, the third after a cut. |

The owner stops within 100 ms, or about 400 ms if it has to ask. Stopping is one assignment, since everything that sends already needs a lease.

My first anchor told the owner only when the target's claim moved its route. With a cold link that claim is lost, and the home's word or a voice frame moves the route first. The anchor now remembers the former owner until a frame says that it was renounced.

A starved core can miss all of these, and be the phone's target again seconds later. It then sent the anchor's copies of voice under its old epoch. So the anchor also names the fence to any core that it begins to copy to.

A core that was frozen for 14 s sent two phones a packet each as it thawed. The loop discards a turn that was stopped, but it looked at the clock several system calls before the last send, and that look was a system call too.
I infer this from the times, since the run kept no record. The socket now looks before each send, with no system call. A stop in the few instructions between can still let one batch out, which the phones reject.

## A core that restarts

The plan was for a new home leader to read every waiting report before it renewed a lease. But those reports wait at other cores. If one is cut off the home waits for ever, or gives up by a timer and has the fault back.
A replica already doubts the sessions that it held before a restart, so it now also keeps their downlink until the phone answers. That costs one radio round trip, and covers planes too.

## Two kinds of waiting

One count of unconfirmed drops served both the address and the waking of a released grant. With sources added to it, a dead core that the phone had left would have held up every later owner for a lease; a trial of that stranded phones for 53 s.
So each drop now says which grant it withdraws. The address waits for all of them, and an owner only for grants above the last owner's epoch.

An attach pays for this. With a grant staged it waits for that core to confirm, and for its lease if it is dead. I kept it because a new phone cannot renounce what the last one woke.
A resumption cannot afford to wait, so with a proof that is not its owner's it gets a spare, and renounces. I did not do that for every proof: by arithmetic it delays a call's downlink by 50 ms, and an honest phone with its owner's proof uses no other epoch.

## What stays allowed

A phone with two radios can take an offer at one core while it takes the source's ticket for another. No node has a part in both. To prevent it, a source would have to hold its ticket back until every earlier grant was confirmed dropped, which is a lease whenever a target has died.
The anchor fences the earlier epoch. The checker allows this to a lying phone alone.

## An offered spare

| option | verdict |
|---|---|
| Answer the owner "ask later" while the spare is open | A call that turns back then cannot move for the spare's 5 s. |
| The spare becomes the grant | Enough for the case as found. But the owner's abort or surrender then withdraws it, and so does a way back when the spare is at a third core. |
| **The same, and the home remembers which spare the phone asked for** | Chosen. That one becomes a spare again, and no way back displaces it. |

The target changes only the grant's source, in place. Staging it anew would restart the counters under the same key.
`transfer.pml` has the new rules as `ATTACH_LAST`, `AWAIT_SOURCE` and `SOUGHT_STAYS`, and no longer excuses a grant beside a new session.
With three events it found one failure, which was the model's: a core took a ticket that was meant for its earlier epoch. After that, 57 million states showed none before memory ran out.
