# Bug 1511: the scenario `standard-storm` sometimes drops a third to half of its calls

**Found by** the model that timed the last fixes. It is open, and not traced.

| build | processors | calls dropped, of 2,625 | gap p99.9, in ms |
|---|---|---|---|
| 2e3075e0 | 32, quiet | 0, 0, 0 | 68, 52, 61 |
| 70cd934d, in turn with it | The same, with more waiting for their host | 1,271, 0, 0 | 2,474, 218, 217 |
| 2e3075e0 | 13, beside two other scenarios | 1,133, 1,636, 1 | 3,023, 5,063, 135 |
| 16b1008c, in turn with it | The same | 1,176, 1, 1,233 | 4,858, 206, 2,703 |
| fc6aa5a4, without the fix of 1460 | 21, beside builds and tests | 1,149, 0, 740, 0, 0 | 3,695, 97, 1,575, 168, 74 |

[The fix of 1460](bug-1335-ample-credit-is-spent-twice.md) explains gaps of 150 ms and more on a quiet machine, and was undone. The collapse stayed.
It is older than the last changes, since 2e3075e0 has it on crowded processors. Whether they made it commoner is unknown.

**Suspects.** An edge that finds itself pressed ends up to half of its calls, which fits the counts. 5fb1e940 (bug 1500) makes it pressed sooner, and ec7ce977 (bug 792) counts more calls as part of a surge.

One collapsed run of 2e3075e0 also had 35 complaints from gNBs, such as a packet on a QoS flow that they did not expect.
