// The figures around the map: tiles, troubles, the two charts and the tables of cores and sites.

import { byId, count, draw, html, label, percent, plural, sum, svg } from "./dom.js";
import { historySeconds, known, worstFirst, worstLevel } from "./fleet.js";

const chartHeight = 130;
const baseline = chartHeight - 20;

export function drawPanels(overview, fleet) {
  const gaps = gapBuckets(overview, fleet.cores);
  drawTroubles(fleet.troubles);
  byId("whose-drops").hidden = !fleet.calls.drops;
  drawTiles(overview, fleet, gaps);
  drawStorms(fleet.history);
  drawGaps(gaps);
  drawCores(overview, fleet.cores);
  drawSites(fleet.sites);
  drawGateways(fleet.gateways);
  drawEdges(fleet.edges);
}

export function showHealth(level, text) {
  Object.assign(byId("health"), { hidden: false, className: `pill ${level}`, textContent: text });
}

function drawTroubles(troubles) {
  showHealth(worstLevel(troubles), troubles.length ? plural(troubles.length, "problem") : "All well");
  byId("attention").hidden = troubles.length === 0;
  const sorted = troubles.toSorted((a, b) => a.level.localeCompare(b.level));
  byId("troubles").replaceChildren(...sorted.map(({ level, text }) => html("li", { class: level }, text)));
}

function gapBuckets(overview, cores) {
  const boundsMs = overview.gap_bounds_ns.map((ns) => ns / 1e6);
  const shards = cores.flatMap((core) => core.gaps);
  return [...boundsMs, Infinity].map((ms, i) => ({
    name: ms === Infinity ? `> ${boundsMs.at(-1)} ms` : `≤ ${ms} ms`,
    level: ms === Infinity ? "bad" : ms > 50 ? "warn" : "good",
    count: sum(shards, (buckets) => buckets[i] ?? 0),
  }));
}

function quantile(buckets, share) {
  let left = share * sum(buckets, (bucket) => bucket.count);
  return buckets.find((bucket) => bucket.count > 0 && (left -= bucket.count) <= 0);
}

const leaseText = (ns) => (ns === Infinity ? "–" : ns === 0 ? "ended" : `${Math.round(ns / 1e9)} s`);

const leaseLevel = (ns, overview) => (ns === 0 ? "bad" : ns < overview.lease_ns / 2 ? "warn" : "");

function drawTiles(overview, { cores, calls, history, silentShards }, gaps) {
  const total = (field) => sum(cores, (core) => core[field]);
  const tile = (name, value, note, level = "", noteLevel = "") =>
    html("div", { class: "card" }, html("span", { class: "muted" }, name), html("strong", { class: level }, value), html("small", { class: noteLevel }, note));
  const quiet = (level) => (level === "good" ? "" : level);
  // A total over the shards says so when it lacks some.
  const named = (shards) => (shards.length === 1 ? shards[0] : plural(shards.length, "shard"));
  const missing = named(silentShards);
  const totalTile = (name, value, note, level) =>
    silentShards.length ? tile(name, `≥ ${value}`, `no word from ${missing}`, "warn") : tile(name, value, note, level);
  const rate = history.at(-1)?.rate ?? 0;
  const [median, tail] = [quantile(gaps, 0.5), quantile(gaps, 0.999)];
  const leaseNs = Math.min(...cores.map((core) => core.leaseNs));
  const callsKnown = cores.some((core) => core.kind === "ground" && !core.silent);
  const callTile = (name, ...rest) => (callsKnown ? tile(name, ...rest) : tile(name, "?", "no ground core answers", "warn"));
  const doubt = calls.silentAnchors.length ? `no word from ${named(calls.silentAnchors)}` : calls.unheard ? `no word of ${count(calls.unheard)} more` : "";
  const [up, unknown] = [total("nodesUp"), total("nodesUnknown")];
  byId("tiles").replaceChildren(
    totalTile("Sessions", count(total("serving")), `of ${plural(total("subscribers"), "subscriber")}`),
    doubt
      ? callTile("Calls", `≥ ${count(calls.talking)}`, doubt, "warn")
      : callTile("Calls", count(calls.talking), `${count(calls.silent)} silent now`, calls.silentLevel),
    callTile("Drops", `${doubt && "≥ "}${count(calls.drops)}`, "in the last minute", calls.drops ? "bad" : doubt && "warn"),
    callTile("Frames lost", calls.sent ? percent(calls.lost / calls.sent) : "–", "in the last 10 s", calls.lossLevel),
    totalTile("Handovers", `${count(Math.ceil(rate))} /s`, `${count(total("staged"))} staged ahead`, rate > 0 ? "storm" : ""),
    tile("Handover gap", median?.name ?? "–", silentShards.length ? `no word from ${missing}` : tail ? `p99.9 ${tail.name}` : "no call has moved", quiet(median?.level), quiet(tail?.level)),
    tile("Nodes up", `${unknown ? "≥ " : ""}${count(up)}`, `of ${count(total("nodes"))}${unknown ? `; ${count(unknown)} unknown` : ""}`, up < total("nodes") ? "warn" : ""),
    tile("Shortest lease", leaseText(leaseNs), silentShards.length ? `no word from ${missing}` : `of ${leaseText(overview.lease_ns)}`, leaseLevel(leaseNs, overview)),
    totalTile("Billing backlog", count(total("outbox") + total("ledger")), `${count(total("outbox"))} on their way home`),
  );
}

