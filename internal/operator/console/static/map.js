// The map: planes above, ground cores in rows below, and the links between.
// With an orbit model the planes are where their satellites are; without, they stand in rows too.

import { brief, byId, count, draw, label, svg } from "./dom.js";
import { known } from "./fleet.js";
import { comingMoves, projection, setting, skyShapes } from "./sky.js";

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

  // A plane stands where its busiest satellite is. One that serves no cell is not drawn.
  for (const satellite of sky?.satellites.toReversed() ?? []) places.set(planes[satellite.plane].id, { ...view.place(satellite), satellite });
  const top = sky ? view.height : placeInRows(planes, width, 12, 70, places) + 80;
  const bottom = placeInRows(grounds, width, top - 12, 160, places);
  const drawn = planes.filter((core) => places.has(core.id));
  const others = sky?.satellites.filter((satellite) => places.get(planes[satellite.plane].id).satellite !== satellite) ?? [];

  const roomy = width / drawn.length > (sky ? 160 : 110);
  byId("map-card").classList.toggle("schematic", !sky);
  byId("coming").replaceChildren(...(sky ? comingMoves(sky, planes) : []));
  draw(picture, bottom - 6, [
    ...(sky ? skyShapes(sky, view, width, grounds, places) : []),
    ...links(fleet.cores.filter((core) => places.has(core.id)), places, !sky),
    ...others.map((satellite) => otherSatellite(planes[satellite.plane], view.place(satellite), satellite)),
    ...drawn.map((core) => plane(core, places.get(core.id), roomy)),
    ...grounds.map((core) => ground(core, places.get(core.id))),
  ]);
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

const storming = (core) => core.arriving + core.leaving > 0;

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

function flow(core, y, roomy) {
  const figure = roomy ? count : brief;
  const parts = [core.arriving > 0 && `+${figure(Math.ceil(core.arriving))}`, core.leaving > 0 && `−${figure(Math.ceil(core.leaving))}`].filter(Boolean);
  if (parts.length === 0) return [];
  return roomy ? [label(0, y, "storm", `${parts.join(" ")} /s`)] : parts.map((part, i) => label(0, y + 11 * i, "storm small", part));
}

const body = (scale, satellite) =>
  svg("path", { class: `body ${satellite && setting(satellite) ? "setting" : ""}`, transform: `scale(${scale})`, d: "M-3 -4h6v8h-6zM-11 -2.5h6.5v5h-6.5zM4.5 -2.5h6.5v5h-6.5z" });

const shortName = (core) => core.name.replace(/^plane-/, "");

function plane(core, at, roomy) {
  return marker(core, at,
    storming(core) ? svg("circle", { class: "halo", r: 13 }) : null,
    body(roomy ? 1.2 : 0.8, at.satellite),
    label(0, -17, core.level === "good" ? "" : core.level, roomy ? core.name : shortName(core)),
    label(0, roomy ? 28 : 24, roomy ? "figure muted" : "figure muted small", known(core, "serving", roomy ? count : brief)),
    ...flow(core, roomy ? 43 : 36, roomy));
}

const otherSatellite = (core, { x, y }, satellite) =>
  svg("g", { class: `other ${core.level}`, transform: `translate(${x} ${y})` }, svg("title", {}, `Another satellite of ${core.name}`), body(0.55, satellite), label(0, -6, "muted small", shortName(core)));

function ground(core, at) {
  return marker(core, at,
    svg("rect", { class: "box", x: -76, y: -20, width: 152, height: 40, rx: 6 }),
    label(0, -4, "", core.name),
    label(0, 12, "muted", `${known(core, "subscribers")} subscribers`),
    ...flow(core, -26, true));
}
