# Records of requests under faults

## Before the fixes of faults 132 on

A model that had not written the code recorded phones, gateways, operators, billing and 5G clients at commit 1750728, and judged the record with a checker of its own.
Fifteen runs had 406 faults, 6,011 moves, 76,030 requests and 2.4 million packets. The machine was overloaded, so the rules about time were neither shown nor cleared.

| rule | cases | broken |
|---|---|---|
| Requests are linearizable | 61,302 | 0 |
| An epoch is served by one core; an old owner stops | 7,574; 7,024 | 0 |
| No two phones hold one address; a move keeps it | 2,312; 6,011 | 0 |
| A revocation holds after 5 s | 314 | 0 |
| No packet is delivered twice | 2,430,063 | 0 |
| Each record is exported once | 7,824 | 0 |
| Service stops at the balance | 2,421 | 0 |
| No byte is billed undelivered | 772 | 1: [bug 229](bug-229-phone-billed-while-down.md) |
| Every delivered byte is billed | 772 | 5, in one starved run with gateway kills; not traced |
| A phone does not end its own session | 315 | 161: [bug 194](bug-194-phone-attaches-every-second.md) |

As before, random faults found little. Of the 48 bugs from 224 to 271, nearly all came from reading the code behind a promise and then playing one case. About 20 were made by, or left by, a fix
of this release, and were found by a second model that read the fix.

## After the fixes up to fault 271

Another model mended that load and checker, and ran them at commit 10671f0, with 1, 2, 3 and 5 replicas and 1 or 2 shards. Eight runs had 410 faults, 2,831 moves, 41,668 requests and 850,036 packets.
It added the triggers of known bugs: a second restart beside a dead node, lost large datagrams, hung syncs, repeated restarts of a gateway node, many balances in a row, and repeated deletes. The checker noticed 25 of 25 spoiled records.

| rule | cases | broken |
|---|---|---|
| An epoch is served by one core; an old owner stops | 3,697; 3,453 | 0 |
| A move keeps the session and the address | 2,831 | 0 |
| No two phones hold one address | 905 | 0 |
| A cut-off core refuses | 61 | 0 |
| Versions rise | 13,697 | 0 |
| A revocation holds after 5 s | 145 | 0 |
| Each record is exported once | 3,460 | 0 |
| The bill is what was delivered | 198 | 0 |
| Service stops at the balance; a top-up counts once | 1,357; 69,600 | 0 |
| Requests are linearizable; a repeat gets the first answer | 32,862; 1,781 | 0 |
| No packet is delivered twice | 850,036 | 0 |
| A phone that wants service gets it | 17,374 | 2: one phone took 16 s after repeated deletes, which matches its own back-off. No control was run. |

Two overloaded runs are not counted. One of them left 88 bytes more unbilled than is allowed, like [bug 218](bug-218-liars-and-starved-gateways.md). The checker excuses credit that is held after a restart, so it did not see [283](bug-283-old-losses-hold-the-balance.md), which the model found by reading.
One run of 38 minutes saw parked sessions end, and exact bills after cuts of 12 and 37 minutes. Not judged: fences at a receiver, storms at size, wall-clock jumps, power cuts, lying phones, and the promises about backups, changes, security and monitoring.

A third model played random operator's procedures on several machines' directories, under traffic: 195 procedures with 222 further faults, in 76 minutes of runs. None of 54,394 confirmed changes was lost, and no address doubled. Five of its 20 runs stopped early: three on faults of its script, one in 0.4.0's own `repair --return`, and one on [bug 293](bug-293-retiring-a-relay.md).

## Tests that judge time, repeated

After [the gateway test's failure](pause-that-came-late.md), the real-process tests that 0.5.0 had added or changed, and those likeliest to fail by chance, were repeated at cb66c79. Both suites shared three processors.

| suite | tests | runs of each | runs | failures |
|---|---|---|---|---|
| `internal/phone/tunnel` | 17 | 10 | 170 | 0 |
| `test/operator` | 39 | 7 or 8, until the time given ran out | 299 | 0 |
| `TestAGatewayBillsOnlyWhatItsInterfaceTakes`, beside six busy loops | 1 | 60 | 60 | 0 |

Later, between 10671f0 and b17c8a2, all of `test/operator` passed four times on spare processor time, and the tunnel's tests once. The lab's passed twice in three runs: [ports collided](pause-that-came-late.md#two-more) in the third. With that mended they passed 12 times of 12, on four processors each.
