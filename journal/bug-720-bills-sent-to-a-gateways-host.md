# Bug 720: the lab sent its bills to a gateway's host

**Seen** in the first run on separate machines with `=gateways` hosts. It reported 3,333,553 records lost, and every ledger's reader failed with "connection refused".

**Cause.** A host with phones takes the bills of its subscribers from the others. It listened at the port of its first crowd's gateway node, and the others dialled that node's address,
which was now on another machine. The rehearsal had one host with phones, which passes no bills.

**Fix.** It takes them at its radio's address, which is always its own. `TestHostsWithPhonesPassBillsWhileTheirGatewaysAreElsewhere` has two hosts with phones.

**Lesson.** Rehearse with two of each kind of host.
