# Bug 157: two desks set one plan, and one change was lost

**Found by** a model testing the clients and connectors.

**How it showed.** Two desks set different fields of a plan at once, and one change was undone in up to 29 of 30.

**Cause.** `plan set` read the plan, changed a field, and wrote all of it back.

**Fix.** It sends only the fields given, by `PATCH`, and the first home shard merges them in its log. That came with the fix of bug 115. The other half of this fault, two runs of `apply`, has its own entry.

**Cost.** None.

**Test.** `TestTwoDesksEachKeepTheirFieldOfAPlan`.
