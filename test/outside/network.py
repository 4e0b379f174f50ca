"""A federation of real processes in network namespaces of its own, with an IMS, a roaming partner, and the gNBs and UEs of air/.

Two ground cores and four planes have three nodes each. Plane N has edge N, whose gNBs are N1 and N2. Edges 1 to 3 are pairs, with a
machine (a namespace) for each member. Edge 4 has no mirror, and its plane has a budget of calls. There are two gateway nodes.
One way, a feeder takes 25 ms, a crosslink 15 and a core's own links 2.
"""

import contextlib, ctypes, fcntl, http.client, json, mmap, os, re, shutil, signal, socket, struct, subprocess, threading, time
from pathlib import Path

now, sleep = time.time, time.sleep
DEPLOY = Path(__file__).resolve().parents[2] / "deploy/kamailio"
PCSCF, FAR, CENTRE, REALM = "192.0.2.1", "192.0.2.9", "192.0.2.112", "ims.mnc001.mcc001.3gppnetwork.org"
PAIRS, SMALL, BUDGET, LEASE = (1, 2, 3), 4, 9, 60
PARTNER_PORT, HOOK_PORT, DIAMETER = 27000, 27950, ("10.90.0.1:3868", "10.90.0.2:3868")
LIBC = ctypes.CDLL(None)


def sh(*args, **options) -> str:
    done = subprocess.run(args, capture_output=True, text=True, **options)
    assert done.returncode == 0, (args, done.stdout, done.stderr)
    return done.stdout


def until(holds, limit=15.0, step=0.05) -> bool:
    end = now() + limit
    while not holds():
        if now() > end:
            return False
        sleep(step)
    return True


def together(jobs):
    threads = [threading.Thread(target=job, daemon=True) for job in jobs]
    for t in threads:
        t.start()
    for t in threads:
        t.join()


def request(port, token, method, path, body=None, timeout=8.0, headers=None):
    """Returns the status, or 0 for no answer, and the body."""
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        c.request(method, path, body and json.dumps(body), {"Authorization": "Bearer " + token, "Content-Type": "application/json", **(headers or {})})
        answer = c.getresponse()
        data = answer.read()
        return answer.status, json.loads(data) if data[:1] == b"{" else data.decode()
    except (OSError, http.client.HTTPException):
        return 0, None
    finally:
        c.close()


def open_tun(name: str, flags=0) -> int:
    fd = os.open("/dev/net/tun", os.O_RDWR | flags)
    fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
    return fd


