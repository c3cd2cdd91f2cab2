// The fleet as a grid: one cell per member, showing its plan version and coloured by how it stands.
import { compact, el, fill } from "./dom.js";

/** @import {Cluster, Member} from "./api.js" */

const meanings = { current: "on the newest plan", behind: "on an older plan", leaving: "leaving", down: "down" };

/** @param {Member} m @param {number} newest @returns {keyof typeof meanings} */
function standing(m, newest) {
  if (m.state === "down" || m.state === "leaving") return m.state;
  return m.plan_version < newest ? "behind" : "current";
}

/** @param {Cluster} cluster */
export function showFleet({ members, plan_version }) {
  const newest = Math.max(plan_version, ...members.map((m) => m.plan_version));
  const cell = (/** @type {Member} */ m) => {
    const e = el("div", `cell ${standing(m, newest)}`, el("span", "", m.state === "down" ? "×" : String(m.plan_version ?? "?")));
    e.title = `${m.id} at ${m.address}${m.zone ? ` in ${m.zone}` : ""}: ${m.state}, plan ${m.plan_version ?? "unknown"}, ${m.shards} shards, ${compact(m.series)} series`;
    return e;
  };
  const roles = ["controller", "gateway", "node"].map((role) => {
    const own = members.filter((m) => m.role === role).sort((a, b) => a.id.localeCompare(b.id, "en", { numeric: true }));
    return el("div", "", el("span", "faint", `${own.length} ${role}${own.length === 1 ? "" : "s"}`), el("div", "cells", ...own.map(cell)));
  });
  const legend = Object.entries(meanings).map(([key, meaning]) =>
    el("span", "", el("span", `swatch ${key}`), `${members.filter((m) => standing(m, newest) === key).length} ${meaning}`));
  fill("fleet", el("div", "roles", ...roles), el("p", "legend", ...legend));
}
