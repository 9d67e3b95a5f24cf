// The page of one client: its signals, versions, and the inputs of the selected version.

import { renderChart } from "./chart.js";
import { createBadge, createCard, createElement, createLink, createNote, createTile, renderTable } from "./elements.js";
import { SIGNALS, formatAge, formatNumber, formatPercent } from "./format.js";
import { FleetMap } from "./map.js";

export function showClient(page, federation, clientId, version, poll) {
  const heading = createElement("div", "heading span-12", createElement("h1", "", clientId));
  const signalViews = SIGNALS.map((signal) => ({ ...signal, tile: createTile(signal.label), chart: createElement("div", "") }));
  const inputsNote = createNote("");
  const inputs = createCard("Inputs", "span-5", inputsNote);
  const versions = createCard("Versions", "span-12");
  const map = new FleetMap(federation, "span-7", { showsLineage: true });
  for (const { tile, chart } of signalViews) tile.element.append(chart);
  const tiles = createElement("div", "tiles span-12", ...signalViews.map(({ tile }) => tile.element));
  page.append(heading, tiles, map.element, inputs.element, versions.element);

  const path = `/v1/federations/${encodeURIComponent(federation)}`;
  poll(`${path}/fleet`, 30, (fleet) => map.setClients(fleet.clients));
  poll(`${path}/clients/${encodeURIComponent(clientId)}/history`, 5, ({ client, models }) => {
    const summary = `Version ${client.version} · last upload ${formatAge(client.upload_age_s)}`;
    heading.replaceChildren(heading.firstChild, createBadge(client.state), createNote(summary), createLink("Back to the fleet", federation));
    const selected = version ? models.find(({ model }) => String(model.version) === version) : models[0];
    const lineage = selected?.model.lineage ?? [];
    inputsNote.textContent = selected ? `Version ${selected.model.version}, ${lineage.length} uploads` : "No such model among the recent ones";
    renderSignals(signalViews, models.toReversed(), selected);
    renderInputs(inputs.body, federation, lineage);
    renderVersions(versions.body, federation, models);
    map.setLineage(lineage);
  });
}

function renderSignals(signalViews, models, selected) {
  for (const { name, format, note, tile, chart } of signalViews) {
    tile.update(format(selected?.signals[name]), note);
    if (models.length < 2) continue;
    renderChart(chart, [{ color: "#2563eb", values: models.map(({ signals }) => signals[name]) }], {
      formatValue: format,
      minLimit: format === formatPercent ? 0.02 : 2,
      firstLabel: `version ${models[0].model.version}`,
      lastLabel: `version ${models.at(-1).model.version}`,
    });
  }
}

function renderInputs(container, federation, lineage) {
  const maxWeight = Math.max(...lineage.map(({ weight }) => weight));
  const sorted = [...lineage.slice(0, 1), ...lineage.slice(1).sort((left, right) => right.weight - left.weight)];
  const rows = sorted.map(({ client_id, sequence, round_id, weight }, index) => {
    const bar = createElement("span", "");
    bar.style.width = `${(100 * weight) / maxWeight}%`;
    return [
      index === 0 ? `${client_id} (own)` : createLink(client_id, federation, client_id),
      createElement("span", "", createElement("span", "bar", bar), formatPercent(weight)),
      formatNumber(sequence),
      formatNumber(round_id),
    ];
  });
  renderTable(container, ["Client", "Weight", "Sequence", "Round"], rows, 2);
}

function renderVersions(container, federation, models) {
  const rows = models.map(({ model, signals, upload_age_s }) => [
    createLink(`Version ${model.version}`, federation, model.client_id, model.version),
    createElement("code", "", model.digest.slice(0, 12)),
    formatAge(upload_age_s),
    formatNumber(model.lineage.length),
    ...SIGNALS.map(({ name, format }) => format(signals[name])),
    formatPercent(model.omitted_weight),
  ]);
  renderTable(container, ["Version", "Digest", "Uploaded", "Inputs", ...SIGNALS.map(({ label }) => label), "Omitted weight"], rows, 2);
}
