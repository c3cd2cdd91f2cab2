// Lists the metrics, and one metric's labels with their values. Each choice makes a selector, and runs it.
import { button, byId, el, fill, focusOn, messageOf } from "./dom.js";
import { onLink } from "./link.js";
import { findLabels, findMetadata, findValues } from "./lookup.js";
import { equal, selectorOf } from "./promql.js";

/** @import {Scope} from "./lookup.js" */

const metricsAsked = 10_000, metricsShown = 2000, valuesAsked = 1000, valuesShown = 30, labelsShown = 100, typingMs = 150;
const toggle = byId("browse", HTMLButtonElement), panel = byId("names", HTMLElement);
const metricFilter = byId("metric-filter", HTMLInputElement), valueFilter = byId("value-filter", HTMLInputElement);

/** @type {{metric: string, values: Map<string, string>}} */
let chosen = { metric: "", values: new Map() };

/**
 * Returns a function that fills a list. A slow reply never replaces a later one.
 * @param {string} id @param {() => Promise<Node[]>} make
 */
function filler(id, make) {
  let latest = 0;
  return async () => {
    const mine = ++latest, list = byId(id, HTMLElement);
    const parts = await make().catch((err) => [el("p", "error", messageOf(err))]);
    if (mine !== latest) return;
    const focused = list.querySelector(":focus")?.getAttribute("data-key");
    fill(id, ...parts);
    focusOn(list, focused);
  };
}

/** @param {string} text @param {string} key @param {boolean} isChosen @param {() => void} choose */
function choice(text, key, isChosen, choose) {
  const b = button(text, key, choose);
  b.ariaPressed = String(isChosen);
  return b;
}

/** @param {Scope} scope @param {string} label @param {string[]} matchers @param {string} text @param {number} limit */
async function valuesWith(scope, label, matchers, text, limit) {
  const { values } = await findValues(scope, label, matchers, text, limit);
  const found = values.filter((value) => value.toLowerCase().includes(text.toLowerCase()));
  return { found, count: found.length.toLocaleString("en") + (values.length === limit ? " or more" : "") };
}

/** @param {() => Scope} scope @param {(selector: string) => void} run */
export function startBrowsing(scope, run) {
  const showMetrics = filler("metrics", metricList), showLabels = filler("labels", labelList);

  function refresh() {
    if (panel.hidden) return;
    void showMetrics();
    void showLabels();
  }

  function runChosen() {
    run(selectorOf(chosen.metric, [...chosen.values]));
    refresh();
  }

  /** @param {string} metric */
  function chooseMetric(metric) {
    chosen = { metric, values: new Map() };
    valueFilter.value = "";
    fill("labels");
    runChosen();
  }

  /** A second click drops the matcher. @param {string} label @param {string} value */
  function chooseValue(label, value) {
    if (chosen.values.get(label) === value) chosen.values.delete(label);
    else chosen.values.set(label, value);
    runChosen();
  }

  async function metricList() {
    const { found, count } = await valuesWith(scope(), "__name__", [], metricFilter.value.trim(), metricsAsked);
    const more = found.length > metricsShown ? `. The first ${metricsShown} follow` : "";
    const rows = found.slice(0, metricsShown).map((metric) => choice(metric, metric, metric === chosen.metric, () => chooseMetric(metric)));
    return [el("small", "", `Metrics: ${count}${more}`), ...rows];
  }

  /** Its values are those that go with the other labels' chosen ones. @param {string} label */
  async function labelRow(label) {
    const others = [...chosen.values].filter(([name]) => name !== label).map(([name, value]) => equal(name, value));
    const picked = chosen.values.get(label);
    const { found, count } = await valuesWith(scope(), label, [equal("__name__", chosen.metric), ...others], valueFilter.value, valuesAsked);
    const listed = found.slice(0, valuesShown);
    if (picked !== undefined && !listed.includes(picked)) listed.unshift(picked);
    if (listed.length === 0) return [];
    const values = listed.map((value) => choice(value, equal(label, value), value === picked, () => chooseValue(label, value)));
    const size = found.length > valuesShown ? ` ${valuesShown} of ${count}` : ` ${count}`;
    return [el("h3", "", label, el("small", "", size)), el("div", "values", ...values)];
  }

  async function labelList() {
    const { metric } = chosen;
    if (!metric) return [el("p", "faint", "Choose a metric, to graph it and see its labels.")];
    const [all, metadata] = await Promise.all([findLabels(scope(), [equal("__name__", metric)]), findMetadata(scope(), metric)]);
    const labels = all.filter((label) => label !== "__name__");
    const rows = (await Promise.all(labels.slice(0, labelsShown).map(labelRow))).flat();
    const about = Object.values(metadata).flat().map(({ type, help }) => el("p", "faint", `${type}: ${help}`));
    const note = labels.length > labelsShown ? `Completion lists the other ${labels.length - labelsShown} labels.` : rows.length === 0 ? "No values." : "";
    return [...about, ...rows, el("small", "", note)];
  }

  toggle.addEventListener("click", () => {
    panel.hidden = !panel.hidden;
    toggle.ariaExpanded = String(!panel.hidden);
    refresh();
    metricFilter.focus();
  });
  let typing = 0;
  panel.addEventListener("input", () => {
    clearTimeout(typing);
    typing = setTimeout(refresh, typingMs);
  });
  let { tenant } = scope();
  onLink(["tenant", "range", "end"], () => {
    if (tenant !== scope().tenant) { // The last tenant's names and values must not stay.
      chosen = { metric: "", values: new Map() };
      ["metrics", "labels"].forEach((id) => fill(id));
    }
    tenant = scope().tenant;
    refresh();
  });
}
