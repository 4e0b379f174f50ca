# A new reader's trial of the guides and the code

The reader was a model that knew 5G and nothing of Baton. The verdicts are its own.

## The guides

It ran each page's commands on real processes, from the unpacked Debian package of 614623f8. Network namespaces stood in for machines.
Nothing ran under systemd or under load. By the later runs it had read the functions below, and the start of the reference page on interfaces.
The findings describe that commit. No page was tried again after it was mended.

| Page | Finished? | What failed, was guessed, or was not understood |
|---|---|---|
| Tutorial | All but step 5, which needs kernel SCTP | `init` says 7 cores and 17 nodes, and the page five and 16. "Epoch" and "shard" are not explained. |
| Deploy | By the path without systemd, with one gateway of two | That path starts no gateway. Plain `baton gateway` fails on the second machine, and advises `baton enrol` when it needs a name. `All is well` is printed with no gateway joined. |
| gNB | UERANSIM got a session. The ping was sent too soon, and not repeated. | Nothing on a remote edge without systemd. |
| Provision | Yes | The sample IMSIs do not fit the tutorial's network. `UNANSWERED`, `HOME` and `ANCHOR` are not explained. A new subscriber shows no allowance. |
| Billing | Yes: files, PostgreSQL, `--refill`, `--take-over` | `billing forget` refuses the billing token. |
| Texts | Sending, and an SMPP bind | No report a second after a text to an attached test phone; the cause was not found. The exported token breaks later commands. |
| Complaints | The commands ran, with no dropped call to find. | `subscriber show` refuses a phone number. `who-had --at 23:16` finds nobody for a session of 23:16:17 to 23:16:21. "Park" is not explained. |
| Emergency | Yes, but for a call without a SIM | A centre on the gateway's own machine is closed to phones, which the page does not say. |
| Monitoring | Prometheus found all 15 nodes. The console and Grafana were not opened. | Nothing |
| Upgrade | Yes, and back, with no calls | `finalise` needs `--stopped` for a gateway that never ran. |
| Roaming | Steps 1 to 3 | UERANSIM would not select a foreign network. Only `apply` says that a partner can never be removed. Ending an agreement says nothing of its billing consumer. |
| Grow | No: only `--check`, and `apply` up to its wait | The reader's script lost its namespaces, so no new node started. |
| Recover | No: only the backup | The same mistake. `repair` and `init --from-backup` rightly refused, since the old nodes still ran. |

The command line gave two wrong answers:

- With 7 GB prepaid and an allowance of 10 GB, `subscriber show` printed 17 GB prepaid, and the allowance as well.
- At 22:37, `history --since 22:00 --until 23:05` was refused with "since must be in the past, and before until".

Grow, Recover and the systemd steps still need a new reader. Make all namespaces outside `ip netns exec`, whose mounts end with it.

## Ten functions

Python's `random.Random(20270108).sample` drew them, once, from the 3,175 non-test functions of 12 lines or more at 48faa367, in order of path.
Each explanation was written down before any caller was read. Tests were read for `bundleCommand`, `Tend`, `descend`, `bearerFor` and `FlowTo`; the others were checked against callers and callees.

| Function | Explanation from its own text | Verdict |
|---|---|---|
| `bundleCommand` | Writes a machine's archive, or a phone's file. | Right |
| `home.addresses.blockOf` | Finds an address's block: its own, another home's, or one on its way here. | Right |
| `home.assignments.Tend` | Enters older sessions in the register a few at a time, and expires records. | Right |
| `lab.run.drain` | Reads the ledgers until the outboxes empty or stall. | Right, with a guess at "records the export" |
| `scenario.node.descend` | Takes one step of an override's path, and adds a missing key. | Right, with a guess at its purpose: it had no comment. |
| `servingpath.Path.bearerFor` | Looks up a bearer, and may switch to its spare. | Right, with a guess at `kept`. Its comment left out the switch. |
| `n2.causeOf` | Converts a cause. A missing one is "none". | Partly wrong: it is "unspecified". |
| `nr.UE.takeContext` | Checks Security Mode Command, derives keys, and answers. | Partly wrong: `takesNullContext` looked like a predicate, but makes a key. `offered` meant two things. |
| `stream.Batch.Code` | Codes a batch, with a checksum of its entries. | Partly wrong: the sum is of the entries before it. `Waiting` was taken for the number of lanes. |
| `flow.Outbound.FlowTo` | Voice takes the new gateway node, and data stays with the old. | Not followed: `standIn`, and why the mark differs from the class. |

The last seven are mended: six by comments, and `takeContext` by the names `makeUpEmergencyKey`, `unauthenticated` and `supported`.
