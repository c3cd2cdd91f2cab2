// What is wrong with the cluster. An outage is what makes writes or queries fail, and all else is a warning.
import { el, update } from "./dom.js";
import { crashedLately } from "./fleet.js";
import { moment } from "./time.js";

/** @import {Cluster, Plan} from "./api.js" */

const maxNamed = 30;

/** @param {string[]} texts */
const some = (texts) => (texts.length > maxNamed ? [...texts.slice(0, maxNamed), `and ${texts.length - maxNamed} more`] : texts);

/** @param {Cluster} cluster */
function outages({ leader, members, shards }) {
  if (shards.length === 0) return ["The cluster has not formed yet."];
  const live = new Set(members.filter((m) => m.state !== "down").map((m) => m.id));
  const states = shards.map((shard) => {
    const in_sync = shard.in_sync ?? [], left = in_sync.filter((id) => live.has(id)).length;
    // It takes a leader, and two copies, to go on without one that has failed.
    return left === 0 ? "lost" : left < in_sync.length && (!leader || left < 2) ? "stalled" : "serving";
  });
  const count = (/** @type {string} */ state) => states.filter((s) => s === state).length;
  return [
    count("lost") > 0 && `${count("lost")} of ${shards.length} shards have no live copy, so their writes and queries fail.`,
    count("stalled") > 0 && `${count("stalled")} of ${shards.length} shards take no writes, and may refuse queries, until ${leader ? "a node" : "a controller or their nodes"} can be reached.`,
  ].filter((text) => typeof text === "string");
}

/** @param {Cluster} cluster @param {Plan | undefined} plan */
export function showHealth(cluster, plan) {
  const { members, shards, copies } = cluster, down = members.filter((m) => m.state === "down"), gone = new Set(down.map((m) => m.id));
  const names = down.length > 0 ? `Down: ${some(down.map((m) => (m.id.startsWith(m.role) ? m.id : `${m.role} ${m.id}`))).join(", ")}.` : "";
  const short = shards.filter((s) => (s.in_sync ?? []).filter((id) => !gone.has(id)).length < copies).length;
  const failing = outages(cluster);
  const crashed = members.filter(crashedLately).map((m) => `${m.id} at ${moment(m.started_ms ?? 0)}`);
  const warnings = [
    failing.length === 0 && [names, short > 0 ? `${short} of ${shards.length} shards have fewer than ${copies} live copies in sync. Writes and queries go on.` : ""].join(" ").trim(),
    crashed.length > 0 && `Restarted after a crash or a kill: ${some(crashed).join(", ")}.`,
    cluster.note,
    ...(cluster.waits ?? []),
    ...some(members.flatMap((m) => [...(m.troubles ?? []), ...(m.notices ?? [])].map((text) => `${m.id}: ${text}`))),
    copies > 0 && copies < 3 && "With fewer than three nodes, the cluster does not survive the loss of one.",
    plan?.budget.full && "The summary budget is full, so some repeated queries stay on the exact path. Raise the nodes' --memory, or add nodes.",
    plan?.frozen && "An operator has frozen the plan.",
  ].flatMap((text) => (text ? [text] : []));
  document.body.dataset.health = failing.length > 0 ? "outage" : warnings.length > 0 ? "warning" : "good";
  update("health", ...(failing.length > 0 ? [el("p", "outage", ["Outage.", ...failing, names].join(" "))] : []), ...warnings.map((text) => el("p", "notice", text)));
}
