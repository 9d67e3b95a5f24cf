// Requests to the node, and their repetition.

import { createElement } from "./elements.js";
import { formatQuery } from "./route.js";
import { getToken, removeToken } from "./session.js";

const REQUEST_TIMEOUT_S = 30;
const RETRY_INTERVAL_S = 5;

/** A sequence can exceed 2 ** 53. */
const parseValue = (key, value, context) => (key === "sequence" && context ? BigInt(context.source) : value);

export function createPath(federation, segments, query = {}) {
  return `/v1/federations/${[federation, ...segments].map(encodeURIComponent).join("/")}${formatQuery(query)}`;
}

export function showTokenError() {
  document.getElementById("sign-in-error").textContent = "The token is wrong, expired or revoked.";
}

export async function fetchJson(path, signal, timeoutS = REQUEST_TIMEOUT_S) {
  const token = getToken();
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.any([signal, AbortSignal.timeout(1000 * timeoutS)]),
  });
  if (response.status === 401 && token === getToken()) {
    removeToken();
    showTokenError();
  }
  // A load balancer's error page is not JSON.
  if (!response.headers.get("content-type")?.includes("json")) throw new Error(`No node has answered: a proxy has returned HTTP status ${response.status}.`);
  const body = JSON.parse(await response.text(), parseValue);
  signal.throwIfAborted();
  if (!response.ok) throw Object.assign(new Error(body.message), { status: response.status });
  return body;
}

/** `fetch` raises a `TypeError` for every failure of the network, with a text that differs between browsers. */
function describeError(error) {
  if (error instanceof DOMException) return "The node did not answer in time.";
  return error instanceof TypeError || error instanceof SyntaxError ? "The node does not answer." : error.message;
}

/** Resolves after `durationS` if the tab is visible, and otherwise as soon as it becomes visible after that. */
export async function waitForNextPoll(durationS) {
  await new Promise((resolve) => setTimeout(resolve, 1000 * durationS));
  if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}

/**
 * Returns a function that selects the path whose JSON goes to `render` every `intervalS`, until `signal` aborts.
 * While the requests fail, `card` is marked as outdated and shows the cause.
 */
export function createPoller(card, intervalS, signal, render) {
  const message = createElement("p", "card-error");
  card.append(message);
  let currentPath = null;
  let controller = new AbortController();

  async function pollPath(path, pathSignal) {
    while (!pathSignal.aborted) {
      try {
        render(await fetchJson(path, pathSignal));
        message.textContent = "";
      } catch (error) {
        if (pathSignal.aborted) return;
        message.textContent = describeError(error);
      }
      card.removeAttribute("aria-busy");
      await waitForNextPoll(message.textContent ? RETRY_INTERVAL_S : intervalS);
    }
  }

  return (path) => {
    if (path === currentPath) return;
    currentPath = path;
    controller.abort();
    controller = new AbortController();
    card.setAttribute("aria-busy", "true");
    pollPath(path, AbortSignal.any([signal, controller.signal]));
  };
}
