// The page of one campaign.

import { ApiError, fetchCampaign, fetchJson, formatQuery, getCampaignPath, sendRequest } from "./api.js";
import { AuditCard, ValueText } from "./audit.js";
import {
  Badge,
  Card,
  ErrorAlert,
  getCampaignLink,
  html,
  PageHeader,
  Placeholder,
  STATES,
  StaleAlert,
  Statistic,
} from "./components.js";
import { CreativePreview } from "./creative-preview.js";
import { ExplainCard } from "./explain-card.js";
import { ALL_CREATIVE_FIELDS, CAMPAIGN_FIELDS, getValue } from "./fields.js";
import {
  computeElapsedShare,
  formatDollars,
  formatExactDollars,
  formatFlight,
  formatPercent,
  formatRate,
  formatTime,
} from "./format.js";
import { useAction, useResource } from "./hooks.js";
import { PacingCard } from "./pacing.js";
import { SpendChartCard } from "./spend-chart.js";

/** @import { Field } from "./fields.js" */

const POLL_MILLIS = 2000;
const HEADER_PATHS = ["id", "name", "advertiser_id", "status"];

/** @param {string} id @param {AbortSignal} signal @returns {Promise<VersionedCampaign & {report: SpendReport, delivery: Delivery}>} */
async function fetchFigures(id, signal) {
  const [campaign, report, page] = await Promise.all([
    fetchCampaign(id, signal),
    /** @type {Promise<SpendReport>} */ (fetchJson(`${getCampaignPath(id)}/spend?allow_stale=local`, { signal })),
    /** @type {Promise<CampaignPage>} */ (
      fetchJson(`campaigns${formatQuery({ campaign_id: id, view: "summary" })}`, { signal })
    ),
  ]);
  return { ...campaign, report, delivery: /** @type {Delivery} */ (page.delivery[id]) };
}

/** @param {{campaign: Campaign, report: SpendReport, delivery: Delivery}} props */
function Balances({ campaign, report, delivery }) {
  const rate = delivery.spend_micros_per_second;
  const presumed = report.presumed_micros > 0 && `${formatDollars(report.presumed_micros)} of it is presumed`;
  const isPaced = campaign.pacing === "even" || campaign.daily_budget_micros !== undefined;
  const balances = [
    {
      label: "Spent",
      micros: report.spent_micros,
      fill: "spent",
      note: presumed || (rate ? `Now ${formatRate(rate)}` : "Charged for sent bids"),
    },
    { label: "Leased", micros: report.leased_micros, fill: "leased", note: "Held by cells for bidding" },
    { label: "In doubt", micros: report.in_doubt_micros, fill: "doubt", note: "Held by unreachable cells" },
    {
      label: "Available",
      micros: report.available_micros,
      fill: "available",
      note: isPaced ? "Not yet released or leased" : "Not yet leased",
    },
  ];
  const getShare = (/** @type {Micros} */ micros) => Number(micros) / Number(report.budget_micros);
  const elapsedShare = computeElapsedShare(campaign);
  return html`
    <section class="card" aria-label="Balances">
      <div class="statistics border-0">
        ${balances.map(({ label, micros, fill, note }) => html`<${Statistic} label=${label} value=${formatDollars(micros)} swatch=${fill} note=${note} />`)}
      </div>
      <div class="card-body pt-0">
        <div class="meter meter-large">
          ${balances.map(({ micros, fill }) => html`<span class="fill-${fill}" title=${formatExactDollars(micros)} style=${{ width: `${100 * getShare(micros)}%` }}></span>`)}
          ${report.expected_spent_micros !== undefined && html`<i class="meter-mark" title="The schedule" style=${{ left: `${100 * getShare(report.expected_spent_micros)}%` }}></i>`}
        </div>
        <div class="note d-flex justify-content-between mt-2">
          <span>${formatPercent(getShare(report.spent_micros))} of the ${formatDollars(report.budget_micros)} budget spent</span>
          <span>${formatFlight(campaign)}${elapsedShare !== null && ` · ${formatPercent(elapsedShare)} of the flight elapsed`}</span>
        </div>
      </div>
    </section>`;
}

