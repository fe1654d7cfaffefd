// Every field of a campaign: its label, and its conversions to and from text. The forms, the settings and the
// descriptions of changes are all derived from these tables.

import { formatJson, parseJson } from "./api.js";
import {
  CPM_SCALE,
  formatCpm,
  formatDecimal,
  formatExactDollars,
  formatLocalTime,
  formatTime,
  parseDecimal,
  TOTAL_SCALE,
} from "./format.js";

/**
 * @typedef {object} FieldType
 * @property {(value: Json) => string} toInput
 * @property {(text: string) => Json} parseInput throws an error that says what to enter
 * @property {(value: Json) => string} [toDisplay] defaults to `toInput`
 * @property {string} [inputType] the type of an input element, or "textarea"
 * @property {string} [prefix]
 * @property {string[]} [choices] the first is the default
 * @property {string[]} [suggestions]
 *
 * @typedef {object} Field
 * @property {string} path member names, separated by dots
 * @property {string} label
 * @property {FieldType} type
 * @property {number} [columnCount] of 12; default 4
 * @property {string | ((object: JsonObject) => string)} [help]
 * @property {boolean} [isRequired]
 * @property {string[]} [formats] the creative formats that have the field; default all
 */

const DEVICE_TYPES = [
  "mobile or tablet",
  "desktop",
  "connected TV",
  "phone",
  "tablet",
  "connected device",
  "set-top box",
  "OOH",
];

/** @param {string} text @returns {number} */
function parseInteger(text) {
  if (!/^\d{1,9}$/.test(text.trim())) {
    throw new RangeError(`"${text}" must be a whole number.`);
  }
  return Number(text);
}

