# Bug 4013: old IMS and emergency addresses were read by today's ranges

**Found by** a model tester of the operator's procedures.

**How it showed.** After a restore into another pool, or a change of ranges, `who-had` found nobody for the address that a P-CSCF had seen, and `emergencies` gave an address that the centre had never seen.

**Cause.** Records have only the allocated address, and the API derived the others by the file in force.

**Fix.** The file keeps `former_ims_ranges`, each with its end. `apply` and `init --from-backup` add to it, so backups have it too. A record is read by the ranges of its own time. An old range still counts for as long as a phone may have held its addresses. Nodes refuse a change of ranges by hand, which would leave no entry.

Putting the derived addresses in each record was the other way. It lost because a session outlives a change of ranges, and because homes know nothing of the IMS.

**Cost.** A key of level 7. Until `finalise`, `apply` refuses to change the ranges. A backup of level 6 is restored at level 6, where the key cannot be written: `who-had` then finds only the allocated address, and `emergencies` leaves out an address of a pool that is gone.

The first version passed its tests and failed its outside case: the YAML library takes any `netip` value for empty, so `omitempty` saved only the dates.

**Tests.** `TestAnIMSAddressIsReadByTheRangesOfItsTime`, `TestFormerRangesOutlastTheFilesSaving`.
