# 4443: on a large machine the tunnel's tests could not fail CI

**Found by** the model that leads the work, when CI passed though [a test had failed](bug-4442-kamailio-crashed-as-it-connected.md).

**Cause.** With 24 processors or more, `test/run` starts `test/tunnel` in the background, and waited for `$!`. A process substitution in between had replaced that. So earlier passes on such machines say nothing of that package.

**Fix.** It keeps the process's number. With a stand-in for `go` that fails only there, it exited 0 before, and exits 1 now. No test in the repository shows that.

**Cost.** Any test of the tunnel that fails now and then will now fail CI.
