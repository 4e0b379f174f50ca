# Bug 112: phones that stayed on through a restore were locked out

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** Others attached first, and those phones were told "authentication failed" for 30 minutes.

**Cause.** Session ids began again, so theirs named other sessions.

**Fix.** The homes start above the backup's last serial. A sending phone is back in 3.4 s, and an idle one in up to 5 minutes. See [closed-restore.md](closed-restore.md) for why not at random.

**Test.** `TestPhonesThatStayOnAreServedThoughOthersAttachFirst`.
