#!/usr/bin/env python3
"""Plays one host's part in a lab run on many machines. Start it on each, with the same arguments but for --index.

    bench/host.py --names a,b,c,d,e --index 0 --pods 2 --large 3 --least 4 --work /tmp/run --results results scenarios/standard-pilot.yaml [lab flags]

The first --pods hosts play the phones, and the others run nodes. If some fail their trial, the run begins again: the best of the
--large hosts at the head of the list take the pods, and the worst of the others are left out, as long as --least remain.
One limit ends every process. The first host prints a digest last, with the table of where the time went, and keeps it.
It exits as the lab does, or with 3 if a limit ended the run.
"""

import argparse
import gzip
import io
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import time
from collections.abc import Iterator
from pathlib import Path

ENDED_BY_LIMIT = 3
FIRST_PORT = 7400
SECOND_TRIAL = ["--trial", "3s", "--keep-sick"]  # the monitors need one. Among hundreds of hosts, each would refuse another.
SICK = re.compile(r"^\s+host \d+ \((\S+)\): (?:(\d+)% of its time was stolen)?", re.MULTILINE)
MS = 1_000_000


def play(a: argparse.Namespace, flags: list[str], names: list[str], attempt: int, deadline: float, log: Path) -> int:
    """Runs the lab once among those hosts. Its processes end with it, even if it is killed."""
    hosts = ",".join(f"{name}={'phones' if i < a.pods else 'nodes'}" for i, name in enumerate(names))
    command = [a.bin, "lab", "run", *flags, "--timesheet", "--out", a.work, "--hosts", hosts, "--host-index", str(names.index(a.own))]
    # The first attempt's first host may still hold its port.
    command += ["--port", str(FIRST_PORT + attempt), *(["--trial", a.trial] if attempt == 1 else SECOND_TRIAL)]
    with log.open("w") as out:
        lab = subprocess.Popen(command, stdout=out, stderr=subprocess.STDOUT, start_new_session=True)
        while lab.poll() is None:
            time.sleep(0.2)
            stands_still = a.own == names[0] and time.time() - log.stat().st_mtime > a.headway
            if time.monotonic() < deadline and not stands_still:
                continue
            print("no headway" if stands_still else "the limit has come", file=out, flush=True)
            lab.terminate()  # so that it tells the other hosts
            try:
                lab.wait(10)
            except subprocess.TimeoutExpired:
                os.killpg(lab.pid, signal.SIGKILL)
            return ENDED_BY_LIMIT
    return lab.returncode


def regroup(a: argparse.Namespace, names: list[str], said: str) -> list[str]:
    """The hosts of a second attempt, pods first, or none if the first did not end in its trial. A stall or a slow host is worse than any theft."""
    harm = {name: int(stolen or 100) for name, stolen in SICK.findall(said.partition("failed their trial")[2])}
    if not harm:
        return []
    pods = sorted(names[: max(a.large, a.pods)], key=lambda name: harm.get(name, 0))[: a.pods]
    worst = sorted((name for name in harm if name not in pods), key=lambda name: -harm[name])[: max(len(names) - a.least, 0)]
    others = [name for name in names if name not in pods and name not in harm]
    sick = [name for name in harm if name not in pods and name not in worst]
    # The ground's nodes are placed first, and each is needed by every pod. A shard's replicas go on neighbours.
    first = len(others) // 2
    apart = (len(others) - first + len(sick)) // max(len(sick), 1)
    for i, name in enumerate(sick):
        others.insert(first + i * apart, name)
    return pods + others


def troubled_events(events: Path, named: set[str]) -> bytes:
    """The rows of the phones with those IMSIs, and of the 200 that had the longest silences and waits, if those were over 100 ms."""
    worst: dict[str, int] = {}
    for row in gzip.open(events, "rt"):
        kind, *cells = row.split("\t")
        if kind in ("heard", "silent", "waited"):
            longest = max(map(int, cells[3:]), default=0) if kind == "heard" else int(cells[0]) - int(cells[-1])
            worst[cells[1]] = max(worst.get(cells[1], 0), longest)
    phones = {p for p in sorted(worst, key=worst.__getitem__)[-200:] if worst[p] > 100 * MS}
    imsis = (row.split("\t")[0] for row in gzip.open(events.with_name("phones.tsv.gz"), "rt") if row[0] != "#")
    phones |= {str(phone) for phone, imsi in enumerate(imsis) if imsi in named}
    return "".join(row for row in gzip.open(events, "rt") if row[0] == "#" or row.split("\t")[2].strip() in phones).encode()


