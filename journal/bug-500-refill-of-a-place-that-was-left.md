# Bug 500: a refill of the old place took its successor's records

**Found by** a model that followed the billing guide on real processes.

**How it showed.** Billing moved from one directory to another with `--take-over`. The old job was refused, and its message offered `--refill`. That exited 0 with no note, copied every record of the new place, and took the consumer back.
Of 2,000 bytes, 3,000 were billed (2 of 2). An old database that fails over after a move leads its operator the same way.

**Cause.** A refill took the latest take-over to be the store's own, forgotten in a rollback. [Bug 367](bug-367-refill-takes-the-earlier-stores-records.md) had made it ask only when there were two.

**Fix.** A store that has a position asks also when there is one, if records have been taken since. It names them, and the answer is `--since TIME`.

| option | verdict |
|---|---|
| Refuse only a store that has noted a successor | A store that was rolled back notes one too, at its first ordinary run. |
| Put a mark of the store in its tenure's last digits | The tenures of 0.5.0 have none, so one in a thousand would match by chance. |
| Ask | Chosen. The two stores have the same files, so only the operator knows. |

**Cost.** A store that took over from itself, as after a restore, and was then rolled back past that needs one more run.
`TestAStoreThatIsRolledBackToBeforeItsTakeOverCanBeRefilled` had demanded that it need none. It now demands the question, and the same three records from its answer.

**Test.** `TestAStoreThatWasLeftIsNotRefilledWithItsSuccessorsRecordsUnasked`.
