// The fleet by similarity, on a canvas, which stays fast with thousands of points.

import { createPath, createPoller } from "./api.js";
import { createButton, createCard, createElement, createLegend, createNote, createSelect, replaceContent } from "./elements.js";
import { formatAge, formatCount, formatNumber, formatPercent } from "./format.js";
import { createHash, updateRoute } from "./route.js";
import { Viewport } from "./viewport.js";

const ZOOM_STEP = 2;
const SAVE_DELAY_MS = 300;
const HOVER_DISTANCE = 12;
const SCALE = ["#f59e0b", "#84b84a", "#14a3a3", "#2563eb"];

function createScale(field, limits, labels) {
  return labels.map((label, index) => ({
    label,
    color: SCALE[index],
    matches: (client) => client[field] != null && client[field] < (limits[index] ?? Infinity),
  }));
}

// A client takes the first class that matches.
const COLORINGS = {
  state: [
    { label: "online", color: "#2563eb", matches: (client) => client.state === "online" },
    { label: "silent", color: "#f59e0b", matches: () => true },
  ],
  self_weight: createScale("self_weight", [0.1, 0.25, 0.5], ["under 10%", "10 to 25%", "25 to 50%", "50% or more"]),
  effective_neighbors: createScale("effective_neighbor_count", [2, 8, 16], ["under 2", "2 to 8", "8 to 16", "16 or more"]),
};
const MATCH_CLASS = { label: "matches the filter", color: "#c62828" };
const ISOLATED_CLASS = { label: "isolated", color: "#7e22ce", isRing: true, matches: (client) => client.self_weight >= 0.95 };
// Between MAIN_WIDTH and STRIP_START of outliers.py.
const OUTLIER_BORDER_X = 0.915;
const UNCLASSIFIED_COLOR = "#b9c3d2";
const LINEAGE_CLASSES = [
  { label: "this client", color: "#c62828" },
  { label: "neighbors, sized by weight", color: "#2563eb" },
];

export class FleetMap {
  #fleet = null;
  #points = [];
  #lineage = [];
  #clientId = null;
  #query = null;
  #frameId = null;
  #saveTimer = null;
  #canvas = createElement("canvas", "");
  #tooltip = createElement("div", "tooltip");
  #legend = createElement("div", "card-footer");
  #select = createSelect("Map colors", Object.keys(COLORINGS).map((name) => new Option(`Color by ${name.replace("_", " ")}`, name)));
  #viewport;
  #showsLineage;

