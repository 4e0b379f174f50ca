# Bug 182: signing out of the console left the token behind

**Found by** a model testing the console in a browser.

**How it showed.** After "Open ground-2.0.0", Sign out and Back gave a working administrator's page. The browser's history held the token. Signing out at a paused node left the subscriber on the screen.

**Cause.** The token travelled in an address, which a browser records before the page can change it. The first node's page kept its own copy. Sign out relied on a reload to clear the screen.

**Fix.** `baton console` prints a ticket, which its node exchanges for the token once. Another node's console opens in a new tab and gets the token by `postMessage`, and the first tab drops it. Signing out empties the page before it reloads, and a page that Back brings from the browser's cache reloads.

**Cost.** A printed address works once, for 10 minutes. A node holds the token in memory until then. `#token=` is still accepted, for the lab and for bookmarks, and is still recorded.

**Test.** `TestAnAddressSignsInOnceAndSigningOutWaitsForNoNode`, `TestAnUnansweredTopUpGoesAlongToAnotherConsole`.
