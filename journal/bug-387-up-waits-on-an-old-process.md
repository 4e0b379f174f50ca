# Bug 387: `up` waits on a process that is about to exit

**Found by** a model that tried to break the fixes. It shows at 4eaf321 too.

**How it showed.** A site was cut off, repaired and healed, so its old process ran on. At `repair --return` the operator copied the file, and ran `baton up` half a second later. That started nothing, and failed with "has exited". The shard had two replicas until `up` was run again. Nothing is lost.

**Cause.** `up` passes over a node that has a process. The old one then reads the new file, and exits.

**Fix.** `up` starts, once, a node that it had passed over and whose process has exited since. The same covers a moved node's old process, which now lingers to erase its disk and exits when the node is moved back.

**Test.** `TestUpStartsANodeWhoseOldProcessExitsMeanwhile`.
