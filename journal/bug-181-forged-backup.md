# Bug 181: a stranger's backup was believed

**Found by.** A model that tried the manual's own caveats.

**How it showed.** A stranger ran a federation with the operator's public home key in its file, and backed it up. `billing recover` printed its 1.6 MB of usage
as a subscriber's.

**Cause.** Sealing to a public key hides a file, and says nothing of who wrote it.

**Fix.** `backup` has a ground node sign the digest of the manifest, which has every file's hash: an HMAC under a key derived from the backup key, for an
administrator only, and audited. Opening checks that first. A forger can claim an earlier format, so those open only with `--trust-unsigned`.

**Tried or weighed, and left.** Signing on the operator's machine would put `secrets/` on every machine that takes backups. Signing each page at the node would
bind an administrator too, who can change the homes anyway.

**Cost.** A backup of an earlier release needs the flag, at `init`, `restore` and `billing recover`.

**Test.** `TestOnlyABackupThatTheHomesSignedIsBelieved`, in test/operator.
