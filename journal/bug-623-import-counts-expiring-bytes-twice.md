# Bug 623: an import counted allowances and bundles twice

**Found by** a model that imported one SIM file twice, with a balance and a monthly plan. The second run was refused for another balance, so an import that is killed could not be repeated.

**Cause.** `balance_bytes` has two meanings. It is set without the bytes that expire, and shown with them. The home compared the file's figure with the second.
`export` wrote the second too. So importing an export with `--bar-and-balance replace` turned allowances and bundles into lasting credit, and then put them on top again.

**Fix.** An export has the balance as an import sets it. The home takes either figure as unchanged, since a program may put back what a GET has shown.

**The same in JSON.** A program that added to a GET's figure and put it back with `"replace"` set the lasting part to all of it. A JSON request now says that its figure is whole, and the home takes the bytes that expire out of it, in the entry that sets it.
The API could have subtracted them, but a bill may draw on them between its read and its write. A figure below them is refused: to round it up would silently take away the credit of a program that meant the lasting part.
A figure that equals the lasting part is still answered `unchanged`, or a repeat of the request that created a subscriber would lower its balance.

**Tests.** `TestNoImportCountsBytesThatExpireTwice`, `TestABalanceThatIsPutBackCountsItsBundlesOnce`.
