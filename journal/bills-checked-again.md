# The old cases and the seeds, played again

**The cases that first showed each fault.** 210 of 219 were right, and 151 of 159 controls, over several builds from 93af9c4 on. Bug 192's is a stated limit, and eight were not played.
A first pass on overcrowded processors had 42 of 329 not right. Those were played again with more room, or after the changes below. One showed a regression: [bug 802](bug-802-phone-follows-an-edit.md).

| what some cases needed | why the product stays as it is |
|---|---|
| A plan with a larger `--unanswered` | Otherwise anybody can spend a phone's credit (bug 401). |
| `token create --network` | Otherwise one partner can pose as another (bug 404). |
| The new wording of what `repair` asks for | That sentence was never an interface. |

**Seeds.** None of 20,000 with whole edges failed at a40a579a.

## Still to do

- [Bug 495](bug-495-data-leaves-a-link-idle.md) is mended only in the simulation. On real processes the overfilled link delivered 5,979 and 6,078 packets of 11,250, where cd0bc24 had delivered 8,140.
- Bug 89 needs signalling to pass the socket's queue. A second socket has not been tried.
- The [write-off for a dead gNB](dead-gnb.md) has no model, and the seeds kill no gNB. Its rate of Echo Requests should be tried on a commercial one.
