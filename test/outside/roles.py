"""What each kind of subscriber does. A role is a generator, which yields how long to wait. It is given the play, its UE's number and its dice."""

import subprocess

from network import DEPLOY, PCSCF, now

ALLOWANCE, SLOW_BITS, LOW_BALANCE = 700_000, 64_000, 300_000
IMS_K, IMS_OP, IMS_OPC = "465b5ce8b199b49faa5f0a2ee238a6bc", "cdc202d5123e20f62b6d676ac72cb318", "cd63cb71954a9f4e48a5994e37a02baf"
APPLICATION = "7000"
CAST = dict(call=12, pair=8, ims=8, download=2, web=6, roamer=4, texter=16, churn=10, bar=9, prepaid=14, bundled=14, monthly=14, slowed=14, racer=8, sos=8, probe=3, dialler=16, last_dialler=1)
PLANS = {
    "visitors": {"rate_bits_per_s": 2_000_000},
    "server": {"unanswered_bytes": 10**9},  # or a stranger's first 4 kB would come to be free, and the rest be dropped
    "prepaid": {"notify_below_bytes": LOW_BALANCE},
    "bundled": {"allowance_bytes": ALLOWANCE, "notify_at_percent": [50, 100], "notify_below_bytes": LOW_BALANCE},
    "monthly": {"allowance_bytes": ALLOWANCE, "notify_at_percent": [50, 100], "slowed_bits_per_s": SLOW_BITS},
    "slowed": {"slowed_bits_per_s": SLOW_BITS, "slow_prepaid": True},
}


def terms_of(role, u):
    """What a subscriber is created with."""
    if role == "sos":
        return ({}, {"barred": True}, {"balance_bytes": 0}, {})[u % 4]  # the last has no SIM
    return {"web": {"plan": "server"}, "prepaid": {"plan": "prepaid", "balance_bytes": 400_000}, "bundled": {"plan": "bundled", "balance_bytes": 100_000}, "monthly": {"plan": "monthly"},
            "slowed": {"plan": "slowed", "balance_bytes": 300_000}, "racer": {"plan": "prepaid", "balance_bytes": 400_000}}.get(role, {})


def call(play, u, x):
    while True:
        flows = play.talk(u)
        yield x.uniform(20, 60)
        play.stop(*flows)
        yield x.uniform(1, 3)
        if x.random() < 0.5:
            play.act("idle", u)
            yield x.uniform(0.5, 3)


def pair(play, u, x):
    play.flow(u, "up", "call", peer=play.partner_of(u), voice=True, size=72, ms=20)
    yield 0


def download(play, u, x):
    play.flow(u, "up", "data", ms=100, size=60)
    play.flow(u, "down", "data", ms=10, size=1000)
    yield 0


def web(play, u, x):
    play.flow(u, "up", "data", ms=500, size=60)
    play.flow(u, "down", "data", ms=250, size=300)
    yield 0


roamer = web


def churn(play, u, x):
    yield from web(play, u, x)
    while True:
        yield x.uniform(4, 15)
        play.act(x.choice(("off", "off", "dies")), u)
        yield x.uniform(0.3, 4)
        play.act("dies", u)
        play.act("on", u)
        yield from play.wait(lambda: play.state(u)["address"], 90)


def bar(play, u, x):
    if u % 3 == 2:  # to another phone, where no anchor need stop it
        play.flow(u, "up", "data", peer=play.roles.index("web"), ms=50, size=100)
    else:
        for way in "up", "down":
            play.flow(u, way, "data", voice=u % 3 == 1, ms=50, size=100)
    while True:
        yield x.uniform(3, 10)
        yield from play.change("bar", u, "POST", "/bar")
        yield x.choice((0.2, 1, 7, 7, 8))
        yield from play.change("unbar", u, "POST", "/unbar")
        yield from switch_on_again(play, u)


def switch_on_again(play, u):
    for _ in range(30):
        yield 2
        state = play.state(u)
        if state["address"]:
            return
        if not state["registered"] and state["mm"] in (7, 12):
            play.act("on", u)


def sell(play, u, x, role):
    if role != "monthly" and x.random() < (1 if role == "prepaid" else 0.3):
        yield from play.change("top-up", u, "POST", "/top-ups", {"bytes": x.randrange(100_000, 500_000), "key": play.key()}, twice=x.random() < 0.3)
    else:
        body = {"bytes": x.randrange(100_000, 500_000), "key": play.key(), "expires": play.stamp(int(now() + x.uniform(8, 70)))}
        yield from play.change("bundle", u, "POST", "/bundles", body, twice=x.random() < 0.3)


def rounds(play, u, x):
    """Perhaps buys, uses some data, falls silent until the home must have the bill, and reads its account. A racer buys as it sends."""
    role = play.roles[u]
    yield x.uniform(0, 15)
    while True:
        buys, seconds, began = x.random() < 0.55, x.uniform(3, 9), now()
        if buys and role != "racer":
            yield from sell(play, u, x, role)
            yield 1.5
        flows = play.flow(u, "up", "round", ms=125, size=400), play.flow(u, "down", "round", ms=30, size=1200)
        if buys and role == "racer":
            yield x.uniform(0, 3)
            yield from sell(play, u, x, role)
        yield seconds
        play.stop(*flows)
        quiet = now()
        yield from play.wait(lambda: now() > max(quiet, play.last_outage(began, quiet + 14)) + 15, 120)
        yield from play.read_account(u)


