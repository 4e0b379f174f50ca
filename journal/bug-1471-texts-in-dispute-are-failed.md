# Bug 1471: long texts whose segments can be read in two ways are failed

Open. **Found by** the model that wrote [the present way of joining](joining-segments.md), whose cost it is. That file has the rates.

**How it shows.** Under one reference and to one number, a client sends A1 A2, reconnects, sends A2 B1 B2 C1, reconnects, and sends C1 C2. B is reported as `incomplete`, though all of it came.

**Cause.** A client whose texts are A1 A2, B1 A2, C1 B2 and C1 C2 can send the same bytes at the same times.

Others that fail so, all under one reference and to one number: a text whose common ending is the first segment after a break; one made only of earlier texts' segments, on a new connection; and those of over 256 segments that follow a doubt with no pause.

A model that tested from outside measured two of those. After one repeated ending, 255 of 300 texts in order with no pause were failed. Kannel, sending 900 texts that end alike across breaks, lost one in each of two runs. Its references come round after 256, so that is probably this bug, but its report was not looked at.

**Why it stays.** Preferring the reading that is in order was tried, and spliced texts. A sender can send a failed text again under another reference, and cannot take a wrong one back.

**Test.** `TestTextsUnderOneReferenceAreDeliveredBetweenTwoRepeats`.

**A failed try.** To let readings that keep order win delivered those texts, and [spliced others](bug-1720-a-try-at-1471-spliced-texts.md).
