# A third check of level 5

Three models tested 2e3075e0 on real processes, and found 1400 to 1402, 1420 to 1426 and 1440 to 1453. Two more tried to break the fixes, and found 1540 to 1547 and 1560 to 1565. Nine of those 14 had been caused by a fix.
[faults.md](faults.md) has the state of each, and [the fourth review](fourth-review-of-level-5.md) what a second reader found.

## What held

- Eight kinds of stored debt, through an upgrade from 0.6.0, going back, `finalise` and two restores. Holds and half-joined texts were not tried again.
- The claims of `security.md` on keys, the radio and access, but for 1440 to 1442, 1445 to 1447 and 1450. The mesh's rules on senders, floods and SMPP's TLS were not checked.
- 6,343 SMPP texts and 341 webhooks, under 53 faults and 1,023 killed jobs. About 5,700 texts of UEs, under 155 faults.
- UERANSIM and PacketRusher, unmodified. Eight handovers kept the address and every ping.

## Other runs

| run | build | result |
|---|---|---|
| `TestGNBSeeds`, 20,000 seeds from 100,000 | 2e3075e0 | Seed 106,782 failed: bug 1484. |
| The 85 outside cases of bugs 861 to 949, once each, with no controls | a1ba4bae | All right |
| `.ci/run`, on 16 processors | 36eb766c | Four tests failed: bugs 1462, 1501, 721, and the fix of 1226. |
| `lost-satellite`, three seeds on 9 processors | 16b1008c | All passed, with gaps of up to 171 ms. 2e3075e0 had 181, and missed its bound once by 1 ms. |
| `thin-target`, three seeds on 32 quiet processors | 70cd934d | Two passed, and one had 1,974 clear calls of the 2,000 that it demands. 2e3075e0 passed two as well. |
| `thin-target`, six seeds on 10 crowded processors | 16b1008c | One passed, as at 2e3075e0. One dropped 196 settled calls, which was not traced. |
| `standard-storm` | | [Bug 1511](bug-1511-the-standard-storm-collapses.md) |

## Not done

- Nobody aimed at the fixes for overload, at those of 1146, 1262, 999, 947 and 507, or at those of 1561 to 1563.
- The second reader rejected in part the change to the tests of joining texts, which set no floor on deliveries. None has been added.
- The arguments for 1476, 1477, 1542 and 1544, and six models, have had no second reader.
- A story of bug 909 whose old plane is cut off, and not dead, broke the simulation's `single_owner`, which compares all of a SIM's sessions. It was dropped, and not traced.

## Leads, seen once or only read

- A saved SMS that was repeated after an emergency registration got RP-ERROR 50, and was delivered. Two testers saw it once each.
- A text that is saved after the ground is lost vanishes at a restore, with no report.
- The keys of a PUT that is refused stay on the home's disks, and presumably so do deleted keys in what `replace` leaves.
- The copying of histories takes a stopping peer's refusal for a finished copy.
- If a history's disk hangs for over 5 s, a snapshot goes ahead of it, and a kill can leave a gap. Answers name that.
- `text smpp` learns of revocations only from its directory.
- `subscriber add` echoed a misplaced key in 6 of 205 errors.
- `credentials revoke` takes 28 s while a ground node is paused.
- An idle phone twice missed pings for 2 s, 40 s after a machine's loss.

## The record

Nine runs had 37 to 62 standard UEs, roamers and callers with no SIM among them, and 92 faults and moves. There were also 17 scripted scenes, and no native phones, restores or allowances. The checker noticed four planted errors of four.

Time is not cleared. Six runs shared their processors, and had all the flags of silences, lost downlink and failed handovers, which were not traced. The three that ran alone had none.
The tester put the flags of NR6 and U17, twelve missed pages and two addresses down to its harness. Those of texts' order are bug 1401, and those of AD4 probably 1402.

