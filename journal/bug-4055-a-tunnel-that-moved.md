# A new tunnel in Modify Response was ignored (4055)

**Found by** a model tester of standard UEs. A call's frames went on to the old tunnel, and the gNB's Error Indication released the session's resources.

**Cause.** The decoder left that element out.

**Fix.** The edge uses the new tunnel, if it ends at the gNB's listed address. The old one is retired as after a handover.

**Cost.** None.

**Test.** `TestOneSessionsProcedureHoldsUpNothingElse`. Its outside case was right three times in a row.
