// The zoom and center of a canvas that shows the unit square, and the gestures that change them.

const PADDING = 18;
const MAX_ZOOM = 200;
const MAX_CLICK_DISTANCE = 5;

const clamp = (value, low, high) => Math.min(high, Math.max(low, value));

export class Viewport {
  center = [0.5, 0.5];
  zoom = 1;
  #canvas;
  #onChange;
  #pointers = new Map();
  #dragDistance = 0;

  constructor(canvas, onChange, onClick) {
    this.#canvas = canvas;
    this.#onChange = onChange;
    canvas.addEventListener("pointerdown", (event) => {
      if (this.#pointers.size === 0) this.#dragDistance = 0;
      this.#pointers.set(event.pointerId, [event.offsetX, event.offsetY]);
      canvas.setPointerCapture(event.pointerId);
    });
    canvas.addEventListener("pointermove", (event) => this.#handleMove(event));
    for (const type of ["pointerup", "pointercancel"]) canvas.addEventListener(type, (event) => this.#pointers.delete(event.pointerId));
    canvas.addEventListener("click", (event) => this.#dragDistance <= MAX_CLICK_DISTANCE && onClick(event));
    canvas.addEventListener("wheel", (event) => {
      // The page scrolls on over a map that cannot zoom out further.
      if (event.deltaY > 0 && this.zoom === 1) return;
      event.preventDefault();
      this.scaleZoom(2 ** (-event.deltaY / 200), [event.offsetX, event.offsetY]);
    }, { passive: false });
  }

  setView(center, zoom) {
    this.zoom = clamp(zoom, 1, MAX_ZOOM);
    this.center = center.map((value) => clamp(value, 0.5 / this.zoom, 1 - 0.5 / this.zoom));
    // A finger scrolls the page until the map is zoomed in.
    this.#canvas.style.touchAction = this.zoom > 1 ? "none" : "pan-y";
  }

  /** Returns a function from a position to pixels. */
  createProjection() {
    const [width, height] = this.#getSize();
    const [scaleX, scaleY] = this.#getScales();
    return ([x, y]) => [width / 2 + (x - this.center[0]) * scaleX, height / 2 + (y - this.center[1]) * scaleY];
  }

  /** Keeps the position under `pixel` where it is. */
  scaleZoom(factor, pixel = this.#getSize().map((length) => length / 2)) {
    const zoom = clamp(factor * this.zoom, 1, MAX_ZOOM);
    const [size, scales] = [this.#getSize(), this.#getScales()];
    this.setView(this.center.map((value, axis) => value + ((pixel[axis] - size[axis] / 2) / scales[axis]) * (1 - this.zoom / zoom)), zoom);
    this.#onChange();
  }

  #handleMove({ pointerId, offsetX, offsetY }) {
    const previous = this.#pointers.get(pointerId);
    if (!previous) return;
    const current = [offsetX, offsetY];
    const other = [...this.#pointers].find(([id]) => id !== pointerId)?.[1];
    const getDistance = (left, right) => Math.hypot(left[0] - right[0], left[1] - right[1]);
    this.#pointers.set(pointerId, current);
    this.#dragDistance += getDistance(current, previous);
    if (other) return this.scaleZoom((1 + getDistance(current, other)) / (1 + getDistance(previous, other)), other);
    const scales = this.#getScales();
    this.setView(this.center.map((value, axis) => value - (current[axis] - previous[axis]) / scales[axis]), this.zoom);
    this.#onChange();
  }

  #getSize() {
    return [this.#canvas.clientWidth, this.#canvas.clientHeight];
  }

  #getScales() {
    return this.#getSize().map((length) => (length - 2 * PADDING) * this.zoom);
  }
}
