# Bug 1274: texts are lost with a cut-off core that never returns

Open. **Found by** a model that read the limits of 0.6.0 against its promises.

**How it shows.** A plane that is cut off saves a text, and is then abandoned. The text is neither delivered nor reported.

**Why no fix is whole.** A cut-off core must acknowledge texts, which is promised. A standard UE forgets an SMS at its RP-ACK, and its edge is cut off with the core. Nothing outside then has the text, or knows that there was one, so nothing can deliver or report it.

A native phone keeps a text that a core has said it could not pass on, and hands it to the next. That leaves a killed phone, and the 1.5 s before a core notices its cut. Keeping every text until the home has confirmed it would close the second, with a new message that a phone cannot know its core to speak. It has not been tried.

**Test.** `TestATextOutlivesTheCutOffCoreThatSavedIt`.
