// The page of one client: the signals and inputs of the selected version, its neighbors in a period, and its versions.

import { createPath, createPoller } from "./api.js";
import { renderChart } from "./chart.js";
import { createBadge, createButton, createCard, createDateInput, createElement, createLink, createNote, createTile, renderTable, replaceContent } from "./elements.js";
import { SIGNALS, formatAge, formatCount, formatDate, formatNumber, formatPercent, formatTime, parseDate } from "./format.js";
import { FleetMap } from "./map.js";
import { getRoute, updateRoute } from "./route.js";

const DEFAULT_PERIOD_DAY_COUNT = 30;
const UNLIMITED_DATE = "any";

export function createClientPage(page, { federation, clientId }, signal, { fleetQuery }) {
  const getPath = (name, query) => createPath(federation, ["clients", clientId, name], query);
  const title = createElement("h1", "", clientId);
  const status = createElement("div", "heading");
  const heading = createElement("div", "heading span-12", title, status, createLink("Back to the fleet", { federation, query: fleetQuery }));
  const signalViews = SIGNALS.map((each) => ({ ...each, tile: createTile(each.label), chart: createElement("div", "") }));
  for (const { tile, chart } of signalViews) tile.element.append(chart);
  const tiles = createElement("div", "tiles signals span-12", ...signalViews.map(({ tile }) => tile.element));
  const inputsNote = createNote("");
  const inputs = createCard("Inputs", "span-5 inputs", inputsNote);
  const map = new FleetMap(federation, "span-7", signal, { showsLineage: true });
  const neighbors = createNeighborsCard(getPath, signal);
  const versions = createVersionsCard(getPath, signal, (models) => renderSignalCharts(signalViews, models));
  page.append(heading, tiles, inputs.element, map.element, neighbors.element, versions.element);

  const selectModel = createPoller(inputs.element, 5, signal, ({ client, models }) => {
    const [newest] = models.map(hideUnknownTurnover);
    const { version, query } = getRoute();
    const isLatest = version ? version === String(client.version) : !(query.max_version || query.until);
    // The history omits a version that a rollback has reset to the initial parameters.
    const isInitial = isLatest && client.version > 0 && client.self_weight === null && !client.is_erased;
    const selected = !isInitial && (!version || String(newest?.model.version) === version) ? newest : null;
    const lineage = selected?.model.lineage ?? [];
    replaceContent(status, createBadge(client.is_erased ? "erased" : client.state), createNote(describeSelection(client, selected, version, isInitial)));
    inputsNote.textContent = selected ? `Version ${selected.model.version}, ${formatCount(lineage.length, "upload")}` : "No model";
    if (isInitial) inputsNote.textContent = `Version ${client.version}, 0 uploads. It has the initial parameters`;
    for (const { name, format, note, tile } of signalViews) tile.update(format(selected?.signals[name]), note);
    if (selected?.model.replacement) inputsNote.textContent += `. ${describeReplacement(selected.model)}`;
    const rows = lineage.toSorted((left, right) => (right.client_id === clientId) - (left.client_id === clientId) || right.weight - left.weight);
    renderWeights(inputs.body, rows, "weight", [["Weight"], ["Sequence", "optional"], ["Round", "optional"]], (entry) => [
      formatNumber(entry.sequence),
      formatNumber(entry.round_id),
    ]);
    map.setLineage(lineage, clientId);
    if (client.is_erased) versions.showHistory({ client, models: [] });
  });
  return {
    showRoute(route) {
      if (route.version && !/^[0-9]{1,18}$/.test(route.version)) return updateRoute({ version: null }, { replace: true });
      const selection = route.version ? { max_version: route.version } : getPageQuery(route);
      selectModel(getPath("history", { ...selection, limit: 1 }));
      for (const view of [map, neighbors, versions]) view.showRoute(route);
    },
  };
}

function hideUnknownTurnover(summary) {
  return summary.has_predecessor ? summary : { ...summary, signals: { ...summary.signals, neighbor_turnover: null } };
}

function getPageQuery({ query }) {
  return { max_version: query.max_version, end_s: parseDate(query.until, 1) };
}

function describeSelection(client, selected, version, isInitial) {
  if (client.is_erased) return "Its uploads and models were erased";
  const lastUpload = `last upload ${formatAge(client.upload_age_s)}`;
  if (isInitial) return `Version ${client.version}, the latest · ${lastUpload}`;
  if (!selected) return `${version ? `Version ${version} is not retained` : "No retained version"} · ${lastUpload}`;
  if (selected.model.version === client.version) return `Version ${client.version}, the latest · ${lastUpload}`;
  return `Version ${selected.model.version} of ${formatTime(selected.uploaded_at_s)} · the latest is ${client.version} · ${lastUpload}`;
}

function describeShapes({ shape_index, converted_count }) {
  const shape = shape_index ? `extension ${shape_index}` : "first shape";
  return `(${shape}${converted_count ? `, ${formatCount(converted_count, "input")} of another shape` : ""})`;
}

function renderSignalCharts(signalViews, models) {
  for (const { name, format, chart } of signalViews) {
    if (models.length < 2) chart.replaceChildren();
    else {
      renderChart(chart, [{ color: "#2563eb", values: models.map(({ signals }) => signals[name]).toReversed() }], {
        formatValue: (value) => format(value),
        minLimit: format === formatPercent ? 0.02 : 2,
        describePoint: (index) => `Version ${models.at(-1 - index).model.version}`,
        firstLabel: formatAge(models.at(-1).upload_age_s),
        lastLabel: formatAge(models[0].upload_age_s),
      });
    }
  }
}

