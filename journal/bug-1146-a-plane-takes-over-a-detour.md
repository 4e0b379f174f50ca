# Bug 1146: a dishonest plane can take over an emergency call's detour

Open; no fix has been tried. **Found by** a model that looked for counter-examples to level 5. [Its review](review-of-level-5.md#counter-examples) has the steps.

`anchorpath.Detour` takes any plane's word for the session id. It was only read, and has no test. It came with the fix of bug 910, before which such a call reached nobody.
