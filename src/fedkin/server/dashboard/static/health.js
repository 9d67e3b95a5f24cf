// Watches the node that serves the page, and words what an operator must know about the cluster.

import { fetchJson, waitForNextPoll } from "./api.js";
import { createElement, createLink } from "./elements.js";
import { formatAge, formatCount, formatNumber, formatTime } from "./format.js";

const INTERVAL_S = 2;
const TIMEOUT_S = 4;
const MAX_NAME_COUNT = 5;
const MAX_BACKUP_LAG_S = 60;
const UNREADY_STATES = {
  unreachable: "Unreachable",
  stopping: "Stopping",
  certificate_expired: "Certificate expired",
  joining: "Joining",
  no_quorum: "No quorum",
  partitioned: "Cut off from a peer",
  repairing: "Repairing",
};
const PHASE_MESSAGES = {
  importing: "is being imported, and serves no clients yet.",
  suspended: "is suspended, and serves no clients until 'fedkin federation resume'.",
  paused: "is paused for a move. Its clients wait.",
  moved: "has moved, and this cluster shows its state before the move. Its clients use",
};
const OTHER_PHASE_MESSAGES = {
  suspended: "Suspended, and serving no clients",
  importing: "Being imported",
  paused: "Paused for a move",
  moved: "Moved to another cluster",
};

/**
 * Calls `listener` with {overview, receivedAt, isCurrent, hasFailed} after each request. `overview` is the last
 * answer. It is not current after a failure, or after a time in which the hidden tab did not ask.
 */
export async function watchHealth(signal, listener) {
  let health = { overview: null, receivedAt: null };
  while (!signal.aborted) {
    if (health.isCurrent && Date.now() - health.receivedAt > 1000 * (INTERVAL_S + TIMEOUT_S)) {
      listener({ ...health, isCurrent: false });
    }
    try {
      const overview = await fetchJson("/v1/cluster/overview", signal, TIMEOUT_S);
      health = { overview, receivedAt: Date.now(), isCurrent: true, hasFailed: false };
    } catch (error) {
      health = { ...health, isCurrent: false, hasFailed: true, refusal: await describeRefusal(error, signal) };
    }
    if (!signal.aborted) listener(health);
    await waitForNextPoll(INTERVAL_S);
  }
}

/** Returns null unless a node has answered. One without a quorum cannot check a named token. */
async function describeRefusal(error, signal) {
  if (!error.status) return null;
  const probe = await fetch("/servingz", { signal: AbortSignal.any([signal, AbortSignal.timeout(1000 * TIMEOUT_S)]) }).catch(() => null);
  if (probe?.status === 503) return "has no quorum or is catching up. It refuses uploads, and shows its status only to the admin token.";
  return `refuses the request for its status: ${error.message}.`;
}

export function createAlerts(health, federationName) {
  if (health.hasFailed) return [createConnectionAlert(health)];
  if (!health.isCurrent) return [];
  const { status, is_serving, accepts_uploads, node_index, federations } = health.overview;
  const listNodes = (matches) => status.nodes.filter(matches).map(({ index }) => `node ${index}`).join(", ");
  const alerts = [];
  const addAlert = (tone, ...content) => alerts.push(createElement("p", tone, ...content));
  const fullNodes = listNodes(({ state }) => state === "disk_full");
  if (!is_serving) {
    addAlert("bad", `Node ${node_index}, which serves this page, has no quorum or is catching up. It refuses uploads, and its data may be out of date.`);
  } else if (!accepts_uploads) {
    addAlert("bad", `Uploads are refused, because too few nodes have disk space. The disk is full on ${fullNodes}.`);
  }
  const unready = Object.entries(UNREADY_STATES).flatMap(([name, text]) => {
    const nodes = listNodes(({ state }) => state === name);
    return nodes ? [`${text}: ${nodes}.`] : [];
  });
  if (accepts_uploads && status.nodes.some(({ state }) => state !== "ready")) {
    const count = status.tolerable_failure_count;
    const consequence = count ? `${formatCount(count, "further failure")} can be absorbed.` : "No further failure can be absorbed.";
    addAlert(count ? "warning" : "bad", [...unready, consequence].join(" "));
  }
  const requiredZones = status.zones.filter((zone) => !zone.can_be_lost).map((zone) => zone.name);
  if (accepts_uploads && requiredZones.length) {
    addAlert("warning", `The loss of zone ${requiredZones.join(" or ")} would stop uploads or leave a slice without a holder.`);
  }
  if (fullNodes && (accepts_uploads || !is_serving)) addAlert("warning", `The disk is full on ${fullNodes}.`);
  // Every node that lacks a lost upload counts it, so the sum would be too high.
  const lostCount = Math.max(...status.nodes.map((node) => node.lost_upload_count));
  if (lostCount) addAlert("bad", `Acknowledged uploads are lost: no node can restore at least ${formatNumber(lostCount)}.`);
  const slowNodes = listNodes((node) => node.is_slow && node.state !== "unreachable");
  if (slowNodes) addAlert("warning", `The other nodes skip ${slowNodes} because of late answers.`);
  for (const name of status.pending_moves) {
    addAlert("bad", `The federation ${name} was handed over, and may be served nowhere. Repeat 'fedkin federation move', or --cancel it.`);
  }
  const federation = federations.find(({ name }) => name === federationName);
  if (federation && federation.phase !== "active" && !status.pending_moves.includes(federationName)) {
    addAlert("warning", `The federation ${federationName} ${PHASE_MESSAGES[federation.phase]} ${federation.moved_endpoints.join(", ")}`);
  }
  for (const [phase, text] of Object.entries(OTHER_PHASE_MESSAGES)) {
    const others = federations.filter((each) => each.phase === phase && each !== federation && !status.pending_moves.includes(each.name));
    if (others.length) addAlert(phase === "suspended" ? "warning" : "neutral", `${text}: `, ...listFederations(others.map(({ name }) => name)), ".");
  }
  const [failingNodes, pendingNodes] = ["failing", "pending"].map((state) => listNodes(({ purge_state }) => purge_state === state));
  if (failingNodes) addAlert("bad", `The purge fails on ${failingNodes}, so erased or deleted data is still on disk. The node's log has the cause.`);
  if (pendingNodes) addAlert("neutral", `A purge is pending on ${pendingNodes}, which may still hold erased or deleted data.`);
  if (status.resize?.step) addAlert(...describeResize(status.resize));
  for (const alert of status.archive ? describeArchive(status.archive) : []) addAlert(...alert);
  return alerts;
}

