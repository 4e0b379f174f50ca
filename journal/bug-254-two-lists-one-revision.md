# Bug 254: two `token create` gave one revision to two lists

**Found by** a model reviewing the fixes of faults 172 and 232.

**How it showed.** Two desks, each with a current copy of the directory, made a token at once. Both exited 0, and one token got 401 at some or all nodes.

**Cause.** An offer of the revision in force replaced the list, so that `apply` could carry an edit by hand. The commands compared only revisions. It is fault 157's mistake, in another file.

**Fix.** A node refuses an offer of its own revision with other contents. The commands fail on such a node before they edit, and `create` looks again afterwards. Giving each edit an identity, and
taking only a list that descends from the one in force, was rejected: nodes that had taken different lists could then be brought together only by merging those histories.

**Cost.** A file that is edited by hand needs a higher `revision`, or a copy on every machine. Both racers can fail, and the nodes then differ until one file is given a higher revision.

**Test.** `TestOfTwoOffersOfOneRevisionTheFirstStays`.
