// The values under the pointer. The nearest line is traced on a layer of its own, so that no other is drawn again.
import { code, el, whole } from "./dom.js";
import { swatch } from "./lines.js";
import { moment } from "./time.js";

/** @import {uPlot} from "./lib/uplot.js" */
/** @import {Line, Spike} from "./lines.js" */

const mostRows = 8, tipGap = 48;

/** @param {Spike | undefined} spike */
const spikeText = (spike) => (spike ? ` (${whole(spike.low)} to ${whole(spike.high)} since the step before)` : "");

/** @param {HTMLElement} tip @param {Line[]} lines @returns {uPlot.Plugin} */
export function readout(tip, lines) {
  const layer = el("canvas", "trace");

  /** @param {uPlot} plot @param {number} n the line @param {number} at the time's index */
  function trace(plot, n, at) {
    const pen = layer.getContext("2d"), heights = plot.data[n + 1];
    if (!pen || heights[at] === null) return;
    const x = (/** @type {number} */ i) => plot.valToPos(plot.data[0][i], "x", true);
    const y = (/** @type {number} */ i) => plot.valToPos(heights[i] ?? 0, "y", true);
    pen.strokeStyle = pen.fillStyle = lines[n].colour;
    pen.lineWidth = 2.5 * devicePixelRatio;
    pen.lineJoin = "round";
    for (let i = 0; i < heights.length; i++) {
      if (heights[i] === null) continue;
      if (heights[i - 1] === null) pen.moveTo(x(i), y(i));
      else pen.lineTo(x(i), y(i));
    }
    pen.stroke();
    pen.beginPath();
    pen.arc(x(at), y(at), 4.5 * devicePixelRatio, 0, 2 * Math.PI);
    pen.fill();
  }

  /** Fades the other lines. @param {uPlot} plot */
  function veil({ bbox }) {
    const pen = layer.getContext("2d");
    if (!pen) return;
    pen.fillStyle = getComputedStyle(layer).color;
    pen.globalAlpha = lines.length > mostRows ? 0.6 : 0.25;
    pen.fillRect(bbox.left, bbox.top, bbox.width, bbox.height);
    pen.globalAlpha = 1;
  }

  /** @param {uPlot} plot */
  function setCursor(plot) {
    layer.width = plot.ctx.canvas.width; // This clears it too.
    layer.height = plot.ctx.canvas.height;
    const { idx: at, left = -1, top = -1 } = plot.cursor;
    if (typeof at !== "number" || left < 0) return tip.replaceChildren();
    const pointer = plot.posToVal(top, "y");
    const found = lines.flatMap((line, n) => {
      const value = line.values[at];
      return value === null ? [] : [{ line, n, value, distance: Math.abs((plot.data[n + 1][at] ?? Number.MAX_VALUE) - pointer) }];
    });
    const nearest = found.sort((a, b) => a.distance - b.distance).slice(0, mostRows);
    const rows = nearest.toSorted((a, b) => b.value - a.value).map((p) =>
      el("div", p === nearest[0] ? "nearest" : "", swatch(p.line), el("b", "", whole(p.value)), " ", code(p.line.shortName), spikeText(p.line.spikes.get(at))));
    const further = found.length - nearest.length;
    const note = found.length === 0 ? "No values here." : further > 0 ? `and ${further} further from the pointer` : "";
    tip.replaceChildren(el("div", "faint", moment(plot.data[0][at] * 1000)), ...rows, el("small", "", note));
    const x = plot.over.offsetLeft + left, isWest = x > plot.width / 2;
    tip.style.left = isWest ? "" : `${x + tipGap}px`;
    tip.style.right = isWest ? `${plot.width - x + tipGap}px` : "";
    if (nearest.length > 1) veil(plot);
    if (nearest.length > 0) trace(plot, nearest[0].n, at);
  }

  return { hooks: { init: (plot) => plot.over.before(layer), setCursor } };
}
