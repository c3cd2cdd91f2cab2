// A query's result: a graph with its legend, a table, or the reason why there is neither.
import { button, code, duration, el, numberOf, whole } from "./dom.js";
import { drawGraph } from "./graph.js";
import { isDrawable, linesOf, nameOf, sharedLabels, swatch } from "./lines.js";
import { linkView, listing, matching } from "./listing.js";
import { moment } from "./time.js";

/** @import {Series} from "./api.js" */
/** @import {Line} from "./lines.js" */
/** @import {View} from "./listing.js" */
/** @import {Range} from "./range.js" */

/** @typedef {{parts: Node[], draw?: () => void, free?: () => void, lines?: Line[], refresh?: () => void}} Result
 * draw needs the parts to be on the page, and refresh shows what has changed in the lines */

const mostSamplesListed = 100;

/** @param {string} text @returns {Result} */
const nothing = (text) => ({ parts: [el("p", "nothing", text)] });

/** @param {Line[]} lines with no finite value */
function whyUndrawable(lines) {
  const kinds = new Set(lines.flatMap(({ values }) => [...new Set(values)].flatMap((v) => (v === null ? [] : [whole(v)]))));
  const causes = [
    kinds.has("NaN") ? " NaN usually comes from 0 / 0, or from a quantile of a histogram with no observations." : "",
    kinds.has("+Inf") || kinds.has("-Inf") ? " An infinity usually comes from a division by zero." : "",
  ];
  return `only ${[...kinds].join(" and ")}, which a graph cannot show.${causes.join("")}`;
}

/** @param {Series[]} series @param {Line[]} lines */
function notesOn(series, lines) {
  const undrawable = lines.filter((line) => !isDrawable(line)), notes = [];
  if (undrawable.length > 0) {
    const some = `${undrawable.length} of ${lines.length} series ${undrawable.length > 1 ? "have" : "has"}`;
    notes.push(`${undrawable.length < lines.length ? some : "The result has"} ${whyUndrawable(undrawable)}`);
  }
  const undrawn = lines.filter(isDrawable).reduce((sum, { values }) => sum + values.filter((v) => v !== null && !Number.isFinite(v)).length, 0);
  if (undrawn > 0) notes.push(`${undrawn} of the values are not finite numbers, and are not drawn. Point at the graph to read them.`);
  if (series.some((s) => s.histograms?.length)) notes.push("A native histogram is drawn as its count. For its values, use histogram_quantile or histogram_avg.");
  return notes.map((note) => el("p", "notice", note));
}

/** A click picks one line alone, or all again. With a modifier key it adds or removes the line. @param {View} view @param {string} name @param {MouseEvent} click */
function pick({ picked }, name, click) {
  const adds = click.shiftKey || click.ctrlKey || click.metaKey;
  const removes = picked.has(name) && (adds || picked.size === 1);
  if (!adds) picked.clear();
  if (removes) picked.delete(name);
  else picked.add(name);
}

/** @param {Series[]} series @param {number[]} times @param {View} view @param {(range: Range) => void} zoom @returns {Result} */
export function graphResult(series, times, view, zoom) {
  if (series.length === 0) {
    return nothing(`No series at any step of ${duration(times[1] - times[0])} in this range. Check the names and the time. A rate needs two samples in its window.`);
  }
  const lines = linesOf(series, times), box = el("div", "plot"), hasGraph = lines.some(isDrawable);
  let free = () => {};

  function draw() {
    const found = matching(lines, view), picked = found.filter((line) => view.picked.has(line.name));
    free();
    if (hasGraph) free = drawGraph(box, times, picked.length > 0 ? picked : found, zoom);
  }

  /** @param {Line} line */
  function nameCell(line) {
    const name = button("", line.name, (click) => {
      pick(view, line.name, click);
      linkView(view);
      refresh();
    });
    name.append(swatch(line), code(line.shortName));
    name.title = "Click to draw only this series, or all again. Shift-click to add it.";
    name.ariaPressed = String(view.picked.has(line.name));
    return name;
  }

  /** @param {string} title @param {(line: Line) => number} sortBy */
  const figure = (title, sortBy) => ({ title, sortBy, cell: (/** @type {Line} */ line) => el("span", "number", whole(sortBy(line))) });
  const columns = [{ title: "Series", cell: nameCell }, figure("Last", (l) => l.last), figure("Min", (l) => l.min), figure("Max", (l) => l.max)];
  const shared = sharedLabels(series);
  const legend = listing(lines, columns, view, Object.keys(shared).length > 0 ? el("small", "", "all with ", code(nameOf(shared))) : "", draw);
  const refresh = () => {
    legend.refresh();
    draw();
  };
  return { parts: [...notesOn(series, lines), box, legend.element], draw, free: () => free(), lines, refresh };
}

/** @param {{count: string, sum: string}} histogram */
const histogramText = ({ count, sum }) => `histogram, count ${count}, sum ${sum}`;

/** One sample, or the last of a range selector's. @param {Series} series */
function samplesText({ value, histogram, values = [], histograms = [] }) {
  if (value) return value[1];
  if (histogram) return histogramText(histogram[1]);
  const all = [...values, ...histograms.map(([t, h]) => /** @type {const} */ ([t, histogramText(h)]))].sort((a, b) => a[0] - b[0]);
  const earlier = all.length > mostSamplesListed ? [`${all.length - mostSamplesListed} earlier samples, and`] : [];
  return [...earlier, ...all.slice(-mostSamplesListed).map(([t, text]) => `${text} at ${moment(t * 1000)}`)].join("\n");
}

/** @param {Series[]} series @param {View} view @returns {Result} */
export function tableResult(series, view) {
  if (series.length === 0) return nothing("No series at this time. Check the names, or choose a range to look further back.");
  const rows = series.map((s) => ({ ...s, name: nameOf(s.metric) }));
  const { element } = listing(rows, [
    { title: "Series", cell: (row) => code(row.name) },
    { title: "Value", cell: (row) => el("span", "number", samplesText(row)), sortBy: (row) => numberOf(row.value?.[1] ?? "NaN") },
  ], view, "");
  return { parts: [element] };
}
