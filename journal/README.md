# The journal

Each file here records one decision: the problem, how it was known, every option that was tried with its numbers, and why one was chosen.
An entry is true of the day it was written. [The manual](../docs/README.md) describes today's product.

[faults.md](faults.md) lists every bug, with its test. [paths/](paths) keeps the designs that lost, as patches.

## Key decisions

| subject | decision | entries |
|---|---|---|
| Ownership | A phone can end its own epoch, so a move waits for no ground link. | [Renunciation](renunciation.md), [waking the target through the home](via-home.md), which lost |
| Voice | Every frame takes two paths, so no fault waits for its detection. | [Legs](legs.md), [which replica forwards](who-forwards.md), [detours](mesh-detours.md) |
| A node | Two loops around pure state machines. Any replica forwards, under a lease. | [The first storm](first-storm.md), [forwarding leases](replica-leases.md), [recovery](replica-recovery.md), [bounded work](bounded-work.md) |
| Bills | The receiver counts, and counts only rise. | [Flows](flows.md), [running counts](running-counts.md), [rating versions](rating-versions.md), [evidence of loss](evidence-of-loss.md), [reserved slices](reserved-slices.md), [mirrored counts](mirrored-gateway-counts.md), [the last wrong bills](bills-last-remainders.md) |
| Standard UEs | An edge is their AMF, SMF and UPF, and stands in for them at its core. | [Procedures](edge-procedures.md), [the handover](edge-handover.md), [handovers as records](handovers-as-records.md), [serving until the UE leaves](serving-until-the-ue-leaves.md), [PDU sessions](several-pdu-sessions.md), [the HSS and Rx](hss-and-rx.md), [bills of the IMS](bills-of-the-ims.md), [a commercial phone's call](a-call-line-by-line.md), [NAS keys](one-sealer.md), [restarts](edge-restart.md), [resuming](resuming-an-edge.md), [SCTP as a value](sctp-as-a-value.md), [N2 between processes](n2-between-processes.md), [addresses that move](addresses-that-move.md), [a takeover](edge-takeover-model.md), [the mirror](edge-pair.md) |
| Overload | Established calls come first, and a full table refuses. | [Admission](admission.md), [an edge's budget](edge-budget.md), [anchors' and gateways'](transit-budgets.md), [messages pass packets](priority-queue.md), [starved edges](starved-edges.md) and [their calls](calls-at-a-full-edge.md), [the storm's collapse](bug-1809-stranded-ues.md), [full tables](tables-that-refuse.md) |
| Texts | A home stores and forwards them, and handsets join their segments. | [Texts](texts.md), [saved at the home](texts-are-saved-at-the-home.md), [passing segments on](passing-segments-on.md), [joining them](joining-segments.md), which lost |
| Growth | The layout changes under calls. | [The layout](layout.md), [subscribers](rehoming.md), [addresses](reanchoring.md) |
| Upgrades | A level gates what is written, and old logs replay under their own rules. | [Levels](levels.md), [old logs](old-logs.md), [deleting the code for old programs](deleting-the-code-for-old-programs.md) |
| Restores | A restore makes a new federation. | [Restores](api-restore.md), [sealed backups](sealed-backups.md) |
| Speed | Measure against the hardware's floor. | [Lanes](lanes.md), [the roofline](towards-the-roofline.md), [a call](cost-of-a-call.md), [a handover](handover-cost.md), [an edge](edge-cost.md), [a call at an edge](a-calls-interval.md), [procedures](cheap-procedures.md), [no trunk](no-trunk.md), [batches at the nodes](batches-at-the-nodes.md) |
| Scale | What many machines showed. | [235 machines](many-machines.md), [the peak](peak-with-recorders.md), [300 cores](growth-on-many-machines.md) |
| Checking | Models first, then a simulation of the real code, then records from outside. | [Models](spec-models.md), [the simulation](simulation.md), [the audit](audit.md), [a verdict on many machines](a-lab-that-can-give-a-verdict.md), [the lab's own share](the-labs-own-share.md), [pairs in the lab](pairs-in-the-lab.md), [the pair from outside](outside-check-of-the-pair.md), [lanes and loans from outside](outside-check-of-lanes-and-loans.md), [a second reading](second-reading-of-the-pair.md) |
