# Bug 1251: the steps of a restore missed the bars that partners set

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A partner barred its roamer after a backup. The guide sent the operator to `audit.jsonl` for the bars to repeat, and that one was in `partner.jsonl`.

**Cause.** Each role has its own audit file, and the guide named one.

**Fix.** The guide names them all. **Cost.** None.

**Test.** None: only the manual was wrong.
