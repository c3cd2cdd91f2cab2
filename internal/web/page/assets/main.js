// Puts the page together.
import { Forbidden, getCluster, getGrowth, getPlan, getQueries, getRules, getTenants } from "./api.js";
import { byId, bytes, compact, el, update } from "./dom.js";
import { showFleet } from "./fleet.js";
import { showHealth } from "./health.js";
import { showMisses, showVersions } from "./plan.js";
import { poll } from "./poll.js";
import { costlySort, showQueries, startQueries } from "./queries.js";
import { startQueryBox } from "./query.js";
import { ruleSearch, showRules, startRules } from "./rules.js";
import { countedTenant, showGrowth, startGrowth } from "./series.js";
import { selection, showSummaries, startSummaries } from "./summaries.js";
import { showTenants } from "./tenants.js";
import { startZoneChoice } from "./time.js";

/** @import {Cluster, Plan, Tenant} from "./api.js" */

/** Null if the token is a tenant's, which does not open the fleet. @type {Cluster | null | undefined} */
let cluster;
/** @type {Plan | undefined} */
let plan;
/** @type {Tenant[] | undefined} */
let tenants;

/** The fleet counts ended series until they retire, and a tenant's quota does not. */
function seriesCount() {
  const counted = cluster?.leader && !cluster.counting ? cluster.shards : undefined;
  const parts = cluster === null ? tenants : counted;
  return parts ? compact(parts.reduce((sum, part) => sum + part.series, 0)) : "?";
}

/** The fleet is for operators, so a tenant's page goes without it. @param {AbortSignal} signal */
const getClusterIfAllowed = (signal) => getCluster(signal).catch((err) => (err instanceof Forbidden ? null : Promise.reject(err)));

function showOverview() {
  if (cluster) showHealth(cluster, plan);
  const figures = {
    "plan version": plan ? String(plan.version) : "?",
    [cluster === null ? "active series" : "live series"]: seriesCount(),
    "summaries": plan ? compact(plan.total_summaries) : "?",
    "summary memory": plan?.measured || plan?.surveyed ? `${bytes(plan.budget.used_bytes)} of ${bytes(plan.budget.bytes)}` : "?",
  };
  const shown = Object.entries(figures).filter(([name]) => cluster !== null || name !== "summary memory"); // That is the whole cluster's.
  update("figures", ...shown.map(([name, value]) => el("div", "", el("dt", "", name), el("dd", "", value))));
}

poll({ name: "the fleet", panels: ["health", "fleet"], everyMs: 2000, patienceMs: 3000 }, getClusterIfAllowed, (data) => {
  cluster = data;
  for (const id of ["health", "fleet-section"]) byId(id, HTMLElement).hidden = !data;
  if (data) showFleet(data);
  showOverview();
});
const planPart = { name: "the plan", panels: ["summaries", "versions", "misses"], everyMs: 3000, patienceMs: 4000 };
startSummaries(poll(planPart, (signal) => getPlan(selection(), signal), (data) => {
  showSummaries((plan = data));
  showVersions(data);
  showMisses(data);
  showOverview();
}));
const queriesPart = { name: "the queries", panels: ["running", "costly"], everyMs: 2000, patienceMs: 3000 };
startQueries(poll(queriesPart, (signal) => getQueries(costlySort(), signal), showQueries));
const rulesPart = { name: "the rules", panels: ["alerts", "rules"], everyMs: 5000, patienceMs: 5000 };
startRules(poll(rulesPart, (signal) => getRules(ruleSearch(), signal), showRules));
startGrowth(poll({ name: "the series", panels: ["series"], everyMs: 60_000, patienceMs: 15_000 }, (signal) => getGrowth(countedTenant(), signal), showGrowth));
poll({ name: "the tenants", panels: ["tenants", "refusals", "drops"], everyMs: 30_000, patienceMs: 15_000 }, getTenants, (data) => {
  tenants = data.tenants;
  showTenants(tenants, data.default_quota ?? {});
  showOverview();
});
startZoneChoice();
startQueryBox();
