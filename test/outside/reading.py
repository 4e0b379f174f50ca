"""Reads a record of record.py. Times are Unix seconds."""

import bisect, collections, glob, json, socket, struct
from datetime import datetime

FOREVER = float("inf")
SEVERING = ("isolate", "plane-kill", "pair-kill")  # the manual promises no call through these


def when(stamp):
    return datetime.fromisoformat(stamp).timestamp()


def lines(pattern):
    return [json.loads(line) for name in sorted(glob.glob(pattern)) for line in open(name)]


class Flow:
    def __init__(self, note):
        self.id, self.ue, self.way, self.purpose, self.peer, self.size = (note[k] for k in ("flow", "ue", "way", "purpose", "peer", "size"))
        self.began, self.ended = note["t"], FOREVER
        self.receiver = self.ue if self.way == "down" else self.peer  # -1 is a far end
        self.sent, self.at_gnb, self.heard = {}, {}, {}  # times, by the packet's number
        self.sources, self.twice, self.astray = {}, [], []

    @property
    def delivered(self):
        """What the manual bills: downlink is delivered once a gNB has it."""
        return self.heard if self.receiver < 0 else self.at_gnb


class Record:
    def __init__(self, folder):
        events = sorted(lines(folder + "/play.jsonl") + lines(folder + "/air.jsonl") + lines(folder + "/logs/line.log"), key=lambda e: e["t"])
        self.of, self.by_ue = collections.defaultdict(list), collections.defaultdict(list)
        for e in events:
            self.of[e["e"]].append(e)
            if "ue" in e:
                self.by_ue[e["ue"]].append(e)
        self.start, self.faults = self.of["start"][0], self.of["fault"]
        self.starvations = self.of["stall"] + [e for e in self.of["machine"] if e["stolen"] > 0.1]
        self.roles, self.imsis = self.start["roles"], self.start["imsis"]
        self.ue_of = {imsi: u for u, imsi in enumerate(self.imsis)}
        self.acts = [(a["t"], b["t"]) for a, b in zip(self.of["begin"], self.of["end"])]
        self.restore = (self.of["restore-begins"][0]["t"], self.of["restored"][0]["t"]) if self.of["restored"] else (FOREVER, FOREVER)
        self.bills, self.partners_bills = lines(folder + "/bills/*"), lines(folder + "/bills-acme/*")
        exported = {b["recordId"] for b in self.bills}
        self.bills += [b for b in lines(folder + "/recovered.jsonl") if b["recordId"] not in exported]
        self.flows = {e["flow"]: Flow(e) for e in self.of["flow"]}
        for e in self.of["stop"]:
            self.flows[e["flow"]].ended = e["t"]
        self.flows_of = collections.defaultdict(list)
        for f in self.flows.values():
            for u in {f.ue, f.receiver}:
                self.flows_of[u].append(f)
        self.places = {u: [(e["t"], e["gnb"] // 10) for e in mine if "gnb" in e and e["e"] not in ("n2", "xn")] for u, mine in self.by_ue.items()}
        self.ims = collections.defaultdict(list)  # (time, bytes, checksum), by the sighting, source and destination
        self.read_packets(folder + "/packets")

    def read_packets(self, name):
        text = lambda address: socket.inet_ntoa(struct.pack("!I", address))
        ims = collections.defaultdict(list)
        for kind, _, size, who, flow, number, t in struct.iter_unpack("!cBHIIId", open(name, "rb").read()):
            if kind in b"snu":
                ims[kind, who, flow].append((t, size, number))
                continue
            f = self.flows[flow]
            if kind == b"S":
                f.sent[number], f.sources[number] = t, who
            elif kind == b"N":
                f.at_gnb.setdefault(number, t)
            else:
                if number in f.heard:
                    f.twice.append(t)
                if who != (f.receiver if kind == b"U" else f.sources[number]) or (kind == b"F") != (f.receiver < 0) or size != f.size:
                    f.astray.append(t)
                f.heard.setdefault(number, t)
        for (kind, source, destination), packets in ims.items():
            self.ims[kind.decode(), text(source), text(destination)] = packets

    def all(self, *roles):
        return [u for u, role in enumerate(self.roles) if role in roles]

    def did(self, u, kinds, since=0.0, until=FOREVER):
        return [e for e in self.by_ue[u] if e["e"] in kinds and since <= e["t"] <= until]

    def planes(self, u, since, until):
        """Those under which a UE was in that time."""
        places = self.places[u]
        first = max(bisect.bisect(places, (since,)) - 1, 0)
        return {p for _, p in places[first : bisect.bisect(places, (until,))]}

    def act_end(self, t):
        """When the roles were stopped that played at that time."""
        return next((end for began, end in self.acts if began <= t <= end), t)

    def during(self, since, until, kinds=None):
        """The faults that were on, or not yet recovered from, in that time."""
        return [f for f in self.faults if f["t0"] <= until and since <= f["t"] and (kinds is None or f["kind"] in kinds)]

    def severed(self, ues, since, until):
        """The severing faults of planes under which those UEs were, or to which they were bound."""
        planes = {p for u in ues for p in self.planes(u, since - 1, until) | {e["gnb"] // 10 for e in self.did(u, ["n2"], since - 2, until)}}
        return [f for f in self.during(since - 0.3, until, SEVERING) if f["plane"] in planes]

    def touched(self, u, since, until):
        """The faults that may have delayed word between a UE and its home."""
        planes = self.planes(u, since - 1, until)
        return [f for f in self.during(since, until) if f["who"].startswith("ground") or f["who"][0] in "pe" and (int(f["who"].split("-")[1][0]) in planes or f["kind"] == "crosslink")]

    def starved(self, since, until):
        """Whether the machine failed the test then, or in the 2 s before, so that a measured budget cannot be judged."""
        return any(e["t0"] < until and since - 2 < e["t"] for e in self.starvations)

    def stalled(self, since, until):
        """How much of that time the machine took from the test. Several watchers may have seen one stall."""
        within = lambda e: max(0, min(e["t"], until) - max(e["t0"], since))
        stolen = sum(within(e) * e["stolen"] for e in self.starvations if e["e"] == "machine")
        covered, end = 0, since
        for e in sorted((e for e in self.of["stall"] if within(e)), key=lambda e: e["t0"]):
            covered, end = covered + max(0, min(e["t"], until) - max(e["t0"], end)), max(end, e["t"])
        return max(stolen, covered)

    def say(self, u, since, until=None):
        t0, until = self.start["t"], until or since
        faults = " ".join(f"{f['kind']}:{f['who']}@{f['t0'] - t0:.2f}+{f['t1'] - f['t0']:.1f}" for f in self.during(since - 1, until + 0.1))
        return f"UE {u} ({self.roles[u]}) at {since - t0:.2f}{f' to {until - t0:.2f}' * (until > since)} under {sorted(self.planes(u, since - 1, until))} [{faults}]"
