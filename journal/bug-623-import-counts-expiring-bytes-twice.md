# Bug 623: an import counted allowances and bundles twice

**Found by** a model that imported one SIM file twice, with a balance and a monthly plan. The second run was refused for another balance, so an import that is killed could not be repeated.

**Cause.** `balance_bytes` has two meanings. It is set without the bytes that expire, and shown with them. The home compared the file's figure with the second.
`export` wrote the second too. So importing an export with `--bar-and-balance replace` turned allowances and bundles into lasting credit, and then put them on top again.

**Fix.** An export has the balance as an import sets it. The home takes either figure as unchanged, since a program may put back what a GET has shown.

**What is left.** A program that puts back a GET's figure with `"replace"`, after the balance has changed, still sets the lasting part to all of it.

**Test.** `TestNoImportCountsBytesThatExpireTwice`.
