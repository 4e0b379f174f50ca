# Bug 1448: after a restore, native phones could not reach each other

**Found by** a model that tested the operator's tools from outside. Earlier rigs let their phones read the operator's directory, which hid it. 0.6.0 has it too.

**How it showed.** Give two phones directories of their own, from `baton bundle --phone`. Restore a backup with a new `--pool`, as the guide says, and restart them. They attach and reach the data network, but 0 of 20 pings pass between them. Name an emergency centre by `baton apply`, and bar one: it cannot reach the centre.

**Cause.** A phone drops packets from a phone that is in none of its file's pools, and it never got the successor's file. That had another authority, its revisions began again at 0, and nobody signed its public part until the first `apply`.

| option | verdict |
|---|---|
| The home key vouches for the new authority | Every ground node has that key, so a stolen one could give phones any file. |
| The successor keeps the whole authority | An old node's certificate, revoked or not, would be good again. |
| The old authority signs the new one's key, once | It needs a new document, and a chain after several restores. Phones of 0.6.0 could not read it. |
| The old authority goes on signing the phones' file, and nothing else | Taken. No message changes, and phones of 0.6.0 follow. |

**Fix**, at level 5.

- `init --from-backup` copies the authority that phones trust to `secrets/phone-authority/`, and `authority_key` stays. Nodes check the public file by that key, and all else by their own authority.
- The first revision is the Unix time. One above the highest known would not do, since the directory that knew of the last revisions may be lost.
- `baton restore` offers the public file before it opens any home.
- A phone starts with a file of a later generation that it has heard.
- A phone can now attach to a successor before it hears of it. It used to drop its session at that news, with its unreported counts. It keeps one whose address is in the successor's pools, unless the successor lacks a node that it knew.

**Cost.** A restore no longer makes a stolen authority useless against phones, unless the operator leaves it out of `--keys-from`. Revisions have ten digits. What is left is [bug 1525](bug-1525-some-restores-do-not-reach-phones.md).

**Tests**, and what each printed without its part of the fix.

| test | printed |
|---|---|
| `TestAPhoneHearsOfARestoreByRadio` | the log of a phone that attached, and heard no file in a minute |
| `TestTheFirstAuthoritySignsForPhonesAfterEveryRestoreAndForNothingElse` | the file is not signed by this federation's authority |
| `TestAPhoneStartsWithTheFileOfARestoreThatItHasHeardOf` | it starts with the forerunner's file |
| `TestAPhoneKeepsASessionThatBeganBeforeItHeardOfTheRestore` | the phone gave up a session of the restored federation |
| `TestASuccessorDoesNotReachThePhonesOfAShardThatHasMovedWhole` | with 3 of 3 nodes moved: true |

**Runs.** The case passed 6 times of 6, and its control twice. The two tests with real processes passed 20 times each, on one shared processor. It passed its one run with phones of 0.6.0. A draft of the first test failed by its own mistake: it waited for a route to the pool, where the phone has a default route.

**Still open.** By reading, a phone of 0.6.0 may attach twice at each start after a restore. No test or run has shown it.
