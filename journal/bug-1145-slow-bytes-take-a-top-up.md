# Bug 1145: slow bytes take a top-up while credit is held

Open; no fix has been tried. **Found by** a model that looked for counter-examples to level 5. [Its review](review-of-level-5.md#counter-examples) has the steps.

`overdrawn` counts held credit as gone, but `noteOverdraft` needs an empty balance. So a top-up begins no credit version, and pays for bytes that were carried slowly: 2 MB of 2 MB. `TestSlowBytesTakeNoTopUpWhileCreditIsHeld` shows it on a home's state. It follows from the fix of bug 1001, before which such a subscriber had no service.
