// Formats quantities and orders names.

const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

export const formatCount = new Intl.NumberFormat("en", {maximumFractionDigits: 0}).format;
export const formatTime = new Intl.DateTimeFormat("en-GB", {timeStyle: "medium"}).format;
export const compareNames = new Intl.Collator("en", {numeric: true}).compare;

export const formatNumber = (value) =>
  value < 100 ? String(Number(value.toPrecision(3))) : formatCount(value);

export const getSizeExponent = (bytes) => Math.floor(Math.log2(Math.max(bytes, 1)) / 10);

export function formatSize(bytes) {
  const exponent = getSizeExponent(bytes);
  return `${formatNumber(bytes / 1024 ** exponent)} ${SIZE_UNITS[exponent]}`;
}

export const formatThroughput = (bytesPerSecond) => `${formatSize(bytesPerSecond)}/s`;

export const formatLatency = (milliseconds) => milliseconds < 1000
    ? `${formatNumber(milliseconds)} ms` : `${formatNumber(milliseconds / 1000)} s`;

export function formatAge(seconds) {
  const [divisor, unit] = seconds < 120 ? [1, "s"] : seconds < 7200 ? [60, "min"] : [3600, "h"];
  return `${Math.floor(seconds / divisor)} ${unit}`;
}

export function formatNames(names, maxCount = 5) {
  return names.slice(0, maxCount).join(", ") +
      (names.length > maxCount ? ` and ${formatCount(names.length - maxCount)} more` : "");
}
