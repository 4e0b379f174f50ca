# Bug 772: after a rehoming, a text overtook its sender's first

**Found by** [reading](review-of-rehoming-and-texts.md), and then shown at the home: the first text was reported as overtaken, and never delivered.

**Cause.** A phone tells its home not to wait for earlier parts if its session id has another prefix, which used to mean another realm. Rehoming gives out fresh prefixes, and a phone cannot tell the two apart.

**Fix.** The part also names the session in which the last one was saved. A home that has that session, or its tab, waits. A tab lasts until every core has flushed its counts stream, and texts travel in that stream.

**Test.** `TestAHomeThatHasASendersEarlierSessionWaitsForItsParts`.
