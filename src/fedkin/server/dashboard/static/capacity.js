// What the nodes and the federations use of the cluster, against their limits.

import { createPoller } from "./api.js";
import { createBadge, createCard, createElement, createLink, createNote, renderTable } from "./elements.js";
import { formatBytes, formatCount, formatLatency, formatNumber, formatPercent } from "./format.js";

const WARNING_FRACTION = 0.7;
const BAD_FRACTION = 0.9;
const MAX_FEDERATION_ROW_COUNT = 15;
const NODE_COLUMNS = [["Node", "left"], ["CPU", "left"], ["Peak CPU", "optional"], ["Cache", "left"], ["Disk", "left"]];
const FEDERATION_COLUMNS = [
  ["Federation", "left"],
  ["State", "left optional"],
  ["Uploads"],
  ["Part of all", "optional"],
  ["Refusals"],
  ["p99", "optional"],
  ["Latest uploads", "optional"],
  ["Storage", "left"],
];

export function chooseTone(fraction) {
  return fraction >= BAD_FRACTION ? "bad" : fraction >= WARNING_FRACTION ? "warning" : "";
}

function createMeter(value, limit, text, tone = chooseTone(value / limit)) {
  const fill = createElement("span", "");
  fill.style.width = `${Math.min(100, (100 * value) / Math.max(limit, Number.MIN_VALUE))}%`;
  return createElement("span", `meter ${tone}`, createElement("span", "bar", fill), text);
}

const createSizeMeter = (value, limit, tone) => createMeter(value, limit, `${formatBytes(value)} of ${formatBytes(limit)}`, tone);

/** Returns the current and the peak busy fraction of a node's cores, which other processes may share. */
export function getCpuUsages({ core_count, used_core_count, peak_core_count, cpu_usage, peak_cpu_usage }) {
  return [Math.max(cpu_usage, used_core_count / core_count), Math.max(peak_cpu_usage, peak_core_count / core_count)];
}

export function renderNodeCapacities(container, nodes) {
  const rows = nodes.map((node) => [
    node.node_index,
    createMeter(getCpuUsages(node)[0], 1, `${formatPercent(getCpuUsages(node)[0])} busy, ${formatNumber(node.used_core_count, 1)} of ${formatCount(node.core_count, "core")} by this node`),
    formatPercent(getCpuUsages(node)[1]),
    // A full cache is normal. It is too small only if the latest uploads do not fit.
    createSizeMeter(node.cache_bytes + node.cache_shortfall_bytes, node.max_cache_bytes, node.cache_shortfall_bytes ? "bad" : ""),
    createSizeMeter(node.disk_bytes, node.max_disk_bytes),
  ]);
  renderTable(container, NODE_COLUMNS, rows);
}

/** Lists the selected federation, then those with refusals, and then the busiest. */
export function createFederationsCard(selectedName, signal) {
  const search = Object.assign(createElement("input", ""), { type: "search", placeholder: "Find a federation", ariaLabel: "Find a federation" });
  const card = createCard("Federations", "span-12", search);
  const note = createNote("", "p");
  card.element.append(note);
  let usages = [];
  let phases = new Map();
  const getRank = (usage) => [usage.name === selectedName, Boolean(usage.storage_refusal), usage.refusal_count, usage.upload_count, usage.storage_bytes];
  const compareRanks = (left, right) => left.map((value, index) => right[index] - value).find(Boolean) ?? 0;

  function render() {
    const text = search.value.trim().toLowerCase();
    const matches = usages.filter(({ name }) => name.toLowerCase().includes(text));
    const totalCount = usages.reduce((sum, usage) => sum + usage.upload_count, 0);
    const rows = matches.slice(0, MAX_FEDERATION_ROW_COUNT).map((usage) => [
      createLink(usage.name, { federation: usage.name }),
      createBadge(usage.storage_refusal ? "storage_limit" : (phases.get(usage.name) ?? "unknown")),
      formatNumber(usage.upload_count),
      formatPercent(totalCount && usages.length > 1 ? usage.upload_count / totalCount : null),
      createElement("span", usage.refusal_count ? "warning" : "", formatNumber(usage.refusal_count)),
      formatLatency(usage.p99_latency_s),
      formatBytes(usage.latest_bytes),
      describeStorage(usage),
    ]);
    renderTable(card.body, FEDERATION_COLUMNS, rows);
    note.textContent = `${formatNumber(rows.length)} of ${formatCount(matches.length, "federation")}. Requests are those of the last 5 to 10 minutes, on the nodes that serve now. The caches hold the latest uploads.`;
  }

  search.addEventListener("input", render);
  createPoller(card.element, 10, signal, (list) => {
    usages = list.map((usage) => [getRank(usage), usage]).sort(([left], [right]) => compareRanks(left, right)).map(([, usage]) => usage);
    render();
  })("/v1/usage");
  function showHealth({ overview }) {
    phases = new Map(overview?.federations.map(({ name, phase }) => [name, phase]));
    render();
  }
  return { element: card.element, showHealth };
}

function describeStorage({ storage_bytes, max_storage_bytes }) {
  if (storage_bytes == null) return "–";
  return max_storage_bytes == null ? formatBytes(storage_bytes) : createSizeMeter(storage_bytes, max_storage_bytes);
}
