// Sign-in, routing by the URL fragment (#/FEDERATION/CLIENT_ID/VERSION), and polling.

import { showClient } from "./client.js";
import { createElement, createHash } from "./elements.js";
import { showOverview } from "./overview.js";

const TOKEN_KEY = "fedkin-admin-token";
const REQUEST_TIMEOUT_MS = 30_000;

const getElement = (id) => document.getElementById(id);
const errorsByPath = new Map();
let pageController = new AbortController();
let federationNames = [];

function setError(path, message) {
  if (message) errorsByPath.set(path, message);
  else errorsByPath.delete(path);
  getElement("errors").replaceChildren(...[...new Set(errorsByPath.values())].map((text) => createElement("p", "", text)));
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  showPage();
  setError("token", message);
}

/** Passes the JSON at `path` to `render` every `intervalS`, while the tab is visible, until the page changes. */
async function poll(path, intervalS, render) {
  const { signal } = pageController;
  while (!signal.aborted) {
    try {
      const response = await fetch(path, {
        headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
        signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
      });
      const body = await response.json();
      if (response.status === 401) return signOut("The token is not the admin token.");
      setError(path, response.ok ? null : body.message);
      if (response.ok) render(body);
    } catch (error) {
      if (!signal.aborted) setError(path, `The node did not answer, so this page is out of date (${error.message}).`);
    }
    do await new Promise((resolve) => setTimeout(resolve, 1000 * intervalS));
    while (document.hidden && !signal.aborted);
  }
}

function parseHash() {
  // Valid names need no percent-encoding, so the segments are not decoded.
  const [federation, clientId, version] = location.hash.slice(2).split("/");
  return { federation: federation || federationNames[0], clientId, version };
}

function showPage() {
  pageController.abort();
  pageController = new AbortController();
  errorsByPath.clear();
  setError("", null);
  const page = getElement("page");
  const isSignedIn = sessionStorage.getItem(TOKEN_KEY) !== null;
  page.replaceChildren();
  getElement("navigation").hidden = !isSignedIn;
  getElement("sign-in").hidden = isSignedIn;
  if (!isSignedIn) return;

  const { federation, clientId, version } = parseHash();
  getElement("federation").replaceChildren(...federationNames.map((name) => new Option(name, name, false, name === federation)));
  getElement("federation").hidden = getElement("search").hidden = !federation;
  document.title = [clientId, federation, "fedkin"].filter(Boolean).join(" · ");
  if (clientId) showClient(page, federation, clientId, version, poll);
  else showOverview(page, federation, poll);
  poll("/v1/federations", 10, (federations) => {
    const names = federations.map(({ name }) => name);
    if (names.join() === federationNames.join()) return;
    federationNames = names;
    showPage();
  });
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(getElement("token").value.trim()));
  event.target.reset();
  showPage();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = createHash(parseHash().federation, event.target.client_id.value.trim());
  event.target.reset();
});
getElement("federation").addEventListener("change", (event) => (location.hash = createHash(event.target.value)));
getElement("sign-out").addEventListener("click", () => signOut(null));
addEventListener("hashchange", showPage);
showPage();
