// A line graph of a range result.
import { code, compact, el, moment, tight, whole } from "./dom.js";

/** @typedef {{name: string, points: [seconds: number, value: number][]}} Line */

const height = 230, left = 64, right = 8, top = 8, bottom = 34, shownOnHover = 8;
const colours = ["#0f9d8a", "#e08a1e", "#4c7fe0", "#d6455d", "#8b6be0", "#6aa32a", "#c95fb4", "#2fa6c9"];

/**
 * @template {keyof SVGElementTagNameMap} K
 * @param {K} tag @param {Record<string, string | number>} attributes @param {...(Node | string)} children
 */
function svg(tag, attributes, ...children) {
  const e = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) e.setAttribute(name, String(value));
  e.append(...children);
  return e;
}

/** Round values that enclose all finite ones, and zero. @param {Line[]} lines */
function ticks(lines) {
  let low = 0, high = 0;
  for (const [, v] of lines.flatMap((l) => l.points)) {
    if (Number.isFinite(v)) [low, high] = [Math.min(low, v), Math.max(high, v)];
  }
  const rough = high / 4 - low / 4 || 0.25, power = 10 ** Math.floor(Math.log10(rough));
  const gap = power * ([1, 2, 5].find((m) => m * power >= rough) ?? 10), first = Math.floor(low / gap);
  return Array.from({ length: Math.max(2, Math.ceil(high / gap) - first + 1) }, (_, i) => (first + i) * gap);
}

/** @param {number} i the line's index */
function swatch(i) {
  const e = el("span", "swatch");
  e.style.color = colours[i % colours.length];
  return e;
}

/** The values at one time that are nearest to a level, the nearest first. @param {Line[]} lines @param {number} time @param {number} level */
function valuesAt(lines, time, level) {
  const distance = (/** @type {number} */ v) => (Number.isFinite(v) ? Math.abs(v - level) : Number.MAX_VALUE);
  return lines.flatMap(({ name, points }, i) => points.filter(([t]) => t === time).map(([, value]) => ({ name, value, i })))
    .sort((a, b) => distance(a.value) - distance(b.value));
}

/** @param {Line[]} lines @param {{start: number, end: number, step: number}} range in seconds @param {number} width */
export function graph(lines, { start, end, step }, width) {
  const levels = ticks(lines), low = levels[0], high = levels[levels.length - 1];
  const x = (/** @type {number} */ t) => left + ((t - start) / (end - start)) * (width - left - right);
  const y = (/** @type {number} */ v) => top + (1 - (v - low) / (high - low)) * (height - top - bottom);
  const picture = svg("svg", { class: "graph", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Graph of the result" });
  for (const v of levels) {
    picture.append(svg("line", { x1: left, x2: width - right, y1: y(v), y2: y(v) }),
      svg("text", { x: left - 8, y: y(v) + 4, "text-anchor": "end" }, compact(v)));
  }
  const marks = width < 600 ? 2 : 4;
  for (let i = 0; i <= marks; i++) {
    const t = start + ((end - start) * i) / marks, anchor = i === 0 ? "start" : i === marks ? "end" : "middle";
    const [date, time] = moment(t * 1000).split(" ");
    picture.append(svg("text", { x: x(t), y: height - 17, "text-anchor": anchor }, time), svg("text", { x: x(t), y: height - 3, "text-anchor": anchor }, date));
  }
  lines.forEach(({ points }, i) => {
    const finite = points.filter(([, v]) => Number.isFinite(v));
    // A gap lifts the pen, and "h0" makes a lone point a dot.
    const d = finite.map(([t, v], j) => (j > 0 && t - finite[j - 1][0] < 1.5 * step ? `L${x(t)},${y(v)}` : `M${x(t)},${y(v)}h0`));
    picture.append(svg("path", { d: d.join(""), stroke: colours[i % colours.length] }));
  });

  const cursor = svg("g", { class: "cursor" }), tip = el("div", "tip");
  const point = (/** @type {PointerEvent} */ event) => {
    const box = picture.getBoundingClientRect(), px = event.clientX - box.left, py = event.clientY - box.top;
    const share = Math.min(1, Math.max(0, (px - left) / (width - left - right))), time = start + Math.round((share * (end - start)) / step) * step;
    const found = valuesAt(lines, time, high - ((py - top) / (height - top - bottom)) * (high - low)), shown = found.slice(0, shownOnHover);
    cursor.replaceChildren(svg("line", { x1: x(time), x2: x(time), y1: top, y2: height - bottom }), ...shown.filter((p) => Number.isFinite(p.value))
      .map((p, rank) => svg("circle", { cx: x(time), cy: y(p.value), r: rank === 0 ? 5 : 2.5, fill: colours[p.i % colours.length] })));
    tip.replaceChildren(el("b", "", moment(time * 1000)),
      ...shown.map((p) => el("div", "", tight(swatch(p.i), el("b", "", whole(p.value))), " ", code(p.name))),
      el("small", "", found.length === 0 ? " No values here." : found.length > shown.length ? `and ${found.length - shown.length} further from the pointer` : ""));
    tip.className = `tip ${px > width / 2 ? "west" : "east"}`;
  };
  picture.addEventListener("pointermove", point);
  picture.addEventListener("pointerdown", point);
  picture.addEventListener("pointerleave", (event) => {
    if (event.pointerType !== "touch") [cursor, tip].forEach((e) => e.replaceChildren()); // A finger leaves as soon as it lifts.
  });
  picture.append(cursor);
  const named = lines.slice(0, colours.length), more = lines.length - named.length;
  const undrawn = lines.flatMap((l) => l.points).filter(([, v]) => !Number.isFinite(v)).length;
  const gaps = undrawn > 0 ? [el("p", "faint", `${undrawn} of the values are not finite numbers, and are not drawn. Point at the graph to read them.`)] : [];
  return el("div", "plot", picture, tip, ...gaps, el("div", "legend", ...named.map(({ name }, i) => el("code", "", swatch(i), name)),
    el("span", "faint", more > 0 ? `and ${more} more; point at a line for its name` : "")));
}
