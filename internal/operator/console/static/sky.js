// The part of the map that comes from the orbit model: land, cells, stations, footprints and coming moves.

import { html, plural, svg } from "./dom.js";

const mostHeight = 440;
const mostComing = 4; // beside those that have begun
const radians = Math.PI / 180;

// projection is equirectangular, and shows the part of the world that has cells.
export function projection(sky, width) {
  const east = (deg, from) => (((deg - from) % 360) + 360) % 360;
  const longitudes = sky.cells.map((cell) => cell.lon_deg).sort((a, b) => a - b);
  const latitudes = sky.cells.map((cell) => cell.lat_deg).sort((a, b) => a - b);
  const gaps = longitudes.map((deg, i) => deg - longitudes.at(i - 1) + (i === 0 ? 360 : 0));
  const widest = gaps.reduce((a, b) => Math.max(a, b));
  const margin = sky.satellites.reduce((most, satellite) => Math.max(most, satellite.footprint_deg), 5);
  const centre = widest < 2 * margin ? 0 : longitudes[gaps.indexOf(widest)] + (360 - widest) / 2;
  const [south, north] = [latitudes[0] - margin, Math.min(latitudes.at(-1) + margin, 90)];
  const scale = Math.min(width / Math.min(360 - widest + 4 * margin, 360), (mostHeight - 60) / (north - south));
  const height = Math.max((north - south) * scale + 60, 220);
  const place = ({ lat_deg, lon_deg }) => ({
    x: width / 2 + (east(lon_deg, centre - 180) - 180) * scale,
    y: height / 2 - 10 - (lat_deg - (north + south) / 2) * scale,
  });
  // beside returns where a position is, going the short way round from a point of the picture.
  const beside = (from, position) => {
    const { x, y } = place(position);
    return { x: x - 360 * scale * Math.round((x - from.x) / (360 * scale)), y };
  };
  return { scale, height, place, beside };
}

const line = (a, b, kind) => svg("path", { class: `link ${kind}`, d: `M${a.x} ${a.y}L${b.x} ${b.y}` });

const begun = (handing) => handing.opens_in_ns <= 0;

export const setting = (satellite) => (satellite.handing ?? []).some(begun);

// arrow stops short of both satellites, and bows so that those in one row can be told apart.
function arrow(a, b) {
  const length = Math.max(Math.hypot(b.x - a.x, b.y - a.y), 1);
  const [dx, dy] = [(b.x - a.x) / length, (b.y - a.y) / length];
  const [gap, bow] = [Math.min(12, length / 4), Math.min(length / 6, 18)];
  const d = `M${a.x + gap * dx} ${a.y + gap * dy}Q${(a.x + b.x) / 2 - bow * dy} ${(a.y + b.y) / 2 + bow * dx} ${b.x - gap * dx} ${b.y - gap * dy}`;
  return svg("path", { class: "handing", d, "marker-end": "url(#head)" });
}

export function skyShapes(sky, { scale, place, beside }, width, grounds, places) {
  const world = 360 * scale;
  const corner = place({ lat_deg: 60, lon_deg: -180 });
  const land = [corner.x - world, corner.x].map((x) => svg("image", { href: "land.svg", x, y: corner.y, width: world, height: 120 * scale }));
  const footprints = sky.satellites.map((satellite) => {
    const { x, y } = place(satellite);
    const ry = satellite.footprint_deg * scale;
    return svg("ellipse", { class: `footprint ${setting(satellite) ? "storm" : ""}`, cx: x, cy: y, rx: ry / Math.max(Math.cos(satellite.lat_deg * radians), 0.2), ry });
  });
  const cells = sky.cells.map((cell) => {
    const { x, y } = place(cell);
    const kind = cell.served ? (cell.moving ? "storm" : "") : "bad";
    return svg("circle", { class: `cell ${kind}`, cx: x, cy: y, r: Math.max(scale / 3, 1) }, svg("title", {}, cell.served ? cell.name : `${cell.name}: no satellite serves it`));
  });
  const feeders = (sky.feeders ?? []).map(([from, to]) => line(place(from), beside(place(from), to), ""));
  const stations = sky.stations.flatMap((station) => {
    const at = place(station);
    const core = grounds[station.ground];
    if (at.x < 0 || at.x > width) return [];
    return [
      line(at, places.get(core.id), "wire"),
      svg("path", { class: "station", d: `M${at.x} ${at.y - 6}l6 10h-12z` }, svg("title", {}, `${station.name}, wired to ${core.name}`)),
    ];
  });
  const arrows = sky.satellites.flatMap((from) => (from.handing ?? []).filter(begun).map(({ to }) =>
    arrow(place(from), beside(place(from), sky.satellites.find(({ plane, slot }) => plane === to.plane && slot === to.slot)))));
  const head = svg("marker", { id: "head", viewBox: "0 0 8 8", refX: 6, refY: 4, markerWidth: 5, markerHeight: 5, orient: "auto" }, svg("path", { d: "M0 0L8 4L0 8z" }));
  return [head, ...land, ...footprints, ...cells, ...feeders, ...stations, ...arrows];
}

// comingMoves lists which planes are giving cells up, or soon will, and to which.
export function comingMoves(sky, planes) {
  const all = sky.satellites.flatMap((from) => (from.handing ?? []).map((handing) => ({ from, ...handing })));
  const pairs = [...Map.groupBy(all.toSorted((a, b) => a.opens_in_ns - b.opens_in_ns), (handing) => `${handing.from.plane} ${handing.to.plane} ${begun(handing)}`).values()];
  return pairs.slice(0, pairs.filter(([first]) => begun(first)).length + mostComing).map(([first, ...rest]) => {
    const cells = plural(rest.reduce((n, handing) => n + handing.cells, first.cells), "cell");
    const when = begun(first) ? "now" : `in ${Math.ceil(first.opens_in_ns / 1e9)} s`;
    return html("li", { class: begun(first) ? "storm" : "" }, `${planes[first.from.plane].name} → ${planes[first.to.plane].name} `, html("small", {}, `${cells}, ${when}`));
  });
}
