// Formats numbers for display. A missing value is a dash.

export function formatNumber(value, fractionDigits = 0) {
  const options = { minimumFractionDigits: fractionDigits, maximumFractionDigits: fractionDigits };
  return value == null ? "–" : value.toLocaleString("en-US", options);
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatPercent(fraction) {
  return fraction == null ? "–" : `${formatNumber(100 * fraction, 1)}%`;
}

export function formatLatency(durationS) {
  if (durationS == null) return "–";
  return durationS < 1 ? `${formatNumber(1000 * durationS)} ms` : `${formatNumber(durationS, 1)} s`;
}

export function formatBytes(sizeBytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, sizeBytes)) / 10));
  return `${formatNumber(sizeBytes / 1024 ** exponent, exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

export function formatAge(ageS) {
  if (ageS == null) return "never";
  const [unit, unitS] = [["d", 86400], ["h", 3600], ["min", 60]].find(([, length]) => ageS >= 2 * length) ?? ["s", 1];
  return `${formatNumber(ageS / unitS)} ${unit} ago`;
}

const padNumber = (value) => String(value).padStart(2, "0");

/** Returns YYYY-MM-DD. Dates and times are in the browser's time zone. */
export function formatDate(timeS) {
  const date = new Date(1000 * timeS);
  return [date.getFullYear(), date.getMonth() + 1, date.getDate()].map(padNumber).join("-");
}

export function formatTime(timeS) {
  const date = new Date(1000 * timeS);
  return `${formatDate(timeS)} ${[date.getHours(), date.getMinutes(), date.getSeconds()].map(padNumber).join(":")}`;
}

/** Returns the Unix time of the start of the day `dayOffset` after YYYY-MM-DD, or null if `text` is no date. */
export function parseDate(text, dayOffset = 0) {
  const date = new Date(`${text}T00:00`);
  date.setDate(date.getDate() + dayOffset);
  return Number.isNaN(date.getTime()) ? null : Math.max(0, Math.round(date.getTime() / 1000));
}

/** The fields of `Signals`. */
export const SIGNALS = [
  { name: "self_weight", label: "Self weight", format: formatPercent, note: "Near 100% a model is isolated" },
  { name: "effective_neighbor_count", label: "Effective neighbors", format: (value) => formatNumber(value, 1), note: "Near neighbor_count a model may be bland" },
  { name: "neighbor_age_rounds", label: "Neighbor age", format: formatNumber, note: "Rounds before the client's upload" },
  { name: "neighbor_turnover", label: "Neighbor turnover", format: formatPercent, note: "Weight moved since the last version" },
];
