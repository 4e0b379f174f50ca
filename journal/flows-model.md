# Reviewing and modelling flows, bills and credit

Counting at the last receiver makes copies harmless to the bill. The first design of it was read for counter-examples before it was
coded, and then modelled. Nearly every hole was in one of three places where something still counts copies: a replica's floor, a
replica's spend, and a second gateway node.

## Found on paper

| the first design | how it went wrong | the safeguard, and its switch |
|---|---|---|
| A floor with 4 kB of slack, starting at zero | It counts what the phone acknowledges, copies included. Four data packets copied in a handover overbill an honest phone. A new account had no slack at all, since `0 - 4 kB` stopped at zero. | A signed floor, more slack, and a window at the replica: `bills SLACK`, `SIGNED`, `SEND_ONCE` |
| A replica stops when too much is unacknowledged | If the radio loses all of that, the phone sees no change and never reports. | The replica asks: `bills PROMPT` |
| Write off the spend beyond the bill "once all counts are in" | No timer knows that. A gateway that is cut from the home has its bytes refunded and then billed, again and again. | Poll every source: `credit COUNTS_IN` |
| Each replica stops at the allowance, which "holds a dishonest phone" | Spends merge by maximum, so different packets through three replicas get three allowances. | The home feeds its bill: `credit FEED_BILL` |
| Unlimited write-offs | A phone that never acknowledges is refunded for ever. | `credit BOUNDED` |
| The first usable gateway node sends packets out | Two nodes have two windows and two fences. One stall doubles frames and bills them twice. | `flows ONE_SENDER`, `QUIET` |
| A fence for each session | A new attach starts a new fence, and a stalled anchor replica's old packet passes it. | `flows BY_SUBSCRIBER` |
| A window that only moves forward | One number stamped far ahead by a plane kills the flow after the phone has left it. | `flows NEW_WINDOW` |

## Guessed wrong

Writing the models overturned three of the review's own fixes before any search ran.

- **Gateways.** The first fix had a returning node wait while the other went on sending. That only moves the instant of the switch, and any
  frame whose two copies straddle it is doubled. There has to be a silence, or a window that is handed over. So failing back costs as
  much as failing over.
- **Starting a window again at a higher epoch** doubles data with no fault, unless a phone repeats fewer packets than a window holds.
- **Letting replicas run past the allowance** was meant to absorb the copies in their spend. The real trouble is writing off from that
  inflated figure. With a balance of 2, a replica counts one lost packet, the home writes it off, and the phone, which never counted it,
  takes 3 (`credit OWN_FIGURE`). If the home notes only the phone's figure, and the phone adopts the spend of a replica that has stopped,
  replicas can stop exactly.

## What a liar keeps

The hope was a constant: the slack and the unacknowledged limit, for each replica. That holds for replicas used in turn. For two used at
once the search refutes it, with 12 packets delivered and 5 billed where the constant allows 11. Floors merge by maximum, so the gain is a
factor. `liar_pays` states that weaker bound. Summing a count from each replica would restore the constant for data, which has one leg; it
was not modelled.

The constant bound also passed with 10 and with 13 packets, because the phone acknowledges in pairs. And with 9, `VOUCHER` broke
nothing. A bound that passes says little until a tighter one has been seen to fail.

## The models

One model of all this would multiply three state spaces that share only "each packet is taken once". So `flows` shows that, and `bills`
and `credit` assume it. Within `flows` and `bills` a run picks one trouble or one way of counting at its start, which adds their states
where interleaving would multiply them. `flows` has no clock but the phone's frames.

| model | states | searches | seconds on 2 busy cores |
|---|---|---|---|
| `flows` | 78,987 | 12 | 11 |
| `bills` | 656,947 | 19 | 11 |
| `credit` | 122,751 | 10 | 5 |
| `fences`, with the gateway's fence | 909,076, from 332,152 | 15 | 8 |

`fences` used to have one anchor replica and nothing beyond it, so it could not show a slow replica passing an old epoch after its sibling
has passed the new. Anything that the anchor has passed may now reach a gateway at any later time, and `fences LAST_FENCE` is that failure.

The first `flows` made Spin's parser take 40 GB and never finish. It had nested `inline`s whose arguments had the same names as their
parameters. Spin also rejects an `inline` argument that holds parentheses, so those are macros.
