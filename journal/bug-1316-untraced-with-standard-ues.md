# Bug 1316: failures with standard UEs that have not been traced

**Found by** the models that fixed edges and credit, in their own runs. None has been traced, and nothing has been tried.

| run | what showed |
|---|---|
| `TestEdgeSeeds`, seed 3945, at 2daf6153 | Uplink was underbilled. |
| The audit's `edges`, seed 33 | 4,075 bytes of credit were unusable. A call was silent for 435 ms, which was not judged. |
| `edges`, seed 34 | A session was lost with an edge's memory. |
| `edge_cores`, seed 34 | Three texts came out of order. |
| `edges`, on two full processors | Two roll calls and `home_agrees` failed. |

Seeds 31 to 34 had 550 phones on three crowded processors. Four of their eight runs passed, and one could not judge time.
