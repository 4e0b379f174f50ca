#!/usr/bin/env python3
"""One replica of a home is away while some changes are made. The other two lose their disks, and the operator goes on with --accept-loss, as the node advises.
Right: only those changes are lost. A bar that is confirmed afterwards stops its call in 5 s, new phones attach, and new traffic is billed; or else status says what is wrong. Usage: BINARY [control]   (control: the third replica is not away)"""
from small import *
r = Small(planes=1, lease=10)
for i in range(3): r.must(0, "PUT", r.sub(i), r.keys(i))
time.sleep(2)
for i in range(2): r.attach(i, "plane-1")
assert r.attached([0, 1]) and r.pings(0) > 5; time.sleep(1)
if not CONTROL: r.kill(2); time.sleep(2)
for k in range(12): r.must(0, "POST", r.sub(1) + ("/bar", "/unbar")[k % 2], {}); time.sleep(.1)
r.pings(0, 30); time.sleep(2); r.kill(0, 1)
if CONTROL: r.kill(2)
for n in (0, 1): shutil.rmtree(r.disk(n))
r.start(2); r.start(1); r.start(0, "--accept-loss"); r.ready(); time.sleep(5)
print("status:", r.run("status")); assert r.pings(0) > 5
r.must(0, "POST", r.sub(0) + "/bar", {}); time.sleep(6); barred = r.pings(0)
r.attach(2, "plane-1"); new = r.attached([2], 6) and r.pings(2)
def billed():
    r.cli("billing", "export", r.dir + "/bills", "--format", "jsonl")
    return sum(b["dataVolumeUplink"] + b["dataVolumeDownlink"] for f in glob.glob(r.dir + "/bills/*") for b in map(json.loads, open(f)) if b["subscriberIdentifier"].endswith(r.imsi(1)))
n = r.pings(1, 20); time.sleep(16); later = r.pings(0); rc, out = r.run("status")
print("pings of 10 answered 6 s after a confirmed bar: %d, 30 s after: %d; a new phone: %s; billed %d of %d; status exits %d: %s" % (barred, later, new, billed(), n * 168, rc, out.split("\n\n")[-1])); sys.exit(bool(barred or not new))
