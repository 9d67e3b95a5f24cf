// The first page: the cluster, and the selected federation's fleet.

import { renderChart } from "./chart.js";
import { createBadge, createCard, createElement, createLegend, createLink, createNote, createSelect, createTile, renderTable } from "./elements.js";
import { SIGNALS, formatAge, formatBytes, formatLatency, formatNumber, formatPercent } from "./format.js";
import { FleetMap } from "./map.js";

const LISTED_CLIENT_COUNT = 5;
const RATE_LINES = [
  { label: "syncs", color: "#2563eb", field: "syncs_per_s" },
  { label: "errors", color: "#c62828", field: "errors_per_s" },
];
const LATENCY_LINES = [
  { label: "p50", color: "#2563eb", field: "p50_s" },
  { label: "p99", color: "#f59e0b", field: "p99_s" },
];
const RANKINGS = {
  "Highest self weight": (client) => client.self_weight ?? -1,
  "Most effective neighbors": (client) => client.effective_neighbor_count ?? -1,
  "Oldest upload": (client) => client.upload_age_s ?? -1,
  "Newest upload": (client) => -(client.upload_age_s ?? Infinity),
};

export function showOverview(page, federation, poll) {
  const tiles = {
    failures: createTile("Failures that can be absorbed"),
    nodes: createTile("Nodes ready"),
    rate: createTile("Syncs per second"),
    latency: createTile("Sync latency, p99"),
    online: createTile("Clients online"),
    stale: createTile("Clients stale"),
  };
  page.append(createElement("div", "tiles span-12", ...Object.values(tiles).map((tile) => tile.element)));
  showActivity(page, tiles, poll);
  if (federation) showFleet(page, tiles, federation, poll);
  else page.append(createNote("There is no federation yet. Create one with 'fedkin federation create'.", "p"));
  showNodes(page, tiles, poll);
}

function showNodes(page, tiles, poll) {
  const card = createCard("Nodes", "span-12");
  page.append(card.element);
  poll("/v1/cluster", 2, ({ nodes, has_quorum, tolerable_failure_count: failureCount }) => {
    const maxFailureCount = (nodes.length - 1) / 2;
    const readyCount = nodes.filter((node) => node.state === "ready").length;
    const tone = failureCount === maxFailureCount ? "good" : failureCount > 0 ? "warning" : "bad";
    if (has_quorum) tiles.failures.update(formatNumber(failureCount), `of ${maxFailureCount} with all nodes ready`, tone);
    else tiles.failures.update("No quorum", "Uploads are refused", "bad");
    const backlog = nodes.reduce((sum, node) => sum + node.repair_backlog, 0);
    tiles.nodes.update(`${readyCount} of ${nodes.length}`, `${formatNumber(backlog)} fragments to repair`, readyCount < nodes.length ? "warning" : "");
    const rows = nodes.map((node) => {
      const figures = [formatNumber(node.applied_position), formatNumber(node.repair_backlog), formatBytes(node.fragment_bytes), formatBytes(node.cache_bytes)];
      return [node.index, node.endpoint, createBadge(node.state), ...figures.map((text) => (node.state === "unreachable" ? "–" : text))];
    });
    renderTable(card.body, ["Node", "Endpoint", "State", "Applied round", "Repair backlog", "Fragments", "Cache"], rows, 3);
  });
}

function showActivity(page, tiles, poll) {
  const rate = createCard("Sync rate, all nodes", "span-6", createLegend(RATE_LINES));
  const latency = createCard("Sync latency on the server", "span-6", createLegend(LATENCY_LINES));
  page.append(rate.element, latency.element);
  poll("/v1/cluster/activity", 5, ({ interval_s, points, last_minute }) => {
    tiles.rate.update(formatNumber(last_minute.syncs_per_s, 1), `${formatNumber(last_minute.errors_per_s, 1)} errors/s, last minute`);
    tiles.latency.update(formatLatency(last_minute.p99_s), `p50 ${formatLatency(last_minute.p50_s)}, last minute`);
    const getSeries = (lines) => lines.map(({ color, field }) => ({ color, values: points.map((point) => point[field]) }));
    const labels = { firstLabel: formatAge(points.length * interval_s), lastLabel: "now" };
    renderChart(rate.body, getSeries(RATE_LINES), { ...labels, minLimit: 2, formatValue: (value) => `${formatNumber(value)}/s` });
    renderChart(latency.body, getSeries(LATENCY_LINES), { ...labels, minLimit: 0.02, formatValue: formatLatency });
  });
}

function showFleet(page, tiles, federation, poll) {
  let clients = [];
  const map = new FleetMap(federation, "span-7");
  const sampleNote = createNote("");
  const signals = createCard("Model signals", "", sampleNote);
  const rankingSelect = createSelect("Client order", Object.keys(RANKINGS), renderRanking);
  const ranking = createCard("Clients", "", rankingSelect);
  page.append(map.element, createElement("div", "stack span-5", signals.element, ranking.element));

  function renderRanking() {
    const getKey = RANKINGS[rankingSelect.value];
    const rows = clients
      .toSorted((left, right) => getKey(right) - getKey(left) || 0)
      .slice(0, LISTED_CLIENT_COUNT)
      .map((client) => [
        createLink(client.client_id, federation, client.client_id),
        createBadge(client.state),
        formatAge(client.upload_age_s),
        formatPercent(client.self_weight),
        formatNumber(client.effective_neighbor_count, 1),
      ]);
    renderTable(ranking.body, ["Client", "State", "Last upload", "Self weight", "Neighbors"], rows, 2);
  }

  const path = `/v1/federations/${encodeURIComponent(federation)}`;
  poll(`${path}/fleet`, 10, (fleet) => {
    const { online, stale, never_uploaded, revoked } = fleet.counts;
    tiles.online.update(formatNumber(online), `of ${formatNumber(online + stale + never_uploaded)}, in the last hour`);
    tiles.stale.update(formatNumber(stale), `${formatNumber(never_uploaded)} new, ${formatNumber(revoked)} revoked`);
    clients = fleet.clients;
    map.setClients(clients);
    renderRanking();
  });
  poll(`${path}/signals`, 10, ({ sample_count, p10, p50, p90 }) => {
    sampleNote.textContent = `Sample of ${formatNumber(sample_count)} models`;
    const rows = SIGNALS.map(({ name, label, format, note }) => [
      createElement("div", "", label, createNote(note, "div")),
      ...[p10, p50, p90].map((quantile) => format(quantile?.[name])),
    ]);
    renderTable(signals.body, ["Signal", "p10", "Median", "p90"], rows);
  });
}