prepaid = bundled = monthly = slowed = racer = rounds


def body_of(play, sender, x):
    return f"{sender} {play.key()} " + x.choices(("hello", "Grüße, 世界", "long " * 60), (8, 1, 1))[0].strip()


def texter(play, u, x):
    while True:
        for _ in range(x.randint(1, 3) * (play.state(u)["unsent"] < 4)):
            to = x.choices((play.number(x.choice(play.all("texter", "churn"))), APPLICATION, "447700999999"), (7, 2, 1))[0]
            play.act("text", u, to=to, text=body_of(play, u, x), report=x.random() < 0.7)
        yield x.uniform(2, 8)
        if x.random() < 0.3:
            play.act("idle", u)
            yield x.uniform(0, 4)


def application(play, x):
    while True:
        texts = [{"to": play.number(x.choice(play.all("texter", "churn", "probe"))), "text": body_of(play, "app", x), "report": True} for _ in range(x.randint(1, 3))]
        for text in texts:
            if x.random() < 0.2:
                text["validity_seconds"] = x.randint(2, 20)
        yield from play.background(play.post_texts, texts, x.random() < 0.2)
        yield x.uniform(0.2, 0.8)


def sos(play, u, x):
    """By its number it is an ordinary subscriber that may be barred in mid-call, a barred one, one with no credit, or has no SIM."""
    yield x.uniform(0, 15)
    while True:
        play.act("dial-emergency", u)
        yield from play.wait(lambda: play.state(u)["serving"], 40)
        flows = [*play.talk(u, "emergency", centre=True), play.flow(u, "up", "forbidden", ms=500, size=60)]
        barred = u % 4 == 0 and x.random() < 0.5
        yield 3
        if barred:
            yield from play.change("bar", u, "POST", "/bar")
        yield x.uniform(7, 12)
        play.stop(*flows)
        if barred:
            yield from play.change("unbar", u, "POST", "/unbar")
        yield 1
        play.act("end-emergency", u)
        yield 1
        if u % 2:
            play.act("off", u)
            yield 1
            play.act("dies", u)
            if not play.imsi(u):  # with no SIM it keeps no 5G-GUTI
                play.unbox(u, play.state(u)["gnb"])
        yield x.uniform(8, 20)


def dialler(play, u, x):
    """More of these call than their plane has room for."""
    yield 0.7 * play.all("dialler").index(u)
    while True:
        flows = play.talk(u, "contended")
        yield x.uniform(10, 20)
        play.stop(*flows)
        yield 1
        play.act("off", u)  # or its next call would only end a pause, which is always admitted
        yield x.uniform(2, 6)
        play.act("dies", u)
        play.act("on", u)
        yield from play.wait(lambda: play.state(u)["serving"], 40)


def last_dialler(play, u, x):
    yield 15
    while True:
        play.act("dial-emergency", u)
        yield from play.wait(lambda: play.state(u)["serving"], 40)
        flows = play.talk(u, "emergency", centre=True)
        yield 6
        play.stop(*flows)
        yield 1
        play.act("end-emergency", u)
        yield x.uniform(10, 20)


def ims(play, u, x):
    """The even UE of two calls the odd one by its number, through Kamailio."""
    if u % 2:
        return
    callee, registered = u + 1, {}

    def sipp(v, *args):
        return play.net.spawn(f"sipp-{v}", "nsenter", "--net=/run/netns/" + play.net.ns("odd" if v % 2 else "even"), str(DEPLOY / "sipp/phone"), PCSCF,
                              play.state(v)["ims"], play.imsi(v), *args, stdout=subprocess.DEVNULL)

    def finish(process, limit):
        yield from play.wait(lambda: process.poll() is not None, limit)
        process.kill()
        return process.wait()

    while True:
        for v in u, callee:
            while registered.get(v) != (address := play.state(v)["ims"]):
                if address:
                    play.net.ip("odd" if v % 2 else "even", f"addr replace {address}/32 dev ims")
                    play.net.air("bind-dialler", v)
                    began = now()
                    status = yield from finish(sipp(v, "register", IMS_K, IMS_OP), 12)
                    play.note("ims-register", ue=v, t0=began, status=status, address=address)
                    registered[v] = address if status == 0 else None
                yield 0.5
        answering = None
        while not answering or answering.poll() is not None:  # a message of the last call ends it
            answering = sipp(callee, "answer")
            yield 1
        began, seconds = now(), x.randint(8, 20)
        play.note("ims-dial", ue=u, seconds=seconds)
        status = yield from finish(sipp(u, "dial", play.number(callee), str(seconds)), seconds + 15)
        play.note("ims-call", ue=u, t0=began, seconds=seconds, status=status, addresses=[registered[u], registered[callee]])
        yield from finish(answering, 1)
        if status:
            registered = {}
            yield 30  # for Kamailio to give that call up
        yield x.uniform(3, 6)


def probe(play, u, x):
    """It is off, but for when a core is cut off."""
    yield 0
