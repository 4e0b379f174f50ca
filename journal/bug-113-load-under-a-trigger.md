# Bug 113: `billing load` stored one record thousands of times

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** A PostgreSQL trigger filed each record in its month's table, and the load never ended.

**Cause.** The cursor moved by COPY's count of rows, which such a trigger makes zero.

**Fix.** The cursor no longer depends on that count. Neither its cost nor any failed try was recorded.

**Test.** `TestRecordsThatATriggerFilesElsewhereAreStoredOnce`.
