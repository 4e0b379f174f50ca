# Bug 1522: `enrol` did not replace a missing `api.key`

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** Delete `nodes/NAME/api.key` of a node whose API has TLS. The node cannot start, and `baton enrol` issues nothing.

**Cause.** `certify` looked only at `api.pem`. The same held for a damaged key, and for the key that a command leaves when it is killed between writing the key and the certificate.

**Fix.** A certificate of the federation's own authority is outdated if its key does not load with it. The operator's own certificate is still never replaced, and nor is a key that the command merely may not read.

**Test.** `TestEnrolReplacesAKeyThatIsMissingOrDoesNotFit`. Without the fix it printed `with no key it wrote to 0 nodes`, and the same for a damaged one.
