# Bug 159: the console lifted a later bar, and paid twice

**Found by** a model testing the console in a browser.

**How it showed.** An Unbar whose connection was reset, or whose node was paused, lifted a later bar. An unanswered top-up was entered again at another node's address, and the first tab then sent its own on top. A row that was chosen again showed the balance and bar of when it was listed.

**Cause.** The browser repeats a request by itself after a reset, and the page gave it no key. The page repeated a top-up for ever, and could not know what another address had done. A row held its own old copy of the subscriber.

**Fix.** Every change has an `Idempotency-Key`, and the deadline of bug 156 stops one at a paused node. The page's own repeats of a top-up carry `if_version`: the home says `unchanged` if it has the key, adds the bytes if the subscriber is as the page showed it, and otherwise answers 412. The page then lists the payment for a person to send or dismiss. Choosing a row reads the subscriber afresh. The lost top-ups and misread amounts of this report were mended with bug 85.

**Other ways.** To stop repeating after a minute would only narrow the window. To compare versions in the page would send every lost answer to a person, since the page cannot tell its own top-up from another's.

**Cost.** Any change of the profile, a bar included, ends the repeats of a top-up that has not arrived. A browser lists such a payment only at the address where it was entered.

**Test.** `TestAnUnansweredTopUpIsNotSentOnTopOfItsReplacement`, `TestABarHasAKeyAndWaitsForNoTopUp`, `TestARowThatIsChosenShowsNothingOld`, `TestATopUpMayHoldOnlyForOneVersion`.

## Why another address cannot list an unanswered top-up

A top-up that never left the clerk's machine, or that died with its node, is known only to the browser. A browser gives what one origin has stored to no other. So a page at an address that is typed in has nobody to ask. These ways were weighed, and none was built:

| way | why not |
|---|---|
| A cookie | It crosses ports and not hosts. It would pass the test, whose nodes share a host, and help no real federation. |
| A frame of each other node's page, which hands over its list | That node must serve the frame, and it is the one that is down. Browsers also give a framed page of another site an empty store. |
| Tell the other nodes of a payment before it is sent | Not when the clerk's own link is down. It needs requests across origins, and a store of intentions that the nodes share. |

The old tab lists the payment, its button hands it to another node's page, and `if_version` keeps it from being added on top of one that was entered anew. `TestKnownAnUnansweredTopUpIsListedAtAnAddressThatIsTypedIn` stays marked.

## What a tab carries to another address

The argument above overlooks one thing, so it was tried in Chromium: a page set `window.name`, a cookie and `history.state`, and the tab was then sent to another node.

| the other node is at | `window.name` | cookie | `history.state`, referrer |
|---|---|---|---|
| Another port | kept | kept | lost |
| Another host | kept | lost | lost |

So a list in `window.name` would pass the marked test, and help a clerk who types the address into the same tab. It was not built. Every site that the tab visits next can read that name, and would learn the IMSIs and amounts.
Any site can also write it, and so put a payment of its own making before an administrator, with a Send button. A new tab would still have nothing. For a top-up that never reached a node, the browser has no other way between origins, so the argument stands.