| ids and rule | cases | flagged |
|---|--:|--:|
| A4 A5 a keyed change succeeds | 2297 | 0 |
| AD1 AD4 C1 an established call stays whole | 40 | 2 |
| AD1 a refused UE keeps its data | 96 | 0 |
| AD2 the stated calls hold, to within the replicas | 16 | 0 |
| AD4 AD5 a refused call gets a freed place | 32 | 0 |
| B1 O3 U16 an epoch has one shard and address | 7556 | 0 |
| B11 NR13 NR16 after the faults, each UE is served | 1156 | 3 |
| B8 O14 NR5 a barred UE is deregistered in 5 s | 144 | 0 |
| B8 O15 a bar stops packets in 5 s | 325 | 0 |
| C1 NR8 RO4 EM1 an emergency call has no silence of 300 ms | 1109 | 248 |
| C1 NR8 RO4 a call has no silence of 300 ms | 704 | 211 |
| C4 a packet arrives once | 730732 | 0 |
| E1 E3 B5 a record is exported once | 19334 | 0 |
| EM1 EM4 a caller gets a session of ARP 1 | 697 | 0 |
| EM1 EM6 a stand-in has no bill | 19334 | 0 |
| EM3 an emergency call is admitted at a full core | 24 | 0 |
| EM4 an emergency session reaches nothing else | 1660 | 0 |
| EM5 EM6 a call is recorded | 1645 | 0 |
| EM6 a caller with no SIM is served | 202 | 0 |
| EM6 no SIM is refused by default | 1 | 0 |
| EM7 a UE reaches the centre with no home or no anchor | 12 | 0 |
| M1 status is well at the end | 9 | 0 |
| M3 O5 a UE that deregisters has no session | 515 | 0 |
| M3 the home has the UE's address | 515 | 2 |
| NR12 NR13 an idle UE gets its packet | 391 | 24 |
| NR17 a UE is rescued with its address | 18 | 0 |
| NR18 a UE goes on through the move's target | 12 | 0 |
| NR3 a UE registers | 318 | 0 |
| NR3 a wrong key does not register | 1 | 0 |
| NR4 B3 a registration keeps its address | 7203 | 2 |
| NR5 RO4 cause 22 has a fault | 101 | 1 |
| NR5 a bar's refusal has its cause, and a bar | 254 | 0 |
| NR5 an unknown subscriber gets 7 | 1 | 0 |
| NR6 a refused session has cause 26, and little credit | 558 | 558 |
| NR8 O20 B4 a handover completes | 1575 | 23 |
| NR9 NR10 a handover loses no downlink | 2200 | 88 |
| NR9 NR12 NR16 NR22 a session is lost only for a cause | 53 | 0 |
| O1 no process dies | 9 | 0 |
| O14 B12 a plan's rate reaches the UE in 5 s | 614 | 1 |
| O18 B9 no two UEs hold an address | 3510 | 0 |
| O5 O18 a packet reaches whom it was for | 730732 | 0 |
| O6 B6 NR9 O8 with no home, a handover is refused and the UE stays | 6 | 0 |
| O7 B6 service ends with the lease | 1 | 0 |
| O7 O19 O18 service returns on the same address | 12 | 0 |
| O9 B6 service goes on with no home | 3 | 0 |
| R12 RO1 the plan is the last one set | 425 | 0 |
| R5 R6 R9 GR9 nodes are ready after a fault | 92 | 1 |
| RO1 a UE registers | 220 | 0 |
| RO2 a partner gets its records and no others | 19334 | 0 |
| RO3 a partner bars its own, and no more | 6 | 0 |
| RO4 M5 status warns | 1 | 0 |
| RO4 a new roamer is told to try later | 1 | 0 |
| RO4 registered roamers go on | 3 | 0 |
| RO5 a bar's refusal has its cause, and a bar | 177 | 0 |
| RO5 a barred roamer gets 13 | 1 | 0 |
| RO7 no new roamer after the agreement | 1 | 0 |
| RO7 registered roamers stay | 3 | 0 |
| TX1 TX3 TX4 a saved text arrives | 3266 | 0 |
| TX1 TX4 no text of a UE comes twice or spliced | 120 | 0 |
| TX1 TX4 the texts that arrive are those acknowledged, in order | 132 | 5 |
| TX1 TX8 a text is whole, and for its receiver | 3020 | 0 |
| TX1 texts keep their order | 1411 | 9 |
| TX2 a refused text does not arrive | 5 | 1 |
| TX2 each text is billed once | 647 | 1 |
| TX4 a text comes twice only if its acknowledgement can be lost | 3014 | 0 |
| TX4 an SMS is answered in the end | 3151 | 0 |
| TX5 a text has its true report | 3146 | 0 |
| U1 B5 NR15 NR16 nothing is billed that did not reach its gNB or host | 515 | 0 |
| U1 B5 uplink is billed exactly | 132 | 0 |
| U1 U10 NR15 NR16 all that was delivered is billed | 455 | 0 |
| U11 U5 R1 a balance is payments less bills | 309 | 0 |
| U17 NR6 a UE with credit gets a session | 20 | 17 |
| U3 no overdraft | 309 | 0 |

