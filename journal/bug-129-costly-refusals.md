# Bug 129: bad input cost far more than good input

**Found by** a model testing clients and connectors.

| how it showed | cause | fix | test |
|---|---|---|---|
| A batch of 4 MB of numbers took 1.1 GB of a node to refuse. | The API built each of two million items, and an error for each. | A body with more values than a full batch is refused before it is built. A refusal names 20 faults at most. | `TestAHugeBadBodyGetsAShortRefusal` |
| A line of 40 MB of commas crashed `import`. | The reader made a cell for each. | A row past a limit is refused unread. | `TestAnEndlessRowIsRefusedUnread` |
| A move that closed in the year 10000, in UTC, made the core's plan unreadable. | It was stored, and JSON cannot write such a time. | Times outside 1970 to 9999 are refused. | `TestAMoveMayHaveManyCellsAndOnlyTimesThatCanBeReadBack` |

The fourth part, a large plan that stalled every replica, has [its own entry](bug-191-restart-replays-small-plans.md).

**Cost.** One more pass over each JSON body.
