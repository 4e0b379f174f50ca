# Bug 1030: of two lists of tokens, one lost its new token

**Found by** the model that [built the gossip](pulling-the-file.md), by reading.

**How it showed,** in the test below. Two operators each reached one ground core, and made tokens. When the cores met, the list with the higher revision replaced the other, and a token that had worked was refused.

**Cause.** No log numbers the lists, and a later one replaced an earlier whole.

| option | verdict |
|---|---|
| Number them in the first ground shard's log | Tokens are made and revoked with no quorum, and by an operator who has lost the administrator's token. |
| Keep every token that is not revoked | A token that is deleted by hand would come back. |
| **List every hash that was ever issued** | Chosen. A list that lacks a token and its hash has never seen it, so the token is kept. |

**Fix.** From level 5 `tokens.yaml` has `issued`. A node keeps what a new list has never seen. `baton pull` merges the lists of all ground nodes under a new revision, and the next `apply` or `token` command offers that.

**What is left.** Until then a token works only at the nodes that have had it, and `status` warns `tokens_missed`.

**Cost.** 70 bytes for each token ever made.

**Test.** `TestTwoOperatorsWhoAreApartLoseNoToken`.
