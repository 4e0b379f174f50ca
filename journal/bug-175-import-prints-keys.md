# Bug 175: an import printed every SIM's keys

**Found by.** A model testing the clients and connectors.

**How it showed.** A file with a Macintosh's line ends, and one line feed at its end, exited 0 with no subscriber. "Ignoring the columns" listed K and OPc of
all 200 SIMs. Once, a key in base64 was quoted.

**Cause.** One line feed made the whole file a single line, and so a header. Messages guarded only against 32 hex digits in a row, or cut a cell to 12 or 20
characters, which is still part of a key.

**Fix.** CR ends lines if it does so at least as often as LF. A header that has a key in it is refused. A message quotes a cell only if it is shorter than 128
bits in base64. Names, which may be longer, are tested against every form of key that the reader takes, and against most of a key.

**Tried or weighed, and left.** Taking every lone CR for a line end needs no counting, but breaks the files that `paste` makes of a Windows file and another.

**Test.** `TestAKeyInAnyPlaceIsShownNowhere`, in internal/operator/simfile, puts five forms of a key in every cell of the header and of a row.
