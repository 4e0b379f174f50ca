"""The rules for packets, calls, sessions and bars. Each function yields (rule, whether it held, the case). A rule in brackets only counts."""

import collections

from reading import FOREVER, SEVERING

DROP, RTP_BYTES = 0.3, 200


def silences(times, since, until, longer_than=DROP):
    """From the first packet on."""
    times = sorted(t for t in times if since <= t <= until)
    return [(a, b) for a, b in zip(times, times[1:] + [until]) if b - a > longer_than]


def ims_calls(r):
    """(note, sender, receiver, the RTP that was heard) for each way of each call."""
    for call in r.of["ims-call"]:
        for k in 0, 1:
            heard = [p for p in r.ims["u", call["addresses"][k], call["addresses"][1 - k]] if call["t0"] <= p[0] <= call["t"] and p[1] == RTP_BYTES]
            yield call, call["ue"] + k, call["ue"] + 1 - k, heard


def ways_of_calls(r):
    """(kind, the UEs, the times of its frames, its beginning, its end)"""
    for f in r.flows.values():
        if f.purpose in ("call", "emergency"):
            yield "an emergency call" if f.purpose == "emergency" else "a call", {f.ue, f.receiver} - {-1}, list(f.heard.values()), f.began, min(f.ended, r.act_end(f.began))
    for call, a, b, heard in ims_calls(r):
        if heard:  # until the caller's last frame
            last = max(t for t, size, _ in r.ims[("s", *call["addresses"])] if t <= call["t"] and size == RTP_BYTES)
            yield "an IMS call", {a, b}, [p[0] for p in heard], heard[0][0], last


def packets(r):
    for f in r.flows.values():
        yield "no packet of a flow arrives twice", not f.twice, f.twice and r.say(f.ue, f.twice[0], f.twice[-1]) + f" {f.way} x{len(f.twice)}"
        yield "each reaches whom it was for, whole and from its sender's address", not f.astray, f.astray and r.say(f.ue, f.astray[0])
    for call, a, _, heard in ims_calls(r):
        yield "no RTP frame arrives twice", len({p[2] for p in heard}) == len(heard), r.say(a, call["t0"], call["t"])


def calls(r):
    for kind, ues, times, began, ended in ways_of_calls(r):
        u, first = min(ues), min(times, default=ended)
        torn = lambda a, b: [e["t"] for v in ues for e in r.did(v, ["torn"], a, b)]
        if ended - began > 3 and not r.during(began - 3, began + 3, SEVERING) and not torn(began - 3, began + 3):
            yield "a call is heard within 3 s", first - r.stalled(began, first) < began + 3, r.say(u, began, first)
        gaps, dropped = silences(times, began, ended), []
        for a, b in gaps:
            case = f"{kind}, {b - a:.2f} s: " + r.say(u, a, b)
            if severing := r.severed(ues, a, a + 2 * DROP):
                yield "a severed call is back within 15 s of the fault's end", b < max(f["t"] for f in severing + r.severed(ues, a, b)) + 15, case
            elif lost := torn(a - 0.2, a + DROP):
                yield "a UE that lost its radio link is back within 15 s", b < max(lost + [f["t"] for f in r.severed(ues, a, b)]) + 15, case
            elif b - a - r.stalled(a, b) <= DROP:
                yield "(silences that a stall of the machine accounts for)", True, case
            else:
                dropped.append(case)
        yield f"{kind} is never silent for 300 ms", not dropped, " | ".join(dropped)
        for e in (e for v in ues for e in r.did(v, ["handed-over"], first, ended)):
            yield "(handovers within those calls, for each way)", True, ""
        for _ in r.during(first, ended):
            yield "(faults within those calls, for each way)", True, ""
    for e in r.of["torn"]:
        yield "(UEs that their window left behind)", True, ""
    for w in r.of["window"]:
        for u in (u for u in r.all("call", "pair", "ims", "web", "download", "roamer") if r.start["cells"][u] == w["cell"]):
            planes = {w["source"], w["target"]}
            if w["closes"] + 2 < r.act_end(w["t"]) and not [f for f in r.during(w["t"] - 15, w["closes"] + 1, SEVERING) if f["plane"] in planes]:
                yield "a handover comes about within its window", not r.did(u, ["torn"], w["t"], w["closes"] + 4.3), r.say(u, w["t"], w["closes"] + 1) + f" to {w['target']}"


