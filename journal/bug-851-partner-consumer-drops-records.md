# Bug 851: a partner's export dropped everybody else's records

**Found by** a model that followed the manual, and ran `baton billing export --partner` before any other export. The first export of all records then delivered none.

**Cause.** A ledger drops what every consumer has passed, and a partner's consumer passes records that it does not store.

**Fix.** A home drops nothing while all its consumers are partners', as when it has none, and `baton apply --remove` waits likewise. Refusing the partner's export was the alternative. That would not have covered `baton billing forget`, or a program that uses the API.

**Test.** `TestAPartnersDatabasePassesOverEverybodyElsesRecords` demanded the loss. It now demands that the first whole export gets all six records, and then that none is left.