/** A list whose values contain separators is written as a JSON array. @param {(text: string) => Json} parseElement @returns {FieldType} */
function createListType(parseElement) {
  return {
    toInput: (value) => {
      const elements = /** @type {Json[]} */ (value).map(String);
      return elements.some((element) => /^[[\s]|[,\n]|\s$/.test(element)) ? formatJson(value) : elements.join(", ");
    },
    parseInput: (text) => {
      if (text.startsWith("[")) {
        return /** @type {Json} */ (parseJson(text));
      }
      const elements = text.split(/[,\n]/).map((element) => element.trim());
      return elements.filter(Boolean).map(parseElement);
    },
  };
}

/** @param {number} scale @param {(micros: Micros) => string} formatAmount @returns {FieldType} */
function createAmountType(scale, formatAmount) {
  return {
    prefix: "$",
    toInput: (value) => formatDecimal(/** @type {Micros} */ (value), scale),
    parseInput: (text) => parseDecimal(text, scale),
    toDisplay: (value) => formatAmount(/** @type {Micros} */ (value)),
  };
}

/** @type {FieldType} */
const TEXT = { toInput: String, parseInput: (text) => text.trim() };
/** @type {FieldType} */
const MARKUP = { toInput: String, parseInput: String, inputType: "textarea" };
/** @type {FieldType} */
const INTEGER = { toInput: String, parseInput: parseInteger };
/** @type {FieldType} */
const TIME = {
  inputType: "datetime-local",
  toInput: (value) => String(value).slice(0, 16),
  parseInput: (text) => `${text}:00Z`,
  toDisplay: (value) => formatTime(String(value)),
};
const DOLLARS = createAmountType(TOTAL_SCALE, formatExactDollars);
const CPM = createAmountType(CPM_SCALE, formatCpm);
const CODES = createListType(parseInteger);
const LIST = createListType(String);
// Unlike an input element, a text area keeps the line breaks of a pasted column.
const LONG_LIST = { ...LIST, inputType: "textarea" };
/** @type {FieldType} */
const DEVICES = {
  ...createListType((text) => (/^\d+$/.test(text) ? parseInteger(text) : text)),
  // The API has no name for type 1 alone.
  toInput: (value) =>
    /** @type {number[]} */ (value).map((code) => (code > 1 && DEVICE_TYPES[code - 1]) || code).join(", "),
  toDisplay: (value) => /** @type {number[]} */ (value).map((code) => DEVICE_TYPES[code - 1] ?? code).join(", "),
};

/** Returns the help of a time, which also gives it in the campaign's zone. @param {string} path @param {string} text @returns {(campaign: JsonObject) => string} */
function createTimeHelp(path, text) {
  return ({ [path]: time, time_zone: zone }) =>
    time && zone ? `${text} That is ${formatLocalTime(String(time), String(zone))}.` : text;
}

/** The names of OpenRTB Native's asset types, from code 1. */
const IMAGE_TYPES = ["icon", "logo", "main"];
const DATA_TYPES = "sponsored desc rating likes downloads price saleprice phone address desc2 displayurl ctatext".split(
  " ",
);

/**
 * A list of native assets with one on each line, which starts with the name or code of its type.
 * @param {string[]} typeNames @param {RegExp} syntax @param {string} example
 * @param {(asset: JsonObject) => string} formatRest @param {(groups: string[]) => JsonObject} parseRest
 * @returns {FieldType}
 */
function createAssetType(typeNames, syntax, example, formatRest, parseRest) {
  /** @param {string} line @returns {JsonObject} */
  function parseLine(line) {
    const [, name = "", ...groups] = syntax.exec(line.trim()) ?? [];
    const type = typeNames.indexOf(name) + 1 || Number(name);
    if (!type) {
      throw new RangeError(
        `"${line}" must have the form "${example}". The types are ${typeNames.join(", ")}, or a number.`,
      );
    }
    return { type, ...parseRest(groups) };
  }
  return {
    inputType: "textarea",
    toInput: (value) =>
      /** @type {JsonObject[]} */ (value)
        .map((asset) => `${typeNames[Number(asset.type) - 1] ?? asset.type}${formatRest(asset)}`)
        .join("\n"),
    parseInput: (text) =>
      text
        .split("\n")
        .filter((line) => line.trim())
        .map(parseLine),
  };
}

const NATIVE_IMAGES = createAssetType(
  IMAGE_TYPES,
  /^(\w+)\s+(\d+)x(\d+)\s+(\S+)(?:\s+(\S+))?$/,
  "main 1200x627 https://cdn.example/ad.jpg",
  ({ width, height, url, mime_type }) => ` ${width}x${height} ${url} ${mime_type ?? ""}`.trimEnd(),
  ([width, height, url, mime_type]) => ({ url, width: Number(width), height: Number(height), mime_type }),
);
const NATIVE_DATA = createAssetType(
  DATA_TYPES,
  /^(\w+):\s*(.+)$/,
  "sponsored: Acme",
  ({ value }) => `: ${value}`,
  ([value]) => ({ value }),
);

/** @type {{title: string, note?: string, fields: Field[]}[]} */
export const CAMPAIGN_SECTIONS = [
  {
    title: "Basics",
    fields: [
      { path: "name", label: "Name", type: TEXT, columnCount: 8 },
      {
        path: "id",
        label: "Campaign id",
        type: TEXT,
        isRequired: true,
        help: "The cid of its bids. It cannot change.",
      },
      { path: "advertiser_id", label: "Advertiser", type: TEXT, isRequired: true },
      { path: "seat", label: "Seat", type: TEXT },
      { path: "status", label: "Status", type: { ...TEXT, choices: ["active", "paused"] } },
    ],
  },
  {
    title: "Budget and flight",
    fields: [
      {
        path: "budget_micros",
        label: "Budget",
        type: DOLLARS,
        isRequired: true,
        help: "A hard limit. Every sent bid is charged.",
      },
      { path: "bid_price_micros", label: "Bid CPM", type: CPM, isRequired: true },
      {
        path: "max_bid_price_micros",
        label: "Maximum CPM",
        type: CPM,
        help: "The highest floor to meet. Default: the bid.",
      },
      { path: "start_time", label: "Start", type: TIME, help: createTimeHelp("start_time", "In UTC.") },
      {
        path: "end_time",
        label: "End",
        type: TIME,
        help: createTimeHelp("end_time", "In UTC. Bidding stops at this time."),
      },
    ],
  },
  {
    title: "Pacing",
    fields: [
      {
        path: "pacing",
        label: "Pacing",
        type: { ...TEXT, choices: ["asap", "even"] },
        help: "asap spends as fast as it can. even spreads the budget over the flight, and the daily budget over the day.",
      },
      {
        path: "daily_budget_micros",
        label: "Daily budget",
        type: DOLLARS,
        help: "A hard limit. Nothing carries over.",
      },
      {
        path: "time_zone",
        label: "Time zone",
        type: { ...TEXT, suggestions: Intl.supportedValuesOf("timeZone") },
        help: "Where its day ends at midnight. Default: UTC.",
      },
    ],
  },
  {
    title: "Targeting",
    note: "Separate values with commas. An empty list matches every request.",
    fields: [
      {
        path: "targeting.countries",
        label: "Countries",
        type: LIST,
        columnCount: 6,
        help: "ISO codes, such as US or DEU.",
      },
      {
        path: "targeting.device_types",
        label: "Device types",
        type: DEVICES,
        columnCount: 6,
        help: "Such as phone, tablet, desktop or connected TV.",
      },
      { path: "targeting.domains", label: "Domains and apps", type: LONG_LIST },
      { path: "targeting.segments", label: "Segments", type: LONG_LIST },
      { path: "targeting.deal_ids", label: "Deals", type: LONG_LIST },
    ],
  },
  {
    title: "Exclusions",
    note: "A request that does not state the value is excluded too.",
    fields: [
      {
        path: "targeting.excluded_list_ids",
        label: "Excluded lists",
        type: LIST,
        columnCount: 6,
        help: "The ids of shared lists.",
      },
      { path: "targeting.excluded_countries", label: "Excluded countries", type: LIST, columnCount: 6 },
      {
        path: "targeting.excluded_domains",
        label: "Excluded domains",
        type: LONG_LIST,
        columnCount: 6,
        help: "A domain covers its subdomains.",
      },
      { path: "targeting.excluded_segments", label: "Excluded segments", type: LONG_LIST, columnCount: 6 },
    ],
  },
];

/** @type {Field[]} */
export const CREATIVE_FIELDS = [
  {
    path: "id",
    label: "Creative id",
    type: TEXT,
    isRequired: true,
    columnCount: 6,
    help: "Exchanges need it to be unique across campaigns.",
  },
  { path: "format", label: "Format", type: { ...TEXT, choices: ["banner", "video", "native"] }, columnCount: 2 },
  { path: "width", label: "Width", type: INTEGER, isRequired: true, columnCount: 2, formats: ["banner"] },
  { path: "height", label: "Height", type: INTEGER, isRequired: true, columnCount: 2, formats: ["banner"] },
  { path: "duration_seconds", label: "Seconds", type: INTEGER, isRequired: true, columnCount: 2, formats: ["video"] },
  { path: "mime_type", label: "MIME type", type: TEXT, isRequired: true, columnCount: 2, formats: ["video"] },
  { path: "markup", label: "Markup", type: MARKUP, isRequired: true, columnCount: 12, formats: ["banner", "video"] },
  { path: "native.title", label: "Title", type: TEXT, columnCount: 6, formats: ["native"] },
  { path: "native.link_url", label: "Link URL", type: TEXT, isRequired: true, columnCount: 6, formats: ["native"] },
  {
    path: "native.images",
    label: "Images",
    type: NATIVE_IMAGES,
    columnCount: 6,
    formats: ["native"],
    help: "One per line: icon or main, WIDTHxHEIGHT, the URL, and optionally the MIME type.",
  },
  {
    path: "native.data",
    label: "Texts",
    type: NATIVE_DATA,
    columnCount: 6,
    formats: ["native"],
    help: "One per line, such as sponsored: Acme. Others are desc, ctatext, price and rating.",
  },
  {
    path: "advertiser_domain",
    label: "Advertiser domain",
    type: TEXT,
    columnCount: 6,
    help: "Many exchanges reject a bid without it.",
  },
  { path: "categories", label: "Categories", type: LIST, columnCount: 6, help: "Such as IAB1 or IAB18-5." },
];

/** The fields that most creatives leave empty. @type {Field[]} */
export const ADVANCED_CREATIVE_FIELDS = [
  { path: "win_notice_url", label: "Win notice URL", type: TEXT, help: "Notices do not change what is charged." },
  { path: "billing_notice_url", label: "Billing notice URL", type: TEXT },
  { path: "loss_notice_url", label: "Loss notice URL", type: TEXT },
  { path: "language", label: "Language", type: TEXT },
  { path: "app_bundle", label: "Advertised app", type: TEXT },
  { path: "mime_types", label: "Loaded MIME types", type: LIST },
  { path: "attributes", label: "Attributes", type: CODES, help: "AdCOM numbers." },
  { path: "api_frameworks", label: "API frameworks", type: CODES, help: "AdCOM numbers." },
  { path: "category_taxonomy", label: "Category taxonomy", type: INTEGER, help: "Default: 1, IAB 1.0." },
];

/** The fields of a shared list's audit entries. @type {Field[]} */
const LIST_CHANGE_FIELDS = [
  { path: "type", label: "Type", type: TEXT },
  { path: "value_count", label: "Values", type: INTEGER },
  { path: "added_values", label: "Added", type: LIST },
  { path: "removed_values", label: "Removed", type: LIST },
];

export const CAMPAIGN_FIELDS = CAMPAIGN_SECTIONS.flatMap(({ fields }) => fields);
export const ALL_CREATIVE_FIELDS = [...CREATIVE_FIELDS, ...ADVANCED_CREATIVE_FIELDS];

/** Returns undefined for an absent member and for an empty list. @param {JsonObject | undefined} object @param {string} path @returns {Json | undefined} */
export function getValue(object, path) {
  /** @type {Json | undefined} */
  let value = object;
  for (const name of path.split(".")) {
    value = /** @type {JsonObject | undefined} */ (value)?.[name];
  }
  return isEmpty(value) ? undefined : value;
}

/** Returns a copy of `object` with the member changed. @template {JsonObject} T @param {T} object @param {string} path @param {Json | undefined} value @returns {T} */
export function withValue(object, path, value) {
  const [name = "", ...rest] = path.split(".");
  const member = rest.length ? withValue(/** @type {JsonObject} */ (object[name] ?? {}), rest.join("."), value) : value;
  return { ...object, [name]: member };
}

/** @param {Json | undefined} value @returns {value is null | undefined} */
export function isEmpty(value) {
  return value === undefined || value === null || (Array.isArray(value) && value.length === 0);
}

/**
 * Describes the value of a path such as `budget_micros` or `creatives[0].width`.
 * @param {string} path
 * @param {Json | undefined} value
 * @returns {{label: string, text: string}}
 */
export function describeValue(path, value) {
  const [, index, memberPath] = /^creatives\[(\d+)]\.?(.*)$/.exec(path) ?? [];
  const field = (index ? ALL_CREATIVE_FIELDS : [...CAMPAIGN_FIELDS, ...LIST_CHANGE_FIELDS]).find(
    (field) => field.path === (memberPath ?? path),
  );
  const name = field?.label ?? memberPath ?? path;
  const formatValue = field?.type.toDisplay ?? field?.type.toInput ?? formatJson;
  return {
    label: index ? [`Creative ${Number(index) + 1}`, name].filter(Boolean).join(": ") : name,
    text: isEmpty(value) ? "" : formatValue(value),
  };
}
