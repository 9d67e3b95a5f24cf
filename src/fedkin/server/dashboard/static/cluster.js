// The cluster's nodes and activity.

import { createPoller } from "./api.js";
import { chooseTone, getCpuUsages, renderNodeCapacities } from "./capacity.js";
import { renderChart } from "./chart.js";
import { createBadge, createCard, createElement, createLegend, createNote, renderTable } from "./elements.js";
import { formatAge, formatBytes, formatLatency, formatNumber, formatPercent } from "./format.js";

const RATE_LINES = [
  { label: "syncs", color: "#2563eb", field: "syncs_per_s" },
  { label: "errors", color: "#c62828", field: "errors_per_s" },
];
const LATENCY_LINES = [
  { label: "p50", color: "#2563eb", field: "p50_s" },
  { label: "p99", color: "#f59e0b", field: "p99_s" },
];
const NODE_COLUMNS = [
  ["Node", "left"],
  ["Endpoint", "left optional"],
  ["State", "left"],
  ["Repair backlog"],
  ["Lost uploads"],
  ["Applied round", "optional"],
  ["Fragments", "optional"],
  ["Cache", "optional"],
  ["Release", "optional"],
];

export function createNodesCard(tiles) {
  const note = createNote("");
  const card = createCard("Nodes", "span-8", note);
  function showHealth({ overview, isCurrent }) {
    if (isCurrent) updateNodeTiles(tiles, overview);
    else for (const tile of [tiles.failures, tiles.nodes]) tile.update("Unknown", "No current answer from this node", "neutral");
    if (!overview) return;
    note.textContent = `As node ${overview.node_index} sees them`;
    const { nodes, zones } = overview.status;
    const insertZone = ([index, ...others], zone) => (zones.length ? [index, zone, ...others] : [index, ...others]);
    const rows = nodes.map((node) => insertZone(createNodeRow(node, isCurrent, !overview.token_federation), describeZone(zones, node.zone)));
    renderTable(card.body, insertZone(NODE_COLUMNS, ["Zone", "left"]), rows);
  }
  return { element: card.element, showHealth };
}

function updateNodeTiles(tiles, overview) {
  const { status, is_serving, accepts_uploads } = overview;
  const { nodes, has_quorum, tolerable_failure_count: failureCount } = status;
  const maxFailureCount = Math.floor((nodes.length - 1) / 2);
  const tone = failureCount === maxFailureCount ? "good" : failureCount > 0 ? "warning" : "bad";
  if (accepts_uploads || (has_quorum && !is_serving)) tiles.failures.update(formatNumber(failureCount), `of ${maxFailureCount} with all nodes ready`, tone);
  else tiles.failures.update(has_quorum ? "Disks full" : "No quorum", "Uploads are refused", "bad");
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const backlog = nodes.reduce((sum, node) => sum + node.repair_backlog, 0);
  const backlogNote = overview.token_federation ? "" : `${formatNumber(backlog)} fragments to repair`;
  tiles.nodes.update(`${readyCount} of ${nodes.length}`, backlogNote, !has_quorum ? "bad" : readyCount < nodes.length ? "warning" : "");
}

function describeZone(zones, name) {
  const roundTripS = zones.find((zone) => zone.name === name)?.round_trip_s;
  return roundTripS ? `${name}, ${formatLatency(roundTripS)}` : name;
}

function createNodeRow(node, isCurrent, hasFigures) {
  const isKnown = isCurrent && node.state !== "unreachable";
  const states = [isCurrent ? node.state : "unknown", ...(isKnown && node.is_slow ? ["slow"] : [])];
  const figures = [
    formatNumber(node.repair_backlog),
    createElement("span", node.lost_upload_count ? "bad" : "", formatNumber(node.lost_upload_count)),
    formatNumber(node.applied_position),
    formatBytes(node.fragment_bytes),
    formatBytes(node.cache_bytes),
  ];
  return [node.index, node.endpoint, createElement("span", "badges", ...states.map(createBadge)), ...figures.map((figure) => (isKnown && hasFigures ? figure : "–")), node.release || "–"];
}

export function createActivityCards(tiles, signal) {
  const rate = createCard("Sync rate, all nodes", "span-6", createLegend(RATE_LINES));
  const latency = createCard("Sync latency on the server", "span-6", createLegend(LATENCY_LINES));
  const capacity = createCard("Capacity", "span-12", createNote("Peaks are those of the last 10 minutes"));
  createPoller(rate.element, 5, signal, ({ interval_s, points, last_minute, nodes }) => {
    const peakRate = Math.max(...points.map((point) => point.syncs_per_s));
    tiles.currentRate.update(formatNumber(points.at(-1).syncs_per_s, 1), `Peak ${formatNumber(peakRate, 1)} in 10 minutes`);
    const [usage, peakUsage] = [0, 1].map((index) => Math.max(...nodes.map((node) => getCpuUsages(node)[index])));
    if (nodes.length) tiles.cpu.update(formatPercent(usage), `Peak ${formatPercent(peakUsage)} in 10 minutes`, chooseTone(usage));
    renderNodeCapacities(capacity.body, nodes);
    tiles.rate.update(formatNumber(last_minute.syncs_per_s, 1), `${formatNumber(last_minute.errors_per_s, 1)} errors/s, last minute`);
    tiles.latency.update(formatLatency(last_minute.p99_s), `p50 ${formatLatency(last_minute.p50_s)}, on the server, last minute`);
    const getSeries = (lines) => lines.map(({ color, field, label }) => ({ color, label, values: points.map((point) => point[field]) }));
    const labels = { firstLabel: formatAge(points.length * interval_s), lastLabel: "now", describePoint: (index) => formatAge((points.length - 1 - index) * interval_s) };
    renderChart(rate.body, getSeries(RATE_LINES), { ...labels, minLimit: 2, formatValue: (value, isExact) => `${formatNumber(value, isExact ? 1 : 0)}/s` });
    renderChart(latency.body, getSeries(LATENCY_LINES), { ...labels, minLimit: 0.02, formatValue: formatLatency });
  })("/v1/cluster/activity");
  return [rate.element, latency.element, capacity.element];
}