class Network:
    def __init__(self, programs: str, folder: str, pool: int):
        self.programs, self.dir, self.pool = os.path.abspath(programs), os.path.abspath(folder), pool
        self.fed, self.partner = self.dir + "/fed", self.dir + "/acme"
        self.namespaces, self.started, self.process, self.shared_memory, self.spoiled = [], [], {}, set(), {}
        self.air_lock, self.line_lock = threading.Lock(), threading.Lock()
        self.host = {f"ground-{g}.0.{k}": 3 * g - 2 + k for g in (1, 2) for k in range(3)}  # the last byte of each address
        self.host |= {f"plane-{p}.0.{k}": 10 * p + 1 + k for p in (*PAIRS, SMALL) for k in range(3)}
        self.nodes = list(self.host)
        self.host |= {f"edge-{p}.0.{k}": 10 * p + 4 + k for p in (*PAIRS, SMALL) for k in range(1 + (p != SMALL))}
        self.host |= {"gateway.0.0": 100, "gateway.0.1": 101}
        self.gnbs = [10 * p + k for p in (*PAIRS, SMALL) for k in (1, 2)]

    def of(self, *cores):
        """The processes of some cores, or of all of a kind."""
        return [n for n in self.host if n.split(".")[0] in cores or re.split("[-.]", n)[0] in cores]

    # Namespaces and links

    def ns(self, name):
        return f"outside-{os.getpid()}-{name}"

    def enter(self, name):
        with open("/run/netns/" + self.ns(name)) as f:
            assert LIBC.setns(f.fileno(), 0x40000000) == 0

    @contextlib.contextmanager
    def inside(self, name):
        self.enter(name)
        try:
            yield
        finally:
            self.enter("core")

    def ip(self, name, *lines):
        sh("ip", "-n", self.ns(name), "-b", "-", input="\n".join(lines) + "\n")

    def wire(self):
        for name in ("core", "net", "even", "odd", *self.of("edge", "gateway")):
            sh("ip", "netns", "add", self.ns(name))
            self.namespaces.append(self.ns(name))
            self.ip(name, "link set lo up")
            with self.inside(name):
                for key, value in {"all/rp_filter": 0, "default/rp_filter": 0, "all/accept_local": 1, "all/send_redirects": 0, "default/send_redirects": 0}.items():
                    Path("/proc/sys/net/ipv4/conf", key).write_text(str(value))
                Path("/proc/sys/net/ipv4/ip_forward").write_text(str(int(name == "core" or name.startswith("gateway"))))
        tun, rules = open_tun("line", os.O_NONBLOCK), os.memfd_create("rules")
        self.ip("core", *(f"addr add 10.88.0.{self.host[n]}/32 dev lo" for n in self.nodes + self.of("gateway")), "addr add 10.88.0.200/32 dev lo",
                "link set line up txqueuelen 20000", "route add default dev line src 10.88.0.200 table 7", "rule add pref 10 lookup local", "rule del pref 0",
                "rule add pref 5 iif lo to 10.88.0.0/24 lookup 7", "rule add pref 5 iif lo from 10.88.0.0/24 to 10.89.0.0/16 lookup 7",
                f"link add diameter up type veth peer name diameter netns {self.ns('net')}", "addr add 10.90.0.1/24 dev diameter", "addr add 10.90.0.2/24 dev diameter")
        self.ip("net", "link set diameter up", "addr add 10.90.0.9/24 dev diameter", *(f"addr add {a}/32 dev lo" for a in (PCSCF, FAR, CENTRE)))
        for p in (*PAIRS, SMALL):
            self.ip("core", f"link add br{p} address 02:00:00:00:00:0{p} up type bridge", *(f"addr add 10.89.{p}.{last}/24 dev br{p}" for last in (254, 201, 202)),
                    f"rule add pref 3 iif br{p} to 10.89.{p}.0/24 lookup local", f"rule add pref 5 iif br{p} to 10.88.0.0/15 lookup 7")
            for member in self.of(f"edge-{p}"):
                h = self.host[member]
                self.ip("core", f"link add port{h} up master br{p} type veth peer name eth0 netns {self.ns(member)}")
                self.ip(member, f"addr add 10.89.{p}.{h}/24 dev eth0", "link set eth0 up", f"route add default via 10.89.{p}.254")
        for k, node in enumerate(self.of("gateway")):
            self.ip("net", f"link add gw{k} up type veth peer name eth0 netns {self.ns(node)}", f"addr add 198.51.{k}.1/24 dev gw{k}")
            self.ip(node, f"addr add 198.51.{k}.2/24 dev eth0", "link set eth0 up", f"route add default via 198.51.{k}.1")
        self.route_by(0)
        os.ftruncate(rules, 1 << 19)
        self.rules = memoryview(mmap.mmap(rules, 1 << 19)).cast("f")
        self.spoil(None)
        self.spawn("line", "nice", "-n-15", self.programs + "/line", str(tun), str(rules), pass_fds=(tun, rules))

    def route_by(self, gateway: int):
        """Does the work of the data network's routing daemon."""
        self.ip("net", *(f"route replace {prefix} via 198.51.{gateway}.2" for prefix in ("100.64.0.0/10", "10.64.0.0/10", "10.128.0.0/10")))

    def addresses(self, name):
        h = self.host[name]
        return [h, h // 10 * 10 + 8] if name.startswith("edge") else [h]  # a pair has an address of its own

    def spoil(self, fault, a=(), b=(), loss=1.0, both=True):
        """Loses packets between two lists of processes. With none, it ends the fault of that name."""
        with self.line_lock:
            pairs = [(x, y) for m in a for n in b for x in self.addresses(m) for y in self.addresses(n)]
            self.spoiled[fault] = dict.fromkeys(pairs + [(y, x) for x, y in pairs if both], loss)
            everywhere = {h for n in self.host for h in self.addresses(n)}
            for x in everywhere:
                for y in everywhere:
                    px, py, i = x % 100 // 10, y % 100 // 10, (x * 256 + y) * 2
                    self.rules[i] = 0.002 if px == py else 0.015 if px and py else 0.025
                    self.rules[i + 1] = max(f.get((x, y), 0) for f in self.spoiled.values())

    def plug(self, member, on: bool):
        h = self.host[member]
        self.ip("core", f"link set port{h} " + (f"master br{h // 10}" if on else "nomaster"))

    # Processes

    def env(self, **more):
        return {**{k: v for k, v in os.environ.items() if "proxy" not in k.lower()}, "BATON_DIR": self.fed, "ZONEINFO": self.dir + "/zones", "GOMAXPROCS": "2", **more}

    def spawn(self, name, *args, env=None, **options):
        with open(f"{self.dir}/logs/{name}.log", "a") as log:
            self.process[name] = subprocess.Popen(args, env=env or self.env(), **{"stdout": log, "stderr": log, "stdin": subprocess.DEVNULL, **options})
        self.started = [p for p in self.started if p.poll() is None] + [self.process[name]]
        return self.process[name]

    def baton(self, *args, **env):
        return sh(self.programs + "/baton", *args, env=self.env(**env))

    def disk(self, name):
        return f"{self.fed}/{'cache' if name.startswith('edge') else 'data'}/{name}"

    def start(self, name, *more):
        baton = self.programs + "/baton"
        if name.startswith("edge"):  # the two members differ in their processors
            self.spawn(name, "nsenter", "--net=/run/netns/" + self.ns(name), baton, "edge", name, env=self.env(GOMAXPROCS="3" if name == "edge-2.0.1" else "5"))
        elif name.startswith("gateway"):
            self.spawn(name, baton, "gateway", name, "--netns", self.ns(name))
        elif name == "notify":
            self.spawn(name, baton, "billing", "notify", f"http://127.0.0.1:{HOOK_PORT}/", "--secret-file", self.dir + "/webhook.secret", "--every", "2s")
        elif name == "acme":
            self.spawn(name, baton, "node", "--name", "ground-1.0.0", *more, env=self.env(BATON_DIR=self.partner))
        elif name == "kamailio":
            self.spawn(name, "nsenter", "--net=/run/netns/" + self.ns("net"), str(DEPLOY / "run"), PCSCF, *DIAMETER, env=self.env(TMPDIR=self.dir))
        else:
            self.spawn(name, baton, "node", "--name", name, *more)

    def memory_of(self, process):
        try:
            files = set(re.findall(r"/dev/shm/\S+", Path(f"/proc/{process.pid}/maps").read_text())) if process.poll() is None else set()
        except OSError:
            files = set()
        self.shared_memory |= files
        return files

    def kill(self, name, sig=signal.SIGKILL, reboot=False):
        """A reboot also takes the process's shared memory, and the keeper of an edge's sockets."""
        process = self.process[name]
        files = self.memory_of(process)
        process.send_signal(sig)
        process.wait()
        if reboot:
            if name.startswith("edge"):
                self.end_all_in(self.ns(name))
            for f in files:
                Path(f).unlink(missing_ok=True)

    @staticmethod
    def end_all_in(namespace):
        for pid in sh("ip", "netns", "pids", namespace).split():
            if int(pid) != os.getpid():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)

    def pause(self, name, seconds):
        self.process[name].send_signal(signal.SIGSTOP)
        sleep(seconds)
        self.process[name].send_signal(signal.SIGCONT)

    def close(self):
        for process in self.started:
            self.memory_of(process)
        for namespace in self.namespaces:
            self.end_all_in(namespace)
            sh("ip", "netns", "del", namespace)
        for f in self.shared_memory:
            Path(f).unlink(missing_ok=True)
        for folder in ("fed/data", "old/data", "acme/data", "copies"):
            shutil.rmtree(f"{self.dir}/{folder}", ignore_errors=True)

    # The federation

    def file(self):
        def nodes(core, prefix="10.88.0", api=True):
            return [{"nodes": [{"address": f"{prefix}.{h}:{23000 + h}"} | ({"api": f"127.0.0.1:{23000 + h}"} if api else {}) for h in map(self.host.get, self.of(core))]}]

        cores = [{"name": f"ground-{g}", "kind": "ground", "weight": 1, "pool": {"first": f"100.{63 + g}.0.1", "size": self.pool}, "shards": nodes(f"ground-{g}")} for g in (1, 2)]
        cores += [{"name": f"plane-{p}", "kind": "plane", "shards": nodes(f"plane-{p}")} | ({"capacity": {"calls": BUDGET}} if p == SMALL else {}) for p in (*PAIRS, SMALL)]
        cores += [{"name": "gateway", "kind": "gateway", "routes": ["0.0.0.0/0"], "shards": nodes("gateway", api=False)}]
        for node in cores[-1]["shards"][0]["nodes"]:
            node["site"] = "teleport"
        for p in (*PAIRS, SMALL):
            at = lambda last: f"10.89.{p}.{10 * p + last}"
            edge = {"core": f"plane-{p}", "gnbs": [{"id": 10 * p + k, "address": f"10.89.{p}.20{k}", "retains": True} for k in (1, 2)]}
            edge |= {"n2": at(4) + ":38412", "n3": at(4) + ":2152"} if p == SMALL else {"n2": at(6) + ":38412", "n3": at(7) + ":2152", "address": at(8) + ":25000"}
            cores.append({"name": f"edge-{p}", "kind": "edge", "edge": edge | ({"sctp_over_udp": 9899} if p > 2 else {}), "shards": nodes(f"edge-{p}", f"10.89.{p}", api=False)})
        peers = [{"role": role, "host": f"{role}.{REALM}", "address": "10.90.0.9", "trusted_link": True} for role in ("pcscf", "icscf", "scscf")]
        peers[2]["uri"] = f"sip:{PCSCF}:6060"
        diameter = {"listen": [{"node": node, "at": at} for node, at in zip(("ground-1.0.0", "ground-2.0.1"), DIAMETER)], "peers": peers}
        return {"mcc": "001", "mnc": "01", "lease": f"{LEASE}s", "destinations": {"emergency": [CENTRE + "/32"]},
                "access": {"unauthenticated_imsis": "0010199999999", "ims": {"pcscf": [PCSCF], "diameter": diameter}},
                "partners": [{"name": "acme", "mcc": "999", "mnc": "70", "ausf": f"http://127.0.0.1:{PARTNER_PORT}", "plan": "visitors"}],
                "cores": [{"id": i + 1, **core} for i, core in enumerate(cores)]}

    def found(self):
        os.makedirs(self.dir + "/logs")
        self.wire()
        home = {"id": 1, "name": "ground-1", "kind": "ground", "weight": 1, "pool": {"first": "100.70.0.1", "size": 4000},
                "shards": [{"nodes": [{"address": "127.0.0.1:27090", "api": f"127.0.0.1:{PARTNER_PORT}"}]}]}
        for folder, file in (self.fed, self.file()), (self.partner, {"mcc": "999", "mnc": "70", "lease": "60s", "cores": [home]}):
            Path(folder + ".yaml").write_text(json.dumps(file))
            self.baton("init", "--from", folder + ".yaml", BATON_DIR=folder)
        self.start("acme", "--first-start")
        self.start_nodes()
        self.partner_token = self.baton("token", "create", "visited", "--role", "amf", "--network", "001-01", BATON_DIR=self.partner).split()[0]
        self.start_air()
        self.start_the_rest()

    def start_nodes(self):
        self.token = Path(self.fed, "secrets/admin.token").read_text().strip()
        for node in self.nodes:
            self.start(node, "--first-start")
        assert until(lambda: all(map(self.is_ready, self.nodes)), 40), "the nodes are not ready"

    def start_the_rest(self):
        os.makedirs(self.fed + "/partners", exist_ok=True)
        Path(self.fed, "partners/acme.token").write_text(self.partner_token)
        for name in (*self.of("gateway", "edge"), "kamailio", "notify"):
            self.start(name)
        assert until(lambda: all(self.air("ready", gnb=g) for g in self.gnbs), 40), "the gNBs are not set up"
        assert until(lambda: all(self.member(p, "mirror") for p in PAIRS), 20), "an edge has no mirror"

    def start_air(self):
        fds = []
        with self.inside("net"):
            for address in FAR, CENTRE:
                s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
                s.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
                s.bind((address, 23200))
                fds.append(s.detach())
        for name in "even", "odd":
            with self.inside(name):
                fds.append(open_tun("ims"))
            self.ip(name, "link set ims up mtu 1300", "route add default dev ims")
        fds = [fcntl.fcntl(fd, fcntl.F_DUPFD_CLOEXEC, 100) for fd in fds]
        moves = " ".join(f"{3 + i}<&{fd}" for i, fd in enumerate(fds))
        self.spawn("air", "bash", "-c", 'exec nice -n-10 "$@" ' + moves, "-", self.programs + "/air", self.fed + "/federation.yaml", self.partner + "/federation.yaml", self.dir,
                   pass_fds=fds, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def air(self, op, ue=0, **arguments):
        with self.air_lock:
            air = self.process["air"]
            air.stdin.write(json.dumps({"op": op, "ue": ue, **arguments}) + "\n")
            air.stdin.flush()
            return json.loads(air.stdout.readline())

    def api(self, node, method, path, body=None, token=None, **options):
        return request(23000 + self.host[node], token or self.token, method, path, body, **options)

    def is_ready(self, node):
        return self.api(node, "GET", "/readyz", timeout=1)[0] in (200, 204)

    # These two only aim faults.

    def member(self, p, *roles):
        for name in self.of(f"edge-{p}"):
            with self.inside(name):
                if (self.api(name, "GET", "/role", timeout=0.3)[1] or "").strip() in roles:
                    return name
        return None

    def leader(self, core):
        nodes = self.of(core)
        for node in nodes:
            code, status = self.api(node, "GET", "/v1/node?brief=true", timeout=0.5)
            if code == 200 and status.get("leader", -1) >= 0:
                return nodes[status["leader"]]
        return nodes[0]
