// Turns the shards' statuses into one view of each core, and of the calls. It touches no page.

import { count, percent, plural, sum } from "./dom.js";

export const historySeconds = 120;
const staleSeconds = 10;
const minuteNs = 60e9;

// Shares of frames lost, and of calls silent, that count as trouble. A call that is hung up is silent for a moment.
const lossLevels = [["bad", 0.05], ["warn", 0.01]];
const silentLevels = [["bad", 0.2], ["warn", 0.02]];

const levelOf = (share, levels) => levels.find(([, least]) => share >= least)?.[0] ?? "";

export class Fleet {
  cores = [];
  sites = [];
  gateways = [];
  edges = [];
  silentShards = []; // by name
  calls;
  troubles = [];
  history = []; // of {at, seconds, rate, dropped}: handovers per second in the seconds before at, and those that dropped a call
  #last = new Map(); // shard name → its leader's last status, and when it came
  #lastAt = null;

  update(overview, status, at) {
    // What has grown while the page was out of sight or out of touch did not happen just now.
    for (const [name, last] of this.#last) if (at - last.at > staleSeconds) this.#last.delete(name);
    if (at - this.#lastAt > staleSeconds) this.#lastAt = null;
    const byCore = Map.groupBy(status.shards, (shard) => shard.core);
    const led = status.shards.filter((shard) => shard.leader);
    this.silentShards = status.shards.filter((shard) => !shard.leader).map((shard) => shard.name);
    this.cores = overview.cores.filter((core) => core.kind !== "gateway").map((core) => this.#view(core, byCore.get(core.name) ?? [], at));
    const names = new Map(overview.cores.map((core) => [core.id, core.name]));
    const gone = new Set(this.cores.filter((core) => core.gone).map((core) => core.id));
    for (const core of this.cores) {
      // That a core which answers nobody cannot be reached is its own trouble, not its neighbours'.
      core.troubles.push(...linkTroubles(core.name, core.links.filter((link) => !gone.has(link.core)), names));
      core.level = worstLevel(core.troubles);
    }
    if (this.#lastAt !== null) {
      const dropped = sum(led, (shard) => this.#growth(shard, (leader) => leader.gap_buckets?.[overview.gap_bounds_ns.length]));
      this.history.push({ at, seconds: at - this.#lastAt, rate: sum(this.cores, (core) => core.arriving), dropped });
    }
    for (const { name, leader } of led) this.#last.set(name, { leader, at });
    this.history = this.history.filter((sample) => sample.at > at - historySeconds);
    this.#lastAt = at;
    this.calls = callsOf(status.shards, overview, sum(this.history.filter((sample) => sample.at > at - 60), (sample) => sample.dropped));
    this.sites = status.sites;
    this.gateways = status.gateways ?? [];
    this.edges = (status.edges ?? []).map((edge) => ({ ...edge, state: edgeState(edge, byCore.get(edge.core) ?? []) }));
    for (const edge of this.edges) edge.troubles = edgeTroubles(edge);
    const sites = [
      ...status.sites.filter((site) => site.lost).map((site) => ({ level: "bad", text: `${site.name} is lost` })),
      ...(status.risks ?? []).map((risk) => ({ level: "warn", text: risk.text })),
    ];
    this.troubles = [...callTroubles(this.calls), ...sites, ...this.edges.flatMap((edge) => edge.troubles), ...worstFirst(this.cores).flatMap((core) => core.troubles)];
  }

  #view(core, shards, at) {
    const led = shards.filter((shard) => shard.leader);
    const leaders = led.map((shard) => shard.leader);
    const total = (field) => sum(leaders, (leader) => leader[field]);
    const leases = leaders.flatMap((leader) => leader.leases ?? []);
    const heard = leaders.flatMap((leader) => leader.replicas_up ?? []);
    const rate = (counter) => sum(led, (shard) => this.#growth(shard, (leader) => leader.counters?.[counter]) / (at - (this.#last.get(shard.name)?.at ?? -1)));
    return {
      ...core,
      silent: led.length < core.replicas.length,
      gone: led.length === 0,
      nodes: sum(core.replicas),
      nodesUp: heard.filter(Boolean).length,
      nodesUnknown: sum(core.replicas) - heard.length, // only a leader says which nodes are up
      serving: total("serving"),
      staged: total("staged"),
      subscribers: total("subscribers"),
      outbox: total("outbox_records"),
      ledger: total("ledger_records"),
      leaseNs: Math.min(...leases.map((lease) => lease.left_ns)),
      gaps: leaders.map((leader) => leader.gap_buckets ?? []),
      links: led.flatMap((shard) => this.#links(shard)),
      arriving: rate("activations"),
      leaving: rate("releases"),
      troubles: shards.flatMap(shardTroubles),
    };
  }

  // A link is also down while it is being set up, so it counts as cut only once it has been seen down twice.
  #links({ name, leader }) {
    const wasDown = new Set((this.#last.get(name)?.leader.links ?? []).filter((link) => !link.up).map((link) => link.core));
    return (leader.links ?? [])
      .filter((link) => link.up || wasDown.has(link.core))
      .map((link) => ({ ...link, detoured: link.up && link.via > 0 && !link.foreseen }));
  }

  // Counters belong to a process, so there is no growth across a change of leader.
  #growth({ name, leader }, counter) {
    const last = this.#last.get(name)?.leader;
    return last?.node === leader.node ? Math.max((counter(leader) ?? 0) - (counter(last) ?? 0), 0) : 0;
  }
}

// callsOf adds up the gateways' latest reports, of which each ground core has a copy.
function callsOf(shards, overview, droppedInHandovers) {
  const led = shards.filter((shard) => shard.leader);
  const reports = led.flatMap((shard) => shard.leader.calls ?? []).toSorted((a, b) => b.age_ns - a.age_ns);
  const latest = [...new Map(reports.map((report) => [report.gateway, report])).values()];
  const fresh = latest.filter((report) => report.age_ns < overview.calls_fresh_ns);
  // The calls of a node that is down or retired are counted by the one that has taken them over, if its route has another.
  const nodes = led.flatMap((shard) => shard.leader.gateways ?? []);
  const gone = (report) => nodes.length > 0 && !nodes.some((node) => node.gateway === report.gateway && node.up);
  const stranded = led.some((shard) => shard.leader.warnings?.some(({ code }) => code === "no_gateway"));
  const current = fresh.filter((report) => !gone(report));
  const unheard = latest.filter((report) => !current.includes(report) && (stranded || !gone(report)));
  const [talking, silent] = [sum(current, (r) => r.talking), sum(current, (r) => r.silent)];
  const sent = sum(fresh, (r) => r.lately.sent);
  const lost = Math.max(sent - sum(fresh, (r) => r.lately.heard), 0);
  return {
    talking, silent, sent, lost,
    unheard: sum(unheard, (r) => r.talking + r.silent), // calls of gateways that have stopped reporting
    // A gateway cannot tell calls that have lost their anchor from calls that have ended.
    silentAnchors: shards.filter((shard) => shard.kind === "ground" && !shard.leader).map((shard) => shard.name),
    // Gateways hear nothing of calls between phones. Handovers that drop those are counted by the cores.
    drops: Math.max(sum(latest, (r) => (r.age_ns < minuteNs ? r.lately.drops : 0)), droppedInHandovers),
    lossLevel: levelOf(lost / sent, lossLevels),
    silentLevel: levelOf(silent / Math.max(talking, silent), silentLevels),
  };
}

const callTroubles = ({ unheard, silent, silentLevel, drops, lost, sent, lossLevel }) => [
  silentLevel && { level: silentLevel, text: `${plural(silent, "call")} silent now` },
  unheard > 0 && { level: "warn", text: `no word of ${plural(unheard, "call")}, whose gateway has stopped reporting` },
  drops > 0 && { level: "bad", text: `${plural(drops, "drop")} of a call in the last minute` },
  lossLevel && { level: lossLevel, text: `${percent(lost / sent)} of voice frames lost in the last 10 s` },
].filter(Boolean);

// known shows a total of a core, unless a silent shard leaves it in doubt.
export const known = (core, field, figure = count) => (core.silent ? "?" : figure(core[field]));

export const worstLevel = (troubles) => ["bad", "warn"].find((level) => troubles.some((t) => t.level === level)) ?? "good";

// Of the cores that are well, idle planes come last: in a real sky they are the most.
const rank = (core) => (core.silent ? -1 : ["bad", "warn", "good"].indexOf(core.level) + (core.kind === "plane" && core.serving === 0 ? 0.5 : 0));

export const worstFirst = (cores) => cores.toSorted((a, b) => rank(a) - rank(b));

function shardTroubles({ name, leader }) {
  if (!leader) return [{ level: "bad", text: `${name} does not answer: most of its nodes are down, or it is cut off` }];
  const troubles = (leader.warnings ?? []).map((warning) => ({ level: "warn", text: `${name}: ${warning.text}` }));
  troubles.push(...(leader.follower_warnings ?? []).map(({ replica, text }) => ({ level: "warn", text: `${name}.${replica}: ${text}` })));
  (leader.replicas_up ?? []).forEach((up, replica) => {
    if (!up) troubles.push({ level: "warn", text: `${name}.${replica} is down` });
    else if (leader.disks_stuck?.includes(replica)) troubles.push({ level: "warn", text: `${name}.${replica} has a disk that finishes no write` });
    else if ([leader.behind, leader.voted_out].some((some) => some?.includes(replica))) troubles.push({ level: "warn", text: `${name}.${replica} is catching up` });
  });
  if (leader.draining) troubles.push({ level: "warn", text: `${name} is draining, with ${plural(leader.serving, "session")} left` });
  return troubles;
}

// An edge reports to its core's first shard. While that has no leader, nothing is known of the edge.
const edgeState = ({ report }, [first]) => (report ? "up" : first?.leader ? "down" : "unknown");

const edgeTroubles = ({ troubles }) => (troubles ?? []).map(({ text, risk }) => ({ level: risk ? "warn" : "bad", text }));

function linkTroubles(name, links, names) {
  const peers = (wanted) => [...new Set(links.filter(wanted).map((link) => names.get(link.core)))].join(", ");
  const cut = peers((link) => !link.up);
  const detoured = peers((link) => link.detoured);
  return [
    cut && { level: "bad", text: `${name} has no path to ${cut}` },
    detoured && { level: "warn", text: `${name} reaches ${detoured} by a detour` },
  ].filter(Boolean);
}
