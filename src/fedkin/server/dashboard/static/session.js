// The admin token, shared by all tabs until the browser closes.
//
// Local storage is shared but persistent, and a session cookie is temporary but goes to every port of the host.
// So local storage holds the token encrypted with a one-time pad, and the cookie holds only the pad.

const STORAGE_KEY = "fedkin-admin-token";
const COOKIE_NAME = `fedkin-pad-${location.port}`;
const PAD_TIMEOUT_MS = 10000;
const PAD_POLL_INTERVAL_MS = 50;

const encodeBytes = (bytes) => btoa(String.fromCharCode(...bytes));
const decodeBytes = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
const applyPad = (bytes, pad) => bytes.map((byte, index) => byte ^ pad[index]);

function writeCookie(value, ...attributes) {
  const secure = location.protocol === "https:" ? ["Secure"] : [];
  document.cookie = [`${COOKIE_NAME}=${value}`, "Path=/", "SameSite=Strict", ...secure, ...attributes].join("; ");
}

export function getToken() {
  const pad = document.cookie.split("; ").find((cookie) => cookie.startsWith(`${COOKIE_NAME}=`))?.slice(COOKIE_NAME.length + 1);
  const encrypted = localStorage.getItem(STORAGE_KEY);
  return pad && encrypted ? new TextDecoder().decode(applyPad(decodeBytes(encrypted), decodeBytes(pad))) : null;
}

export function storeToken(token) {
  const bytes = new TextEncoder().encode(encodeURIComponent(token));
  const pad = crypto.getRandomValues(new Uint8Array(bytes.length));
  writeCookie(encodeBytes(pad));
  localStorage.setItem(STORAGE_KEY, encodeBytes(applyPad(bytes, pad)));
  dispatchEvent(new Event("sessionchange"));
}

export function removeToken() {
  writeCookie("", "Max-Age=0");
  localStorage.removeItem(STORAGE_KEY);
  dispatchEvent(new Event("sessionchange"));
}

/** Another tab's cookie can arrive after its change of local storage, and sends no event. */
async function waitForPad() {
  const deadline = performance.now() + PAD_TIMEOUT_MS;
  while (localStorage.getItem(STORAGE_KEY) && getToken() === null && performance.now() < deadline) {
    await new Promise((resolve) => setTimeout(resolve, PAD_POLL_INTERVAL_MS));
  }
}

/** Calls `listener` after a sign-in or sign-out in any tab, also one that this page missed in the back-forward cache. */
export function watchSession(listener) {
  addEventListener("sessionchange", listener);
  addEventListener("storage", ({ key }) => (key === STORAGE_KEY || key === null) && waitForPad().then(listener));
  addEventListener("pageshow", ({ persisted }) => persisted && listener());
}
