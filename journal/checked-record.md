# A record of requests under faults, before the fixes of faults 132 on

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

## Tests that judge time, repeated

After [the gateway test's failure](pause-that-came-late.md), the real-process tests that 0.5.0 had added or changed, and those likeliest to fail by chance, were repeated at cb66c79. Both suites shared three processors.

| suite | tests | runs of each | runs | failures |
|---|---|---|---|---|
| `internal/phone/tunnel` | 17 | 10 | 170 | 0 |
| `test/operator` | 39 | 7 or 8, until the time given ran out | 299 | 0 |
| `TestAGatewayBillsOnlyWhatItsInterfaceTakes`, beside six busy loops | 1 | 60 | 60 | 0 |

The lab's tests were not repeated.
