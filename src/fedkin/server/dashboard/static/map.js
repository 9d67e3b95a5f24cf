// The fleet by similarity, on a canvas, which stays fast with thousands of points.

import { createCard, createElement, createHash, createLegend, createNote, createSelect } from "./elements.js";
import { formatAge, formatNumber, formatPercent } from "./format.js";

const PADDING = 18;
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
  "Color by state": [
    { label: "online", color: "#2563eb", matches: (client) => client.state === "online" },
    { label: "stale", color: "#f59e0b", matches: () => true },
  ],
  "Color by self weight": createScale("self_weight", [0.1, 0.25, 0.5], ["under 10%", "10 to 25%", "25 to 50%", "50% or more"]),
  "Color by effective neighbors": createScale("effective_neighbor_count", [2, 8, 16], ["under 2", "2 to 8", "8 to 16", "16 or more"]),
};
const UNCLASSIFIED_COLOR = "#b9c3d2";
const LINEAGE_CLASSES = [
  { label: "this client", color: "#c62828" },
  { label: "neighbors, sized by weight", color: "#2563eb" },
];

export class FleetMap {
  #points = [];
  #lineage = [];
  #canvas = createElement("canvas", "");
  #tooltip = createElement("div", "tooltip");
  #legend = createElement("div", "card-title");
  #select = createSelect("Map colors", Object.keys(COLORINGS), () => this.#draw());
  #showsLineage;

  constructor(federation, className, { showsLineage = false } = {}) {
    this.#showsLineage = showsLineage;
    const card = createCard("Fleet by similarity", className, ...(showsLineage ? [] : [this.#select]));
    card.body.className = "map";
    card.body.append(this.#canvas, this.#tooltip, this.#legend);
    this.element = card.element;
    this.#tooltip.hidden = true;
    this.#canvas.addEventListener("mousemove", (event) => this.#showTooltip(this.#findPoint(event)));
    this.#canvas.addEventListener("mouseleave", () => this.#showTooltip(null));
    this.#canvas.addEventListener("click", (event) => {
      const point = this.#findPoint(event);
      if (point) location.hash = createHash(federation, point.client.client_id);
    });
    new ResizeObserver(() => this.#draw()).observe(this.#canvas);
  }

  setClients(clients) {
    this.#points = clients.filter((client) => client.position).map((client) => ({ client }));
    this.#draw();
  }

  setLineage(lineage) {
    this.#lineage = lineage;
    this.#draw();
  }

  #draw() {
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    this.#canvas.width = width * devicePixelRatio;
    this.#canvas.height = height * devicePixelRatio;
    const context = this.#canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    const classes = this.#showsLineage ? [] : COLORINGS[this.#select.value];
    const radius = Math.min(5, Math.max(1.5, 70 / Math.sqrt(this.#points.length)));
    context.globalAlpha = 0.65;
    for (const point of this.#points) {
      point.x = PADDING + point.client.position[0] * (width - 2 * PADDING);
      point.y = PADDING + point.client.position[1] * (height - 2 * PADDING);
      fillCircle(context, point, radius, classes.find(({ matches }) => matches(point.client))?.color ?? UNCLASSIFIED_COLOR);
    }
    this.#drawLineage(context);
    this.#legend.replaceChildren(
      createLegend(this.#showsLineage ? LINEAGE_CLASSES : classes),
      createNote(`${formatNumber(this.#points.length)} clients. Close points have similar parameters. Click one to open it.`),
    );
  }

  #drawLineage(context) {
    const pointsById = new Map(this.#points.map((point) => [point.client.client_id, point]));
    const [own, ...neighbors] = this.#lineage.map(({ client_id, weight }) => ({ point: pointsById.get(client_id), weight }));
    if (!own?.point) return;
    context.strokeStyle = "#93b4f5";
    for (const { point, weight } of neighbors.filter(({ point }) => point)) {
      context.beginPath();
      context.moveTo(own.point.x, own.point.y);
      context.lineTo(point.x, point.y);
      context.stroke();
      fillCircle(context, point, 2 + 8 * Math.sqrt(weight), LINEAGE_CLASSES[1].color);
    }
    context.globalAlpha = 1;
    fillCircle(context, own.point, 5, LINEAGE_CLASSES[0].color);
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
    const { client_id, upload_age_s, self_weight } = point.client;
    this.#tooltip.textContent = `${client_id} · ${formatAge(upload_age_s)} · self weight ${formatPercent(self_weight)}`;
    Object.assign(this.#tooltip.style, { left: `${point.x}px`, top: `${point.y}px` });
  }
}

function fillCircle(context, { x, y }, radius, color) {
  context.fillStyle = color;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}
