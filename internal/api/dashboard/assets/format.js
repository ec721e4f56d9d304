// Numbers and times, as people read them.

const digits = (maximumSignificantDigits) => new Intl.NumberFormat('en', { maximumSignificantDigits }).format;
const [two, three] = [digits(2), digits(3)];

export const count = new Intl.NumberFormat('en', { maximumFractionDigits: 0 }).format;
export const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 }).format;
export const limit = (value) => ({ 0: 'unlimited', '-1': 'nobody' })[value] ?? value?.toLocaleString('en') ?? '';

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log10(Math.max(n, 1)) / 3), 5);
  return `${three(n / 1000 ** power)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

export function duration(seconds) {
  if (seconds === 0) return '0';
  if (seconds < 1) return `${three(Number((seconds * 1000).toFixed(1)))} ms`;
  if (seconds < 100) return `${two(seconds)} s`;
  return seconds < 3600 ? `${two(seconds / 60)} min` : `${three(seconds / 3600)} h`;
}

export function relative(time) {
  if (!time) return '';
  const seconds = Math.round((Date.now() - Date.parse(time)) / 1000);
  if (seconds === 0) return 'now';
  return seconds > 0 ? `${duration(seconds)} ago` : `in ${duration(-seconds)}`;
}

export const clock = (unixSeconds) => new Date(unixSeconds * 1000).toLocaleTimeString('en-GB');
