# Bug 1449: a ground node's restart seemed to raise a false alarm of dropped calls

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A call fell silent, Prometheus was started, and the ground nodes were restarted half a minute later. `BatonCallsDropping` fired.

**It is no fault.** The alert says that a call fell silent in the last five minutes, and one had. A node that starts counts the drops of the gateway's last minute, and no older ones: `TestAGatewaysDropsAddUpOverItsRestarts`.
With the restart 70 s after the drop, the same case raised no alert, three times of three.
