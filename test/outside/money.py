"""The rules for bills, credit, slowing and webhooks, with a model of docs/reference/plans.md."""

import base64, collections, hmac, itertools, json

from calls import RTP_BYTES
from reading import FOREVER, when

PACKET, HEARS_WITHIN, BILL_TAKES, HOLD_LASTS = 1300, 1.3, 13, 600
PLANNED = ("member-stop", "member-restart")  # such a takeover leaves nothing unbilled
CREDITED = ("prepaid", "bundled", "monthly", "slowed", "racer")


def bills_by_ue(r):
    mine = collections.defaultdict(list)
    for b in r.bills:
        mine[r.ue_of.get(b["subscriberIdentifier"][5:], -1)].append(b)
    return mine


def carried(r, u):
    """(time, bytes, way) of each delivered packet for which a UE pays."""
    found = [(t, f.size, "Uplink" if f.ue == u and f.way == "up" else "Downlink") for f in r.flows_of[u] if f.purpose != "emergency" for t in f.delivered.values()]
    addresses = {e["address"] for e in r.did(u, ["ims-register"])} if r.roles[u] == "ims" else ()
    for (kind, source, destination), packets in list(r.ims.items()) if addresses else ():
        if kind == "n" and "192.0.2.1" not in (source, destination) and {source, destination} & addresses:  # signalling is free
            firsts = {}  # a forwarded packet reaches two gNBs
            for t, size, checksum in packets:
                if t - firsts.get(checksum, 0) > 5:
                    firsts[checksum] = t
                    found.append((t, size, "Uplink" if source in addresses else "Downlink"))
    return sorted(found)


def may_be_unbilled(r, u, packets):
    """What the limits excuse: the last moment of a gateway's machine, and of the active member of the edge that delivers a packet."""
    peers = {u ^ 1} if r.roles[u] == "ims" else {f.receiver for f in r.flows_of[u] if f.ue == u and f.way == "up" and f.receiver >= 0}
    spans = [(f["t0"] - 0.07, f["t0"] + 0.15, "Uplink") for f in r.faults if f["kind"] == "gateway-reboot"]
    for f in (f for f in r.faults if f["kind"].startswith(("member", "pair")) and f["kind"] not in PLANNED):
        for way, receivers in ("Downlink", {u}), ("Uplink", peers):
            if any(f["plane"] in r.planes(v, f["t0"] - 1, f["t0"] + 1) for v in receivers):
                spans += [(f["t0"] - 0.07, f["t0"] + 0.15, way)] + [(f["t1"] - 0.05, f["t1"] + 0.05, way)] * (f["kind"] == "member-pause")
    return [(t, size, way) for t, size, way in packets if any(a < t < b and way == excused for a, b, excused in spans)]


def bills(r):
    mine, owners, positions = bills_by_ue(r), {}, collections.defaultdict(list)
    for record, count in collections.Counter(b["recordId"] for b in r.bills).items():
        yield "a charging record comes once", count == 1, record
        positions[record.rsplit("_", 1)[0]].append(int(record.rsplit("_", 1)[1]))
    for ledger, taken in positions.items():
        yield "a ledger has no gap", set(taken) == set(range(max(taken) + 1)), ledger
    for b in (b for b in r.bills if b["epoch"]):
        key, owner = (b["chargingSessionIdentifier"], b["epoch"]), (b["networkFunctionName"], b["pDUIPv4Address"], b["subscriberIdentifier"])
        yield "an epoch has one owner, address and subscriber", owners.setdefault(key, owner) == owner, (key, owner, owners[key])
    yield "a caller with no SIM is billed nothing", not sum(b["dataTotalVolume"] for b in mine[-1]), mine[-1][:1]
    for u in (u for u, imsi in enumerate(r.imsis) if imsi and (r.flows_of[u] or mine[u])):
        packets = carried(r, u)
        for way in "Uplink", "Downlink":
            billed, delivered = sum(b["dataVolume" + way] for b in mine[u]), sum(p[1] for p in packets if p[2] == way)
            excused = sum(p[1] for p in may_be_unbilled(r, u, packets) if p[2] == way) if billed < delivered else 0
            case = f"UE {u} ({r.roles[u]}) {way}: {billed - delivered:+} of {delivered}, with {excused} excused"
            yield "nothing is billed that was not delivered, nor any emergency", billed <= delivered, case
            yield "all that was delivered is billed, but for the limits", billed >= delivered - excused, case
            if billed < delivered:
                yield "(bills that are short at all)", True, case
    for u in r.all("ims"):
        billed, spoken = sum(b["duration"] for b in mine[u] if b["ratingGroup"] == 2), len({int(p[0]) for p in carried(r, u) if p[1] == RTP_BYTES})
        takeovers = [f for f in r.faults if f["kind"].startswith(("member", "pair")) and f["plane"] in r.planes(u, f["t0"], f["t0"])]
        yield "an IMS call's seconds are billed, to one for each call and takeover", abs(billed - spoken) <= len(r.did(u & ~1, ["ims-dial"])) + len(takeovers), f"UE {u}: {billed} of {spoken}"
    theirs = sorted(b["recordId"] for b in r.bills if b["subscriberIdentifier"].startswith("imsi-99970"))
    yield "a partner gets just its roamers' records", bool(theirs) and theirs == sorted(b["recordId"] for b in r.partners_bills), (len(theirs), len(r.partners_bills))


