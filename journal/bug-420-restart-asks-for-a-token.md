# Bug 420: `baton restart` beside nodes of another release asks for a token

**Found by** a model that installed a new binary beside running nodes of 26866c5.

**Cause.** Those planes know no passes, and answer 401. The advice for a 401 was to set a token. With one, the command would have restarted a node that could then not talk to its shard.

**Fix.** Before they stop anything, `restart` and `upgrade` ask each node's `/healthz`, which needs no token. Releases before cd0bc24 lack a header there. The error names the running binary's version, this one's, and the procedure to follow. From level 4 on, every node states its release.

**Test.** `TestRestartNamesAReleaseThatItCannotRunBeside`.
