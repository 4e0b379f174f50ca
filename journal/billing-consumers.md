# A consumer has a name

## The problem

A ledger had one cursor. An export into a second directory, by mistake or for a second department, took the records for good with exit 0, and the first directory found a gap afterwards.

## Options

| option | verdict |
|---|---|
| Every new directory is a new consumer | Nothing is lost, but a one-off export holds the ledgers until they are full. |
| Refuse any second directory | It mends the mistake, and gives the second department nothing. |
| A cursor for each name, and a new place for a known name is refused | Chosen. `--take-over` moves a consumer, and `forget` ends one. |

A ledger that an earlier release has committed counts as having the consumer `default`, so a newcomer cannot drop what that one has yet to read. A consumer registers on its first run even if there is nothing to take;
otherwise the case with an empty ledger is the old fault again. It writes its own position first, so a kill between the two does not lock it out.

Scripts that export into a new dated directory each day now need `--take-over`.
