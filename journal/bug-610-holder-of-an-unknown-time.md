# Bug 610: the wrong subscriber was named for an address

**Found by** reading `Assignment.Overlaps`. A session with no `Assigned` record was taken to have had its address since the last holder that is still on record, or else since for ever.

That happens in two ways. The session began before `finalise`. Or its `Assigned` record has expired, which is up to 8 days before its `Released` does.
`who-had --at` then named it for a time when another subscriber had the address, and `history ADDRESS --at` showed its subscriber's places.

| option | verdict |
|---|---|
| Mark the answer as a guess | The table already said "earlier". A complaint would still go to the wrong person. |
| Put the start in the `Released` record | Every live session would carry a time, and older sessions have none. |
| **Answer only for times that are known** | Chosen |

`Held` records now bear the time at which the register began. A session that ends before it has been listed gets one too. A start that has expired was over 8 days ago, so such a session answers for the last 8 days.

**Tests.** `TestASessionWhoseStartHasExpiredDidNotHaveAnothersAddress` and `TestASessionFromBeforeTheRegisterIsKnownOnlyFromItsStart`.
