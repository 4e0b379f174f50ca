# Bug 270: cells above the header were lost

**Found by** a model that reviewed the fix of [bug 167](bug-167-import-drops-rows.md), and looked for its mistake elsewhere.

**How it showed.** A sheet of six cells was sorted with its header. `baton init --cells` kept the two below it, and exited 0.

**Cause.** All that came before the header was taken for titles.

**Fix.** A line above the header that has degrees in the columns of both latitude and longitude is refused, with its number. Reading such lines as rows would also work for a sorted sheet, but would turn a title's centre point into a cell.

**Cost.** A title with numbers in just those two columns must become a comment.

**Test.** `TestNoCellAboveTheHeaderIsLost`.
