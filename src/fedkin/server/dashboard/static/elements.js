// Builds elements from values. Strings always become text nodes, never markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createCard(title, className, ...controls) {
  const body = createElement("div", "");
  const titleRow = createElement("div", "card-title", createElement("h2", "", title), ...controls);
  return { element: createElement("section", `card ${className}`, titleRow, body), body };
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

const STATE_TONES = { ready: "good", online: "good", repairing: "warning", joining: "warning", stale: "warning", never_uploaded: "neutral" };

export function createBadge(state) {
  return createElement("span", `badge ${STATE_TONES[state] ?? "bad"}`, state.replaceAll("_", " "));
}

export function createLink(text, ...pathSegments) {
  const link = createElement("a", "", text);
  link.href = createHash(...pathSegments);
  return link;
}

export function createHash(...pathSegments) {
  return `#/${pathSegments.map(encodeURIComponent).join("/")}`;
}

export function createSelect(label, optionLabels, onChange) {
  const select = createElement("select", "", ...optionLabels.map((text) => new Option(text)));
  select.setAttribute("aria-label", label);
  select.addEventListener("change", onChange);
  return select;
}

export function createLegend(entries) {
  const items = entries.map(({ label, color }) => {
    const swatch = createElement("i", "");
    swatch.style.background = color;
    return createElement("span", "", swatch, label);
  });
  return createElement("div", "legend", ...items);
}

/** Replaces the table in `container` and keeps its scroll position. The first columns are left-aligned. */
export function renderTable(container, header, rows, leftColumnCount = 1) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) => createElement(tag, index < leftColumnCount ? "left" : "", cell)));
  const head = createElement("thead", "", createRow("th", header));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  container.className = "scroll";
  container.replaceChildren(createElement("table", "", head, body));
}
