#!/usr/bin/env python3
"""B5, E1, docs/billing.md#gaps: a consumer gets every record from its first run on, or names what it lacks and exits 2 (227).
Trigger: finance's first round misses ground-2. Phones are served. One round of the default consumer misses ground-1, and its next misses nothing. Then finance runs.
Control: the default consumer's first round misses nothing. Usage: BINARY [control]"""
from desk import *
d = Desk().init().up(); d.gateway(); phones = range(1, 5)
for i in phones: d.add(i, home="ground-%d" % (1 + i % 2))
export = lambda who: d.run("billing", "export", who, "--format", "jsonl", "--consumer", who); total = lambda who: sum(r["dataTotalVolume"] for r in d.files(who))
def without(core, who):
    pids = [int(open(f).read().split()[0]) for f in glob.glob(d.fed + "/run/%s.*.pid" % core)]
    for p in pids: os.kill(p, signal.SIGSTOP)
    try: print(who, "without", core, export(who))
    finally:
        for p in pids: os.kill(p, signal.SIGCONT)
    time.sleep(4 * bool(pids))
assert export("default")[0] == 0; without("ground-2", "finance"); used = d.use(phones); without("none" if CONTROL else "ground-1", "default")
assert export("default")[0] == 0 and total("default") == used; code, out = export("finance"); print("finance:", code, out.strip())
verdict(code == 0 and total("finance") != used, "bytes_that_finance_never_gets=%d of %d" % (used - total("finance"), used))
