// The times that a query covers. All are in seconds.

/** @typedef {{start: number, end: number}} Range an instant if the two are equal */
/** @typedef {Range & {step: number}} Grid whose times are multiples of its step, as Grafana's are, so that dashboards' summaries serve it */

const minute = 60, hour = 3600, day = 86400;
const shortest = 10, longest = 1000 * day;

/** Each step with the longest range that gets it. Up to a week, no step exceeds the lookback of 5 minutes, so no series falls between two. */
const steps = [[1, 5 * minute - 1], [15, 4 * hour], [30, 9 * hour], [2 * minute, 36 * hour], [5 * minute, 7 * day], [30 * minute, 31 * day], [3 * hour, 200 * day]];

export const now = () => Math.floor(Date.now() / 1000);

/** The nearest length that a graph can have. @param {number} seconds */
export const clampLength = (seconds) => Math.min(longest, Math.max(shortest, Math.round(seconds)));

/** It has at least two times. @param {Range} range @param {number} chosenStep or 0 for the range's usual one @returns {Grid} */
export function gridOf({ start, end }, chosenStep) {
  const [usualStep] = steps.find(([, length]) => end - start <= length) ?? [day];
  const step = chosenStep || usualStep;
  return { start: Math.floor(Math.min(start, end - step) / step) * step, end: Math.floor(end / step) * step, step };
}

/** @param {Grid} grid */
export const timesOf = ({ start, end, step }) => Array.from({ length: (end - start) / step + 1 }, (_, i) => start + i * step);

/** @param {Range} range @param {number} factor by which it grows about its middle @returns {Range} */
export function scaled({ start, end }, factor) {
  const middle = (start + end) / 2, half = clampLength((end - start) * factor) / 2;
  return { start: middle - half, end: middle + half };
}

/** @param {Range} range @param {number} share of its length, by which it moves later @returns {Range} */
export const shifted = ({ start, end }, share) => ({ start: start + share * (end - start), end: end + share * (end - start) });
