# Bug 289: srsRAN's OPc was stored as if it were an OP

**Found by** a model that tested the clients and connectors, with a SIM of its own.

**How it showed.** Many copies of `user_db.csv` name their columns `…,OP_Type,OP,…`. The import said "1 created", and the SIM rejected every challenge.

**Cause.** `OP_Type` was read only beside a column called `OP/OPc`. Under `OP`, an OPc was derived from the OPc. `baton phone` reads the file in the same way, so it attached all the same.

**Fix.** Beside `OP_Type`, a lone column `OP` or `OPc` holds either, as the type says.

**Cost.** SIMs that were imported from such a file need it again, with `--replace-keys`.

**Test.** `TestOPTypeDecidesWhateverItsColumnIsCalled`.