def by_host(work: Path) -> bytes:
    """A line for each other host, with its stolen time and its phones' troubles, and then its examples of broken promises."""
    lines = ["host\tstolen\tbusy\tcalls\tdropped\tstranded\tunbilled\toverbilled\tbroken"]
    for path in sorted(work.glob("history/hosts/*.json"), key=lambda p: int(p.stem)):
        s = json.loads(path.read_text())
        if not (machine := s["run"].get("machine")):
            continue
        counts = [sum(g[part][key] for g in s["groups"]) for part, key in (("calls", "count"), ("calls", "dropped"), ("handovers", "stranded"))]
        broken = " ".join(f"{name}:{p['violations']}" for name, p in s["promises"].items() if p["violations"])
        load, usage = machine["mean"], s["usage"]
        cells = [machine["name"], f"{load['stolen']:.2f}", f"{load['busy']:.2f}", *counts, usage["unmetered_bytes"], usage["undelivered_bytes"], broken]
        lines += ["\t".join(map(str, cells)), *(f"# {example}" for p in s["promises"].values() for example in p.get("examples") or [])]
    return "\n".join([*lines, ""]).encode()


def findings(work: Path, first: bool) -> Iterator[tuple[str, bytes]]:
    """What the run has left, the most useful first."""

    def files(*patterns: str) -> Iterator[tuple[str, bytes]]:
        return ((str(p.relative_to(work)), p.read_bytes()) for pattern in patterns for p in sorted(work.glob(pattern)))

    own_timesheet = "history/timesheets/" + ("000.json" if first else "*.json")  # the first has the others' too
    yield from [("hosts.tsv", by_host(work))] * first
    yield from files("history/run.json", *["report.json"] * first, own_timesheet)
    yield from ((name, text[-20_000:]) for name, text in files("logs/*.log"))
    reports = [json.loads(text) for _, text in files("report.json")]
    named = set(re.findall(r"\d{15}", json.dumps([(r["promises"], r.get("stranded")) for r in reports])))
    for totals in work.glob("history/crowd-*/totals.json"):  # only a record that is whole has one
        yield f"history/{totals.parent.name}/troubled.tsv", troubled_events(totals.with_name("events.tsv.gz"), named)
    yield from files("history/crowd-*/phones.tsv.gz", "history/flight.json", *["flight.tsv"] * first, "history/crowd-*/totals.json", "profiles/*.cpu.pprof")
    yield from files("history/crowd-*/events.tsv.gz", "history/*.gz", "history/bills/*")


def keep(work: Path, archive: Path, room: int, first: bool) -> None:
    with tarfile.open(archive, "w:gz") as tar:
        for name, content in findings(work, first):
            size = len(gzip.compress(content)) + 200
            if size <= room:
                room -= size
                entry = tarfile.TarInfo(name)
                entry.size = len(content)
                tar.addfile(entry, io.BytesIO(content))


def main() -> int:
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    p.add_argument("--names", required=True, help="of all the hosts, with commas between")
    p.add_argument("--index", type=int, required=True, help="this host's place among those, from 0")
    p.add_argument("--pods", type=int, required=True, help="how many hosts play phones")
    p.add_argument("--large", type=int, default=0, help="how many could (default: --pods)")
    p.add_argument("--least", type=int, required=True, help="how many hosts the scenario needs")
    p.add_argument("--work", required=True, help="the lab's directory, which is removed afterwards")
    p.add_argument("--results", type=Path, required=True, help="where the logs and an archive of the findings go")
    p.add_argument("--keep-kb", type=int, default=100_000, help="the most that the archive may take")
    p.add_argument("--limit", type=int, default=540, help="seconds for both attempts together")
    p.add_argument("--headway", type=int, default=180, help="seconds for which the first host may print nothing")
    p.add_argument("--trial", default="20s")
    p.add_argument("--bin", default="bin/baton")
    a, flags = p.parse_known_args()
    names, roofline = a.names.split(","), Path(a.bin).with_name("roofline")
    if not roofline.exists():
        p.error(f"{roofline} is missing: go build -o bin/ ./cmd/baton ./cmd/roofline")
    a.own, deadline = names[a.index], time.monotonic() + a.limit
    a.results.mkdir(parents=True, exist_ok=True)

    for attempt in (1, 2):
        log = a.results / f"lab-{attempt}.log"
        status, first = play(a, flags, names, attempt, deadline, log), a.own == names[0]
        said = log.read_text()
        regrouped = regroup(a, names, said)
        if a.own not in regrouped:
            break
        names = regrouped

    work = Path(a.work)
    if first:
        digest = f"{said[-5000:]}attempt {attempt} ended with status {status}, among {len(names)} hosts\n"
        for needs, command in (("report.json", [sys.executable, Path(__file__).with_name("digest.py"), "--read"]), ("history/timesheets", [roofline, "-where"])):
            if (work / needs).exists():
                digest += subprocess.run([*command, work], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout
        (a.results / "digest.txt").write_text(digest)
        print(digest, end="")
    keep(work, a.results / "run.tar.gz", 1000 * a.keep_kb, first)
    shutil.rmtree(work, ignore_errors=True)
    return status


if __name__ == "__main__":
    sys.exit(main())
