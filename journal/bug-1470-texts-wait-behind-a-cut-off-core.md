# Bug 1470: a sender's later texts wait up to two hours behind one in a cut-off core

Open. **Found by** a model that read the limits for costs of earlier fixes.

**How it shows.** A plane saves a text just as it is cut off. The sender goes on under another core. Its later texts, to any number, are neither delivered nor reported until that plane is heard, or for two hours.

**Cause.** Texts are promised in order, and only the plane has the first. In 0.6.0 that struck a phone which kept its count. The fixes of [1272](bug-1272-a-restarted-phone-overtakes-its-texts.md) and [999](bug-999-a-ues-texts-pass-earlier-ones.md) added a phone that is killed and a UE that registers afresh or is rescued, whose texts used to overtake.

**Mended in part.** A native phone now [hands its next core the first text too](bug-1274-texts-lost-with-a-core.md), unless it stops within 3 s of saving it.

**Why it stays.** Where the sender has no copy, the home has three choices: wait, deliver the first text late, or fail it as `overtaken`. The second breaks the order, and the third loses a text that any cut of one orbit would have let through. It cannot wait only for texts to the same number, since it does not know the missing text's.

**Test.** `TestNoTextWaitsAnHourForOneInACutOffCore`, for a phone and for a UE.
