# Bug 1271: unfinished texts filled a home, and shut out their own endings

**Found by** a model that read the fix of [bug 965](bug-965-many-long-texts-at-once.md), as a lead. A test in one process showed it.

**How it showed.** An application sent first segments until it got 507. Every second segment then got 507 too, until the first had expired.

**Cause.** A home counted only the segments that it had.

**Fix.** A beginning reserves the most that its other segments can weigh. Another is refused once texts and reservations take seven eighths of the room. The SMPP server halves a refused batch, so that a refused beginning takes no ending with it.

Always taking an awaited segment would let 16 times the limit in.

**Cost.** An application can have about 270,000 texts of two segments unfinished, where it could begin 950,000. Level 5.

**Test.** `TestAHomeKeepsRoomForTheEndingsOfTextsThatItHasLetBegin`.
