#!/usr/bin/env python3
"""Builds baton with a stopwatch on the edge's loop, and reads its logs. It changes no file of the tree.

    journal/paths/time-the-loop.py build BINARY     # from the repository's root
    journal/paths/time-the-loop.py read RUN [STEP]  # a line for each STEP quarter-seconds of each edge

Each part's time is wall time, in per cent, without the parts that it calls.
"""
import json, os, re, subprocess, sys, tempfile
from collections import Counter
from pathlib import Path

PARTS = {  # file: {function: part}
    "host/loop.go": {"turn": "rest", "send": "commit", "flushMesh": "mesh", "readCore": "rdCore", "readPriority": "rdPrio", "readN3": "rdN3", "signalPiece": "ngap"},
    "host/n2.go": {"readN2": "sctp", "endN2": "sctp"},
    "host/crew.go": {"Run": "step", "join": "join", "open": "ring", "Finish": "carry"},
    "steering.go": {"FromCore": "stCore", "FromGNBs": "stN3"},
    "meeting.go": {"meet": "meet"},
    "lanes.go": {"Flush": "flush", "KeepChanges": "keep"},
}
ORDER = "wait rdCore rdPrio rdN3 stCore stN3 carry signal join ring meet flush ngap sctp mesh keep commit rest".split()
WATCH = """package mono

import ("fmt"; "os"; "sync/atomic"; "time")

var (
	part = "wait"
	since, shown time.Time
	spent = map[string]int64{}
	Work atomic.Int64
)

func In(next string) string {
	now, was := time.Now(), part
	spent[part] += int64(now.Sub(since))
	part, since = next, now
	return was
}

func Count(name string, n int64) { spent[name] += n }

func Most(name string, n int64) { spent[name] = max(spent[name], n) }

func Show() {
	if over := since.Sub(shown); over >= 250*time.Millisecond {
		spent["work"], spent["over"], spent["at"] = Work.Swap(0), int64(over), since.UnixMilli()
		if !shown.IsZero() {
			fmt.Fprintln(os.Stderr, "WATCH", spent)
		}
		clear(spent)
		shown = since
	}
}
"""

def build(binary):
    tmp, replace = Path(tempfile.mkdtemp()), {}
    def put(path, text):
        copy = tmp / path.replace("/", "_")
        copy.write_text(text)
        replace[os.path.abspath(path)] = str(copy)
    put("internal/base/mono/watch.go", WATCH)
    for name, parts in PARTS.items():
        text = Path("internal/edge", name).read_text()
        for function, part in parts.items():
            part = '[]string{"carry", "signal", "carry", "keep", "rest"}[step]' if part == "step" else f'"{part}"'
            text = re.sub(rf"(?m)^(func \(\w \*(loop|crew|Lanes)\) {function}\(.*{{)$", rf"\1\ndefer mono.In(mono.In({part}))", text)
        if name == "host/loop.go":
            text = text.replace("\twaitsFrom := mono.Now()\n", '\twaitsFrom := mono.Now()\nmono.In("wait")\n')
            text = text.replace("\tl.turnedAt = now\n", '\tl.turnedAt = now\nmono.In("rest")\nmono.Count("turns", 1)\nmono.Show()\n')
            text = text.replace("\tl.send()\n", '\tl.send()\nmono.Most("waited", int64(l.waited))\nmono.Most("longest", int64(mono.Now().Sub(l.turnedAt)))\nmono.Most("calls", int64(l.edge.Calls()))\nmono.Count("shed", int64(l.figures.shed-shed))\nif l.gate != nil { mono.Most("unsent", l.gate.unsent.Load()) }\n')
        if name == "host/crew.go":
            if "base/mono" not in text:
                text = text.replace('"baton/internal/base/cpu"', '"baton/internal/base/cpu"\n"baton/internal/base/mono"')
            text = text.replace("\ttook /= time.Duration(size)\n", '\tmono.Work.Add(int64(took))\nmono.Count("steps", 1)\ntook /= time.Duration(size)\n')
            text = text.replace("\tc.shifts++\n", '\tc.shifts++\nmono.Count("shifts", 1)\n')
        put("internal/edge/" + name, text)
    (tmp / "overlay.json").write_text(json.dumps({"Replace": replace}))
    return subprocess.call(["go", "build", "-pgo=off", "-overlay", str(tmp / "overlay.json"), "-o", binary, "./cmd/baton"])

def read(run, step="4"):
    print("s calls turns steps shifts work% waited longest unsent shed |", *ORDER)
    for log in sorted(Path(run, "logs").glob("edge*.log")):
        rows = [{k: int(v) for k, v in re.findall(r"(\w+):(\d+)", row)} for row in log.read_text().splitlines() if row.startswith("WATCH")]
        print(log.name) if rows else None
        for i in range(0, len(rows), int(step)):
            some, c = rows[i : i + int(step)], Counter()
            for row in some:
                c.update(row)
            most = lambda name: max(row.get(name, 0) for row in some)
            if most("calls") and c["work"] > c["over"] / 4:
                print(f"{some[0]['at'] % 100000 / 1000:4.1f} {most('calls'):5} {c['turns']:4} {c['steps']:4} {c['shifts']:4} {100 * c['work'] // c['over']:3}"
                      f" {most('waited') // 10**6:3} {most('longest') // 10**6:3} {most('unsent'):2} {c['shed']:6} |", *(f"{100 * c[p] / c['over']:2.0f}" for p in ORDER))

sys.exit({"build": build, "read": read}[sys.argv[1]](*sys.argv[2:]))
