# A fourth check of level 5

Three models tested d8c2c627 on real processes, and found 1640 and 1641. Two more tried to break the fixes, and found 1720 and 1721 in one that was then withdrawn.
[faults.md](faults.md) has the state of each.

## What held

- 17 steps of upgrading, going back, growing, retiring, removing and restoring, most of them killed twice. 39 accounts, three holds and 102 waiting texts came through, and 129 of 136 half-joined texts. The other seven are 1641. No calls ran meanwhile.
- Each role's token on 101 routes, in 1,010 requests.
- 2,091 texts by API, SMPP and native phones, 537 notices and 2,113 records in PostgreSQL, under 28 faults. That checker was not shown to be able to fail.

## The outside cases

The 219 cases of bugs up to 860 ran once on d8c2c627, each on two shared processors, with no controls. 212 were right.

| case | verdict | again, on four processors and with the last fixes |
|---|---|---|
| 192 | Wrong: a known issue | |
| 100, `parted-calls-retune-twice` | Wrong: a gap of 277 ms, against 275 | Right |
| 393 | Wrong: a bar was late, as in bug 89 | Right |
| 101 | Not set up | Right |
| 88, `ring-node-dies` | Not set up: it needs 16 processors. | Not run |
| 107, 108 | Not set up: their streams to a silent phone stop at about 1 MB, which is the cost of 401's fix. 0.6.0 passes. | The same |

## The record

At d8c2c627, one run of 600 s had 22 native phones and 87 faults, through a month's end, a node's move, a planned restore and a move of subscribers. Its model shares no code with the product.

| ids and rule | cases | flagged |
|---|--:|--:|
| E1 E3 K4 a record is exported once | 8220 | 0 |
| HI1 attaches and handovers are listed | 5121 | 3 |
| HI3 HI4 a confirmed change is listed, or a gap | 9200 | 0 |
| HI3 each change just once | 132 | 0 |
| HI3 usage equals the bill | 132 | 0 |
| HI5 who-had, also after the restore | 231 | 0 |
| K1 K3 K13 K14 GR2 GR16 M1 a command exits 0 | 10 | 1 |
| K3 K11 all attach | 2 | 0 |
| O1 no process dies unasked | 1 | 0 |
| PL1-PL4 PL7 U5 every part of the credit, exact | 582 | 5 |
| PL1-PL4 PL7 U5 every part of the credit, racing | 246 | 1 |
| PL10 PL11 posted until answered, through the restore | 663 | 0 |
| PL10 a round makes just the model's notices | 822 | 9 |
| PL10 signed, and a repeat is the same | 2292 | 0 |
| PL4 PL5 shown slowed just when nothing is left | 408 | 0 |
| R6 R8 ready again | 87 | 0 |
| TX1 TX12 an unconfirmed text comes at most once | 99 | 0 |
| TX1 TX6 TX7 TX12 a saved text comes once | 4328 | 0 |
| TX1 in order, and as sent | 4330 | 0 |
| TX2 one record a text (senders) | 23 | 0 |
| TX3 only a short validity expires | 20 | 0 |
| TX5 one report, if asked | 4328 | 0 |
| TX5 unknown_number | 657 | 0 |
| U1 B5 never billed more than delivered | 828 | 0 |
| U1 U2 K13 delivered bytes are billed | 828 | 0 |
| U11 PL6 K6 a key counts once | 673 | 0 |
| U17 a hold is within the balance | 121 | 0 |
| U3 no overdraft | 399 | 5 |

Two more runs of 150 s judged ownership, addresses, calls and the order of requests. One flagged 4 of the 6,048 cases of B4.

- The flag of K1 was the harness's. Those of PL10 each had a racing change, which fits the manual's late usage.
- Of the six flags of credit, one is in the manual, and one was the model's error. In the other four an exhausted `--slow-prepaid` subscriber got credit, and up to 153 kB were then billed but not drawn from it.
- The flags of U3 are three bundles that expired during traffic, and left debts of 500 to 9,200 bytes.
- HI1, not traced: one handover was missing from a history at all three replicas, and no gap was named.
- B4, not settled: a phone was silent for 8.9 s after its own pause and a site's, probably for want of credit.

**Not judged:** B2 and O17 at receivers, B10 at size, O2, O4, O10, O11, O13, O16, O21 to O26, C5, C7 to C9, C11 to C18, U4, U9, U12, U14 to U16, U18, E2, E4 to E7, E9 to E12, R2 to R5, R7, R9 to R13, A3, A6, A7, A9 to A13, A15 to A23, K2, K5, K7 to K10, K12, TX4, TX8 to TX11, PL8, PL9, PL12, HI2, HI6, I2, I5, P1, P3, P4, P7 to P10, M2 to M13, most of GR, and all of G, S, L, F, NR, EM, RO, AD and UP.

The flags of credit and of U3 are bugs 1600 and 1601.

**After the last fixes** the same programs ran with another seed, on a build that also had the withdrawn change to SMPP. The run of 150 s, with 52 faults, flagged nothing.
That of 600 s, with 85 faults and 5,031 texts, flagged no text or bill. It flagged credit in 5 rounds of 828, U3 in 6 of 402, PL10 in 6 of 823, and two handovers that a history lacks. One `apply` of a move exited 1. None of these was traced.

## The fixes

- On real processes, 51 texts of 51 that were saved in a cut and lost by a restore got one report of `unconfirmed`, where d8c2c627 gave none. A replaced SIM's texts were stopped. The new tests of 951, 1560 and 1564 were not run without their fixes, and that change has no model.
- A phone's own report repeats its inbox's last `number`, so a reader that drops repeats by number misses it.
- A second reader accepted the changes to the tests of texts, of power cuts and of `single_owner`. [Bug 1511](bug-1511-the-standard-storm-collapses.md) has its verdict on the edge's.

## Not done

- On the final code: 20,000 seeds with and without random timers, other deals of the seeds, the audit's schedules, most outside cases and all their controls.
- Five new seeds each of `single-faults`, `lost-satellite`, `bad-day` and `thin-target`. Whether bug 204 is a regression is not settled.
- No tester used the console or standard UEs.

## Leads, only read

- If the request that takes an SMPP client's letters behind a refused one fails, it is not repeated. A delivered text might then be reported as expired.
- A billing job with a read-only directory may print "A node has been revoked" after a plain renewal.
- A moved subscriber's `kept_since` is its new shard's start, though earlier events are listed.
- The copying of histories takes a failed store's refusal for a finished copy. A stopping peer, which the third check suspected, seems unable to refuse.
- For 1461: keep the first request's figure in the subscriber's row, and in backups.
- RP-ERROR 50 for a delivered SMS: the edge refuses even a repeat of a saved one once SMS is not allowed, as after an emergency registration.
