# What the testers of level 7 found

All were models. Each had the code, the promises and the lists of known bugs, and played the unchanged programs as separate processes. Each find has its own entry.

| tester | build | found |
|---|---|---|
| The core, with a record checked against the promises | 804c3ead | 4195, 4282 |
| Clients and connectors | 804c3ead | 4226, 4254 to 4258 |
| The operator's tools | 804c3ead | 4194, 4250 to 4253 |
| The fixes of downlink and procedures | f2cead21 | Four ways to bill a forwarded buffer that was lost, of which two were new, and one more case of 4022 |
| The fixes of pairs and keepers | f2cead21 | 4173, which was new, 4139, and five gaps in the claims about a captured edge |
| The fixes of credit and histories | 8e512537 | 4198, which was new, and 4199 |
| The fixes of the operator's tools | 8e512537 | 4259, 4261 and 4262, which were new, 4260, and what is left of 4013 and 4258 |

Seven of the fixes' own bugs were found this way, and no test had seen any. The repairs of those have had no tester.

## The record of 0.8.0

Seven mixed runs had 174 faults and 4,169 handovers, with full and damaged disks and power cuts of whole shards, and with up to 13% stolen. No saved usage was lost, no bill doubled, and no address held twice.

| promise | cases |
|---|---|
| One owner; stale epochs | 3,393; 2,981 |
| An address is kept; is unique | 4,300; 1,168 |
| Records are exported once; bills are within the limits | 13,104; 648 |
| Profiles' order | 25,512 |
| A bar within 5 s; service stops at the balance | 152; 209 |
| Texts come once and in order | 3,839 |
| A cut-off core refuses | 22 |

Storms at scale, restores, upgrades, roaming, renewals and lying phones were not judged, and the IMS hardly.

## Mixed records of 8e512537

Five seeds had no overdraft and no doubled text. One was starved by other work, and broke many rules. Of the other four, one broke none. One missed a drop (3188), one had a call silent for 310 ms and a false drop, and one had a report of `unconfirmed`, which its checker predates.

## Second readings

Two checks of histories and two of quarantined addresses were wider than their reasons. Three have been narrowed; the audit still believes a home's count of quarantined addresses. The argument that no time can end a hold for a silent phone stands for this design, in which a receiving phone counts, and not for every core. [The bills in doubt](second-reading-of-the-bills-in-doubt.md) and [the rest](another-reading-of-level-7.md) have pages of their own.

## Seen and not traced

- Three mixed runs on two starved processors: two UEs passed their balance by 269 and 166 bytes, beside unbilled deliveries, eight readings of credit were flagged, and one SMS came twice after a rescue.
- Two mixed runs on one saturated processor: 8 of 205 listed drops were borderline in length or date, and histories missed 29 of 273 silences.
- A history listed a drop of 18.7 s that did not happen, after gateways' restarts. Neither a rerun nor a directed script repeated it.
- Five runs billed packets that reached a test gNB and not its UE: from 88 bytes to 521 kB after a late cancel. Three were overloaded, and the test gNB is suspected.
- 100 bytes of each idle UE went unbilled once, probably as a plane and its active member failed together.
- In 0.8.0, twice in the subscriber's favour: a top-up just after an attach forgave 20 kB under `--slow-prepaid`, and a bundle seemed to pay for 16 kB from before its sale.
- An emergency session that was set up again after a change of ranges got no new record. For 31 minutes after such a change, `who-had` of an old address can name a session that began later.
- After a restart, the first line of the audit log follows a torn one on the same line.
- By the code: `--accept-loss` gives no margin to subscribers that were created in the lost time; one text that always gets SMPP status 0x08 blocks its inbox; gNBs that share an N3 address share their Echo Responses.
- 3,000 roamers at a partner 300 ms away needed up to five attempts. One more would cost a real UE 12 minutes.
- `TestAUEWithLittleCreditKeepsItsSessionThoughItsSourceMissesTheRejection` failed for some builds, as a new edge released its first UE. That is 4225.
- `TestPodsKeepEveryPromiseAndAMonitorSeesItsStall` failed once, with 119 handovers of 120, while two sweeps of seeds ran beside it. Its nodes stalled, its lab read 206 ms late, and every promise held.
