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

## Suspected by reading, and shown later

All five were real: [776](bug-776-superseded-revision-is-taken.md), of which a narrow part is left, [772](bug-772-text-overtakes-after-rehoming.md), [775](bug-775-backup-restores-the-earlier-copy.md),
[771](bug-771-kept-count-after-its-anchor-has-parted.md) and [773](bug-773-deleted-senders-texts.md).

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