**Cases and flags by id:** B1 7556/0, B3 7203/2, B4 1575/23, B5 19981/0, B6 10/0, B8 469/0, B9 3510/0, B11 1156/3, B12 614/1, O1 9/0, O3 7556/0, O5 731247/0, O6 6/0, O7 13/0, O8 6/0, O9 3/0, O14 758/1, O15 325/0, O18 734254/0, O19 12/0, O20 1575/23, C1 1853/461, C4 730732/0, U1 1102/0, U3 309/0, U5 309/0, U10 455/0, U11 309/0, U16 7556/0, U17 20/17, E1 19334/0, E3 19334/0, R1 309/0, R5 92/1, R6 92/1, R9 92/1, R12 425/0, A4 2297/0, A5 2297/0, M1 9/0, M3 1030/2, M5 1/0, NR3 319/0, NR4 7203/2, NR5 500/1, NR6 578/575, NR8 3388/482, NR9 2259/88, NR10 2200/88, NR12 444/24, NR13 1547/27, NR15 970/0, NR16 2179/3, NR17 18/0, NR18 12/0, NR22 53/0, TX1 7949/14, TX2 652/2, TX3 3266/0, TX4 9683/5, TX5 3146/0, TX8 3020/0, EM1 21140/248, EM3 24/0, EM4 2357/0, EM5 1645/0, EM6 21182/0, EM7 12/0, RO1 645/0, RO2 19334/0, RO3 6/0, RO4 1919/460, RO5 178/0, RO7 4/0, AD1 136/2, AD2 16/0, AD4 72/2, AD5 32/0, GR9 92/1

**Not judged:** B2, B7, B10, O2, O4, O10, O11, O12, O13, O16, O17, O21, O22, O23, O24, O25, O26, C2, C3, C5, C6, C7, C8, C9, C10, C11, C12, C13, C14, C15, C16, C17, C18, U2, U4, U6, U7, U8, U9, U12, U13, U14, U15, U18, E2, E4, E5, E6, E7, E8, E9, E10, E11, E12, R2, R3, R4, R7, R8, R10, R11, R13, A1, A2, A3, A6, A7, A8, A9, A10, A11, A12, A14, A15, A16, A17, A18, A19, A20, A21, A22, A23, K1, K2, K3, K4, K5, K6, K7, K8, K11, K12, K13, K14, G8, G9, G10, G11, G12, S1, S2, S3, S4, S5, S6, S7, S8, S9, S10, S11, S12, S13, S14, S15, S16, S17, M2, M4, M6, M7, M8, M9, M10, M11, M12, M13, I1, I2, I3, I4, I5, P1, P2, P3, P4, P5, P6, P7, P8, P9, P10, L1, L2, L3, L4, L5, L6, L7, L8, L9, L10, F1, F2, F3, F4, F5, F6, F7, F8, F9, F10, F11, F12, NR1, NR2, NR7, NR11, NR14, NR19, NR20, NR21, TX6, TX7, TX9, TX10, TX11, TX12, EM2, PL1, PL2, PL3, PL4, PL5, PL6, PL7, PL8, PL9, PL10, PL11, PL12, RO6, RO8, RO9, HI1, HI2, HI3, HI4, HI5, HI6, AD3, AD6, AD7, UP1, UP2, UP3, UP4, UP5, UP6, UP7, UP8, UP9, GR1, GR2, GR3, GR4, GR5, GR6, GR7, GR8, GR10, GR11, GR12, GR13, GR14, GR15, GR16
