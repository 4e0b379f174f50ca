# The peak on many machines, with flight recorders

## The first question

One machine cannot carry Tidewater's peak, and its hosts do not stall one by one. On 272 machines cd0bc24 dropped 812 calls with no fault injected, and
`sick-anchor`, the one guess that fits on one machine, passes. So: **what takes both legs of a call at the peak?** The [recorders](flight-recorder.md) should now say.

The 812 came in one run of three, and never at a quarter of the size, so the smallest cluster that can answer is the whole one: 80 crowds and 192 nodes.
Forty more machines run the gateways in one run, to tell how much of the tail is the lab's own layout.
