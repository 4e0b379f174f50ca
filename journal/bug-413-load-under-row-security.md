# Bug 413: `billing load` stored nothing under row security

**Found by** a model that read other PostgreSQL clients' bug reports.

**Cause.** PostgreSQL refuses COPY into a table with row security, whatever the policies allow.

**Fix.** One INSERT for each page of 5,000 records, with an array for each column. It is the only way, so there is nothing to detect.

A million records on three processors of a busy machine, by `BenchmarkBilling`:

| way | seconds |
|---|---|
| COPY | 5.9, 6.7, 7.1 |
| Arrays as text, unnested in FROM | 8.8, 9.1 |
| Arrays in binary, unnested in the select list (chosen) | 7.0, 8.5 |

Binary needs the statement to be described first. That is safe behind a pooler only because it is within a transaction, and was tried with PgBouncer.

**Test.** `TestLoadNeedsFewRightsAndSaysWhoBlocksIt` now has row security.
