# Bug 908: an emergency record named a cell that the caller had left

**Found by** a model that tested emergency calls from outside.

**How it showed.** A UE connected in cell 10, was handed over in cell 30, and dialled. The record said 10.

**Cause.** The edge read User Location Information only in Initial UE Message.

**Fix.** It also reads that of Uplink NAS Transport, Handover Notify and Path Switch Request, and gives it to the UE's phone before any waiting uplink is sent. A request for an emergency session is a NAS message, so it brings the cell of that moment. A restored connection gives its phone the cell too, since the phone's checkpoint may be older.

The same field picks the UE's window in the plan. So a connected UE that travels now gets the standby edge of the cell that it is in.

**Within a gNB.** A gNB reports a change of cell within itself only if it is asked. Location Reporting Control does that, with one more message for each connection and each handover. The same element may go in Initial Context Setup Request and Handover Request, for 6 bytes, so the edge puts it there. Its criticality is "ignore", and OpenAirInterface and UERANSIM do ignore it. Test: `TestAnEmergencyRecordFollowsAUEWithinItsGNB`.

**Cost.** None that was measured.

**Test.** `TestAnEmergencyRecordNamesTheCellThatTheGNBLastReported`, all five cases of which failed before.
