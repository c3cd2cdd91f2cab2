// The active alerts, and the rules that fail or take longest.
import { button, byId, code, duration, el, marked, numberOf, table, tag, tight, update, whole } from "./dom.js";
import { offer } from "./query.js";
import { moment } from "./time.js";

/** @import {Alert, Rule, Rules} from "./api.js" */

const filter = byId("rule-filter", HTMLInputElement);

export const ruleSearch = () => filter.value;

/** @param {() => void} refresh */
export const startRules = (refresh) => filter.addEventListener("input", refresh);

/** @param {Alert} a */
function alertRow({ labels: { alertname, ...labels }, annotations, state, activeAt, value, tenant }) {
  const text = Object.entries(labels).map(([name, v]) => `${name}=${JSON.stringify(v)}`).join(", ");
  return [
    code(marked(tenant, alertname)), tag(state), tight(moment(Date.parse(activeAt))), tight(whole(numberOf(value))), code(text),
    annotations.summary ?? annotations.description ?? "",
  ];
}

/** @param {Rule} r */
function health(r) {
  const trouble = r.lastError ?? r.unrepaired;
  return trouble ? el("small", "error", trouble) : tag(r.state ?? r.health);
}

/** @param {Rule} r */
const ruleRow = (r) => [
  code(r.name), code(`${r.namespace} / ${r.group}`), code(r.query), health(r),
  tight(r.health === "unknown" ? "not yet" : moment(Date.parse(r.lastEvaluation))), tight(duration(r.evaluationTime)),
  button("edit", `${r.namespace} ${r.group} ${r.name}`, () => offer(r.query, r.tenant)),
];

/** @param {number} shown @param {number} total */
const ifCut = (shown, total) => (shown < total ? `; the first ${shown} are shown` : "");

/** @param {Rules} rules */
export function showRules({ total_rules, failing, firing, pending, rules, alerts }) {
  if (total_rules === 0) {
    update("alerts");
    update("rules", el("p", "faint", filter.value ? "No rule matches." : "No rules are loaded."));
    return;
  }
  update("alerts", el("h3", "", `Alerts: ${firing} firing and ${pending} pending${ifCut(alerts.length, firing + pending)}`),
    table(["Alert", "State", "Active since", "Value", "Labels", "Summary"], alerts.map(alertRow), "None is active."));
  update("rules", el("h3", "", `Rules: ${failing} of ${total_rules} fail, and the slowest follow${ifCut(rules.length, total_rules)}`),
    table(["Rule", "Group", "Query", "State", "Last run", "Took", ""], rules.map(ruleRow), ""));
}
