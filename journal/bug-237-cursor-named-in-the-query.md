# Bug 237: a cursor's consumer, named in the query, was ignored

**Found by** a model testing the clients and connectors.

**How it showed.** `PUT …/cursor?consumer=mine` moved the default consumer's cursor, and its records were dropped.

**Cause.** As in bug 158: the route has no such parameter, and skipped it.

**Fix.** That of bug 158.

**Cost.** None.

**Test.** `TestAFilterThatIsNotUnderstoodWithdrawsNothing`.
