// Building blocks of every view. Strings become text nodes, never markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.filter((child) => child !== null));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const label = (x, y, kind, text) => svg("text", { x, y, class: kind }, text);

// draw replaces a picture. One unit is one pixel, so that text keeps its size.
export function draw(picture, height, shapes) {
  picture.setAttribute("viewBox", `0 0 ${picture.clientWidth} ${height}`);
  picture.replaceChildren(...shapes);
}

export const count = (n) => Math.round(n).toLocaleString("en-US");

// brief takes four characters at most, such as 2.5K.
export const brief = (n) => n.toLocaleString("en-US", { notation: "compact" });

export const percent = (share) => share.toLocaleString("en-US", { style: "percent", maximumSignificantDigits: 2 });

export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export const sum = (items, value = (item) => item) => items.reduce((total, item) => total + value(item), 0);
