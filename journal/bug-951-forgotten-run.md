# Bug 951: a text from a forgotten run was delivered and billed twice

**Found by** a model that tested the core from outside.

**How it showed.** A cut-off plane saved a text, and the phone's next core delivered it. The phone then lost its power 16 times. When the plane came back, the text came again.

**Cause.** A home kept a sender's last 16 runs, whether or not a core could still have parts of an older one.

**Fix.** A run notes the session of its last part, and stays while the home has that session. That lasts until a week after every core has emptied its counts stream. Keeping more runs for everybody would have cost that memory for ever, for each sensor that registers anew to send one text.

**What is left.** The home still forgets a run beyond 1,024 later ones: `TestARunIsRememberedBehindAnyNumberOfOthers`.

**Cost.** Up to 64 bytes for each run of about the last week, where a sender had 16 at most. Level 5.

**Test.** `TestARunIsRememberedWhileACoreMayHaveItsParts`.
