# Bug 250: a phone that had refused a new route exited at its next attach

**Found by** a model testing the fix of bug 203, which caused it.

**How it showed.** `apply` added a route that the phone's machine already had. The phone kept its old routes, as it should. When its session next ended, it attached and then exited.

**Cause.** It forgot its routes with its address, and worked them out anew from the file. With nothing to fall back on, the refusal was fatal.

**Fix.** It remembers the routes that it last accepted, puts those back with each address, and only then tries the file's. Only the first attach can fail for a route of the file. It costs nothing.

**Test.** `TestAPhoneThatHasRefusedARouteAttachesAgain`, with real processes.
