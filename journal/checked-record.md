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

## After the fixes up to fault 307

A fourth model ran the load at commit d58e119, with 1, 3 and 5 replicas. Thirteen runs had 475 faults, 5,886 moves, 84,165 requests and 2.2 million packets, under 48 rules. It added the loss of a majority, a blackout, legs of unequal delay, bursts of voice,
and prepaid phones that are killed, barred and given new keys. The checker noticed 26 of 27 spoiled records; the last fell in a stall of the rig, and was noticed in another record.

| rule | cases | broken |
|---|---|---|
| An epoch is served by one core; an old owner stops | 7,728; 7,145 | 0 |
| No two phones hold one address; a move keeps it | 1,781; 5,886 | 0 |
| A revocation holds after 5 s | 421 | 0 |
| Requests are linearizable; a repeat gets the first answer | 48,279; 2,850 | 4, all before the script knew of `replace_keys` and `bar_and_balance` |
| Each record is exported once | 5,957 | 0 |
| Service stops at the balance; a top-up counts once | 2,389; 211,200 | 0 |
| Every delivered byte is billed | 608 | 0 |
| No packet is delivered twice, and no byte billed twice | 2,229,222; 608 | 273 packets of one phone: bug 317 |
| Little is held 16 s after a clean detach | 43 | 3: bug 326 |
| Service returns within 3 s of the last fault | 38,338 | 30: 16 were the script's, 8 fit bug 333, 4 were a documented hold, and 2 were beside stalls of the rig |
| With no fault, a request is answered in 2 s | 9,942 | 9, racing for one number |
| No call drops with no fault, or with one | 224; 100 | 4; 2, all beside stalls of the rig of 1 to 1.8 s |

Five runs overloaded their four processors. This was the first record to show a doubled packet.
Not judged: backups, changes, security and most of monitoring; storms at size; wall-clock jumps; disks that fail otherwise than by being old or empty.

## After the fixes up to fault 350

A fourth model ran the load at 4eaf321, with new roles (calls that only listen or talk, balances set 100 times in a row) and new faults (one link, or all of one node's, slow or lossy).
Eight runs had 286 faults, 4,850 moves, 43,065 requests and 1.8 million packets. The checker noticed 25 of 27 spoiled records, and the other two once they were moved away from a fault.

| rule | cases | broken |
|---|---|---|
| Requests are linearizable; a repeat gets the first answer | 19,605; 1,210 | 0 |
| An epoch is served by one core; an old owner stops | 5,653; 5,408 | 0 |
| No two phones hold one address; a move keeps it | 795; 4,850 | 0 |
| A revocation holds after 5 s | 160 | 0 |
| No packet is delivered twice | 1,800,782 | 0 |
| Each record is exported once; no byte is billed undelivered | 6,212; 336 | 0 |
| Every delivered byte is billed; service stops at the balance | 336; 924 | 2; 1, all of a phone that the script had sending to itself |
| One lost node or site drops no call | 1,973 | 2: bugs 371 and 383 |
| Service returns within 3 s of the last fault | 19,677 | 6, of a phone that a SIGHUP of unknown origin ended |
| With no fault, a request is answered in 2 s | 9,813 | 1, racing for one number |

Not judged: the same as before. The two drops came from slow links and a short window, which no earlier load had.

Another model tested the operator's tools at that commit:

| | result |
|---|---|
| 68 minutes of random procedures on six machines' directories, in 13 runs: 320 procedures and 403 further faults, under traffic | None of 18,222 confirmed changes was lost, and no address doubled in 3,228 attaches and handovers. Five repairs stalled, as the manual says, when a second node died within 3 s of the first. |
| The disks of killed nodes, and the backups, of 77f6e4e, 8f60866, 765f78d and 26866c5, made by those binaries | All open whole, and bill to the byte. |
| A backup of 400,000 subscribers among moves, top-ups and changes of plan, ten times in a row | All restore whole. Four phones that stayed on were served in 0.9 to 3.5 s. |

## After the fixes up to fault 385

A fifth model ran that load at 64cc023: two runs, with 58 faults, 1,241 moves, 15,765 requests and 429,985 packets. No promise broke. Calls were judged under one fault in 330 cases. One put that raced for a number took over 2 s.
Its rounds of prepaid spending showed [bug 388](bug-388-killed-just-after-a-handover.md). The disks and backups of the four earlier releases open whole at that commit too.

The cases that first showed each fault were played there as well: 191 scripts, on a machine that had been given far too much at once. Of those, 163 were right, and 25 more were right when played again on quieter processors.
Of the other three, 192 is open, one showed [bug 389](bug-389-revoke-takes-silence-for-a-stopped-shard.md), and one is a long case that had not been set up.

## Tests that judge time, repeated

After [the gateway test's failure](pause-that-came-late.md), the real-process tests that 0.5.0 had added or changed, and those likeliest to fail by chance, were repeated at cb66c79. Both suites shared three processors.

| suite | tests | runs of each | runs | failures |
|---|---|---|---|---|
| `internal/phone/tunnel` | 17 | 10 | 170 | 0 |
| `test/operator` | 39 | 7 or 8, until the time given ran out | 299 | 0 |
| `TestAGatewayBillsOnlyWhatItsInterfaceTakes`, beside six busy loops | 1 | 60 | 60 | 0 |

Later, between 10671f0 and b17c8a2, all of `test/operator` passed four times on spare processor time, and the tunnel's tests once. The lab's passed twice in three runs: [ports collided](pause-that-came-late.md#two-more) in the third. With that mended they passed 12 times of 12, on four processors each.