  constructor(federation, className, signal, { showsLineage = false } = {}) {
    this.#showsLineage = showsLineage;
    this.#viewport = new Viewport(this.#canvas, () => this.#saveView(signal), (event) => {
      const point = this.#findPoint(event);
      if (!point) return;
      this.#writeView();
      location.hash = createHash({ federation, clientId: point.client.client_id });
    });
    const buttons = [["+", "Zoom in", ZOOM_STEP], ["−", "Zoom out", 1 / ZOOM_STEP], ["Fit", "Fit the fleet", 0]].map(([text, ariaLabel, factor]) =>
      Object.assign(createButton(text, () => this.#viewport.scaleZoom(factor)), { ariaLabel }),
    );
    const controls = createElement("div", "controls", ...(showsLineage ? [] : [this.#select]), ...buttons);
    const card = createCard("Fleet by similarity", `map-card ${className}`, controls);
    card.body.className = "map";
    card.body.append(this.#canvas, this.#tooltip);
    card.element.append(this.#legend);
    this.element = card.element;
    this.#tooltip.hidden = true;
    this.#select.addEventListener("change", () => updateRoute({ query: { color: this.#select.value } }, { replace: true }));
    this.#canvas.addEventListener("mousemove", (event) => this.#showTooltip(event.buttons ? null : this.#findPoint(event)));
    this.#canvas.addEventListener("mouseleave", () => this.#showTooltip(null));
    new ResizeObserver(() => this.#requestDraw()).observe(this.#canvas);
    createPoller(this.element, 30, signal, (fleet) => {
      this.#fleet = fleet;
      this.#points = fleet.clients.filter((client) => client.position).map((client) => ({ client }));
      this.#requestDraw();
    })(createPath(federation, ["fleet"]));
  }

  showRoute({ query: { color, search = "", view = "" } }) {
    const query = { color: Object.hasOwn(COLORINGS, color) ? color : "state", search: search.trim().toLowerCase(), view };
    if (JSON.stringify(query) === JSON.stringify(this.#query)) return;
    if (view !== this.#query?.view && this.#saveTimer === null) {
      const [x, y, zoom] = [0, 1, 2].map((index) => Number(view.split("_")[index]) || 0);
      this.#viewport.setView([x, y], zoom);
    }
    this.#query = query;
    this.#select.value = query.color;
    this.#requestDraw();
  }

  setLineage(lineage, clientId) {
    this.#clientId = clientId;
    this.#lineage = lineage;
    this.#requestDraw();
  }

  /** Browsers limit the rate of history changes, so a gesture is saved when it ends. */
  #saveView(signal) {
    this.#showTooltip(null);
    this.#requestDraw();
    clearTimeout(this.#saveTimer);
    this.#saveTimer = setTimeout(() => signal.aborted || this.#writeView(), SAVE_DELAY_MS);
  }

  #writeView() {
    const { center, zoom } = this.#viewport;
    const view = zoom > 1 ? [...center, zoom].map((value) => Number(value.toFixed(5))).join("_") : null;
    this.#saveTimer = null;
    updateRoute({ query: { view } }, { replace: true });
  }

  #requestDraw() {
    cancelAnimationFrame(this.#frameId);
    this.#frameId = requestAnimationFrame(() => this.#draw());
  }

  #draw() {
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    this.#canvas.width = width * devicePixelRatio;
    this.#canvas.height = height * devicePixelRatio;
    const context = this.#canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    const { color, search } = this.#query;
    const classes = this.#showsLineage ? [] : COLORINGS[color];
    const radius = Math.min(5, Math.max(1.3, 70 / Math.sqrt(this.#points.length)) * Math.sqrt(this.#viewport.zoom));
    const project = this.#viewport.createProjection();
    for (const point of this.#points) [point.x, point.y] = project(point.client.position);
    const visiblePoints = this.#points.filter(({ x, y }) => x >= 0 && x <= width && y >= 0 && y <= height);
    if (this.#points.some(({ client }) => client.is_outlier)) drawOutlierStrip(context, project([OUTLIER_BORDER_X, 0])[0], width, height);
    context.globalAlpha = 0.65;
    for (const point of visiblePoints) {
      fillCircle(context, point, point.client.is_outlier ? Math.max(3, radius) : radius, classes.find(({ matches }) => matches(point.client))?.color ?? UNCLASSIFIED_COLOR);
    }
    for (const point of search ? visiblePoints : []) {
      if (point.client.client_id.toLowerCase().includes(search)) fillCircle(context, point, radius + 1, MATCH_CLASS.color);
    }
    Object.assign(context, { globalAlpha: 1, strokeStyle: ISOLATED_CLASS.color, lineWidth: 1.5 });
    for (const { x, y } of visiblePoints.filter(({ client }) => ISOLATED_CLASS.matches(client))) {
      context.beginPath();
      context.arc(x, y, Math.max(3, radius) + 2.5, 0, 2 * Math.PI);
      context.stroke();
    }
    Object.assign(context, { globalAlpha: 0.65, lineWidth: 1 });
    const lineageNote = this.#drawLineage(context);
    const legend = createLegend([...(this.#showsLineage ? LINEAGE_CLASSES : classes), ISOLATED_CLASS, ...(search ? [MATCH_CLASS] : [])]);
    replaceContent(this.#legend, legend, createNote(this.#describePoints(visiblePoints.length) + lineageNote));
  }

  #describePoints(visibleCount) {
    if (!this.#fleet) return "The node is computing the map.";
    const { counts, clients } = this.#fleet;
    const isSample = clients.length < Object.values(counts).reduce((sum, count) => sum + count);
    const shown = visibleCount < counts.online + counts.stale ? `${formatNumber(visibleCount)} of ` : "";
    const outlierCount = clients.filter((client) => client.is_outlier).length;
    const outliers = outlierCount ? ` The right strip has ${formatCount(outlierCount, "outlier")}, far from all others.` : "";
    return `${shown}${formatNumber(counts.online + counts.stale)} clients${isSample ? ", a sample" : ""}. Close points have similar parameters.${outliers}`;
  }

  /** Returns a note if the map lacks the client. */
  #drawLineage(context) {
    if (!this.#lineage.length || !this.#fleet) return "";
    const pointsById = new Map(this.#points.map((point) => [point.client.client_id, point]));
    const own = { point: pointsById.get(this.#clientId) };
    const neighbors = this.#lineage.filter(({ client_id }) => client_id !== this.#clientId).map(({ client_id, weight }) => ({ point: pointsById.get(client_id), weight }));
    context.strokeStyle = "#93b4f5";
    for (const { point, weight } of neighbors.filter(({ point }) => point)) {
      if (own.point) {
        context.beginPath();
        context.moveTo(own.point.x, own.point.y);
        context.lineTo(point.x, point.y);
        context.stroke();
      }
      fillCircle(context, point, 3 + 10 * Math.sqrt(weight), LINEAGE_CLASSES[1].color);
    }
    if (!own.point) return " This client is not among them.";
    context.globalAlpha = 1;
    fillCircle(context, own.point, 5, LINEAGE_CLASSES[0].color);
    return "";
  }

  #findPoint({ offsetX, offsetY }) {
    let nearest = null;
    let nearestDistance = HOVER_DISTANCE;
    for (const point of this.#points) {
      const distance = Math.hypot(point.x - offsetX, point.y - offsetY);
      if (distance < nearestDistance) [nearest, nearestDistance] = [point, distance];
    }
    return nearest;
  }

  #showTooltip(point) {
    this.#tooltip.hidden = !point;
    this.#canvas.style.cursor = point ? "pointer" : "";
    if (!point) return;
    const { client_id, upload_age_s, self_weight, is_outlier } = point.client;
    this.#tooltip.textContent = `${client_id} · ${formatAge(upload_age_s)} · self weight ${formatPercent(self_weight)}${is_outlier ? " · outlier" : ""}`;
    const transform = `translate(${(-100 * point.x) / this.#canvas.clientWidth}%, -140%)`;
    Object.assign(this.#tooltip.style, { left: `${point.x}px`, top: `${point.y}px`, transform });
  }
}

function drawOutlierStrip(context, left, width, height) {
  context.fillStyle = "#eceff5";
  context.fillRect(left, 0, Math.max(0, width - left), height);
  Object.assign(context, { fillStyle: "#5d6b7f", font: "11px system-ui, sans-serif", textAlign: "center" });
  if (width - left > 40) context.fillText("outliers", (Math.max(0, left) + width) / 2, 13);
}

function fillCircle(context, { x, y }, radius, color) {
  context.fillStyle = color;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}