/** Lists the fields that have a value. @param {{fields: Field[], object: JsonObject, pathPrefix?: string}} props */
function Settings({ fields, object, pathPrefix = "" }) {
  return html`
    <dl class="settings">
      ${fields
        .filter(({ path }) => getValue(object, path) !== undefined)
        .map(
          ({ path, label }) =>
            html`<dt>${label}</dt><dd><${ValueText} path=${pathPrefix + path} value=${getValue(object, path)} /></dd>`,
        )}
    </dl>`;
}

/** @param {{id: string, isAdmin: boolean}} props */
export function CampaignDetailPage({ id, isAdmin }) {
  const figures = useResource(id, (signal) => fetchFigures(id, signal), POLL_MILLIS);
  const statusChange = useAction();
  const parent = ["Campaigns", "#/campaigns"];
  if (!figures.data) {
    return html`<${PageHeader} title=${id} parent=${parent} /><${Placeholder} resource=${figures} />`;
  }
  const { body: campaign, entityTag, report, delivery } = figures.data;
  const isPaused = campaign.status === "paused";

  /** A resumption names the version on the screen. A pause must succeed whatever has changed. */
  async function toggleStatus() {
    try {
      await sendRequest(`${getCampaignPath(id)}:${isPaused ? "resume" : "pause"}`, {
        method: "POST",
        headers: isPaused ? { "If-Match": entityTag } : {},
      });
    } catch (error) {
      const isConflict = error instanceof ApiError && error.status === 412;
      throw isConflict
        ? new ApiError(
            412,
            "The campaign was not resumed, because it has just changed. Review it, and resume it again.",
          )
        : error;
    } finally {
      figures.reload();
    }
  }

  const subtitle = html`
    <${Badge} ...${STATES[delivery.state]} />
    <a href="#/campaigns${formatQuery({ advertiser_id: campaign.advertiser_id })}">${campaign.advertiser_id}</a>
    <span>·</span><span class="text-break">${id}</span>`;
  const controls = html`
    <button type="button" class="btn btn-default" aria-busy=${statusChange.isRunning} onClick=${() => statusChange.run(toggleStatus)}>
      ${isPaused ? "Resume" : "Pause"}
    </button>
    <a class="btn btn-default" href="#/new/${encodeURIComponent(id)}">Duplicate</a>
    <a class="btn btn-primary" href="${getCampaignLink(id)}/edit">Edit</a>`;
  const staleReport = html`
    <div class="alert alert-warning" role="status">
      <strong>These figures are stale.</strong> A cell has not reported since ${formatTime(report.as_of)}, so spend may be higher.${" "}
      <a href="#/manual/runbook/saltmarshstalespendreports">Open the runbook</a>
    </div>`;
  return html`
    <${PageHeader} title=${campaign.name ?? id} parent=${parent} subtitle=${subtitle}>${isAdmin && controls}<//>
    <${ErrorAlert} error=${statusChange.error} />
    <${StaleAlert} resource=${figures} />
    ${report.stale && !figures.isStale && staleReport}
    <div class="stack ${(report.stale || figures.isStale) && "is-stale"}">
      <${Balances} campaign=${campaign} report=${report} delivery=${delivery} />
      <div class="columns">
        <div class="stack">
          <${SpendChartCard} campaign=${campaign} report=${report} delivery=${delivery} />
          ${campaign.creatives.map(
            (creative, index) => html`
              <${Card} key=${creative.id} title="Creative ${creative.id}">
                <div class="creative-layout">
                  <${Settings} fields=${ALL_CREATIVE_FIELDS.filter(({ path }) => path !== "id")} object=${creative} pathPrefix="creatives[${index}]." />
                  <${CreativePreview} creative=${creative} />
                </div>
              <//>`,
          )}
        </div>
        <div class="stack">
          <${PacingCard} campaign=${campaign} report=${report} />
          <${ExplainCard} id=${id} version=${[entityTag, delivery.state, report.in_doubt_micros > 0].join()} />
          <${Card} title="Settings">
            <${Settings} fields=${CAMPAIGN_FIELDS.filter(({ path }) => !HEADER_PATHS.includes(path))} object=${campaign} />
          <//>
        </div>
      </div>
      <${AuditCard} title="Audit trail" campaignId=${id} version=${entityTag} pageSize=${10} />
    </div>`;
}
