# Bug 411: a node whose name is 127.0.1.1 in `/etc/hosts` never joins

**Found by** a model that tried what Debian's installer and cloud-init write there.

**How it showed.** Each of three nodes listened on loopback, heard nobody, and blamed its shard's disks.

**Fix.** In a federation that has any other address, a node or gateway refuses to start if its own name leads to loopback, and says so. Another node's name that does raises `name_unresolved`. Of a name's several addresses, loopback now comes last; it had come first, as the lowest.
`localhost` is taken as meant, and so is a node with `listen`.

Listening on every address would have let it join. But its siblings on that machine would still send to loopback, and its API would be open on networks that the file does not name.

**Test.** `TestANameThatLeadsToLoopbackIsNamedAsTheCause`.
