# Bug 872: an SMS in a national alphabet was garbled

**Found by** a model that tested the edges from outside.

**How it showed.** Hindi "मदद" arrived as "B++".

**Cause.** The library looks for the header elements 0x24 and 0x25 under the decimal numbers 24 and 25.

**Fix.** Baton reads the two elements itself, and gives the library's decoder the tables. An unknown language is refused.

**Cost.** None.

**Test.** `TestNationalAlphabetsAreRead`.
