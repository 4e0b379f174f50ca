# Bug 101: data behind a priority router was taken for replays

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** A router sent marked datagrams first, on a link overfull with data. After 3 s no data arrived at all.

**Cause.** All marks shared one replay window, and the data was a second behind.

**Fix.** Each mark has its own nonces and window, which changed the mesh's format. See [marks.md](marks.md). No failed try was recorded.

**Test.** `TestDataArrivesBehindALongQueueThatMarksPass`. It was not run on the old code.
