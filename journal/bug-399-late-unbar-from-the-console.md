# Bug 399: one console's delayed Unbar lifted another's confirmed Bar

**How it showed.** Beside a node that was paused for 1.5 to 4 s, a tab's Unbar waited. Another desk lifted the bar and set it again, and was told so. The first request then arrived. After 7 s that tab said that repeating was safe.

**Cause.** An unbar named no bar. As an order of two requests that overlap, the outcome is legal. But the person who clicked had seen an earlier bar, set for another reason.

**Fix.** An unbar takes `if_version`, as a top-up does, and the console sends the version that it shows. A subscriber that is not barred answers "unchanged" first, so a repeat still succeeds. The page calls only a bar safe to repeat.

A bar takes no version: it must not fail because somebody has just topped up.

The rule changes what a log entry does, so it holds from level 4. Below that the API refuses the parameter by name, and the console leaves it out.

**Tests.** `TestADelayedUnbarLiftsNoLaterBar` in a browser, and `TestAnUnbarWithAVersionLiftsOnlyTheBarThatItSaw` at both levels.
