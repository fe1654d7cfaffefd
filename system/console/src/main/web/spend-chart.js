import { useState } from "preact/hooks";
import { formatQuery, parseJson, sendRequest } from "./api.js";
import { Card, html, Placeholder } from "./components.js";
import { DAY_MILLIS, formatClock, formatDay, formatDollars } from "./format.js";
import { useResource, useSamples } from "./hooks.js";
import { COLORS, LineChart } from "./line-chart.js";
import { projectSchedule } from "./pacing.js";

/** @import { Series } from "./line-chart.js" */

const MAX_DAY_COUNT = 92;
const DEFAULT_DAY_COUNT = 14;
const MAX_SAMPLE_COUNT = 300;

/** @param {number} timeMillis @returns {number} */
function getDayStartMillis(timeMillis) {
  return timeMillis - (timeMillis % DAY_MILLIS);
}

/** @param {string} campaignId @param {number} fromMillis @param {AbortSignal} signal @returns {Promise<DailyRow[]>} */
async function fetchDailyRows(campaignId, fromMillis, signal) {
  const [from, to] = [fromMillis, Date.now() + DAY_MILLIS].map((millis) => new Date(millis).toISOString().slice(0, 10));
  const response = await sendRequest(
    `spend/daily${formatQuery({ campaign_id: campaignId, from, to, allow_incomplete: true })}`,
    { signal },
  );
  const lines = (await response.text()).split("\n").filter(Boolean);
  return lines.map((line) => /** @type {DailyRow} */ (parseJson(line)));
}

/**
 * Returns the cumulative spend at each midnight, and now. It subtracts from the total, because spend can precede the rows.
 * @param {DailyRow[]} rows @param {number} spentMicros the total when the rows were read @param {number} fromMillis
 * @returns {Series["points"]}
 */
export function accumulateSpend(rows, spentMicros, fromMillis) {
  const points = [];
  let micros = spentMicros;
  for (let dayMillis = getDayStartMillis(Date.now()); dayMillis >= fromMillis; dayMillis -= DAY_MILLIS) {
    for (const row of rows.filter(({ date }) => Date.parse(date) === dayMillis)) {
      micros -= Number(row.confirmed_micros) + Number(row.presumed_micros);
    }
    points.unshift({ x: dayMillis, y: Math.max(0, micros) });
  }
  return points;
}

/** @param {{campaign: Campaign, report: SpendReport}} props */
function FlightChart({ campaign, report }) {
  const todayMillis = getDayStartMillis(Date.now());
  const startMillis = campaign.start_time ? Date.parse(campaign.start_time) : null;
  const endMillis = campaign.end_time ? Date.parse(campaign.end_time) : null;
  const firstMillis = getDayStartMillis(startMillis ?? todayMillis - DEFAULT_DAY_COUNT * DAY_MILLIS);
  const fromMillis = Math.min(todayMillis, Math.max(firstMillis, todayMillis - MAX_DAY_COUNT * DAY_MILLIS));
  // The daily rows of today need a scan of receipts, so they are read once a day, and the last point follows the report.
  const history = useResource(`${fromMillis} ${todayMillis}`, async (signal) =>
    accumulateSpend(await fetchDailyRows(campaign.id, fromMillis, signal), Number(report.spent_micros), fromMillis),
  );
  if (!history.data) {
    return html`<div class="chart"><${Placeholder} resource=${history} /></div>`;
  }
  const budgetMicros = Number(campaign.budget_micros);
  const lastMillis = Math.min(
    Math.max(endMillis ?? 0, todayMillis + DAY_MILLIS),
    todayMillis + 4 * MAX_DAY_COUNT * DAY_MILLIS,
  );
  /** @type {Series[]} */
  const series = [
    {
      label: "Spent",
      color: COLORS.primary,
      points: [...history.data, { x: Date.now(), y: Number(report.spent_micros) }],
    },
    {
      label: "Budget",
      color: COLORS.limit,
      isReference: true,
      points: [fromMillis, lastMillis].map((x) => ({ x, y: budgetMicros })),
    },
  ];
  const points =
    report.expected_spent_micros === undefined || campaign.status === "paused"
      ? []
      : projectSchedule(campaign, Number(report.expected_spent_micros), Date.now(), lastMillis);
  if (points.length > 0) {
    series.push({ label: "Schedule", color: COLORS.reference, isReference: true, points });
  }
  return html`<${LineChart} description="Cumulative spend by UTC day" series=${series} tickMillis=${DAY_MILLIS} formatX=${formatDay} formatY=${formatMicros} />`;
}

/** @param {number} micros @returns {string} */
function formatMicros(micros) {
  return formatDollars(BigInt(Math.round(micros)));
}

/** @param {{campaign: Campaign, report: SpendReport, delivery: Delivery}} props */
export function SpendChartCard({ campaign, report, delivery }) {
  const [isLive, setLive] = useState(false);
  const samples = useSamples(delivery.spend_micros_per_second === undefined ? undefined : delivery, MAX_SAMPLE_COUNT);
  const points = samples.map(({ timeMillis, value }) => ({
    x: timeMillis,
    y: Number(value.spend_micros_per_second) * 60,
  }));
  const tabs = html`
    <div class="tabs" role="group" aria-label="Chart">
      <button type="button" aria-pressed=${!isLive} onClick=${() => setLive(false)}>Flight</button>
      <button type="button" aria-pressed=${isLive} onClick=${() => setLive(true)}>Live</button>
    </div>`;
  return html`
    <${Card} title="Spend" actions=${tabs}>
      <div hidden=${isLive}><${FlightChart} campaign=${campaign} report=${report} /></div>
      ${
        isLive &&
        html`<${LineChart} description="Spend per minute since this page was opened" tickMillis=${2000} formatX=${formatClock} formatY=${formatMicros}
          series=${[{ label: "Spend per minute", color: COLORS.primary, points }]} />`
      }
    <//>`;
}