def parts_of(account):
    """A subscriber's credit: the allowance, each bundle by its expiry, and the rest."""
    parts = collections.Counter({"allowance": account.get("allowance_bytes", 0)})
    for bundle in account.get("bundles", ()):
        parts[when(bundle["expires"])] += bundle["bytes"]
    parts["rest"] = account["balance_bytes"] - sum(parts.values()) if account["prepaid"] else 0
    return parts


def play_round(parts, changes, packets, plan, prepaid):
    """The model. Bytes use the allowance, then the bundle that expires first, and then the rest."""
    parts, unpaid = collections.Counter(parts), 0
    for _, what, part, size in sorted(changes + [(t, "use", None, size) for t, size, _ in packets], key=lambda step: step[0]):
        if what == "add":
            parts[part] += size
        elif what == "set":
            parts[part] = size
        else:
            for part in "allowance", *sorted(p for p in parts if not isinstance(p, str)), "rest":
                paid = min(size, max(parts[part], 0))
                parts[part], size = parts[part] - paid, size - paid
            unpaid += size
    if prepaid and not plan.get("slow_prepaid"):
        parts["rest"] -= unpaid
    return parts, unpaid


def rounds(r):
    """(UE, plan, one reading of its account, the next, the packets between them)"""
    for u in r.all(*CREDITED):
        readings, packets = r.did(u, ["account"]), carried(r, u)
        for a, b in zip(readings, readings[1:]):
            yield u, r.start["plans"][r.start["terms"][u]["plan"]], a, b, [p for p in packets if a["t"] < p[0] <= b["t"]]


def heard_by(r, u, t):
    """The latest at which a UE hears of a change: in about a second, or once a fault lets it."""
    late = t + HEARS_WITHIN
    while (later := max([late] + [f["t"] + 2 for f in r.touched(u, t, late)])) > late:
        late = later
    return late


