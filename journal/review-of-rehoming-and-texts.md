# A second reading of rehoming, moving anchors, texts, exemptions and roaming

A model that wrote none of it read `ffef11f..31a61e6b` for counter-examples, each Promela model beside its code. It ran no model and no lab scenario.

## Found and fixed

Each test was seen to fail without its fix. All four lie where two features meet, which no model covers.

| bug | wrong answer |
|---|---|
| [740](bug-740-backup-misses-a-moving-mailbox.md) | A backup during a round lost or doubled mailboxes. |
| [741](bug-741-report-for-a-sender-that-the-taker-created.md) | A report was lost if a taker had created its sender. |
| [742](bug-742-restore-repeats-letters.md) | A restore repeated letters to a native phone. |
| [744](bug-744-emergencies-listed-twice.md) | Emergencies were listed twice. |

## Suspected by reading, not shown and not fixed

- **[Bug 621's fallback](bug-621-two-restarted-replicas-publish-nothing.md) can lose a race.** If the stalled log's file adds a pool, a shard or a partner, a node that took it would refuse the superseding file for ever.
  In 200 simulated seeds the third replica always had the later file by gossip first; whether its log held the earlier one was not confirmed. The script and an untried guard are in [a patch](paths/hold-a-superseded-revision.patch).
  The log also ignores the claims, so if it resumes between a command's timeout and its offer, another command's confirmed revision is superseded.
- **A fresh prefix sets `Part.Anew`.** If a phone's very first text lies in a core that has just been cut off, and it attaches anew at a taker, its next text passes at once. The first is reported as overtaken.
- **A backup gives all first passes one age.** If a taker's first pass begins after a subscriber has arrived and been edited, the giver's copy may be the one restored. That copy is still from during the backup.
- **A parting anchor's kept count goes by the session's issuer.** If that home's feed to the taker stands still until the move ends, the taker refuses it. That loses usage only if the gateway has died too.
- **A deleted sender's waiting parts stay,** and would go out under the next subscriber with its IMSI.

## Looked for, and not found

- Rehoming: a number missed between two homes by the API or by an inquiry (both look twice); an id issued under an old prefix on a ceded address; a fixed address that returns to a lower prefix;
  a bar under the giver's lease; a forwarding loop that outlasts its round; a roamer's registration that undoes a bar or a number.
- Anchors: no order of `NextMoveStep` puts Joining or Parting beside an open round. `Open`'s new rule is not gated, but no home of level 3 opens a session twice.
- Exemptions: a phone cannot submit a record of an emergency or a text, or mark a packet to another phone. A barred one cannot text. A partner's token cannot search by a shorter prefix.
- Arrivals: the code follows `arrivals.pml`. An edge's checkpoint lacks `confirmAt`, so an edge's restart and a replica's death within one second are outside the model.
- Levels: each new field of the homes', cores' and tabs' snapshots is behind `Since(4)`. The mesh's and admission's changes were not read.

## Tests and checkers that had been changed

| change | verdict |
|---|---|
| The emergency scenario overwrote `disaster.yaml`, a far harder one that still fails | Restored. The new one is `emergency.yaml`. |
| `checkService` went by whichever lease the replica named, even its own | It must be the id's, or that of a shard which has held the subscriber's slot. A first try allowed only takers of its realm, and failed sound seeds: a taker gives its own subscribers the fresh prefix too. |
| `checkAddresses` excused as many resting addresses as a home claimed | No more than were ever fixed, and none without rehoming. |
| The inbox routes skipped the checks of 413 and 429 | Checked, with the application's token. |
| A rename caught the tests of bugs 76 and 315 | They have their names back. |
| The lab's known tests of 510, 514 and 534 gave way to simulated ones | Weaker, and left: no test plays those faults, or `bad-day.yaml` with standard UEs, on running processes. |
| A simulated edge may use any core's radio | Wider than the refuge needs, and left: the home too lets it ask for any. |
| A surge is taken back 800 ms later; a download's pace; a limit for each round of a reshape; a restarted UE's address | They follow changes that the manual states. |
| The rest | As strict or stricter. |

## The assembly of AES-GCM

No fault was found. Every length to 1,499 is compared with the standard library, under both key sizes and with 0 to 299 bytes of data. So is 5,000, and now 65,535.
A change of any one bit is refused, the tags are compared without a branch on their bytes, and fenced pages catch stray reads.
It is chosen only with AVX2, which includes the kernel's support, AES, VPCLMULQDQ and VAES, and never in FIPS mode. It leaves X15 and R14 alone. On a processor without VAES the comparison is skipped.
