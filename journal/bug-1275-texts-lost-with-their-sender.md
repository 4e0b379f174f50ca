# Bug 1275: saved texts are dropped with their sender

Open. **Found by** a model that read the limits of 0.6.0 against its promises.

**How it shows.** A core saves a text. Its sender is deleted before its home has taken that in. It is dropped.

**Why it stays.** The promise is that a text is delivered or its sender is told, and there is no sender left to tell. Delivering it needs a number to send from. The old one may be another subscriber's by then, at any home, and a text from it would be bug 780 again: the receiver would take it for the new holder's, and answer that one. Nothing that a receiver is shown tells two holders of a number apart.

Keeping a deleted subscriber's number from everybody until every core has been heard would allow both. One dead plane would then block the reuse of every number. That was weighed, and not built.

A second reader proposed keeping the number with the deleted subscriber, and delivering unless somebody holds it now. That needs a question to every home between intake and transit. It has not been tried.

**Mended in part.** A text that waits at the home for an earlier one now goes out just before the deletion: `TestATextThatWaitsAtItsHomeGoesOutBeforeItsSenderIsDeleted`.

**Test.** `TestASavedTextOutlivesItsSender`.
