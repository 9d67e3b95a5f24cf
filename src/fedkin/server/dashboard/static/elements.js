// Builds elements from values. Strings always become text nodes, never markup.

import { createHash } from "./route.js";

// These have no listeners, and no attribute but the class.
const PATCHED_TAGS = ["TABLE", "THEAD", "TBODY", "TR", "TH", "TD", "P"];

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Replaces only what differs, so that a poll keeps the focus, a text selection and an open menu. */
export function replaceContent(container, ...elements) {
  const focused = container.contains(document.activeElement) ? document.activeElement : null;
  patchChildren(container, elements);
  if (!focused || focused.isConnected) return;
  const getName = (element) => element.dataset.name ?? element.textContent;
  [...container.querySelectorAll(focused.tagName)].find((element) => getName(element) === getName(focused))?.focus({ preventScroll: true });
}

function patchChildren(parent, nodes) {
  const oldNodes = [...parent.childNodes];
  for (const node of oldNodes.slice(nodes.length)) node.remove();
  nodes.forEach((node, index) => {
    const old = oldNodes[index];
    if (!old) parent.append(node);
    else if (old.isEqualNode(node)) return;
    else if (PATCHED_TAGS.includes(node.tagName) && old.tagName === node.tagName && old.className === node.className) patchChildren(old, [...node.childNodes]);
    else old.replaceWith(node);
  });
}

export function createCard(title, className, ...controls) {
  const body = createElement("div", "");
  const titleRow = createElement("div", "card-title", createElement("h2", "", title), ...controls);
  const element = createElement("section", `card ${className}`, titleRow, body);
  element.setAttribute("aria-label", title);
  return { element, body };
}

export function createNote(text, tag = "span") {
  return createElement(tag, "note", text);
}

export function createTile(label) {
  const value = createElement("div", "tile-value", "–");
  const note = createNote("\u00a0", "div");
  const element = createElement("section", "card", createNote(label, "div"), value, note);
  element.setAttribute("aria-label", label);
  function update(text, noteText, tone = "") {
    value.textContent = text;
    value.className = `tile-value ${tone}`;
    note.textContent = noteText;
  }
  return { element, update };
}

const STATE_TONES = {
  good: ["ready", "online", "active"],
  neutral: ["never_uploaded", "unknown"],
  bad: ["unreachable", "disk_full", "no_quorum", "partitioned", "certificate_expired", "revoked", "erased", "storage_limit"],
};
const STATE_LABELS = { stale: "silent", never_uploaded: "never synced", disk_full: "disk full", no_quorum: "no quorum", certificate_expired: "certificate expired", storage_limit: "storage limit" };

export function createBadge(state) {
  const tone = Object.keys(STATE_TONES).find((name) => STATE_TONES[name].includes(state)) ?? "warning";
  return createElement("span", `badge ${tone}`, STATE_LABELS[state] ?? state);
}

export function createLink(text, route) {
  return Object.assign(createElement("a", "wrap", text), { href: createHash(route) });
}

export function createButton(text, onClick) {
  const button = Object.assign(createElement("button", "", text), { type: "button" });
  button.addEventListener("click", onClick);
  return button;
}

export function createSelect(label, options) {
  return Object.assign(createElement("select", "", ...options), { ariaLabel: label });
}

/** `onChange` gets the date, and the options of `updateRoute` that give one edit one history entry. */
export function createDateInput(label, signal, onChange) {
  const input = Object.assign(createElement("input", ""), { type: "date", min: "1970-01-02", max: "9999-12-31" });
  let isEditing = false;
  // Typing changes the date with each key, and passes through years that are out of range.
  input.addEventListener("change", () => {
    if (!input.validity.valid) return;
    onChange(input.value, { replace: isEditing });
    isEditing = true;
  });
  // In Chromium the input briefly loses the focus between the month and the day.
  input.addEventListener("blur", () => setTimeout(() => (isEditing &&= document.activeElement === input)));
  addEventListener("popstate", ({ state }) => state && (isEditing = false), { signal });
  let lastValue = null;
  function setValue(value) {
    if (value !== lastValue && value !== input.value && !isEditing) input.value = value;
    lastValue = value;
  }
  return { element: createElement("label", "note", `${label} `, input), setValue };
}

export function createLegend(entries) {
  const items = entries.map(({ label, color, isRing }) => {
    const swatch = createElement("i", "");
    swatch.style[isRing ? "border" : "background"] = isRing ? `2px solid ${color}` : color;
    return createElement("span", "", swatch, label);
  });
  return createElement("div", "legend", ...items);
}

/** Each of `columns` is [header, className]. The class `optional` hides a column on a phone. */
export function renderTable(container, columns, rows, className = "") {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell, index) => createElement(tag, columns[index][1], cell)));
  const head = createElement("thead", "", createRow("th", columns.map(([header]) => header)));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  container.className = `table ${className}`;
  replaceContent(container, createElement("table", "", head, body));
}
