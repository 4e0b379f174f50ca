# The journal

Each entry records one decision: the problem, how it was known, every option that was tried with its numbers, and why one was chosen. An entry is true of the day it was written. [The manual](../docs/README.md) describes today's product.

This page lists only the key decisions. [faults.md](faults.md) lists every bug with its test, and [paths/](paths) keeps the designs that lost, as patches.

## Cores

- **A handover waits for no ground link.** The next epoch is granted ahead, and [a phone can end its own](renunciation.md) when its core dies. [Waking the target through the home](via-home.md) lost.
- **No call waits for a fault to be detected.** Every voice frame takes [two paths](legs.md), and the mesh finds [detours](mesh-detours.md).
- **Packets never wait for Raft.** [Any replica forwards](who-forwards.md), under a [lease](replica-leases.md). Each log entry does [bounded work](bounded-work.md).
- **No node trusts its own disk** until it has [asked its peers](replica-recovery.md).
- **Only a packet's final receiver counts it.** [Flows](flows.md) drop duplicates, and [running totals](running-counts.md) can be repeated safely. [Rating versions](rating-versions.md) say which credit pays.
- **Texts are [saved at the home](texts-are-saved-at-the-home.md),** and [their segments are passed on](passing-segments-on.md). [Joining them](joining-segments.md) lost.

## Standard UEs

- **An edge is their AMF, SMF and UPF,** and acts for them at its core: its [procedures](edge-procedures.md), its [handover](edge-handover.md), and [who may use a NAS key](one-sealer.md).
- **The source [serves until the UE has left](serving-until-the-ue-leaves.md),** within a [slice of its credit](reserved-slices.md), so conditional handovers work. [A slow edge](a-slow-edge-and-the-last-packets.md) keeps their last packets right, and [late proof](late-proof.md) their bills.
- **Downlink comes off the bill only on [evidence of loss](evidence-of-loss.md),** since GTP-U acknowledges nothing. A packet that a gNB hands back is [counted where it is sent](packets-that-are-handed-back.md).
- **An edge outlives its machine.** It has [its own SCTP](sctp-as-a-value.md), [addresses that move](addresses-that-move.md) and [a mirror](edge-pair.md). The takeover was [modelled first](edge-takeover-model.md), and [made quick](a-quick-takeover.md) later.
- **[The sounder member serves](the-sounder-member-serves.md),** and [a pair is played against one member](a-pair-against-one-member.md). [A keeper learns no key](bug-4162-a-captured-edge.md).
- **[Several PDU sessions](several-pdu-sessions.md) share one epoch.** Calls go through the carrier's IMS, to which Baton is [the HSS and the policy function](hss-and-rx.md).

## Operation

- **Established calls come first under overload:** at [a shard](admission.md), at [anchors and gateways](transit-budgets.md), and at [an edge](calls-at-a-full-edge.md). [Signalling passes packets](priority-queue.md). [A slow anchor replica](bug-3002-a-slow-anchor-replica.md) can pass for a thin link.
- **[A full table refuses](tables-that-refuse.md),** and forgets nothing that it has acknowledged.
- **The federation grows under calls,** by versions of its [layout](layout.md) that move [subscribers](rehoming.md) and [addresses](reanchoring.md).
- **[A level](levels.md) gates what is written in an upgrade.** [Level 7](level-7.md) is the latest. [Old logs](old-logs.md) replay under their own rules, and the [code for old programs](deleting-the-code-for-old-programs.md) is gone.
- **[A restore](api-restore.md) makes a new federation,** from a [sealed backup](sealed-backups.md).

## Speed and scale

- **Cost is measured against [the hardware's limit](towards-the-roofline.md):** for [a call](cost-of-a-call.md), [a handover](handover-cost.md) and [an edge](edge-cost.md).
- **An edge has [lanes](lanes.md),** and checks a steady call [once in an interval](a-calls-interval.md). [A trunk to its core](no-trunk.md) lost. [One that falls behind](an-edge-that-falls-behind.md) must not blame its links or its core. [Its turns](an-edges-turns.md) are 4 ms long. [What a frame causes there](a-frames-steps.md) says why it is still far from its floor.
- **[A collapse](where-a-collapse-goes.md) was one edge's, on an idle machine.** So [lateness costs no more](lateness-costs-no-more.md), also [for procedures](procedures-when-late.md), and an edge carries [ten thousand calls](ten-thousand-calls.md). [A robbed edge](a-robbed-edge.md) and [the nodes](the-nodes-turns-and-sends.md) gained less. [The comparison](the-quicker-edge-in-turn.md) has each target.
- **Leadership and calls leave [a slow machine](slow-machines.md),** which knows itself by how late it wakes.
- **Many machines showed what one could not:** [235 of them](many-machines.md), [a carrier's peak](peak-with-recorders.md) and [300 cores](growth-on-many-machines.md). [The standard peak](the-peaks-verdict.md) fails on its slowest machines.

## Checking

- **[Testers](testers-of-level-7.md) try to break each fix,** on the real programs.
- **[Models](spec-models.md) come first,** then [a simulation of the real code](simulation.md), and then [an audit from outside](audit.md).
- **[The verdicts of the release](verdicts-of-the-release.md):** every outside case, the seeds, the audit and the second readings, and what was not run.
- **[The outside check of the release](outside-check-of-the-release.md):** what clients sent and got, against each promise.
- **[A run on stalling machines is void](a-lab-that-can-give-a-verdict.md),** and never a pass.
- **[Where the time goes](where-the-time-goes.md)** in the main job, on one machine and on many.
- **[A footprint in two seconds](a-quick-storm.md)** waited for its link, and not for its loop.
- **[What the gap waits for](what-the-gap-waits-for.md)** with standard UEs, and what is left of it.
- **[A second reading of the release](second-reading-of-the-release.md)** looked for counter-examples to its last changes.
- **[A second reading of the changes after 1a09c4aa](second-reading-of-the-last-changes.md)** has a verdict on each, and on the judge of credit.
- **[Tests of those changes](calls-that-pause-and-other-tests.md)** found that a takeover drops calls that pause.
- **[The manual](manual.md) is divided by its readers' jobs.** It states each limit, and [the reasons](reasons-for-the-limits.md) are kept here. [A newcomer tried it](a-newcomers-try.md).
