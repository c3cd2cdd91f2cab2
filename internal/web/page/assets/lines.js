// An answer's series, as the graph and its legend need them.
import { el, numberOf } from "./dom.js";
import { selectorOf } from "./promql.js";

/** @import {Series} from "./api.js" */

/**
 * @typedef {object} Line
 * @property {Record<string, string>} labels
 * @property {string} name with all its labels
 * @property {string} shortName without the labels that all lines share
 * @property {string} colour
 * @property {(number | null)[]} values at each of the graph's times, or null where it has none
 * @property {Map<number, Spike>} spikes by the index of the time that follows each
 * @property {number} last
 * @property {number} min of the values and the spikes, like max. It is NaN only if all values are
 * @property {number} max
 */

/** @typedef {{low: number, high: number}} Spike the extremes between two steps, if the line from one to the other misses either */

const colours = ["#0f9d8a", "#e08a1e", "#4c7fe0", "#d6455d", "#8b6be0", "#6aa32a", "#c95fb4", "#2fa6c9", "#a8744f", "#b3a11c", "#7c8b9a", "#f07b6b"];

/** A name can be pasted into a query. @param {Record<string, string>} labels */
export const nameOf = ({ __name__: metric = "", ...rest }) => selectorOf(metric, Object.entries(rest));

/** The labels that several series all have. @param {Series[]} series */
export function sharedLabels(series) {
  const pairs = series.length > 1 ? Object.entries(series[0].metric) : [];
  return Object.fromEntries(pairs.filter(([k, v]) => series.every((s) => s.metric[k] === v)));
}

/** Appends a later answer's points to an earlier one's. @param {Series[]} earlier @param {Series[]} later */
export function joinSeries(earlier, later) {
  const byName = new Map(earlier.map((s) => [nameOf(s.metric), s]));
  for (const { metric, values = [], histograms = [] } of later) {
    const before = byName.get(nameOf(metric));
    byName.set(nameOf(metric), { metric, values: (before?.values ?? []).concat(values), histograms: (before?.histograms ?? []).concat(histograms) });
  }
  return [...byName.values()];
}

/** A native histogram shows as its count. @param {Series[]} series @param {number[]} times @returns {Line[]} */
export function linesOf(series, times) {
  const places = new Map(times.map((t, i) => [t, i])), shared = sharedLabels(series);
  return series.map((s, n) => {
    /** @type {Line["values"]} */
    const values = Array(times.length).fill(null);
    for (const [t, v] of s.values ?? []) values[places.get(t) ?? 0] = numberOf(v);
    for (const [t, h] of s.histograms ?? []) values[places.get(t) ?? 0] = numberOf(h.count);
    let last = NaN, min = NaN, max = NaN;
    for (const v of values) {
      if (v === null) continue;
      last = v;
      if (v < min || Number.isNaN(min)) min = v;
      if (v > max || Number.isNaN(max)) max = v;
    }
    const own = Object.fromEntries(Object.entries(s.metric).filter(([k]) => !Object.hasOwn(shared, k)));
    return { labels: s.metric, name: nameOf(s.metric), shortName: nameOf(own), colour: colours[n % colours.length], values, spikes: new Map(), last, min, max };
  });
}

/** @param {Line} line */
export const isDrawable = (line) => line.values.some(Number.isFinite);

/** @param {Line} line */
export function swatch({ colour }) {
  const e = el("span", "swatch");
  e.style.color = colour;
  return e;
}
