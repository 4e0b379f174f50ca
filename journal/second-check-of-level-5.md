# A second check of level 5, from outside

Three models that had written none of the code tested 525b064a on real processes, for an hour each. They found 35 faults: 1200 to 1208, 1220 to 1232 and 1240 to 1252. 1244 is the same as 1224. [faults.md](faults.md) has the state of each.

## Clients and connectors

UERANSIM e22e057c and PacketRusher 78360917 ran unmodified, on Debian's kernel in qemu, against network 310-412. Both registered, got sessions and pinged.
PacketRusher was handed over between two cores eight times in each run, and kept its address and every ping. An edge's restart makes it stop its UE, and crashes UERANSIM's gNB, whose session survives.

These held: 5,559 registrations under faults, 550 SMS against another codec, 695 starts of native phones, 1,500 webhook notices, 1,618 vectors, and seven billing consumers through a removal and a restore.
Of about 3,400 texts to UEs under faults, none was lost. 142 had a duplicate SMS, and 9 arrived and were reported as failed. Those that were sampled fell on a handover, a release or a fault. They were not traced.

## The operator's tools

- 0.6.0 was upgraded, taken back and upgraded under a call, twice, with no gap over 150 ms. Its holds, bundles, allowances, half-joined texts, notices, a barred roamer and emergency records survived. All but the holds also survived 8 restores; a backup has no sessions. Stored debts were not tried.
- Ten tokens were tried against 88 cases of routes, and the 3GPP services. Only 1240 departed from the manual.
- 14 moves and about 1,000 random steps doubled and lost no address. 93 variants of files were misread in none.

## Leads, seen once or only read

- Another stale copy of the federation file, put at an applied copy's path, passes the check of bug 878.
- An unplanned restore repeats delivery reports.
- Bytes that arrive just after a change of plan make no notice.
- A phone had no uplink for 12 s after a move, on full processors.
- Repeating a creating PUT with `replace` lowered a balance of 22 GB to 12.
- A double Enter in the console saved two texts. A keyed text's repeat gets 404 after its application is deleted.

## The record

Six runs of 312 to 772 s, two of them over ten minutes, had allowances, bundles, slowing, holds, texts, webhooks, emergency calls and histories. Each had moves between homes, a month's end and a restore, and one an upgrade.
Together they had 430 faults, 967,650 packets, 26,313 texts and 2,203 notices. The checker's model shares no code with the product, though its author had read that. It noticed 14 planted errors of 14.
Accounts were quiet during backups, and there were no standard UEs.

The flags of texts are bugs 1207 and 1208, and those of histories' changes 1200. The two balances were wrong while 0.6.0 still ran. Eight flags of C4 and EM1 were put down to the harness, not all with proof. The 14 of HI2 came on full processors, and were not traced.

| ids and rule | cases | flagged |
|---|--:|--:|
| (histories that name a silent home, or are cut short) | 127 | 0 |
| (reports that an unplanned restore made again) | 6 | 0 |
| A1 K7 K14 other commands succeed | 51 | 0 |
| A2 A6 R1 R12 GR11 a read has the plan, the bar and the number | 6116 | 0 |
| A4 A5 GR11 a change gets the model's answer | 4266 | 0 |
| B3 O18 O20 GR9 a move keeps the address | 3471 | 0 |
| B7 K4 R12 a profile's version never falls | 10604 | 0 |
| B8 O14 O15 EM1 a bar stops all but emergency traffic after 5 s | 293 | 0 |
| C3 O19 GR9 a session ends only for a cause | 66 | 0 |
| C4 O18 a packet arrives once, where it was sent | 967650 | 1 |
| E1 E3 B5 U8 K4 GR10 each record is exported once | 32158 | 0 |
| E3 a ledger's positions have no gaps | 34 | 0 |
| EM1 PL8 emergency and free traffic passes, both ways | 280 | 7 |
| EM5 HI1 a history has each emergency call | 1808 | 0 |
| EM5 a listed call was made, at that address, core and cell | 1355 | 0 |
| EM5 each emergency call is listed | 1808 | 0 |
| EM5 each emergency call is listed, after the restore | 1344 | 0 |
| GR1 GR2 GR9 apply succeeds | 54 | 0 |
| GR10 ... during a move | 2689 | 0 |
| HI1 HI3 HI4 a history has each confirmed change, or names a gap | 59626 | 16 |
| HI1 a healed federation's history has no gap | 296 | 0 |
| HI1 a history has each attach and handover | 4362 | 0 |
| HI2 a listed drop was a silence | 205 | 5 |
| HI2 a silence of a call is listed | 171 | 9 |
| HI3 HI4 a history's usage is the bill's | 678 | 0 |
| HI3 PL6 a history has each expiry | 627 | 0 |
| HI3 a history has each slowing | 169 | 0 |
| HI3 a history has no other change | 5895 | 0 |
| HI5 who-had names the holder | 1006 | 0 |
| HI5 who-had names the holder, after the restore | 679 | 0 |
| K1 K13 backup succeeds | 6 | 0 |
| K1 K3 restore succeeds | 6 | 0 |
| K1 PL7 ... across the restore | 146 | 0 |
| K7 a recovered record is the exported one | 21 | 0 |
| O1 no process dies unasked | 6 | 0 |
| O3 K4 epochs rise | 4477 | 0 |
| PL1 U5 U11 R1 balance, allowance and bundles are the model's to the byte | 5358 | 2 |
| PL1 U5 U11 R1 balance, allowance and bundles are the model's within the dates' slack | 749 | 0 |
| PL10 PL11 GR10 notices are the model's | 2382 | 3 |
| PL10 PL11 a notice is sent until it is taken | 2102 | 0 |
| PL10 a webhook is signed, and one id has one body | 7488 | 0 |
| PL11 a notice outlasts a restore | 101 | 0 |
| PL2 ... at a month's end | 221 | 0 |
| PL2 HI3 a history has each renewal once | 296 | 0 |
| PL3 ... at a change of plan | 579 | 0 |
| PL4 ... slowed while prepaid | 117 | 0 |
| PL4 PL5 C10 a slowed phone gets its slow rate | 13 | 0 |
| PL5 U17 O14 a phone with credit is not slowed | 63 | 0 |
| PL6 ... at an expiry | 696 | 0 |
| PL7 ... at set-balance | 383 | 2 |
| R6 R8 R9 a shard's nodes are ready again within 45 s | 430 | 0 |
| TX1 TX3 TX5 a saved text arrives, and has its true report | 24012 | 582 |
| TX1 TX6 TX12 no text or report comes twice | 26313 | 0 |
| TX1 TX7 texts keep their order | 22244 | 0 |
| TX1 TX8 a text is whole, from its sender, to its receiver | 22244 | 0 |
| TX12 GR10 a waiting text outlasts moves and the restore | 1183 | 93 |
| TX2 GR10 each text is billed once (by subscriber) | 308 | 20 |
| TX3 an expired text is not delivered later | 196 | 0 |
| U1 U2 U10 B9 P5 P6 K13 every delivered byte is billed | 296 | 0 |
| U1 U8 B5 B11 EM1 PL8 GR10 no byte is billed undelivered, exempt or twice | 296 | 0 |
| U11 PL6 K6 GR10 a repeated payment adds nothing | 498 | 0 |
| U17 ... with credit held | 474 | 0 |
| U3 PL4 use alone makes no debt | 803 | 0 |
| U5 U1 a burst is in the bills within 40 s | 5999 | 0 |
| U6 PL4 all credit that is not held is usable | 1 | 0 |
| U7 U17 a hold has a cause, and fits the balance | 3618 | 0 |

