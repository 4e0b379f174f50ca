# Bug 291: `load --every` exited if the database was down at its start

**Found by.** A model testing the clients and connectors.

**How it showed.** It exited 2, though it outlasts the same outage one round later.

**Cause.** It connected and made its tables once, before the first round.

**Fix.** Each round does so, in the transaction that reads its positions.

**Cost.** Two more queries a round. With `--every`, a wrong password is named at each round and no longer ends the command.

**Test.** `TestLoadEveryWaitsForADatabaseThatIsDownAtItsStart`, in test/operator.
