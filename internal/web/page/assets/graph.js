// A line graph, in which the reader drags to choose a range.
import { valueAxis } from "./axis.js";
import { el } from "./dom.js";
import { uPlot } from "./lib/uplot.js";
import { isDrawable } from "./lines.js";
import { scaled } from "./range.js";
import { readout } from "./readout.js";
import { inUTC, wallClock } from "./time.js";

/** @import {Line} from "./lines.js" */
/** @import {Range} from "./range.js" */

const font = "11px ui-monospace, monospace", letterWidth = 7, leastDrag = 5, dotSize = 6;
// Beyond this many, lines are one pixel of the screen wide, which browsers draw far faster.
const mostThickLines = 30;

/** The times of day, with the date under the first of each day. @param {number[]} ticks in seconds @param {number} gap between them */
function timeLabels(ticks, gap) {
  const clocks = ticks.map((t) => wallClock(t * 1000).split(" "));
  return clocks.map(([date, time], i) => {
    if (gap >= 86400) return date;
    const short = gap < 60 ? time : time.slice(0, 5);
    return date === clocks[i - 1]?.[0] ? short : `${short}\n${date}`;
  });
}

/** The last point of each stretch that is too short to see as a line. @param {uPlot} plot @param {number} series */
function dots(plot, series) {
  const heights = plot.data[series], found = [];
  const stepsInADot = (dotSize * devicePixelRatio * heights.length) / plot.bbox.width;
  let steps = 0;
  for (let i = 0; i < heights.length; i++) {
    if (heights[i] === null) continue;
    steps = typeof heights[i - 1] === "number" ? steps + 1 : 0;
    const isLast = typeof heights[i + 1] !== "number";
    if (isLast && steps < stepsInADot) found.push(i);
  }
  return found.length > 0 ? found : null;
}

/** Draws each spike as an upright stroke at the step that follows it. @param {uPlot} plot @param {Line[]} lines @param {(v: number) => number} heightOf */
function drawSpikes(plot, lines, heightOf) {
  const pen = plot.ctx, y = (/** @type {number} */ v) => plot.valToPos(heightOf(v), "y", true);
  pen.save();
  pen.lineWidth = lines.length > mostThickLines ? 1 : 1.5 * devicePixelRatio;
  pen.lineCap = "square";
  for (const { spikes, colour, values } of lines) {
    pen.strokeStyle = colour;
    pen.globalAlpha = spikes.size > values.length / 10 ? 0.3 : 1; // The noise of a gauge must not hide its line.
    pen.beginPath();
    for (const [at, { low, high }] of spikes) {
      const x = plot.valToPos(plot.data[0][at], "x", true);
      pen.moveTo(x, y(low));
      pen.lineTo(x, y(high));
    }
    pen.stroke();
  }
  pen.restore();
}

/**
 * @param {HTMLElement} box which is on the page, and whose size and colours the graph takes
 * @param {number[]} times @param {Line[]} lines @param {(range: Range) => void} zoom
 * @returns {() => void} frees the graph
 */
export function drawGraph(box, times, lines, zoom) {
  if (!lines.some(isDrawable)) {
    box.replaceChildren(el("p", "nothing", "None of the chosen series has a value to draw."));
    return () => {};
  }
  const range = { start: times[0], end: times[times.length - 1] };
  const { labels, heightOf } = valueAxis(lines);
  const heights = lines.map(({ values }) => values.map((v) => (v !== null && Number.isFinite(v) ? heightOf(v) : null)));
  const picture = el("div", "graph"), tip = el("div", "tip");
  picture.role = "img";
  picture.ariaLabel = `Graph of ${lines.length} series, from ${labels[0]} to ${labels[labels.length - 1]}`;
  box.replaceChildren(picture, tip);

  const style = getComputedStyle(picture);
  const axis = { font, stroke: style.color, grid: { stroke: style.borderTopColor, width: 1 }, ticks: { show: false } };
  const width = lines.length > mostThickLines ? 1 / devicePixelRatio : 1.5;
  const plot = new uPlot({
    width: picture.clientWidth,
    height: picture.clientHeight,
    padding: [8, 5 * letterWidth, 0, 0], // Half of a date may stand beyond either end.
    legend: { show: false },
    cursor: { y: false, points: { show: false }, drag: { setScale: false, dist: leastDrag }, bind: { dblclick: () => null } },
    ...(inUTC() && { tzDate: (t) => uPlot.tzDate(new Date(t * 1000), "Etc/UTC") }),
    scales: { y: { auto: false, range: [-0.02, 1.02] } },
    axes: [
      { ...axis, size: 40, space: 12 * letterWidth, values: (_plot, ticks, _axis, _space, gap) => timeLabels(ticks, gap) },
      {
        ...axis,
        size: letterWidth * Math.max(4, ...labels.map((label) => label.length)) + 10,
        splits: labels.map((_, i) => i / (labels.length - 1)),
        values: () => labels,
      },
    ],
    series: [{}, ...lines.map(({ colour }) => ({ stroke: colour, width, auto: false, pxAlign: 0, points: { show: false, filter: dots, size: dotSize, fill: colour } }))],
    plugins: [readout(tip, lines)],
    hooks: {
      draw: [(drawn) => drawSpikes(drawn, lines, heightOf)],
      setSelect: [({ select }) => {
        if (select.width >= leastDrag) zoom({ start: plot.posToVal(select.left, "x"), end: plot.posToVal(select.left + select.width, "x") });
      }],
    },
  }, [times, ...heights], picture);
  plot.over.addEventListener("dblclick", () => zoom(scaled(range, 2)));
  return () => plot.destroy();
}
