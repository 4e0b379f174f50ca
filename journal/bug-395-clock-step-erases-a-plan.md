# Bug 395: a clock that is ahead for a second erases a coverage plan

**How it showed.** A plane's clock was an hour ahead for a second. Its plan was gone for good, so its phones moved unstaged.

**Cause.** Each announcement dropped the moves that had closed by the leader's wall clock, and the orbit's announcer makes one every second.

**Fix.** The announcer, the dropping and the listing go by [the shard's agreed time](agreed-time.md).

**Cost.** Each replica sends each sibling a few bytes a second.

**Test.** `TestWrongClocksEraseNoCoveragePlan`.
