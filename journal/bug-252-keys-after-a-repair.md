# Bug 252: after a repair, commands still issued keys that locked a disk

**Found by** a model that read the fix of [134](bug-134-enrol-locks-the-disks.md) and tried to break it.

**How it showed.** `nodes/` had been handed out, and a site was repaired. Giving the stand-in another port wrote keys that did not open its live disk. `repair --return` said to copy keys that did not open the disk at the old site.

**Cause.** The fix of 134 inferred a repair from the file: any move of a node with `moved_from`. And nothing recorded that the repair had drawn new keys.

**Fix.** `repair` names the nodes that it moves, as `--empty-disk` does. Credentials that are made from nothing for a node that has run carry a file, `rekeyed`, and with it a return is refused without `--empty-disk`.

The same model saw that renewing a stopped gateway node always exited 1, for that node's own want of the file. It is no longer counted.

**Other ways.** Having `repair` refuse without the credentials would slow the one command that is run in an emergency, and the return would meet the same disk.

**Cost.** The mark stays, so a later return of that node needs the flag too.

**Test.** `TestARepairLicensesNoLaterKeys`, `TestAStoppedGatewayCanBeRenewed`.
