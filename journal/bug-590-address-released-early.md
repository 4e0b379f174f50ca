# Bug 590: nobody had an address in its session's last moments

**How it showed.** One in 20 runs of `TestWhoHadAnAddressOutlastsALeaderAndARestore` was told that nobody had an address, 20 ms before its phone detached.

**Cause.** A command is dated by its log entry, and an entry by when its leader began to fill it. At a home that is up to 250 ms earlier.

**Fix.** A reader lets an assignment run 500 ms past the date of its end, but never into the next one of that address. That is safe, since an address is given to another subscriber only in an entry that is begun after the release has been applied.
Dating entries when they are sealed would have moved the error to the start of each assignment.
