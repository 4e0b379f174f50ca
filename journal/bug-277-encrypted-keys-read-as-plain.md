# Bug 277: encrypted keys were read as plain ones

**Found by** a model that followed a reviewer's lead.

**How it showed.** A SIM file with the column `Ki (AES encrypted)` passed the check, so its SIMs would get keys that they do not have. So did a second file joined to a plain one, whose header said `(encrypted)`. In the same way `sqn (hex)` below `sqn (dec)` was read as decimal.

**Cause.** Only a note that began with "enc" counted, and never that of `OP/OPc`. A repeated header was compared without its notes.

**Fix.** The words for encryption count anywhere in a key column's name, unless they are denied, as in "not encrypted". A header that comes again must mean the same, or its line is refused.

**Weighed, and left.** To refuse every note but a few known ones would turn away `Ki (secret)` and other languages' words for hex.

**Cost.** None.

**Test.** `TestNoRowVanishesAndNoValueIsReadAsAnother`.
