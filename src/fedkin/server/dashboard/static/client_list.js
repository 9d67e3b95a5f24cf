// The list of a federation's clients. The node filters, orders and pages it.

import { createPath, createPoller } from "./api.js";
import { createBadge, createButton, createCard, createElement, createLink, createNote, renderTable } from "./elements.js";
import { formatAge, formatNumber, formatPercent } from "./format.js";
import { getRoute, updateRoute } from "./route.js";

const PAGE_SIZE = 15;
const TYPING_DELAY_MS = 200;
const FILTERS = {
  active: { label: "Active", note: "Not revoked" },
  stale: { label: "Silent", note: "No upload for over an hour", order: "upload_age_s" },
  never_uploaded: { label: "Never synced", note: "Enrolled, without an upload" },
  isolated: { label: "Isolated", note: "Learning from nobody: a self weight of 95% or more", order: "self_weight" },
  revoked: { label: "Revoked", note: "Revoked or erased" },
  all: { label: "All", note: "Active and revoked" },
};
const COLUMNS = [
  { label: "Client", order: "client_id", className: "left" },
  { label: "State", className: "left" },
  { label: "Last upload", order: "upload_age_s" },
  { label: "Self weight", order: "self_weight" },
  { label: "Neighbors", order: "effective_neighbor_count", className: "optional" },
];

const getDefaultDirection = (order) => (order === "client_id" ? "ascending" : "descending");
const changeQuery = (query, options) => updateRoute({ query: { page: null, ...query } }, options);

function parseQuery(query) {
  const filter = Object.hasOwn(FILTERS, query.filter) ? query.filter : "active";
  const order = COLUMNS.find(({ order }) => order && order === query.order)?.order ?? FILTERS[filter].order ?? "client_id";
  const direction = ["ascending", "descending"].includes(query.direction) ? query.direction : getDefaultDirection(order);
  const pageNumber = Math.max(1, Number.parseInt(query.page) || 1);
  return { filter, search: query.search ?? "", order, direction, pageNumber };
}

export function createClientList(federation, className, signal, showCounts) {
  let state = parseQuery({});
  let typingTimer = null;
  const input = Object.assign(createElement("input", ""), { type: "search", placeholder: "Filter by part of an id", ariaLabel: "Filter by id" });
  input.addEventListener("input", () => {
    clearTimeout(typingTimer);
    typingTimer = setTimeout(() => {
      typingTimer = null;
      if (!signal.aborted) changeQuery({ search: input.value }, { replace: Boolean(getRoute().query.search) });
    }, TYPING_DELAY_MS);
  });
  const buttons = Object.entries(FILTERS).map(([filter, { label }]) => ({
    filter,
    element: createButton(label, () => changeQuery({ filter, order: null, direction: null })),
  }));
  const previous = createButton("Previous", () => changeQuery({ page: state.pageNumber - 1 }));
  const next = createButton("Next", () => changeQuery({ page: state.pageNumber + 1 }));
  const summary = createNote("");
  const card = createCard("Clients", className, input);
  card.element.id = "clients";
  card.body.before(createElement("div", "controls filters", ...buttons.map(({ element }) => element)));
  card.body.after(createElement("div", "card-footer", summary, createElement("div", "controls", previous, next)));

  const selectPath = createPoller(card.element, 5, signal, ({ counts, match_counts, age_s, clients }) => {
    showCounts(counts);
    for (const { filter, element } of buttons) element.textContent = `${FILTERS[filter].label} ${formatNumber(match_counts[filter])}`;
    const count = match_counts[state.filter];
    const offset = (state.pageNumber - 1) * PAGE_SIZE;
    if (offset > 0 && offset >= count) return changeQuery({ page: Math.ceil(count / PAGE_SIZE) || null }, { replace: true });
    const range = count ? `${formatNumber(offset + 1)} to ${formatNumber(offset + clients.length)} of ${formatNumber(count)}` : "No client matches";
    summary.textContent = `${range}. ${FILTERS[state.filter].note}.${age_s >= 15 ? ` Read ${formatAge(age_s)}.` : ""}`;
    previous.disabled = offset === 0;
    next.disabled = offset + PAGE_SIZE >= count;
    const rows = clients.map((client) => [
      createLink(client.client_id, { federation, clientId: client.client_id }),
      createBadge(client.is_erased ? "erased" : client.state),
      client.is_erased ? "–" : formatAge(client.upload_age_s),
      formatPercent(client.self_weight),
      formatNumber(client.effective_neighbor_count, 1),
    ]);
    renderTable(card.body, COLUMNS.map((column) => [createHeader(column, state), column.className]), rows);
  });

  function showRoute({ query }) {
    state = parseQuery(query);
    const { pageNumber, ...selection } = state;
    if (typingTimer === null && input.value !== state.search) input.value = state.search;
    for (const { filter, element } of buttons) element.ariaPressed = String(filter === state.filter);
    selectPath(createPath(federation, ["fleet", "clients"], { ...selection, offset: (pageNumber - 1) * PAGE_SIZE, limit: PAGE_SIZE }));
  }
  return { element: card.element, showRoute };
}

function createHeader({ label, order }, state) {
  if (!order) return label;
  const [arrow, reversed] = state.direction === "ascending" ? ["▲", "descending"] : ["▼", "ascending"];
  const [text, direction] = order === state.order ? [`${label} ${arrow}`, reversed] : [label, getDefaultDirection(order)];
  const button = createButton(text, () => changeQuery({ order, direction }));
  button.dataset.name = order;
  return button;
}
