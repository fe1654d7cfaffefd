// Conversions between the API's values and text. Amounts never pass through floating point, and times are in UTC.

export const DAY_MILLIS = 86_400_000;
/** The decimal places of a dollar amount that one micro occupies: in a total, and in a CPM. */
export const TOTAL_SCALE = 6;
export const CPM_SCALE = 3;

const LOCALE = "en-US";
const CURRENCY = /** @type {const} */ ({ style: "currency", currency: "USD" });
const CENTS = new Intl.NumberFormat(LOCALE, CURRENCY);
const EXACT = new Intl.NumberFormat(LOCALE, { ...CURRENCY, maximumFractionDigits: TOTAL_SCALE });
const COMPACT = new Intl.NumberFormat(LOCALE, { ...CURRENCY, notation: "compact", maximumFractionDigits: 2 });
const COUNT = new Intl.NumberFormat(LOCALE, { maximumFractionDigits: 0 });
const PERCENT = new Intl.NumberFormat(LOCALE, {
  style: "percent",
  minimumFractionDigits: 1,
  maximumFractionDigits: 1,
  roundingMode: "floor",
});
const DAY = new Intl.DateTimeFormat(LOCALE, { month: "short", day: "numeric", timeZone: "UTC" });
const DATE = new Intl.DateTimeFormat(LOCALE, { dateStyle: "medium", timeZone: "UTC" });
const CLOCK = new Intl.DateTimeFormat(LOCALE, { timeStyle: "medium", hourCycle: "h23", timeZone: "UTC" });

/** Returns a plain decimal number with at least two decimals. @param {Micros} micros @param {number} scale @returns {`${number}`} */
export function formatDecimal(micros, scale) {
  const digits = String(micros).padStart(scale + 1, "0");
  const fraction = digits.slice(-scale).replace(/0+$/, "").padEnd(2, "0");
  return /** @type {`${number}`} */ (`${digits.slice(0, -scale)}.${fraction}`);
}

/** @param {string} text @param {number} scale @returns {bigint} */
export function parseDecimal(text, scale) {
  const match = /^\$?(\d*|[1-9]\d{0,2}(?:,\d{3})+(?=\.))(?:\.(\d*))?$/.exec(text.trim());
  const [, whole = "", fraction = ""] = match ?? [];
  if (!(whole || fraction) || fraction.length > scale) {
    throw new RangeError(`Enter dollars, such as 1250.50, with at most ${scale} decimals.`);
  }
  return BigInt(whole.replaceAll(",", "") + fraction.padEnd(scale, "0"));
}

/** Rounds to cents, except an amount that would round to zero. @param {Micros} micros @returns {string} */
export function formatDollars(micros) {
  return (micros < 10_000 ? EXACT : CENTS).format(formatDecimal(micros, TOTAL_SCALE));
}

/** Abbreviates $100 million and more, which would not fit a statistic. @param {Micros} micros @returns {string} */
export function formatTotal(micros) {
  return micros < 1e14 ? formatDollars(micros) : COMPACT.format(formatDecimal(micros, TOTAL_SCALE));
}

/** @param {Micros} micros @returns {string} */
export function formatExactDollars(micros) {
  return EXACT.format(formatDecimal(micros, TOTAL_SCALE));
}

/** @param {Micros} micros @returns {string} */
export function formatCpm(micros) {
  return EXACT.format(formatDecimal(micros, CPM_SCALE));
}

/** @param {Micros} microsPerSecond @returns {string} */
export function formatRate(microsPerSecond) {
  return `${formatDollars(BigInt(microsPerSecond) * 60n)}/min`;
}

/** @param {number} count @returns {string} */
export function formatCount(count) {
  return COUNT.format(count);
}

/** @param {number} count @param {string} noun @returns {string} */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} share @returns {string} */
export function formatPercent(share) {
  return PERCENT.format(share);
}

/** @param {string | number} time @returns {string} */
export function formatDay(time) {
  return DAY.format(new Date(time));
}

/** Omits the current year. @param {string | number} time @returns {string} */
export function formatDate(time) {
  const date = new Date(time);
  return (date.getUTCFullYear() === new Date().getUTCFullYear() ? DAY : DATE).format(date);
}

/** @param {string | number} time @returns {string} */
export function formatClock(time) {
  return CLOCK.format(new Date(time));
}

/** @param {string | number} time @returns {string} */
export function formatTime(time) {
  return `${DATE.format(new Date(time))}, ${formatClock(time)} UTC`;
}

/** @type {Map<string, Intl.DateTimeFormat>} */
const OFFSET_FORMATS = new Map();

/** Returns a time whose UTC fields are the local ones of `zone`, or null if the browser lacks the zone. @param {number} timeMillis @param {string} zone @returns {number | null} */
function shiftToZone(timeMillis, zone) {
  let offset = zone;
  if (!zone.startsWith("UTC")) {
    try {
      const format =
        OFFSET_FORMATS.get(zone) ?? new Intl.DateTimeFormat(LOCALE, { timeZone: zone, timeZoneName: "longOffset" });
      OFFSET_FORMATS.set(zone, format);
      offset = format.format(timeMillis);
    } catch {
      return null;
    }
  }
  const [, sign, hours = 0, minutes = 0, seconds = 0] = /([+-])(\d\d?)(?::?(\d\d))?(?::(\d\d))?$/.exec(offset) ?? [];
  return timeMillis + (sign === "-" ? -1000 : 1000) * (3600 * Number(hours) + 60 * Number(minutes) + Number(seconds));
}

/** Falls back to UTC while `zone` is being typed. @param {string} time @param {string} zone @returns {string} */
export function formatLocalTime(time, zone) {
  const localMillis = shiftToZone(Date.parse(time), zone);
  return localMillis === null
    ? formatTime(time)
    : `${DATE.format(localMillis)}, ${formatClock(localMillis)} in ${zone}`;
}

/** The dates are in the campaign's zone. The end is exclusive, so an end at midnight shows the day before it. @param {CampaignSummary} campaign @returns {string} */
export function formatFlight({ start_time, end_time, time_zone = "UTC" }) {
  const formatLocalDate = (/** @type {number} */ millis) => formatDate(shiftToZone(millis, time_zone) ?? millis);
  const lastDay = end_time && formatLocalDate(Date.parse(end_time) - 1);
  if (!start_time) {
    return lastDay ? `Until ${lastDay}` : "No dates";
  }
  const firstDay = formatLocalDate(Date.parse(start_time));
  return lastDay ? `${firstDay} – ${lastDay}` : `From ${firstDay}`;
}

/** Returns the elapsed share of the flight, or null unless it has both dates. @param {CampaignSummary} campaign @returns {number | null} */
export function computeElapsedShare({ start_time, end_time }) {
  if (!start_time || !end_time) {
    return null;
  }
  const startMillis = Date.parse(start_time);
  return Math.min(1, Math.max(0, (Date.now() - startMillis) / (Date.parse(end_time) - startMillis)));
}
