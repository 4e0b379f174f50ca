# Bug 991: two lists of tokens of one revision blocked every revocation

**Found by** a model that tested the operator's tools from outside.

**How it showed.** Two operators each made a token while they reached different ground cores. Afterwards `token revoke` exited 2, and neither `pull` nor `apply` helped, though the messages advised them.

**Cause.** A token command refuses while any node has another list of its revision. `pull` took one node's list, which still differed from the rest.

**Fix.** That of [bug 1030](bug-1030-two-lists-of-tokens.md): `pull` merges the lists of all ground nodes under the next revision. Below level 5 that ends the tie too, and one of the two new tokens is lost.

**Cost.** `pull` asks every ground node.

**Test.** `TestCatchingUpEndsATieOfTwoLists`.
