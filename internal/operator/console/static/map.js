// The map: planes above, ground cores in rows below, and the links between.
// With an orbit model the planes are where their satellites are; without, they stand in rows too.

import { byId, count, draw, label, svg } from "./dom.js";
import { known } from "./fleet.js";

const skyHeight = 290;
const rowHeight = 76;
const mostPlainLinks = 80; // past this, working links would hide the broken ones

export function drawMap(overview, fleet) {
  const picture = byId("map");
  const width = picture.clientWidth;
  const planes = fleet.cores.filter((core) => core.kind === "plane");
  const grounds = fleet.cores.filter((core) => core.kind === "ground");
  const sky = overview.sky;
  const view = sky && projection(sky, width);
  const places = new Map();

  let bottom = skyHeight;
  if (sky) planes.forEach((core, i) => places.set(core.id, view.place(sky.satellites[i])));
  else bottom = placeInRows(planes, width, 12, 70, places) + 80;
  bottom = placeInRows(grounds, width, bottom - 12, 160, places);

  const roomy = sky ? view.scale * Math.min(360 / planes.length, 18) > 100 : width / planes.length > 110;
  byId("map-card").classList.toggle("schematic", !sky);
  draw(picture, bottom - 6, [
    ...(sky ? skyShapes(sky, view, width, planes, grounds, places) : []),
    ...links(fleet.cores, places, !sky),
    ...planes.map((core) => plane(core, places.get(core.id), roomy)),
    ...grounds.map((core) => ground(core, places.get(core.id))),
  ]);
}

// projection is equirectangular, and shows the stretch of the world that has cells.
function projection(sky, width) {
  const east = (deg, from) => (((deg - from) % 360) + 360) % 360;
  const longitudes = sky.cells.map((cell) => cell.lon_deg).sort((a, b) => a - b);
  const gaps = longitudes.map((deg, i) => east(deg, longitudes.at(i - 1)));
  const widest = Math.max(...gaps);
  const centre = widest < 2 * sky.footprint_deg ? 0 : longitudes[gaps.indexOf(widest)] + (360 - widest) / 2;
  const across = Math.min(360 - widest + 4 * sky.footprint_deg, 360);
  const scale = Math.min(width / across, skyHeight / (2 * sky.footprint_deg + 12));
  const place = ({ lat_deg, lon_deg }) => ({
    x: width / 2 + (east(lon_deg, centre - 180) - 180) * scale,
    y: skyHeight / 2 - lat_deg * scale,
  });
  return { scale, place };
}

// placeInRows spreads cores evenly, at least room apart, and returns where the last row ends.
function placeInRows(cores, width, top, room, places) {
  const rows = Math.ceil(cores.length / Math.floor(width / room));
  const perRow = Math.ceil(cores.length / rows);
  cores.forEach((core, i) => {
    places.set(core.id, { x: (width * ((i % perRow) + 0.5)) / perRow, y: top + rowHeight * (Math.floor(i / perRow) + 0.5) });
  });
  return top + rowHeight * rows;
}

const line = (a, b, kind) => svg("path", { class: `link ${kind}`, d: `M${a.x} ${a.y}L${b.x} ${b.y}` });

const storming = (core) => core.arriving + core.leaving > 0;

