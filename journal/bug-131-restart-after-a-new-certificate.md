# Bug 131: `restart` failed just after an expired certificate was replaced

**Found by** a model that tried public bug reports on Baton.

**How it showed.** With the new files in place, `baton restart` ended at once with the old certificate's error.

**Cause.** A node looks at its files once a second, and `restart` asked for its status only once.

**Fix.** `restart` asks again for up to 3 s while the certificate is refused.

**Cost.** A certificate that stays bad is reported 3 s later.

**Test.** `TestRestartBringsInACertificateThatHasJustBeenReplaced`.
