# Serving a partner's subscribers

A direct-to-cell network mostly serves other carriers' SIMs, and never has their keys. Everything here assumed that a home has them:
it issues the SQN through its log, checks RES*, and derives the session's keys.

## Who calls the partner

| Option | For | Against |
|---|---|---|
| The edge | No new message. It is what an AMF does. | An edge is on a satellite, and is the least trusted node. It would hold every partner's credentials, and the home would have only its word that a SIM had answered. |
| The home's leader, in place of Milenage | The fewest round trips | The IMSI comes only with the partner's confirmation, and it is the IMSI that chooses the home. The challenge names the session, and so the home, before that. |
| Any ground node, beside its control loop (chosen) | No replicated state waits for a partner, and the work spreads over all ground nodes. | A registration has three more round trips to the ground. |

## How the home comes to believe it

The first design had the ground node give the edge a voucher, to be sent in place of RES*. That needs a second way through `Leader.Respond`, and a clock to end the voucher's life.
The serving core also hears a response in clear, and could have replayed it within that time to end the roamer's session.

So the node stands in for the SIM. It puts the subscriber with keys derived from the home key, and answers the home's own fresh challenge with them, for the one edge
that relayed the real SIM's answer. That costs one of the three round trips. Package `home` has not changed by a line, there is no new log entry, and so `spec/` has no new model.
Moves, bars, bills, backups and changes of home are the code that own subscribers use.

NAS is protected with the partner's K_AMF, and the session's keys come from the home's. Nothing needed the two to be one.

## Smaller choices

- **The confirmed SUPI must be in the partner's network.** Otherwise any partner could attach as, and replace the keys of, any subscriber here.
- **Links are not followed.** TS 29.509 gives the confirmation's URL in the answer. Only its context's name is used, so a partner cannot point a ground node, with its token, at another host.
- **Cause 13, not 7 or 11.** After 7 a UE takes its SIM to be invalid at home too. 11 is written to the SIM, and would outlast the bar.
- **`baton apply` waits for the edges.** They poll for the file every second, and at first the command did not wait for that. The test's roamers then got cause 11 in some runs, and never tried again.
- **The filter is in the consumer's name.** With a flag alone, one export without it would put everybody's records in a partner's directory.
  The cost is one of 16 consumers for each partner, and each reads the whole ledger. One export that writes a directory for each partner would lift both, but must publish many files as one.
- **A partner cannot be removed.** Backups and exports know a roamer only by its IMSI, and a restore refuses IMSIs of no known network.
- **A partner cannot lift a bar,** since a bar does not record who set it.

## Under load

`BenchmarkRoamersBesideAMutePartner` switches on 4,000 own phones, 4,000 new roamers and 16,000 of a partner that never answers, in 10 s at one edge. 200 roamers are in calls, and the home's leader is killed halfway.

| Processors | All own phones had sessions after | Roamers that had one by then | All roamers had one after | Longest silence |
|---|---|---|---|---|
| 10 | 10.2 s | 3,962 | 41 s | 51 ms |
| 10 | 10.1 s | 3,935 | 39 s | 52 ms |
| 2, for both federations and the phones | 11.0 s | 2,634 | 42 s | 305 ms |

A roamer whose registration meets a ground node's death is told to try later, and waits up to 30 s. An own phone's attach is repeated by the edge, and loses only the election.
The edge could begin the visit again at another node.

## What is left

Rescue and inquiry challenge the SIM with a vector from the home. For a roamer both are refused, so its call does not outlive its edge's machine.
They could ask the partner in the same way as a registration does, and would then need it to be up.

It has been run against Baton's own AUSF, and against a stub that is written with free5GC's generated types. No other maker's AUSF has been tried.
