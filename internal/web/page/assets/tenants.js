// What each tenant has and does, beside its quota.
import { button, bytes, compact, duration, el, table, tight, update } from "./dom.js";
import { onLink } from "./link.js";
import { chooseTenant } from "./query.js";
import { linkedTenant, ownTenants } from "./tenant.js";
import { moment } from "./time.js";

/** @import {Tenant} from "./api.js" */

const shown = 100, refusalsShown = 5;

/** @param {number} used @param {number} [quota] */
const ofQuota = (used, quota) => tight(quota ? `${Math.round(used).toLocaleString("en")} of ${quota.toLocaleString("en")}` : compact(used));

/** @param {Tenant} t */
function seriesOf(t) {
  const count = ofQuota(t.series, t.quota.series);
  return t.above_quota ? el("span", "behind", count, ", above its quota") : count;
}

/** @param {Tenant} t */
const urgency = (t) => (t.refusals ? 2 : t.above_quota ? 1 : 0);

/** @param {Tenant} t */
const refusedOf = ({ refusals = [] }) => el("small", "error", ...refusals.map((r) => el("div", "", `${r.quota} at ${moment(r.at_ms)}`)));

/** @param {Tenant[]} tenants */
function showRefusals(tenants) {
  const texts = tenants.flatMap(({ name, refusals = [] }) => refusals.map((r) => `${name} last had ${r.quota} refused at ${moment(r.at_ms)}: ${r.why}.`));
  const more = texts.length > refusalsShown ? [`The list of tenants has ${texts.length - refusalsShown} more refusals.`] : [];
  update("refusals", ...[...texts.slice(0, refusalsShown), ...more].map((text) => el("p", "notice", text)));
}

/** @param {Tenant[]} tenants */
function showDrops(tenants) {
  const drops = tenants.flatMap(({ name, drops = [] }) => drops.map((d) => [
    name, el("code", "", d.selector), tight(compact(d.dropped_samples)), tight(d.last_dropped_ms ? moment(d.last_dropped_ms) : ""),
  ]));
  const blocked = tenants.flatMap(({ name, blocked_queries = [] }) => blocked_queries.map((query) => [name, el("code", "", query)]));
  update("drops",
    ...listing(["Tenant", "Drop rule", "Samples dropped", "Last"], drops, "tidemark drop list"),
    ...listing(["Tenant", "Blocked query"], blocked, "tidemark queries blocked"));
}

/** A table that is left out if it has no rows. @param {string[]} headings @param {(string | Node)[][]} rows @param {string} command */
function listing(headings, rows, command) {
  const more = rows.length > shown ? [el("p", "faint", `${command} lists the other ${rows.length - shown}.`)] : [];
  return rows.length > 0 ? [table(headings, rows.slice(0, shown), ""), ...more] : [];
}

/** The gateway also lists a name that has only been asked about, such as a mistyped one. @param {Tenant} t @param {Tenant["quota"]} usual */
function isOnlyAsked(t, usual) {
  const hasOwnQuota = JSON.stringify(t.quota) !== JSON.stringify(usual);
  return t.queries_per_second > 0 && ![t.series, t.bytes, t.samples_per_second, t.refusals, t.drops, t.blocked_queries, hasOwnQuota].some(Boolean);
}

/** A tenant whose series have all retired looks the same, and its queries can cost much. @param {Tenant[]} asked */
function askedNote(asked) {
  const seconds = asked.reduce((sum, t) => sum + t.query_seconds_per_second, 0);
  const text = ` Names with no live series take ${seconds.toFixed(3)} query seconds/s; tidemark tenants lists them.`;
  return asked.length > 0 ? text : "";
}

/** @type {string[] | undefined} */
let names;

function showUnknown() {
  const known = names && [...names, ...ownTenants.split("|")];
  const unknown = known ? linkedTenant().split("|").filter((name) => !known.includes(name)) : [];
  update("unknown-tenants", ...unknown.map((name) => el("p", "notice", `"${name}" is not in the list of tenants that write. Check the name.`)));
}

onLink(["tenant"], showUnknown);

/** @param {Tenant[]} listed @param {Tenant["quota"]} usual the default quota */
export function showTenants(listed, usual) {
  const asked = listed.filter((t) => isOnlyAsked(t, usual)), tenants = listed.filter((t) => !isOnlyAsked(t, usual));
  names = tenants.map((t) => t.name).sort();
  showUnknown();
  const rows = tenants.toSorted((a, b) => urgency(b) - urgency(a)).slice(0, shown).map((t) => [
    button(t.name, t.name, () => chooseTenant(t.name)), seriesOf(t), ofQuota(t.samples_per_second, t.quota.samples_per_second), refusedOf(t),
    tight(bytes(t.bytes)), tight(t.queries_per_second.toFixed(2)), tight(t.query_seconds_per_second.toFixed(3)),
    tight(t.quota.retention_ms ? duration(t.quota.retention_ms / 1000) : ""),
  ]);
  const headings = ["Tenant", "Active series", "Samples/s", "Refused", "On disk", "Queries/s", "Query seconds/s", "Own retention"];
  const more = tenants.length > shown ? [el("p", "faint", `tidemark tenants lists the other ${tenants.length - shown}.`)] : [];
  const note = el("small", "", "Rates are means of about five minutes.", askedNote(asked));
  update("tenants", table(headings, rows, "Nothing has been written."), note, ...more);
  update("tenant-names", ...names.map((name) => new Option(name)));
  showRefusals(tenants);
  showDrops(tenants);
}
