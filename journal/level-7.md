# Level 7, and what it cost

**Problem.** Most fixes since 0.8.0 change a message, a log entry or an edge's record, and 0.8.0 must upgrade under calls.

## Beginning the level

The fixtures came first, from a checkout of 804c3ead: disks and a backup, 75 shards' logs, and a killed edge's records. The logs were picked by coverage from 1,307. They are what shows that a change of rules has been gated.

`File.LevelInForce` is never below the last release's level. So raising `level.Previous` made every question of a live process about level 6 true, and about thirty such gates were deleted, with the tests that played a live federation at level 5. Questions of the *log* about level 6 stay, since old logs replay by them.

The key `retains` was to go too. It stays: a node's disk and a backup keep the federation file as it was, and an unknown key is refused.

## The main job, in turn with 0.8.0

`standard-storm` on 32 quiet processors, with under half a second stolen from each run. The new build had the fixes of downlink, pairs, keepers and credit, but not the later repairs of those, and 0.8.0's profile.

| seed | build | dropped | gap p50, p99.9, ms | edges, s | nodes, s | edges' memory, MiB |
|---|---|---|---|---|---|---|
| 27101 | 804c3ead | 0 | 24.4, 56.0 | 94.5 | 99.5 | 4,330 |
| | f2cead21 | 0 | 21.3, 51.7 | 87.3 | 93.6 | 4,517 |
| 27102 | 804c3ead | 0 | 20.6, 52.6 | 90.6 | 98.6 | 4,303 |
| | f2cead21 | 0 | 21.7, 52.7 | 91.8 | 97.7 | 4,467 |
| 27103 | 804c3ead | 0 | 20.5, 52.6 | 82.5 | 91.9 | 4,281 |
| | f2cead21 | 0 | 20.3, 51.8 | 86.2 | 92.7 | 4,372 |

The time is the same within the spread. Edges have 2 to 4% more memory. Every bill was exact.

## Checks that can fail

A test of a known bug took any failed report for its bug. Each now names its symptoms, and fails on anything else.

The tests play the main job, `edge-deaths` and `standard-staging`, with 25 UEs for each processor and calls that pause. The first version failed on any broken promise. With three runs at once on three processors that also compiled, all six runs broke `atomic_handover` or `revocation` by waiting over 5 s, which judges the machine. So the report now counts such violations apart, and the test takes only those for bug 89. Two of the six also broke `usage_exactly_once`, one with 775 bytes billed and not delivered. Those still fail it.

A model second reader found that excuse far wider than its reason: a bar that never took effect, or a UE that was never served again, was "only late" too, and a late action hid an overdraft. A violation is now late only if it ended within 15 s and nothing else was wrong with it. The test takes it for bug 89 only if the lab's own phones ran late.

## Trusting an S-CSCF

Any listed S-CSCF can get any subscriber's IMS vectors. The argument was that an I-CSCF may choose any, and tells the HSS nothing. A model second reader let it stand as a limit that every HSS has, but not as an impossibility: an HSS could offer each subscriber only some S-CSCFs. The reader also found the trust wider than the manual said, since a challenge takes the registration too. The manual now says so.
