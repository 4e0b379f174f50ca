# Bug 355: a planned restore lost the usage of a plane that was cut off

**Found by** a model that tested the operator's tools.

**How it showed.** The manual's six steps were followed while a plane's feeder was down. Every command exited 0. Of 8.8 MB that were delivered, 8.4 MB were never billed, and a prepaid phone got its 4.4 MB back.

**Cause.** The usage was saved in the plane's outbox. A backup reads only the homes, and no step waited for the cores. The old disks can never join the new federation. Going back from an upgrade had the same steps.

**Fix.** `baton backup --final` first waits until every shard of the file in force answers and holds no usage, and until the ledgers have not grown for 15 s, which is how long a last packet can take to become a record. Both procedures use it.
A plain backup names the shards that do not answer.

| other way | why not |
|---|---|
| Have every backup wait, or exit 1 | A daily backup runs under traffic, when outboxes are never empty, and some plane is often cut off. |
| Drain every core | A phone that was switched off keeps its session, so the drain never ends. |
| Back up the outboxes | A plane that is cut off cannot be read either. |

**Cost.** A planned restore takes 15 s longer. A stopped gateway cannot be asked: it says as it exits if its counts were not saved, and the manual says what to do then.

**Test.** `TestAFinalBackupWaitsForTheUsageThatASilentPlaneHolds`. In the finder's case with the new steps, the backup exits 1 during the cut, and no byte is lost after it.