def ims(r):
    for call, a, b, heard in ims_calls(r):
        since, case = call["t0"], r.say(a, call["t0"], call["t0"] + 5) + f" SIPp exits {call['status']}"
        if not r.severed((a, b), since - 3, since + 5) and not any(r.did(u, ["torn"], since - 3, since + 5) for u in (a, b)):
            yield "an IMS call by number is heard within 5 s, each way", bool(heard) and heard[0][0] < since + 5, case
        if heard and a < b and not r.during(heard[-1][0] - 1, heard[-1][0] + 1) and not r.severed((a, b), since - 3, call["t"]):  # SIPp does not repeat its answer to a BYE
            yield "with no fault it is ended by its BYE", call["status"] == 0, case
    for u in r.all("ims"):
        tries = r.did(u, ["ims-register"])
        for i, e in enumerate(tries):  # SIPp answers one challenge in 32 wrongly
            yield "an IMS registration takes at most four tries", any(t["status"] == 0 for t in tries[i : i + 4]) or len(tries) < i + 4, r.say(u, e["t0"], e["t"])


def sessions(r):
    holds, holder = {}, {}
    events = sorted((e for kind in ("session", "accepted", "handed-over", "rejected", "dismissed", "denied", "off", "dies", "end-emergency") for e in r.of[kind]), key=lambda e: e["t"])
    for e in events:
        u, t, address = e["ue"], e["t"], e.get("address")
        was, since = holds.get(u, (None, 0))
        steady = r.roles[u] not in ("churn", "bar", "sos", "probe", "dialler", "last_dialler") and not since < r.restore[1] < t
        if e["e"] in ("rejected", "dismissed") and steady:
            unrescued = r.severed([u], t - 10, t) and r.roles[u] != "sleeper" or r.roles[u] == "roamer" and r.did(u, ["camp"], t - 5, t)
            yield "(UEs that had to register afresh: by a dead edge, or as roamers)" if unrescued else "a UE keeps its session and address", bool(unrescued), r.say(u, t - 10, t) + f" {e['e']} #{e['mm']}"
        if not address:
            holds[u] = (None, since)
            continue
        if was and steady:
            yield "a UE keeps its session and address", address == was, r.say(u, t) + f" {was} became {address}"
        other = holder.get(address, u)
        if address != was:
            yield "no two UEs hold one address", other == u or holds[other][0] != address, r.say(u, t) + f" {address} is also {other}'s"
            if other != u:
                yield "(addresses that went to another UE)", True, ""
        holds[u], holder[address] = (address, t), u
    for e in r.of["page"]:
        u, clear = e["ue"], not r.during(e["t0"] - 1, e["t"]) and not r.did(e["ue"], ["idle", "camp"], e["t0"] - 0.5, e["t"])
        yield "with no fault, an idle UE is paged and gets its packet" if clear else "(pages beside a fault or a move)", e["heard"] or not clear, r.say(u, e["t0"], e["t"])
    for e in r.of["roll"]:
        for i in range(e["asked"]):
            yield "at the end a UE is reached, each way", i >= len(e["missing"]), i < len(e["missing"]) and f"{e['way']} {r.roles[e['missing'][i]['ue']]} {e['missing'][i]}"


def processes(r):
    for e in r.of["alive"]:
        yield "no process ends unasked", not e["dead"], e["dead"]
    lost = [e for e in r.of["association-lost"] if not r.restore[0] < e["t"] < r.restore[1] + 5]
    for f in r.faults:
        case = f"{f['kind']} of {f['who']} at {f['t0'] - r.start['t']:.1f}"
        yield "after a fault its nodes are ready, and its pair is whole, within 45 s", bool(f["whole"]), case
        yield "no fault ends a gNB's association", not [e for e in lost if f["t0"] < e["t"] < f["t"] + 12], case
    yield "gNBs and UEs find nothing against the standards", not r.of["nonstandard"], [(round(e["t"] - r.start["t"], 2), e["what"]) for e in r.of["nonstandard"][:6]]


def bars(r):
    for e in r.of["bar"]:
        u, t = e["ue"], e["t"]
        lifted = next((x["t0"] for x in r.did(u, ["unbar"], t)), FOREVER)
        if e["code"] // 100 == 2 and lifted > t + 5.5 and not r.severed([u], t, t + 5):
            last = max((x for f in r.flows_of[u] if f.purpose != "emergency" for x in f.heard.values() if t < x < lifted), default=t)
            yield "a bar stops all but emergency traffic within 5 s", last < t + 5, r.say(u, t, last)


