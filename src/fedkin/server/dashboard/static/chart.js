// A line chart in SVG.

const HEIGHT = 160;
const MARGIN = { left: 54, right: 8, top: 8, bottom: 22 };

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

/** By container, the pointer's position, which outlasts the chart that a poll replaces. */
const pointerOffsets = new WeakMap();

/** Each of `series` is {color, values, label}, oldest value first. A null value leaves a gap. */
export function renderChart(container, series, { formatValue, minLimit, firstLabel, lastLabel, describePoint }) {
  const width = container.clientWidth;
  const limit = roundUpAxisLimit(Math.max(minLimit, ...series.flatMap(({ values }) => values)));
  const getY = (value) => MARGIN.top + (1 - value / limit) * (HEIGHT - MARGIN.top - MARGIN.bottom);
  const right = width - MARGIN.right;
  const grid = [0, limit / 2, limit].flatMap((value) => [
    createSvgElement("line", { x1: MARGIN.left, x2: right, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: MARGIN.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const lines = series.map(({ color, values }) => {
    const step = (right - MARGIN.left) / Math.max(1, values.length - 1);
    const commands = values.map((value, index) =>
      value == null ? "" : `${values[index - 1] == null ? "M" : "L"}${MARGIN.left + index * step} ${getY(value)}h0`,
    );
    return createSvgElement("path", { d: commands.join(""), stroke: color });
  });
  const labels = [
    createSvgElement("text", { x: MARGIN.left, y: HEIGHT - 4 }, firstLabel),
    createSvgElement("text", { x: right, y: HEIGHT - 4, "text-anchor": "end" }, lastLabel),
  ];
  const attributes = { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img" };
  const readout = createSvgElement("g", { class: "readout" });
  const chart = createSvgElement("svg", attributes, ...grid, ...labels, ...lines, readout);
  function showPoint(offset) {
    pointerOffsets.set(container, offset);
    if (offset == null) return readout.replaceChildren();
    const lastIndex = series[0].values.length - 1;
    const index = Math.round(lastIndex * Math.min(1, Math.max(0, (offset - MARGIN.left) / (right - MARGIN.left))));
    const x = MARGIN.left + (index * (right - MARGIN.left)) / Math.max(1, lastIndex);
    const values = series.map(({ label, values }) => [label, values[index] == null ? "–" : formatValue(values[index], true)].join(" ").trim());
    readout.replaceChildren(
      createSvgElement("line", { x1: x, x2: x, y1: MARGIN.top, y2: HEIGHT - MARGIN.bottom }),
      createSvgElement("text", { x: right, y: MARGIN.top + 14, "text-anchor": "end" }, `${describePoint(index)}: ${values.join(", ")}`),
    );
  }
  for (const type of ["pointermove", "pointerdown"]) chart.addEventListener(type, ({ clientX }) => showPoint(clientX - chart.getBoundingClientRect().left));
  container.onpointerleave = () => showPoint(null);
  container.replaceChildren(chart);
  showPoint(pointerOffsets.get(container));
}
