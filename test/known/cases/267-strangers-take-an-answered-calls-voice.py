#!/usr/bin/env python3
"""No fault. A phone whose plan has voice and no data is in a call with the data network, 50 frames of 200 bytes a second each way. Two other phones, which it never answers,
each send it 240 kbit/s of marked UDP. C7: answered flows come first. Usage: BINARY [control]   (control: its plan has uncapped data)"""
from cases import *
r = Rig2(lease=60, planes=1); r.must(1, "PUT", "/v1/plans/talk", {"voice": True, "data": CONTROL}); S = (1, 2)
for i in (0, *S): r.add(i, home="ground-1", **({} if i else {"plan": "talk"})); r.attach(i, "plane-1")
assert r.attached((0, *S)); r.play([(None, 0, 50, 200, 1), (0, None, 50, 200, 1)] + [(i, 0, 297, 101, 1) for i in S], off=[2, 3]); time.sleep(3); t0 = now(); r.off[2] = r.off[3] = 0; time.sleep(15); t1 = now(); r.finish()
sent = [n for n, t in enumerate(r.sent[0]) if t0 < t < t1]; lost = len(set(sent) - {g[0] for g in r.got[0]}); assert len(sent) > 600
verdict("the answered call lost %d of %d downlink frames, longest silence %d ms; the stranger got %d of %d through" % (lost, len(sent), 1000 * r.silence(0, t0, t1), len(r.got[2]), len(r.sent[2])), lost > 5)
