// Writes names and values as PromQL reads them, whatever characters they have.

const plainMetric = /^[a-z_:][\w:]*$/i, plainLabel = /^[a-z_]\w*$/i;
// Alone, these are numbers or keywords, although a metric may have such a name.
const reserved = /^(inf|nan|atan2|bool|on|ignoring|group_left|group_right)$/i;

/** @param {string} text */
export const quote = (text) => JSON.stringify(text);

/** What goes between two marks. @param {'"' | "'"} mark @param {string} text */
export const escapeWithin = (mark, text) =>
  mark === '"' ? quote(text).slice(1, -1) : quote(text).slice(1, -1).replaceAll('\\"', '"').replaceAll("'", "\\'");

/** @param {string} name */
export const spellLabel = (name) => (plainLabel.test(name) ? name : quote(name));

/** @param {string} label @param {string} value */
export const equal = (label, value) => `${spellLabel(label)}=${quote(value)}`;

/** A matcher of the values that have a text in them, in either case. @param {string} label @param {string} text */
export const containing = (label, text) => `${spellLabel(label)}=~${quote(`(?i).*${text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")}.*`)}`;

/** Such as `up{job="api"}`, or `{"gate.lorries", "lane.id"="3"}`. @param {string} metric or "" @param {[string, string][]} labels */
export function selectorOf(metric, labels) {
  const matchers = labels.map(([label, value]) => equal(label, value));
  if (!plainMetric.test(metric) || reserved.test(metric)) return `{${[...(metric ? [quote(metric)] : []), ...matchers].join(", ")}}`;
  return matchers.length > 0 ? `${metric}{${matchers.join(", ")}}` : metric;
}
