# A barred call's last packets went unbilled at a gateway's kill

**Found by** a model testing the manual's caveats.

**How it showed.** Calls were barred or deleted, and their gateway node was killed 0.2 s later. Packets of 239 ms before were unbilled.

**Cause.** The acknowledgement rode on a voice frame, which the anchor dropped because of the bar.

**Fix.** It came with the fix of fault 78: the anchor keeps each acknowledgement before it judges the frame, and hands it home if that gateway falls silent (`anchorpath/kept.go`). No further change was needed. In both cases that showed it, none of 48 phones is billed short.

**Cost.** None.

**Test.** `TestACallThatIsBarredJustBeforeItsGatewayDiesIsBilledWhole`.