def cut_offs(r):
    for cut in (f for f in r.faults if f["kind"] == "isolate"):
        p, since, until = cut["plane"], cut["t0"] + 1.7, cut["t1"] - 0.1
        for u in r.all("probe", "churn"):
            for on in (e for e in r.did(u, ["on"], since, until) if r.planes(u, e["t"], until) == {p}):
                yield "a cut-off core refuses attaches", not r.did(u, ["session"], on["t"], until), r.say(u, on["t"], until)
        for e in (e for e in r.of["n2"] if since < e["t"] < until - 0.5):
            u, ends = e["ue"], r.planes(e["ue"], e["t"], e["t"]) | {e["gnb"] // 10}
            if p in ends and len(ends) == 2:
                yield "a cut-off core refuses handovers", not [h for h in r.did(u, ["handed-over"], e["t"], until) if h["gnb"] == e["gnb"]], r.say(u, e["t"], until)
        for e in (e for e in r.of["text"] if since < e["t"] < until and r.planes(e["ue"], e["t"], until) == {p}):
            yield "a cut-off core acknowledges no text", not [s for s in r.did(e["ue"], ["sent"], e["t"], until) if s["text"] == e["text"] and not s["cause"]], r.say(e["ue"], e["t"])
        for f in (f for f in r.flows.values() if f.purpose == "call" and f.peer >= 0 and f.began < since < f.ended):
            left = min([until] + [t for u in (f.ue, f.peer) for t, q in r.places[u] if t > cut["t0"] and q != p]) - 0.1
            if left > since and r.planes(f.ue, cut["t0"] - 1, left) | r.planes(f.peer, cut["t0"] - 1, left) == {p} and not any(r.did(u, ["n2"], cut["t0"] - 2, cut["t0"] + 0.2) for u in (f.ue, f.peer)):
                yield "a cut-off core goes on with calls between its UEs", not silences([cut["t0"], *f.heard.values()], cut["t0"], left), r.say(f.ue, cut["t0"], left)


def emergencies(r):
    uses = [use for e in r.of["emergencies"] for use in e["uses"]]
    for dial in r.of["dial-emergency"]:
        u, t = dial["ue"], dial["t"]
        call = next((f for f in r.flows_of[u] if f.began >= t and f.purpose == "emergency" and f.way == "up"), None)
        if t + 10 > r.act_end(t):
            continue
        first = min(call.heard.values(), default=FOREVER) if call else FOREVER
        if not r.severed([u], t - 5, t + 8):
            yield "an emergency call reaches the centre within 8 s, whatever the bar, credit or SIM", first < t + 8, r.say(u, t, min(first, t + 40))
        if first < FOREVER:
            source = ".".join(str(call.sources[min(call.heard)] >> s & 255) for s in (24, 16, 8, 0))
            listed = [x for x in uses if x.get("sos_address") == source and x["imsi"].startswith(r.imsis[u] or "0010199999999")]
            yield "it is listed, with its caller and address", bool(listed), r.say(u, t) + source
    for f in r.flows.values():
        if f.purpose == "forbidden":
            yield "an emergency session reaches nothing else", not [n for n in f.heard if f.sources[n] >> 24 == 10], r.say(f.ue, f.began, f.ended)


def admission(r):
    budget, carried, offered = r.start["budget"], collections.Counter(), collections.Counter()
    contended = [f for f in r.flows.values() if f.purpose == "contended" and f.way == "up"]
    urgent = [f for u in r.all("last_dialler") for f in r.flows_of[u] if f.purpose == "emergency" and f.way == "up"]
    for f in contended + urgent:
        for table, times in (carried, f.heard), (offered, f.sent):
            table.update(second for second, frames in collections.Counter(map(int, times.values())).items() if frames > 40)
    for second in (s for s, calls in offered.items() if calls > budget):
        case = f"{carried[second]} of {offered[second]} at {second - r.start['t']:.0f}"
        yield "a shard carries its budget of calls, and at most one more for each replica", carried[second] <= budget + 3, case
        if second + 4 < r.act_end(second) and not r.starved(second - 4, second + 4):  # a refused call tries again in 3 s
            yield "it does not leave half of its budget unused for 4 s", max(carried[second + k] for k in range(4)) >= budget / 2, case
    for f in contended:
        times, ended = sorted(f.heard.values()), min(f.ended, r.act_end(f.began))
        settled = next((t for t, later in zip(times, times[75:]) if later - t < 1.6), None)
        if settled:
            cuts = [(a, b) for a, b in silences(times, settled, ended) if not any(-0.5 < a - e.began < 1 for e in urgent) and b - a - r.stalled(a, b) > DROP]
            yield "an admitted call gives way only to an emergency", not cuts, cuts and r.say(f.ue, *cuts[0])


CHECKS = packets, calls, ims, sessions, processes, bars, cut_offs, emergencies, admission