function renderWeights(container, entries, weightField, columns, getOtherCells) {
  const { federation, clientId } = getRoute();
  const maxWeight = Math.max(...entries.map((entry) => entry[weightField]));
  const rows = entries.map((entry) => {
    const bar = createElement("span", "");
    bar.style.width = `${(100 * entry[weightField]) / maxWeight}%`;
    return [
      entry.client_id === clientId ? createElement("span", "wrap", `${entry.client_id} (own)`) : createLink(entry.client_id, { federation, clientId: entry.client_id }),
      createElement("span", "", createElement("span", "bar", bar), createElement("span", "weight", formatPercent(entry[weightField]))),
      ...getOtherCells(entry),
    ];
  });
  renderTable(container, [["Client", "left"], ...columns], rows, "scroll");
}

function describeReplacement({ version, replacement }) {
  if (!replacement) return "";
  const { kind, source_client_id, source_version, is_exact } = replacement;
  const source = kind === "rollback" ? `Rollback to version ${source_version}` : `Copy of version ${source_version} of ${source_client_id}`;
  // An erasure, a storage limit or a restore has made the later version, which can have other inputs.
  if (version > replacement.version) return `Derived from version ${replacement.version}: ${source[0].toLowerCase()}${source.slice(1)}`;
  return source + (is_exact ? "" : ", without some inputs");
}

function createNeighborsCard(getPath, signal) {
  const from = createDateInput("From", signal, (value, options) => updateRoute({ query: { from: value || UNLIMITED_DATE } }, options));
  const to = createDateInput("To", signal, (value, options) => updateRoute({ query: { to: value } }, options));
  const card = createCard("Neighbors in a period", "span-5", createElement("div", "controls", from.element, to.element));
  const summary = createNote("", "p");
  card.body.after(summary);
  const selectPath = createPoller(card.element, 15, signal, ({ version_count, sample_count, neighbor_count, inputs, erased_weight }) => {
    const sample = sample_count < version_count ? `a sample of ${formatNumber(sample_count)} of ` : "";
    const listedCount = inputs.filter((entry) => entry.client_id !== getRoute().clientId).length;
    const listed = listedCount < neighbor_count ? ` The heaviest ${listedCount} are listed.` : "";
    const erased = erased_weight ? ` Erased clients had ${formatPercent(erased_weight)} of the weight.` : "";
    summary.textContent = version_count
      ? `${formatCount(neighbor_count, "neighbor")} in ${sample}${formatCount(version_count, "version")}.${listed}${erased}`
      : "No retained version in this period.";
    renderWeights(card.body, inputs, "mean_weight", [["Mean weight"], ["In versions", "optional"]], (entry) => [formatPercent(entry.version_fraction)]);
  });
  function showRoute({ query }) {
    const endS = parseDate(query.to, 1);
    const fromDate = query.from ?? formatDate((endS ?? Date.now() / 1000) - DEFAULT_PERIOD_DAY_COUNT * 86400);
    from.setValue(fromDate === UNLIMITED_DATE ? "" : fromDate);
    to.setValue(query.to ?? formatDate(Date.now() / 1000));
    selectPath(getPath("neighbors", { start_s: parseDate(fromDate), end_s: endS }));
  }
  return { element: card.element, showRoute };
}

function createVersionsCard(getPath, signal, showModels) {
  let history = { models: [] };
  const showPage = (query, options) => updateRoute({ version: null, query: { until: null, max_version: null, ...query } }, options);
  const until = createDateInput("Until", signal, (value, options) => showPage({ until: value }, options));
  const newest = createButton("Newest", () => showPage({}));
  const older = createButton("Older", () => showPage({ max_version: history.models.at(-1).model.version - 1 }));
  const card = createCard("Versions", "span-7", createElement("div", "controls", until.element, newest, older));
  const columns = [["Version", "left"], ["Uploaded", "left"], ["Inputs", "optional"], ["Self weight"], ["Neighbors", "optional"], ["Turnover", "optional"], ["Digest", "optional"]];

  function renderVersions() {
    const route = getRoute();
    const selectedVersion = route.version || String(newest.disabled ? history.client?.version : history.models[0]?.model.version);
    older.disabled = !history.has_older_models;
    const rows = history.models.map(({ model, signals, uploaded_at_s, shapes }) => {
      const link = createLink(`Version ${model.version}`, { ...route, version: model.version });
      if (String(model.version) === selectedVersion) link.ariaCurrent = "true";
      return [
        shapes ? createElement("span", "wrap-words", link, ` ${describeShapes(shapes)}`) : link,
        createElement("span", "wrap-words", [formatTime(uploaded_at_s), describeReplacement(model)].filter(Boolean).join(". ")),
        formatNumber(model.lineage.length),
        formatPercent(signals.self_weight),
        formatNumber(signals.effective_neighbor_count, 1),
        formatPercent(signals.neighbor_turnover),
        createElement("code", "", model.digest.slice(0, 12)),
      ];
    });
    renderTable(card.body, columns, rows, "scroll");
  }
  function showHistory(body) {
    history = { ...body, models: body.models.map(hideUnknownTurnover) };
    showModels(history.models);
    renderVersions();
  }
  const selectPath = createPoller(card.element, 15, signal, showHistory);
  function showRoute(route) {
    until.setValue(route.query.until ?? "");
    newest.disabled = !(route.version || route.query.until || route.query.max_version);
    selectPath(getPath("history", getPageQuery(route)));
    renderVersions();
  }
  return { element: card.element, showRoute, showHistory };
}