def credit(r):
    midnight, mine = r.start["midnight"], bills_by_ue(r)
    everything = {u: carried(r, u) for u in r.all(*CREDITED)}
    unbilled = {u: sum(p[1] for p in packets) - sum(b["dataTotalVolume"] for b in mine[u]) for u, packets in everything.items()}
    for u in everything:
        first, terms = r.did(u, ["account"])[0], r.start["terms"][u]
        plan = r.start["plans"][terms["plan"]]
        yield "an account begins with its balance and its allowance", +parts_of(first["account"]) == +collections.Counter(allowance=plan.get("allowance_bytes", 0), rest=terms.get("balance_bytes", 0)), first
    for u, plan, a, b, packets in rounds(r):
        before, after, prepaid = parts_of(a["account"]), parts_of(b["account"]), a["account"]["prepaid"]
        sales = [(e["t0"], e["t"], "add", when(e["expires"]) if "expires" in e else "rest", e["bytes"]) for e in r.did(u, ["top-up", "bundle"], a["t"], b["t"]) if e["code"] // 100 == 2]
        expiries = [(p - 0.1, p, "set", p, 0) for p in {*before, *(s[3] for s in sales)} if not isinstance(p, str) and p < b["t"]]
        renewed = a["account"].get("month") != b["account"].get("month")
        renewals = [(midnight - 0.1, midnight, "set", "allowance", plan["allowance_bytes"])] if renewed else []
        if "allowance_bytes" in plan:
            due, early = a["t"] < midnight < b["t"] and heard_by(r, u, midnight) < b["t0"], b["t"] < midnight or heard_by(r, u, midnight) < a["t0"]
            yield "a month is renewed once, at its midnight", not (due and not renewed or early and renewed), r.say(u, a["t"], b["t"])
        outcomes = []
        for lates in itertools.product((0, 1), repeat=3):
            changes = [(heard_by(r, u, c[1]) if late else c[0], *c[2:]) for late, kind in zip(lates, (sales, expiries, renewals)) for c in kind]
            changes += [(FOREVER, "set", c[3], 0) for c in expiries]  # one may expire before it is heard of
            outcomes.append(play_round(before, changes, packets, plan, prepaid))
        settled = lambda e: r.restore[0] < e["t"] < r.restore[1]
        in_flight = sum(p[1] for p in everything[u] for e in (a, b) if e["t"] - BILL_TAKES < p[0] <= e["t"] and not settled(e))
        short = min(max(unbilled[u], 0), sum(p[1] for p in may_be_unbilled(r, u, packets)))
        lasting = [p for p in {*after, *outcomes[0][0]} if isinstance(p, str) or p > b["t"] or heard_by(r, u, p) < b["t0"]]
        bounds = {p: (min(o[p] for o, _ in outcomes) - in_flight, max(o[p] for o, _ in outcomes) + in_flight + short) for p in lasting}
        wrong = {p if isinstance(p, str) else round(p - r.start["t"]): (after[p], bound) for p, bound in bounds.items() if not bound[0] <= after[p] <= bound[1]}
        exact, case = all(low == high for low, high in bounds.values()), r.say(u, a["t"], b["t"])
        yield "each part of the credit is the model's, " + ("to the byte" if exact else "within its bounds where a change races"), not wrong, f"{wrong} {case}"
        if a["t"] < r.restore[1] < b["t"]:
            yield "(of those, across the restore)", True, ""
        if prepaid and not plan.get("slow_prepaid"):
            least = min(unpaid for _, unpaid in outcomes)
            yield "prepaid service stops at the credit, and leaves no debt", least <= short and after["rest"] >= 0, f"{least} over, rest {after['rest']}: {case}"
        if "slowed_bits_per_s" in plan and not in_flight and lasting == list({*after, *outcomes[0][0]}):
            yield "an account says `slowed` just when nothing is left", b["account"].get("slowed", False) == (sum(after.values()) <= 0) or 0 < sum(after.values()) < PACKET, f"{dict(after)} {case}"
        yield from speed(r, u, plan, a, b, before, sales, renewed)
    for u in everything:
        readings = r.did(u, ["account"])
        for e in readings:
            yield "credit is held only after a fault has severed its UE", not e["account"].get("held_bytes") or bool(r.severed([u], e["t"] - HOLD_LASTS, e["t"])), r.say(u, e["t"])
        for e in r.did(u, ["top-up", "bundle"]):
            yield "a sale is taken, unless it has expired", e["code"] // 100 == 2 or "expires" in e and when(e["expires"]) < e["t"], e
        if "month" in readings[0]["account"] and readings[0]["t"] < midnight and heard_by(r, u, midnight) < readings[-1]["t0"]:
            yield "by the end an account has had two months", len({e["account"]["month"] for e in readings}) == 2, f"UE {u}"


def speed(r, u, plan, a, b, before, sales, renewed):
    flows = [f for f in r.flows_of[u] if f.purpose == "round" and a["t"] < f.began < b["t"]]
    if not flows or renewed or any(s[1] > flows[0].began - HEARS_WITHIN for s in sales):
        return
    began, ended = flows[0].began, flows[0].ended
    if ended > r.act_end(began) or r.starved(began, ended) or r.severed([u], began - 15, ended) or r.did(u, ["torn"], began - 5, ended) or any(heard_by(r, u, s[1]) > began for s in sales):
        return
    parts = [(p, size) for p, size in before.items()] + [(s[3], s[4]) for s in sales]
    sure = sum(size for p, size in parts if isinstance(p, str) or p > ended) - a["account"].get("held_bytes", 0)
    offered, got = (sum(f.size * len(getattr(f, what)) for f in flows) for what in ("sent", "delivered"))
    case = f"{got} of {offered} with {sure}: " + r.say(u, began, ended)
    if sure > PACKET:
        lost = 0.8 if r.during(began - 1, ended) else 0.97
        yield "credit can be used at full speed" if lost > 0.9 else "most of it can beside a fault", got >= lost * min(offered, sure) - 2 * PACKET, case
    elif a["account"].get("slowed") and not sales:
        down, rate = flows[1].size * len(flows[1].delivered), plan["slowed_bits_per_s"] / 8
        yield "with nothing left a plan is slowed, and goes on", 0.4 * rate * (ended - began) < down < rate * (ended - began + 3), f"{down} down: {case}"


def webhooks(r):
    notices, taken, key, midnight = {}, set(), base64.b64decode(r.start["secret"]), r.start["midnight"]
    for e in r.of["webhook"]:
        h, notice = e["headers"], json.loads(e["body"])
        signature = base64.b64encode(hmac.digest(key, f"{h['webhook-id']}.{h['webhook-timestamp']}.{e['body']}".encode(), "sha256")).decode()
        yield "a webhook is signed, and a repeat is the same", "v1," + signature == h["webhook-signature"] and notices.setdefault(notice["id"], notice) == notice, notice
        if e["code"] // 100 == 2:
            taken.add(notice["id"])
    mine = collections.defaultdict(list)
    for name, notice in notices.items():
        mine[r.ue_of[notice["data"]["imsi"]]].append((when(notice["timestamp"]), notice["data"].get("percent"), notice["data"]["left_bytes"]))
        if when(notice["timestamp"]) < r.acts[-1][1]:
            yield "a notice is posted until it is taken", name in taken, notice
    for u in r.all("bundled", "monthly"):
        plan, packets = r.start["plans"][r.start["terms"][u]["plan"]], carried(r, u)
        readings = r.did(u, ["account"], 0, r.acts[-1][1])
        for percent, (month, since, until) in itertools.product(plan["notify_at_percent"], (("first", 0, midnight), ("second", midnight, FOREVER))):
            threshold, made = plan["allowance_bytes"] * percent // 100, [t for t, p, _ in mine[u] if p == percent and since <= t < until]
            crossed = any(plan["allowance_bytes"] - e["account"].get("allowance_bytes", 0) >= threshold for e in readings if (e["account"]["month"] == readings[0]["account"]["month"]) == (month == "first"))
            used = sum(size for t, size, _ in packets if since - 0.1 < t < min(made, default=0))
            yield "a share of an allowance makes one notice, once it is used", crossed <= len(made) <= (used + PACKET >= threshold), f"UE {u}, {percent}% of the {month} month: {len(made)} after {used}"
    for u, plan, a, b, _ in rounds(r):
        if (low := plan.get("notify_below_bytes")) and b["t"] < r.acts[-1][1]:
            made = [left for t, p, left in mine[u] if p is None and a["t0"] < t < b["t"]]
            rises = len(r.did(u, ["top-up", "bundle"], a["t"], b["t"])) + (a["account"].get("month") != b["account"].get("month"))
            was, now = a["account"]["balance_bytes"], b["account"]["balance_bytes"]
            yield "a balance that falls low makes one notice", (was >= low > now) <= len(made) <= (was >= low) + rises and all(left < low for left in made), f"{was} to {now}, {made}: " + r.say(u, a["t"], b["t"])


CHECKS = bills, credit, webhooks
