const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium', timeStyle: 'long' });

/**
 * Returns, for example, "1 change" or "1,200 changes".
 *
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString('en')} ${noun}${count === 1 ? '' : 's'}`;
}

/** @param {string | null | undefined} time in RFC 3339 format */
export function formatTime(time) {
  return time ? TIME_FORMAT.format(new Date(time)) : 'unknown';
}

/** Returns, for example, "59 s", "3 min", "47 h" or "2 days". */
export function formatDuration(/** @type {number} */ durationMillis) {
  const seconds = Math.max(0, Math.floor(durationMillis / 1000));
  const hours = Math.floor(seconds / 3600);
  if (hours === 0) {
    return seconds < 60 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`;
  }
  return hours < 48 ? `${hours} h` : `${Math.floor(hours / 24)} days`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
