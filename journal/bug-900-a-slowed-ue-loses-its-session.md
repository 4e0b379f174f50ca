# Bug 900: `--slow-prepaid` ended a downloading UE's session

**Found by** a model that tested the edges from outside. A UE with 1 MB downloaded at 2 Mbit/s, and was without a session for 10 s.

**Cause.** The grace of 512 KiB lasted 2 s, and its core told the home only every 10 s. The phone then ran dry, and its edge released the session as for any empty balance.

**Fix.** A profile says that its allowance ends in a grace. The replica saves its reading as soon as that begins, and a phone that outruns it pauses without calling itself out of credit. The flag is a spare bit, which older phones ignore.
A larger grace would only move the speed at which it fails, and give more away. The case's longest gap is now 0.1 s.

**Tests.** `TestTheHomeIsToldAtOnceWhenTheGraceBegins`, `TestAPhoneThatOutrunsItsGraceOnlyPauses`.
