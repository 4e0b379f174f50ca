# Bug 189: the reader of a log could hang or kill a node

**Found by** a model trying public bug reports.

**How it showed.** With its log's pipe full, a home held no election. With the pipe's reader gone, each node died of SIGPIPE at its next line.

**Cause.** The control loop wrote its lines itself, and Go ends a program whose standard error is a broken pipe, even if that signal was ignored at its start. Gateways and phones did the same.

**Fix.** All three write through `base/spool`, which keeps 4,096 lines, drops more, and later says how many. They ignore SIGPIPE.

**Cost.** A process that is killed may lose its last line or two. One that ends waits up to a second for its reader.

**Test.** `TestAReaderThatStallsCostsOnlyLines`, `TestAServersLogOutlivesItsReader`.
