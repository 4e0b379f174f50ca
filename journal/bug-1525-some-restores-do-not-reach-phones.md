# Bug 1525: some restores do not reach native phones

**Found by** the model that fixed [bug 1448](bug-1448-phones-did-not-hear-of-a-restore.md), of which it is the rest.

**How it shows.** As that bug did, until the phone is given what `baton bundle --phone` writes. `baton init` says so in each of these cases, and the guide has the step.

| case | why it is left |
|---|---|
| The federation is below level 5 | Nodes of 0.6.0 pass on only a file that their own authority has signed, and its `apply` would replace `authority_key`. |
| `--keys-from` lacks the authority | The phones have no other key that nodes do not hold. |
| Every node of a shard has moved | A phone under that shard has nobody to ask. |

A phone of 0.6.0 does follow a restore at level 5, but fetches the file again at each start. If it has attached by then, it attaches again.

**Level 4 is fixed.** Its phones have the key, and only nodes of 0.6.0 stood in the way. The rest is [a limit](second-reading-of-the-limits.md).

**Test.** `TestPhonesHearOfARestoreIfTheyHaveAKeyToCheckItBy`.
