// A line graph of a range result.
import { clock, compact, el } from "./dom.js";

/** @typedef {{name: string, points: [seconds: number, value: number][]}} Line */

const height = 210, left = 56, right = 28, top = 8, bottom = 20;
const colours = ["#0f9d8a", "#e08a1e", "#4c7fe0", "#d6455d", "#8b6be0", "#6aa32a", "#c95fb4", "#2fa6c9"];

/** @param {string} tag @param {Record<string, string | number>} attributes @param {...(Node | string)} children */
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
  for (let i = 0; i <= 4; i++) {
    const t = start + ((end - start) * i) / 4;
    const label = end - start > 86400 ? new Date(t * 1000).toLocaleDateString() : clock(t * 1000);
    picture.append(svg("text", { x: x(t), y: height - 4, "text-anchor": "middle" }, label));
  }
  const legend = el("div", "legend");
  lines.forEach(({ name, points }, i) => {
    const colour = colours[i % colours.length], finite = points.filter(([, v]) => Number.isFinite(v));
    // A gap lifts the pen, and "h0" makes a lone point a dot.
    const d = finite.map(([t, v], j) => (j > 0 && t - finite[j - 1][0] < 1.5 * step ? `L${x(t)},${y(v)}` : `M${x(t)},${y(v)}h0`));
    picture.append(svg("path", { d: d.join(""), stroke: colour }, svg("title", {}, name)));
    if (i < colours.length) {
      const swatch = el("span", "swatch");
      swatch.style.color = colour;
      legend.append(el("code", "", swatch, name));
    }
  });
  return el("div", "", picture, legend);
}
