// Sign-in, the header, and the choice of the page. A page is {showRoute, showHealth}.

import { createPath, fetchJson, showTokenError } from "./api.js";
import { createClientPage } from "./client.js";
import { replaceContent } from "./elements.js";
import { createAlerts, watchHealth } from "./health.js";
import { createOverviewPage } from "./overview.js";
import { createHash, getRoute, updateRoute } from "./route.js";
import { restoreScrollPosition } from "./scroll.js";
import { getToken, removeToken, storeToken, watchSession } from "./session.js";

const LAST_FEDERATION_KEY = "fedkin-federation";
const SIGN_IN_TIMEOUT_MS = 4000;

const getElement = (id) => document.getElementById(id);
let sessionController = new AbortController();
let pageController = new AbortController();
const fleetQueries = new Map();
let page = null;
let health = null;

function showSession() {
  sessionController.abort();
  sessionController = new AbortController();
  page = health = null;
  const isSignedIn = getToken() !== null;
  for (const id of ["page", "alerts", "federation", "sign-in-error"]) getElement(id).replaceChildren();
  getElement("navigation").hidden = !isSignedIn;
  getElement("sign-in").hidden = isSignedIn;
  document.title = "fedkin";
  if (!isSignedIn) return;
  watchHealth(sessionController.signal, (newHealth) => {
    health = newHealth;
    showRoute();
  });
}

/** The URL names the federation from now on, so that a later change of the list cannot switch it. */
function selectDefaultFederation(names) {
  const lastName = localStorage.getItem(LAST_FEDERATION_KEY);
  updateRoute({ federation: names.includes(lastName) ? lastName : names[0] }, { replace: true });
}

function showRoute() {
  if (!health) return;
  const names = health.overview?.federations.map(({ name }) => name) ?? [];
  if (!getRoute().federation && names.length) selectDefaultFederation(names);
  const route = getRoute();
  // A node without a quorum may have an empty or old replica.
  const isMissing = Boolean(health.overview?.is_serving) && !names.includes(route.federation);
  const key = createHash({ federation: route.federation, clientId: route.clientId });
  const isNewPage = page?.key !== key;
  const tokenFederation = health.overview?.token_federation ?? null;
  if (isNewPage || page.isMissing !== isMissing || page.tokenFederation !== tokenFederation) {
    pageController.abort();
    pageController = new AbortController();
    const signal = AbortSignal.any([sessionController.signal, pageController.signal]);
    getElement("page").replaceChildren();
    const options = { isMissing, tokenFederation, fleetQuery: fleetQueries.get(route.federation) };
    const createPage = route.clientId && !isMissing ? createClientPage : createOverviewPage;
    page = { key, isMissing, tokenFederation, ...createPage(getElement("page"), route, signal, options) };
    if (names.includes(route.federation)) localStorage.setItem(LAST_FEDERATION_KEY, route.federation);
  }
  if (!route.clientId) fleetQueries.set(route.federation, route.query);
  page.showRoute(route);
  page.showHealth?.(health);
  showHeader(route, names);
  restoreScrollPosition(isNewPage);
}

function showHeader({ federation, clientId }, names) {
  const select = getElement("federation");
  replaceContent(select, ...[...new Set([...names, federation])].filter(Boolean).sort().map((name) => new Option(name)));
  if (select.value !== federation) select.value = federation;
  select.hidden = getElement("search").hidden = !federation;
  getElement("brand").href = createHash({ federation });
  const alerts = createAlerts(health, federation);
  replaceContent(getElement("alerts"), ...alerts);
  getElement("page").classList.toggle("outdated", !health.isCurrent);
  const hasFailure = alerts.some((alert) => alert.className === "bad");
  document.title = [hasFailure && "Alert", clientId, federation, "fedkin"].filter(Boolean).join(" · ");
}

/** Opens the client if `search` identifies one, and otherwise lists the matches. */
async function searchClients(search) {
  const { federation } = getRoute();
  const query = { filter: "all", search };
  const path = createPath(federation, ["fleet", "clients"], { ...query, limit: 2 });
  // After a failure, the list repeats the request and shows the cause.
  const { clients } = await fetchJson(path, sessionController.signal).catch(() => ({ clients: [] }));
  const match = clients.length === 1 ? clients[0] : clients.find(({ client_id }) => client_id === search);
  location.hash = createHash(match ? { federation, clientId: match.client_id } : { federation, query });
  showRoute();
  (match ? document.body : getElement("clients"))?.scrollIntoView();
}

/** A wrong token is not stored, since another tab would try it first and take the message. */
async function signIn(token) {
  const request = { headers: { Authorization: `Bearer ${encodeURIComponent(token)}` }, signal: AbortSignal.timeout(SIGN_IN_TIMEOUT_MS) };
  const response = await fetch("/v1/cluster", request).catch(() => null);
  if (!token || response?.status === 401) showTokenError();
  else if (response?.ok) storeToken(token);
  else getElement("sign-in-error").textContent = `The node at ${location.host} ${response ? "cannot check the token now" : "does not answer"}. Try again, or open another node.`;
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
  event.target.reset();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  searchClients(event.target.search.value.trim());
  event.target.reset();
});
getElement("federation").addEventListener("change", ({ target }) => (location.hash = createHash({ federation: target.value })));
// The selected version is shown at the top. The delay leaves the position to the previous history entry.
getElement("page").addEventListener("click", ({ target, ctrlKey, metaKey }) => {
  if (target.closest("a") && !ctrlKey && !metaKey) setTimeout(() => scrollTo(0, 0));
});
getElement("sign-out").addEventListener("click", removeToken);
addEventListener("hashchange", showRoute);
watchSession(showSession);
showSession();