**Judged for the first time (33):** U17 4155, R9 430, R12 16720, A6 6116, K1 158, K3 6, K4 47239, K6 498, K7 72, K13 302, K14 51, EM1 869, EM5 6315, PL1 6107, PL2 517, PL3 579, PL4 934, PL5 76, PL6 1821, PL7 529, PL8 576, PL10 11972, PL11 4585, HI1 66092, HI2 376, HI3 67291, HI4 60304, HI5 1685, GR1 54, GR2 54, GR9 3591, GR10 39514, GR11 10382

**Judged again:** B3 3471, B5 32454, B7 10604, B8 293, B9 296, B11 296, O1 6, O3 4477, O14 356, O15 293, O18 971121, O19 66, O20 3471, C3 66, C4 967650, C10 13, U1 6591, U2 296, U3 803, U5 12106, U6 1, U7 3618, U8 32454, U10 296, U11 6605, E1 32158, E3 32192, R1 12223, R6 430, R8 430, A1 51, A2 6116, A4 4266, A5 4266, P5 296, P6 296, TX1 94813, TX2 308, TX3 24208, TX5 24012, TX6 26313, TX7 22244, TX8 22244, TX12 27496

**Judged only by the earlier record, on older code:** B1, B2, B4, B6, B10, B12, O5, O6, O7, O8, O12, O17, C1, C2, C6, U13, U15, U16, E8, R13, A8, A14, M1, M4, I1, I3, I4, P2, F4

**Judged by no record:** O2, O4, O9, O10, O11, O13, O16, O21, O22, O23, O24, O25, O26, C5, C7, C8, C9, C11, C12, C13, C14, C15, C16, C17, C18, U4, U9, U12, U14, U18, E2, E4, E5, E6, E7, E9, E10, E11, E12, R2, R3, R4, R5, R7, R10, R11, A3, A7, A9, A10, A11, A12, A15, A16, A17, A18, A19, A20, A21, A22, A23, K2, K5, K8, K11, K12, G8, G9, G10, G11, G12, S1, S2, S3, S4, S5, S6, S7, S8, S9, S10, S11, S12, S13, S14, S15, S16, S17, M2, M3, M5, M6, M7, M8, M9, M10, M11, M12, M13, I2, I5, P1, P3, P4, P7, P8, P9, P10, L1, L2, L3, L4, L5, L6, L7, L8, L9, L10, F1, F2, F3, F5, F6, F7, F8, F9, F10, F11, F12, NR1, NR2, NR3, NR4, NR5, NR6, NR7, NR8, NR9, NR10, NR11, NR12, NR13, NR14, NR15, NR16, NR17, NR18, NR19, NR20, NR21, NR22, TX4, TX9, TX10, TX11, EM2, EM3, EM4, EM6, EM7, PL9, PL12, RO1, RO2, RO3, RO4, RO5, RO6, RO7, RO8, RO9, HI6, AD1, AD2, AD3, AD4, AD5, AD6, AD7, UP1, UP2, UP3, UP4, UP5, UP6, UP7, UP8, UP9, GR3, GR4, GR5, GR6, GR7, GR8, GR12, GR13, GR14, GR15, GR16

## Trying to break the fixes

Two more models found 1340 to 1348 and 1360 to 1368, but for 1367, in half an hour each. Four of those had been caused by a fix. Two second readers found 1330 to 1336.
Nobody aimed at the changes for overload, at 1146 or 1147, or at the fixes of these finds. The fix of 1283 was not run with PacketRusher, which had shown it.

The 85 outside cases of bugs 861 to 949 were played once at a96c09a6, five at a time on eight processors. 84 were right, and that of 928 was wrong.
The story of bug 661 passes without its fix. The random test of joining texts fails at seed 993, beyond the 200 that it plays.
