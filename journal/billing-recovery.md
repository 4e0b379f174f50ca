# Recovering billing

**The problem.** A model that tried the manual as a new user could not follow it: "An earlier refill, or a repeated take-over, counts as one more: if it lists several, give the --tenure of the one that moved billing here."
There were five flags, and one step was to delete a hidden file or a row by hand. Each had been added for one bug.

**What an operator knows** is what happened, and roughly when. Billing moved, or the place lost data. The one thing that Baton cannot know is whether another place has some records, since [a rollback takes the store's own memory too](bug-367-refill-takes-the-earlier-stores-records.md).

**Chosen.** Two flags say what happened: `--take-over` and `--refill`. If that is not enough, the refusal names the records and lists whole answers to choose from.

| was | is |
|---|---|
| `--refill --since-take-over`, and with several take-overs `--tenure 1799111428503917` | `--refill --since TIME`. A tenure is a time, so the list shows it as one. Any start of it will do, if that leaves one answer. |
| `--refill --abandon`, `--refill --take-over`, or both | `--refill --force` |
| `--take-over --abandon` | `--take-over --force` |
| Delete the position, and `--take-over` | `--take-over --force` |

The old flags still work, and are not listed. No rule of the homes changed, so the models of tenures and rounds hold as they are.

| option, weighed on paper | verdict |
|---|---|
| Mark a refill's tenure as a continuation, so that the last real move is known | A home merges take-overs between which the cursor has not moved, and would drop the real one. |
| Name each place by its URL or path | A failover changes the name, just when it is needed. |
| Let `--since` be any time, and take the next take-over | A date on which billing moved twice would double the first place's records with no word. |
| Never ask, and skip what an earlier place may have | A store that took over from itself would lose its own records. |

**Tests.** `TestADatabaseFromBeforeItsTakeOverIsRefilledWithItsOwnRecords` copies its answer from the refusal. `refill_test.go` has the rest.
