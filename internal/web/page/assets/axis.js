// The graph's axis of values. It is our own since samples span all of float64, where uPlot's ticks give out.

/** @import {Line} from "./lines.js" */

const prefixes = ["", "k", "M", "G", "T", "P"];
// Values that differ by less than this share of their size are drawn as one level.
const resolution = 1e-13;

/** @param {number} v */
const exponentOf = (v) => Math.floor(Math.log10(v));

/** @param {Line[]} lines some value of which is finite */
function extent(lines) {
  let low = Infinity, high = -Infinity;
  for (const { values, spikes } of lines) {
    for (const v of values) {
      if (v === null || !Number.isFinite(v)) continue;
      low = Math.min(low, v);
      high = Math.max(high, v);
    }
    for (const spike of spikes.values()) {
      low = Math.min(low, spike.low);
      high = Math.max(high, spike.high);
    }
  }
  if (high - low > Math.max(resolution * Math.abs(high), 1e-300)) return [low, high];
  return Math.abs(high) > 1e-300 ? [Math.min(low, 0), Math.max(high, 0)] : [0, 1];
}

/** Labels with just the digits that tell one level from the next. @param {number[]} levels @param {number} gap between them */
function labelsOf(levels, gap) {
  const size = exponentOf(Math.max(...levels.filter(Number.isFinite).map(Math.abs)));
  const thousands = Math.max(0, Math.floor(size / 3));
  return levels.map((v) => {
    if (v === 0) return "0";
    if (!Number.isFinite(v)) return "";
    if (size < -4 || thousands >= prefixes.length) return v.toExponential(size - exponentOf(gap));
    const decimals = Math.max(0, 3 * thousands - exponentOf(gap));
    if (decimals > 2) return v.toFixed(Math.max(0, -exponentOf(gap)));
    return (v / 1000 ** thousands).toFixed(decimals) + prefixes[thousands];
  });
}

/** Round, evenly spaced levels that enclose the finite values. heightOf maps the lowest to 0 and the highest to 1. @param {Line[]} lines */
export function valueAxis(lines) {
  const [low, high] = extent(lines);
  const rough = high / 6 - low / 6, power = 10 ** exponentOf(rough);
  const gap = power * ([1, 2, 5].find((m) => m * power >= rough) ?? 10);
  const first = Math.floor(low / gap), gaps = Math.ceil(high / gap) - first;
  const levels = Array.from({ length: gaps + 1 }, (_, i) => (first + i) * gap);
  return { labels: labelsOf(levels, gap), heightOf: (/** @type {number} */ v) => (v / gap - first) / gaps };
}
