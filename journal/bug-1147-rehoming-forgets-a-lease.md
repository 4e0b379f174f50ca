# Bug 1147: a rehoming forgets a delivery's lease

Open; no fix has been tried. **Found by** a model that looked for counter-examples to level 5. [Its review](review-of-level-5.md#counter-examples) has the steps.

A home that takes a mailbox over can report a text as expired within the 3 s in which an edge may still send it. It was only read, and has no test. It is what is left of bug 874.
