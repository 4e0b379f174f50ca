# Five small models, and what they found

The protocol's core had been reasoned through without the phone, lagging replicas, the anchor, recall, profiles or recovery. One
model of all of them would not finish: `transfer` alone grows from 1.3 to 24 million states between three events and four. So there
are five, each abstracting what another one checks. They were written beside the code, and use its names.

## Findings

No search found two owners, a falling epoch or a lost commit in the protocol as coded. Writing down what progress needs found three
ways to strand a phone. All came from reading the code to model it; the first two then became switches, so the search shows them.

| what | how it went wrong | now |
|---|---|---|
| A phone kept one attempt number while it heard only one core | The home grants attempt 1 at core X. The phone misses the answer, so X pages it and parks the session. The home ignores attempt 1 for ever after, as a replay. | The phone raises its attempt every eight tries. `spec/run transfer NEW_ATTEMPT` |
| The home takes any one replica's request for a lease as its shard's | The survivor of a shard without a quorum would renew for ever and never answer a recall, so the home could never take the session. | A replica asks only while it holds a forwarding lease. `spec/run transfer LEASE_QUORUM` |
| A searching phone that lost all cover slept through the return of the same core | Its timer was set to the end of its address's life, and only a different core woke it. | Any returning beacon wakes it. The models have no timers, so they do not cover this. |

The searches also showed that four details, each easy to take for tidiness, carry a promise:

- **A recovering replica needs its peers' memory, not their disks.** A leader sends an entry before syncing it. A follower acknowledges
  it, loses its disk, and is told by the leader's disk that there is no such entry. The leader then syncs and counts the old
  acknowledgement. `spec/run recovery UNSYNCED_LOG`
- **A vote belongs to one life of the candidate.** A candidate can lose its term in a power cut, stand for the same term again, and
  count a vote whose voter has since lost its disk and voted for another. `spec/run recovery LIVES`
- **A release must check the profile when it is applied,** since a change can be logged between READY and the release.
  `spec/run fences CHECK_ON_APPLY`
- **An ordered feed does not stop an epoch from being revived.** The home's Wake can arrive after the target has activated that epoch
  and surrendered it. `spec/run transfer NO_LATE_WAKE`

## Keeping the searches small

| `recovery` with | states |
|---|---|
| Every vote and acknowledgement as a set of replicas, 3 restarts | over 13 million at depth 12; out of memory |
| One bit for each, and replica 0 standing first | 17.0 million |
| Unlimited restarts, in the hope that dropping the counter would merge states | over 34 million; out of memory |
| Acknowledgements forgotten once they cannot count, 3 restarts | 12.9 million |
| **The same, 2 restarts** | **2.7 million** |

Progress is checked without fairness or cycles: faults have a budget, and a state in which nothing more can happen must have the
phone served. A cap on epochs catches a protocol that runs on by itself.

Searches with a rule dropped go breadth first. Depth first was quicker, but tripped over a later, lesser consequence of the fault:
without `TICKET` it reported a stranded phone before it reported two owners.

Taking one tick off the home's margin did not fail the first version of `lease`: its deposed leader stopped answering a tick too
soon. With that corrected the margin is tight, and one tick less breaks `single_owner`.
