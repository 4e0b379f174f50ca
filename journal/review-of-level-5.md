# A second reading of level 5

**By** a model that wrote none of these changes. It read the changed lines of existing tests and checkers from 0.6.0 to b5197f2a.
It ran one script, for bug 1145. All else is from reading: it ran no Spin search and no real process, and tightened no test.

## Tests and checkers

| change | accepts more? | verdict |
|---|---|---|
| No downlink for a gNB that stops answering Echo | Its last few packets go unbilled | Sound. The old story demanded bug 892, and the new one bounds what is sent. |
| The test UE keeps acknowledged SMS | An edge need not send them again | Sound. An RP-ACK says that the SMS is stored. |
| 500 edge seeds | A branch may be five times rarer | Sound. The first 100 are still judged. |
| `TestWork` passes over `peer.Fragment` | That kind | Sound. Its successor must be played. |
| Bug 475, and the scenarios of `test/known`, show by chance | No | `BugByChance` is the old `Bug`. But 30 seeds show 475 about one time in seven. |
| Resting addresses go by their list | One may rest at any home | Sound. The sums stay exact, and one that rests and is held now fails. |
| A stale copy of the file is refused | No | The test demands the refusal, and then the old success. |
| The recorder knows a removed core as a home | No | It records a home where it recorded none. |
| `RanSeconds` in `backup_test.go` | No | Still an exact value. |
| `TestABorrowedAddressGoesBack…` | No | It demands the rest at the taker. Its fixture is now at level 5, so these unit tests no longer move anybody at level 4. |
| f320b64a, a liar's overdraft | Any seed, and not one by number | Acceptable: only what a liar took, and in two seeds of a thousand. Another rare overdraft within that bound would pass as bug 218. |
| 6dca5782, pauses across an instant of quorum | Earlier pauses count too | Acceptable. Their sum keeps the old limit. It presumes, and does not see, that under a second of quorum saved nothing. |
| A stranger's greeting is free | 4,096 bytes for each stranger's session | **A little loose.** The old rule was wrong. The new one takes all but the phone's partner for strangers, whether or not it has sent to them. |
| Upgrade from 0.6.0 | Tests of the file for phones of 0.5.0 went with that file | Sound. The overlap of 1 s is stricter. |
| A UE whose edge forgot it is not stranded until it sends | No: kept | Sound. In `ueReachable` it now excuses uplink alone. |
| A UE that an empty pool kept waiting | No: kept | The reason is sound. How the judge decides it was not read. |
| `mayBeSpent` and `mayHaveCreditHeld` | No: stricter | **Still loose.** After its edge has lost its memory, a prepaid UE's PDU session may end at any later time, with any balance. |
| The roll call's excuse | A short want of time in it now excuses it | Sound. Stalls at other times no longer do. |
| The overload story, the PLMN's bytes, the webhooks' counts, the other rules of the audit | No | As strict, or stricter. |
| Seed 14001 of bug 823 is no longer played | No | A script has taken its place. |

## Counter-examples

**Bug 1145: slow bytes take a top-up while credit is held.** Shown on a home's state in one process.

1. A plan slows prepaid subscribers. One spends all its 10 MB at a core that falls silent, so those are held.
2. Its next session is slowed, and takes 3 MB. The balance is 7 MB.
3. It tops up 2 MB, and stays slowed: it has spent 3 MB of the 2 MB that it is allowed.
4. The silent core's counts come, and the balance is zero. Had they come first, it would be 2 MB, all usable.

`overdrawn` includes credit that is held, but `noteOverdraft` needs an empty balance. So the top-up begins no credit version.
"No hold matters at a balance of zero" in [parts-of-credit.md](parts-of-credit.md) does not cover this case.

**Bug 1146: a dishonest plane can take over an emergency call's detour.** By reading. While an anchor is away, a plane sends one packet from the caller's address under a higher session id.
`anchorpath.Detour` then drops the true caller's packets as stale for a minute, and routes the centre's to that plane. Each further packet renews that, and no later epoch mends it.

**Bug 1147: a rehoming forgets a delivery's lease.** By reading. `Leader.expire` waits from its own election or its own last delivery, and a taker has neither.
So it can report a letter as expired within the 3 s in which an edge may still send it. `deliveries.pml` has one home.
The lease also runs from a delivery's arrival, so one that waits over 2 s at a paused core or edge has the same result. The model assumes that away, and says so.

## Where none was found

| change | what was read |
|---|---|
| 909 | `overtake` skips `clearToReplace`, but `withdraw` keeps the address and the credit for each grantee, and `dismissOwner` for the owner. The model has no grants, no second overtaking and no rehoming, so it proves little. |
| 937 | A free address is in one pool, list or message at a time, and stays held in its allocator's pool until it returns. Homes of different layouts or levels may pass one to and fro until they agree. The removal of a home at which some rest was not followed. |
| 936 | The home's part only reports a share. The layout's arithmetic was not read. |
| 910 | At a gateway a detour raises no fence, even under a false session id. |
| Applications' numbers | The home's part, and not the API's claims. |
| Shrinking holds | A held session's counts are dated no later than its trial charge. |
| 950 | The record goes by one stream, and is billed by the same function. |
| Below level 5 | `Overtakes`, detours, `EmergencyUse`, an edge's `Partial`, dated SMS contexts, `Shed`, `Grace` and promises of several zones are gated. New causes of refusal are not, and 0.6.0 calls them "unknown". |