function skyShapes(sky, { scale, place }, width, planes, grounds, places) {
  const world = 360 * scale;
  const corner = place({ lat_deg: 60, lon_deg: -180 });
  const land = [corner.x - world, corner.x].map((x) => svg("image", { href: "land.svg", x, y: corner.y, width: world, height: 120 * scale }));
  const footprints = planes.map((core) => {
    const { x, y } = places.get(core.id);
    return svg("circle", { class: `footprint ${storming(core) ? "storm" : ""}`, cx: x, cy: y, r: sky.footprint_deg * scale });
  });
  const cells = sky.cells.map((cell) => {
    const { x, y } = place(cell);
    return svg("circle", { class: `cell ${cell.moving ? "storm" : ""}`, cx: x, cy: y, r: Math.max(scale / 4, 1) });
  });
  const feeders = sky.satellites.flatMap((satellite) => {
    if (!satellite.feeder) return [];
    const [from, to] = [place(satellite), place(satellite.feeder)];
    to.x -= world * Math.round((to.x - from.x) / world); // the short way round
    // A plane of several satellites may reach its station through one that is not drawn.
    return Math.abs(to.x - from.x) < 3 * sky.footprint_deg * scale ? [line(from, to, "")] : [];
  });
  const stations = sky.stations.flatMap((station) => {
    const at = place(station);
    const core = grounds[station.ground];
    if (at.x < 0 || at.x > width) return [];
    return [
      line(at, places.get(core.id), "wire"),
      svg("path", { class: "station", d: `M${at.x} ${at.y - 6}l6 10h-12z` }, svg("title", {}, `${station.name}, wired to ${core.name}`)),
    ];
  });
  return [...land, ...footprints, ...cells, ...feeders, ...stations];
}

// links draws each pair of cores once, in the worst state that either end reports.
function links(cores, places, withPlain) {
  const kinds = ["", "detoured", "cut"];
  const pairs = new Map();
  for (const core of cores) {
    for (const link of core.links.filter((link) => places.has(link.core) && link.core !== core.id)) {
      const ends = [core.id, link.core].sort((a, b) => a - b);
      const state = link.up ? (link.detoured ? 1 : 0) : 2;
      pairs.set(String(ends), { ends, state: Math.max(state, pairs.get(String(ends))?.state ?? 0) });
    }
  }
  return [...pairs.values()]
    .filter(({ state }) => state > 0 || (withPlain && pairs.size <= mostPlainLinks))
    .map(({ ends, state }) => {
      const [a, b] = ends.map((id) => places.get(id));
      // A link along a row bows upwards, so as not to pass through the cores between.
      const bow = a.y === b.y ? Math.min(Math.abs(a.x - b.x) / 5, 80) : 0;
      return svg("path", { class: `link ${kinds[state]}`, d: `M${a.x} ${a.y}Q${(a.x + b.x) / 2} ${(a.y + b.y) / 2 - bow} ${b.x} ${b.y}` });
    });
}

function marker(core, { x, y }, ...shapes) {
  const tip = [`${core.name}: ${known(core, "serving")} served, ${known(core, "staged")} staged`, ...core.troubles.map((t) => t.text)];
  return svg("g", { class: `core ${core.level}`, transform: `translate(${x} ${y})` }, svg("title", {}, tip.join("\n")), ...shapes);
}

function flow(core, y) {
  const parts = [core.arriving > 0 && `+${count(Math.ceil(core.arriving))}`, core.leaving > 0 && `−${count(Math.ceil(core.leaving))}`];
  return storming(core) ? label(0, y, "storm", `${parts.filter(Boolean).join(" ")} /s`) : null;
}

function plane(core, at, roomy) {
  return marker(core, at,
    storming(core) ? svg("circle", { class: "halo", r: 13 }) : null,
    svg("path", { class: "body", transform: `scale(${roomy ? 1.2 : 0.8})`, d: "M-3 -4h6v8h-6zM-11 -2.5h6.5v5h-6.5zM4.5 -2.5h6.5v5h-6.5z" }),
    label(0, -17, core.level === "good" ? "" : core.level, roomy ? core.name : core.name.replace(/^plane-/, "")),
    roomy ? label(0, 28, "muted", known(core, "serving")) : null,
    roomy ? flow(core, 43) : null);
}

function ground(core, at) {
  return marker(core, at,
    svg("rect", { class: "box", x: -76, y: -20, width: 152, height: 40, rx: 6 }),
    label(0, -4, "", core.name),
    label(0, 12, "muted", `${known(core, "subscribers")} subscribers`),
    flow(core, -26));
}
