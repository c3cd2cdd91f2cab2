// What each tenant has and does, beside its quota.
import { bytes, code, compact, duration, el, table, tight, update } from "./dom.js";

/** @import {Tenant} from "./api.js" */

const shown = 100;

/** @param {number} used @param {number} [quota] */
const ofQuota = (used, quota) => tight(quota ? `${Math.round(used).toLocaleString("en")} of ${quota.toLocaleString("en")}` : compact(used));

/** @param {Tenant} t */
function seriesOf(t) {
  const count = ofQuota(t.series, t.quota.series);
  return t.above_quota ? el("span", "behind", count, ", above its quota") : count;
}

/** @param {Tenant[]} tenants */
export function showTenants(tenants) {
  const rows = [...tenants].sort((a, b) => Number(b.above_quota ?? false) - Number(a.above_quota ?? false)).slice(0, shown).map((t) => [
    code(t.name), seriesOf(t), ofQuota(t.samples_per_second, t.quota.samples_per_second), tight(bytes(t.bytes)),
    tight(t.queries_per_second.toFixed(2)), tight(t.query_seconds_per_second.toFixed(3)), tight(t.quota.retention_ms ? duration(t.quota.retention_ms / 1000) : ""),
  ]);
  const more = tenants.length > shown ? [el("p", "faint", `tidemark tenants lists the other ${tenants.length - shown}.`)] : [];
  update("tenants", table(["Tenant", "Series", "Samples/s", "On disk", "Queries/s", "Query seconds/s", "Own retention"], rows, "Nothing has been written."), ...more);
}