function listFederations(names) {
  const links = names.slice(0, MAX_NAME_COUNT).flatMap((name, index) => [index ? ", " : "", createLink(name, { federation: name })]);
  return names.length > MAX_NAME_COUNT ? [...links, ` and ${formatNumber(names.length - MAX_NAME_COUNT)} more`] : links;
}

function describeResize({ step, members, target_members, target_nodes }) {
  const convertedCount = target_nodes.filter(({ state }) => state === "converted").length;
  const remainingCount = Math.max(0, ...target_nodes.map((node) => node.remaining_upload_count));
  const failed = target_nodes.find(({ state, error }) => error || state === "unreachable");
  return [
    failed ? "warning" : "neutral",
    `The cluster is being resized from ${members.length} to ${formatCount(target_members.length, "node")} (${step}): ${convertedCount} converted`,
    remainingCount ? `, and up to ${formatCount(remainingCount, "upload")} left on a node.` : ".",
    failed ? ` Node ${failed.index}: ${failed.error || "unreachable"}` : "",
  ];
}

function describeArchive({ errors, backup_errors, backup_lags_s, is_start_waiting, is_start_unchecked }) {
  const alerts = [];
  const [error, backupError] = [errors, backup_errors].map((each) => Object.entries(each)[0]);
  if (is_start_waiting) alerts.push(["bad", "The nodes have started, and wait for the archive before they serve."]);
  if (is_start_unchecked) alerts.push(["warning", "The nodes have started without checking the archive for a rollback."]);
  if (error) alerts.push(["bad", `Node ${error[0]} cannot use the archive, so a restore could undo new revocations: ${error[1]}`]);
  const late = Object.entries(backup_lags_s).filter(([, lagS]) => lagS > MAX_BACKUP_LAG_S).sort((left, right) => right[1] - left[1]);
  if (late.length) {
    const cause = backupError ? ` Node ${backupError[0]}: ${backupError[1]}` : "";
    alerts.push(["warning", `The archive lacks changes from ${formatAge(late[0][1])} of `, ...listFederations(late.map(([name]) => name)), `.${cause}`]);
  }
  return alerts;
}

function createConnectionAlert({ overview, receivedAt, refusal }) {
  const alert = createElement("p", "bad", `The node at ${location.host} ${refusal ?? "does not answer, so the cluster's state is unknown."}`);
  if (!overview) return alert;
  alert.append(` This page is out of date since ${formatTime(receivedAt / 1000)}.`);
  const others = overview.status.nodes.filter(({ index, state }) => index !== overview.node_index && !(refusal && state === "unreachable"));
  if (others.length) alert.append(" Try");
  for (const { index, endpoint } of others) {
    alert.append(" ", Object.assign(createElement("a", "", `node ${index}`), { href: `${endpoint}/${location.hash}` }));
  }
  return alert;
}
