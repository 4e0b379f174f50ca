#!/usr/bin/env python3
"""C5. Four prepaid phones each call another phone, 50 frames a second each way. The callees fade for 12 s.
Right: each callee hears its caller within 100 ms (300 allowed here) of the end of the fade. Usage: BINARY [control]   (control: the callers are postpaid)"""
from cases import *
r = Rig2(lease=60, planes=2); P = range(4)
for i in P:
    r.add(i, home="ground-1"); r.add(4 + i, home="ground-1")
    if not CONTROL: r.must(1, "PUT", r.sub(i) + "/balance", {"bytes": 10**9})
    r.attach(i, "plane-1"); r.attach(4 + i, "plane-2")
assert r.attached(range(8)); r.play([(i, 4 + i, 50, 200, 1) for i in P] + [(4 + i, i, 50, 200, 1) for i in P], off=range(8))
for i in P: r.off[i] = r.off[4 + i] = 0; time.sleep(.27)
assert until(lambda: all(r.count[f] > 100 for f in range(8)), 10), list(r.count[:8]); r.cut(r.of["plane-2"], [PH]); time.sleep(12); r.heal(); t = now(); time.sleep(5); r.finish()
back = [round(1000 * min([g[1] - t for g in r.got[f] if r.sent[f][g[0]] > t] + [5])) for f in range(8)]
print(r.story(4, t))
verdict("ms from the fade's end to the first new frame: at the callees %s, at the callers %s" % (back[:4], back[4:]), max(back[:4]) > 300)