function bar(x, width, share, level, tip) {
  const height = Math.max(share * (baseline - 18), 2);
  return svg("rect", { class: `bar ${level}`, x, y: baseline - height, width, height, rx: 1 }, svg("title", {}, tip));
}

const rule = (y, width) => svg("path", { class: "rule", d: `M0 ${y}H${width}` });

function drawStorms(history) {
  const picture = byId("storms");
  const width = picture.clientWidth;
  const peak = Math.max(...history.map((sample) => sample.rate), 0);
  const x = (at) => width * (1 - (history.at(-1).at - at) / historySeconds);
  const bars = history.filter((sample) => sample.rate > 0).map(({ at, seconds, rate }) =>
    bar(x(at - seconds), Math.max(x(at) - x(at - seconds) - 1, 1), rate / peak, "storm", `${count(rate)} a second`));
  draw(picture, chartHeight, [
    rule(baseline, width),
    ...(peak > 0 ? [rule(18, width), label(0, 12, "muted start", `${count(Math.ceil(peak))} /s`)] : [label(width / 2, baseline / 2, "muted", "No handovers")]),
    label(0, chartHeight - 4, "muted start", "2 min ago"),
    label(width / 2, chartHeight - 4, "muted", "1 min ago"),
    label(width, chartHeight - 4, "muted end", "now"),
    ...bars,
  ]);
}

function drawGaps(buckets) {
  const picture = byId("gaps");
  const step = picture.clientWidth / buckets.length;
  const most = Math.max(...buckets.map((bucket) => bucket.count));
  const shapes = buckets.flatMap(({ name, level, count: n }, i) => {
    const middle = step * (i + 0.5);
    const caption = label(middle, chartHeight - 4, "muted", name.replace(/ |ms/g, ""));
    if (n === 0) return [caption];
    const shape = bar(middle - 0.38 * step, 0.76 * step, n / most, level, name);
    return [caption, shape, label(middle, shape.getAttribute("y") - 5, "", count(n))];
  });
  draw(picture, chartHeight, [rule(baseline, picture.clientWidth), ...shapes]);
}

const cell = (kind, ...content) => html("td", { class: kind }, ...content);

function drawSites(sites) {
  const level = (site) => (site.lost ? "bad" : site.nodes_up < site.nodes ? "warn" : "good");
  byId("sites").replaceChildren(...sites.map((site) => html("tr", {},
    cell("", html("span", { class: level(site) }, "● "), site.name),
    cell(site.nodes_up < site.nodes ? "warn" : "", `${site.nodes_unknown ? site.nodes_up ? `≥ ${site.nodes_up}` : "?" : site.nodes_up} of ${site.nodes}`),
    cell("", count(site.leaders)),
    cell("", site.cores.join(", ")),
    cell("", site.gateways?.join(", ") ?? "–"))));
}

function drawGateways(nodes) {
  const levels = { up: "good", "partly up": "warn", down: "bad", "not joined": "muted" };
  byId("gateways").replaceChildren(...nodes.map((node) => html("tr", {},
    cell("", html("span", { class: levels[node.state] }, "● "), node.name),
    cell("", node.state),
    cell("", node.site ?? "–"),
    cell("", count(node.talking)))));
}

function drawEdges(edges) {
  byId("edge-part").hidden = edges.length === 0;
  byId("edges").replaceChildren(...edges.map(({ name, core, report, state, members, troubles }) => {
    const gnbs = report?.gnbs ?? [];
    const up = gnbs.filter((gnb) => gnb.up).length;
    const level = state === "unknown" ? "muted" : worstLevel([...troubles, { level: up < gnbs.length ? "warn" : "good" }]);
    return html("tr", {},
      cell("", html("span", { class: level }, "● "), name),
      cell("", core),
      cell("", report ? `${up}/${gnbs.length}` : state === "down" ? "silent" : `no word from ${core}`),
      cell("", report ? count(report.registered) : "–"),
      cell("", report ? count(report.connected) : "–"),
      cell(report?.load.overloaded ? "bad" : "", report ? `${report.load.busy_percent}%` : "–"),
      cell("members", ...(members?.map((member) => drawMember(member, state)) ?? ["no mirror"])));
  }));
}

function drawMember({ name, role }, edgeState) {
  if (edgeState === "unknown") return html("div", { class: "muted" }, name);
  return html("div", { class: { active: "", mirror: "", silent: "bad" }[role] ?? "warn" }, `${name} ${role}`);
}

function drawCores(overview, cores) {
  const max = overview.lease_ns;
  byId("cores").replaceChildren(...worstFirst(cores).map((core) => html("tr", {},
    cell("", html("span", { class: core.level }, "● "), core.name),
    cell(core.nodesUp < core.nodes ? "warn" : "", core.silent ? `? of ${core.nodes}` : `${core.nodesUp} of ${core.nodes}`),
    cell("", known(core, "serving")),
    cell("", known(core, "staged")),
    cell(leaseLevel(core.leaseNs, overview),
      core.leaseNs === Infinity ? null : html("meter", { value: core.leaseNs, max, low: max / 4, high: max / 2, optimum: max }), core.gone ? "?" : leaseText(core.leaseNs)),
    cell("", known(core, "outbox")),
    cell("", core.kind === "ground" ? known(core, "ledger") : "–"))));
}
