# Bug 167: an import passed over rows, and exited 0

**Found by.** A model testing the clients and connectors.

**How it showed.** A sheet sorted with its header lost the 400 rows above it. One quotation mark lost 97 rows of 100: in an export, beside keys with spaces, and
in a comment of srsRAN's.

**Cause.** Anything above the header was a title. An open quotation mark was noticed only if it had swallowed 32 hex digits in a row, and comments were dropped
before that check.

**Fix.** A line above the header that has an IMSI and a key is refused. Every row, comment or not, is checked for a swallowed key of any form, or `unchanged`. A
mark follows the file's last line, so a quotation that is open to the end shows whatever it hides. srsRAN's comments are dropped as lines, before quotation
marks count. The SQNs beside `unchanged` had been mended with the rules for subscribers that exist.

**Tried or weighed, and left.** The rows above a header could be read as well, but they may be those of another file, in another order. Strict CSV would refuse
`="0010…"`.

**Test.** `TestNoRowVanishesAndNoValueIsReadAsAnother`, in internal/operator/simfile.
