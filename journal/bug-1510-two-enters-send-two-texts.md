# Bug 1510: two quick Enters in the console sent two texts

**Found by** a model that tested the clients and connectors, once.

**Cause.** The form was made `inert` while its request was out. A browser takes the focus from an inert field only when it next draws, so a second key could submit it again, under a new key.
The page's other forms are safe: a second top-up waits for the first, and a second bar changes nothing.

**Fix.** A form that is inert sends nothing. It costs nothing.

**Test.** `TestTwoQuickEntersSendOneText`, in Chromium, printed "the page sent the text 2 times" without the fix. It submits twice within one turn of the page, since real keys race with the drawing.
