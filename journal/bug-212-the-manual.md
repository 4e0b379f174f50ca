# Bug 212: the manual contradicted itself, and its example was refused

**Found by** a model that listed the manual's promises, and one that followed a newcomer's path.

**How it showed.** `init --from` refused the example in `docs/guides/deploy.md`, whose `orbit: {}` has no planes. Sixteen pairs of sentences disagreed.

**Cause.** Each page was written beside its own change, and nothing ran the example.

**Fix.** The example has no `orbit`, and a test gives it to `init`. Where the system could keep the stronger of two sentences, it does:

| | one page said | another | now |
|---|---|---|---|
| X1 | A restarted node takes a sibling's lease. | The lab excused it. | The excuse is gone ([223](bug-223-checks-that-cannot-fail.md)). |
| X2 | A cut-off core refuses in 1.5 s, and serves until its lease ends. | 2 s, and 3 s before the end | The first is the promise. The lab's page says that its figures include a margin. |
| X3 | A killed gateway node leaves 100 ms unbilled. | More, at times | [218](bug-218-liars-and-starved-gateways.md) |
| X4 | Only a gateway node's death lets bytes be spent again. | The checkers allow 100 ms for any node's. | The promise is that bytes which are never billed can be spent again. The checkers' wider allowance remains. |
| X5 | The bill never exceeds what arrived. | Lost packets may be billed. | A full table no longer bills them ([109](bug-109-receipts-forgotten.md)). A lying receiver still can, and the promises say so. |
| X6 | A saved record is never lost. | Late ones were refused, by their amount. | None is refused for its amount ([73](bug-073-saved-usage-lost.md)). `docs/reference/billing.md` has the limits in time that remain. |
| X7 | No packet arrives twice. | The lab passed one. | It fails the run ([279](bug-279-lab-passes-doubled-packets.md)). |
| X8 | One fault loses no frame. | Measured runs lost some. | No system that fails over by silence can promise it under any load. The page points to the counts. |
| X9 | A bar stops all service at once. | Within 5 s, where the core can be reached | The help says the second. |
| X10, X11 | A plane serves four routes; a reader only reads. | The routes for the file | Both tables name them. |
| X12 | Signalling is never dropped. | It is, at a limit. | Overload sheds none. One phone's limit is named beside that. |
| X13 | Epochs rise for each subscriber. | They began again at a new home. | They follow the subscriber ([153](bug-153-numbers-begin-again.md)). |
| X14 | Clocks agree to 0.1%. | To 3% | The first is for leases between cores, and the second is all that a shard needs. Its page says so. |
| X15 | A handover waits for no disk or ground link. | The release is logged first. | The README says it of the gap. |
| X16 | No timer of the packet path decides an owner. | Two seeds | They were [bug 81](bug-081-owners-and-addresses-too-soon.md) and a fault of the checker. |

**Test.** `TestInitTakesTheManualsExample`. No test reads prose.
