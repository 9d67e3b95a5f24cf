// The first page: the cluster, and the selected federation's fleet.

import { createPath, createPoller } from "./api.js";
import { createFederationsCard } from "./capacity.js";
import { createClientList } from "./client_list.js";
import { createActivityCards, createNodesCard } from "./cluster.js";
import { createBadge, createCard, createElement, createNote, createTile, renderTable, replaceContent } from "./elements.js";
import { SIGNALS, formatNumber } from "./format.js";
import { FleetMap } from "./map.js";

export function createOverviewPage(page, { federation }, signal, { isMissing, tokenFederation }) {
  const tiles = {
    failures: createTile("Failures that can be absorbed"),
    nodes: createTile("Nodes ready"),
    rate: createTile("Syncs per second"),
    currentRate: createTile("Current sync rate"),
    cpu: createTile("CPU of the busiest node"),
    latency: createTile("Sync latency, p99"),
    online: createTile("Clients online"),
    stale: createTile("Clients silent"),
  };
  const heading = createElement("div", "heading span-12");
  const nodes = createNodesCard(tiles);
  const fleet = federation && !isMissing ? createFleetCards(federation, tiles, signal) : null;
  const tileRow = createElement("div", "tiles span-12", ...Object.values(tiles).map((tile) => tile.element));
  // The cluster's activity includes that of the other federations.
  for (const tile of [tiles.rate, tiles.currentRate, tiles.cpu, tiles.latency]) tile.element.hidden = Boolean(tokenFederation);
  const activityCards = tokenFederation ? [] : createActivityCards(tiles, signal);
  const federations = createFederationsCard(federation, signal);
  page.append(tileRow, ...activityCards, heading, ...(fleet?.elements ?? []), nodes.element, federations.element);
  return {
    showRoute: (route) => fleet?.showRoute(route),
    showHealth(health) {
      nodes.showHealth(health);
      federations.showHealth(health);
      replaceContent(heading, ...describeFederation(federation, health));
    },
  };
}

function describeFederation(name, { overview, isCurrent }) {
  const federation = overview?.federations.find((each) => each.name === name);
  const title = createElement("h1", "", name);
  if (federation) return [title, createBadge(federation.phase), createNote(`Encoding ${federation.encoding}`)];
  if (overview?.token_federation && name && name !== overview.token_federation) return [title, createNote(`This token is only for ${overview.token_federation}.`)];
  // A node without a quorum may have an empty or old replica.
  if (!isCurrent || !overview.is_serving) return [title, createNote("The federations are unknown until this node has a quorum.")];
  if (name) return [title, createNote("This federation does not exist.")];
  return [createNote("There is no federation yet. Create one with 'fedkin federation create'.")];
}

function createFleetCards(federation, tiles, signal) {
  const map = new FleetMap(federation, "span-6", signal);
  const list = createClientList(federation, "span-6", signal, ({ active, online, stale, never_uploaded, isolated }) => {
    tiles.online.update(formatNumber(online), `of ${formatNumber(active)}, in the last hour`);
    tiles.stale.update(formatNumber(stale), `${formatNumber(never_uploaded)} never synced, ${formatNumber(isolated)} isolated`);
  });
  const sampleNote = createNote("");
  const signals = createCard("Model signals", "span-4", sampleNote);
  createPoller(signals.element, 10, signal, ({ sample_count, p10, p50, p90 }) => {
    sampleNote.textContent = `Sample of ${formatNumber(sample_count)} models`;
    const rows = SIGNALS.map(({ name, label, format, note }) => [
      createElement("div", "wrap", label, createNote(note, "div")),
      ...[p10, p50, p90].map((quantile) => format(quantile?.[name])),
    ]);
    renderTable(signals.body, [["Signal", "left"], ["p10"], ["Median"], ["p90"]], rows);
  })(createPath(federation, ["signals"]));
  return {
    elements: [list.element, map.element, signals.element],
    showRoute(route) {
      list.showRoute(route);
      map.showRoute(route);
    },
  };
}
