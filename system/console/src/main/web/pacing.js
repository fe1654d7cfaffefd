// What a campaign's schedule and daily budget mean for its figures.

import { Card, html } from "./components.js";
import { DAY_MILLIS, formatDollars, formatPercent } from "./format.js";

/** A schedule ends this share of its period early. */
const EARLY_SHARE = 0.02;
/** A campaign with enough demand stays within this share of its schedule. */
const MAX_LAG_SHARE = 0.02;

/** @typedef {{spent_micros: Micros, today_spent_micros: Micros, expected_spent_micros?: Micros}} Progress */

/** Returns null until the schedule expects any spend. @param {CampaignSummary} campaign @param {Progress} progress @returns {{share: number, isBehind: boolean} | null} */
function computePace(campaign, { spent_micros, expected_spent_micros }) {
  const [spentMicros, expectedMicros] = [Number(spent_micros), Number(expected_spent_micros ?? 0)];
  if (expectedMicros === 0) {
    return null;
  }
  const toleranceMicros = Math.max(MAX_LAG_SHARE * expectedMicros, 2 * Number(campaign.bid_price_micros));
  return { share: Math.min(1, spentMicros / expectedMicros), isBehind: expectedMicros - spentMicros > toleranceMicros };
}

/** @param {{campaign: CampaignSummary, progress: Progress}} props */
export function PaceText({ campaign, progress }) {
  const pace = computePace(campaign, progress);
  if (!pace) {
    return html`<span class="note">${campaign.pacing === "even" ? "Even" : "ASAP"}</span>`;
  }
  return pace.isBehind
    ? html`<div><span class="status-badge tone-warning">Behind</span> <span class="note figure-value">${formatPercent(pace.share)}</span></div>`
    : html`<span class="text-nowrap">On schedule</span>`;
}

/**
 * Returns the schedule from `nowMillis` to `lastMillis`. Its past is unknown, because each edit restarts it.
 * @param {CampaignSummary} campaign @param {number} expectedMicros @param {number} nowMillis @param {number} lastMillis
 * @returns {{x: number, y: number}[]}
 */
export function projectSchedule(campaign, expectedMicros, nowMillis, lastMillis) {
  const startMillis = campaign.start_time ? Date.parse(campaign.start_time) : nowMillis;
  const firstMillis = Math.max(nowMillis, startMillis);
  const endMillis = campaign.end_time ? Date.parse(campaign.end_time) : Number.POSITIVE_INFINITY;
  const stopMillis = Math.min(endMillis, lastMillis);
  if (stopMillis <= firstMillis) {
    return [];
  }
  const remainingMicros = Number(campaign.budget_micros) - expectedMicros;
  const releaseMillis = campaign.end_time ? endMillis - EARLY_SHARE * (endMillis - startMillis) - firstMillis : 0;
  const dailyMillis = campaign.daily_budget_micros
    ? (DAY_MILLIS * remainingMicros) / Number(campaign.daily_budget_micros)
    : 0;
  const durationMillis = Math.max(1, releaseMillis, dailyMillis);
  return [firstMillis, Math.min(firstMillis + durationMillis, stopMillis), stopMillis].map((x) => ({
    x,
    y: expectedMicros + remainingMicros * Math.min(1, (x - firstMillis) / durationMillis),
  }));
}

/** @param {{label: string, micros: Micros, limitMicros: Micros, note: Children}} props */
function ProgressRow({ label, micros, limitMicros, note }) {
  const share = Math.min(1, Number(micros) / Number(limitMicros) || 0);
  return html`
    <li role="group" aria-label=${label}>
      <div class="d-flex justify-content-between gap-3">
        <div>${label}</div><span class="figure-value">${formatDollars(micros)} of ${formatDollars(limitMicros)}</span>
      </div>
      <div class="meter"><span class="fill-spent" style=${{ width: `${100 * share}%` }}></span></div>
      <div class="note mt-1">${note}</div>
    </li>`;
}

/** @param {{campaign: Campaign, report: SpendReport}} props */
export function PacingCard({ campaign, report }) {
  const { daily_budget_micros: dailyMicros, time_zone: zone = "UTC" } = campaign;
  const expectedMicros = report.expected_spent_micros;
  const scheduleNote = computePace(campaign, report)?.isBehind
    ? "It has found too few impressions. What it lacks is spread over the remaining time."
    : "Its spend keeps up with the schedule.";
  return (
    (dailyMicros !== undefined || expectedMicros !== undefined) &&
    html`
      <${Card} title="Pacing" actions=${html`<${PaceText} campaign=${campaign} progress=${report} />`}>
        <ul class="funnel m-0">
          ${Number(expectedMicros) > 0 && html`<${ProgressRow} label="Schedule" micros=${report.spent_micros} limitMicros=${expectedMicros} note=${scheduleNote} />`}
          ${expectedMicros === 0 && html`<li class="note">The schedule has not started.</li>`}
          ${dailyMicros !== undefined && html`<${ProgressRow} label="Today" micros=${report.today_spent_micros} limitMicros=${dailyMicros} note="The day ends at midnight in ${zone}." />`}
        </ul>
      <//>`
  );
}
