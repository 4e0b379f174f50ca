# Bug 143: records and backups took their names from an old file

**Found by.** Two models, testing the clients and other products' bug reports.

**How it showed.** `export --every` ran through `add-plane`, and filed usage under the shard "4.0". A backup from a machine with an old file lacked a plane.
Once, a consumer delivered nothing more after the ground nodes had moved.

**Cause.** The client read `federation.yaml` once, and a core that it lacked was printed as its number.

**Fix.** Each round reads the directory again, finds the nodes by the later of that file and the last one in force, and takes the file in force from them. A
page with a core that the file lacks makes the client ask again, and is an error if that does not help; a node answers 503 for such a page. The backup already
stored the file in force, and now names its records by it.

**Cost.** One more request a round, and a new connection.

**Test.** `TestRecordsNameAPlaneThatTheConsumersFileLacks`, in test/operator.
