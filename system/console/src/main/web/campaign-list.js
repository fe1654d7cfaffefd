import { useEffect, useState } from "preact/hooks";
import { downloadFile, fetchJson, formatQuery } from "./api.js";
import {
  Badge,
  DeliveryBar,
  ErrorAlert,
  getCampaignLink,
  html,
  PageHeader,
  Pager,
  Placeholder,
  STATES,
  StaleAlert,
  Statistic,
} from "./components.js";
import {
  formatCount,
  formatCpm,
  formatDollars,
  formatFlight,
  formatPercent,
  formatQuantity,
  formatRate,
  formatTotal,
} from "./format.js";
import { useAction, useResource } from "./hooks.js";
import { PaceText } from "./pacing.js";

const PAGE_SIZE = 50;
const POLL_MILLIS = 3000;
const SEARCH_DELAY_MILLIS = 200;
const DEFAULT_SORT = "-spent";

/** `sort` is the order that a column's first click selects. */
const COLUMNS = [
  { label: "Campaign", sort: "name" },
  { label: "State" },
  { label: "Spent", sort: "-spent", isNumeric: true },
  { label: "Budget", sort: "-budget", isNumeric: true },
  { label: "Delivery", sort: "-budget_used" },
  { label: "Pace", sort: "pace" },
  { label: "Flight", sort: "end_time" },
  { label: "Spend rate", sort: "-spend_rate", isNumeric: true },
  { label: "Bid CPM", isNumeric: true },
];

/** @param {{column: (typeof COLUMNS)[number], sort: string, onSort: (sort: string) => void}} props */
function ColumnHeader({ column, sort, onSort }) {
  const key = column.sort?.replace("-", "");
  const isSorted = key === sort.replace("-", "");
  const isDescending = sort.startsWith("-");
  const reversedSort = isDescending ? key : `-${key}`;
  const direction = isDescending ? "descending" : "ascending";
  const selectSort = () => onSort((isSorted ? reversedSort : column.sort) ?? sort);
  return html`
    <th scope="col" class=${column.isNumeric && "text-end"} aria-sort=${isSorted ? direction : undefined}>
      ${key ? html`<button type="button" class="sort-button" onClick=${selectSort}>${column.label}</button>` : column.label}
    </th>`;
}

/** @param {{campaign: CampaignSummary, delivery: Delivery}} props */
function CampaignRow({ campaign, delivery }) {
  const rate = delivery.spend_micros_per_second;
  const dailyMicros = campaign.daily_budget_micros;
  return html`
    <tr class=${delivery.stale && "is-stale"}>
      <th scope="row" class="campaign-cell">
        <a href=${getCampaignLink(campaign.id)}>${campaign.name ?? campaign.id}</a>
        <div class="note">
          <a class="text-reset" href="#/campaigns${formatQuery({ advertiser_id: campaign.advertiser_id })}" tabindex="-1">${campaign.advertiser_id}</a>
          ${campaign.name && ` · ${campaign.id}`}
        </div>
      </th>
      <td><${Badge} ...${STATES[delivery.state]} /></td>
      <td class="text-end text-nowrap">
        <span class="figure-value">${formatDollars(delivery.spent_micros)}</span>
        ${dailyMicros !== undefined && html`<div class="note">${formatDollars(delivery.today_spent_micros)} today</div>`}
      </td>
      <td class="text-end text-nowrap">
        ${formatDollars(campaign.budget_micros)}
        ${dailyMicros !== undefined && html`<div class="note">${formatDollars(dailyMicros)} a day</div>`}
      </td>
      <td><${DeliveryBar} campaign=${campaign} delivery=${delivery} /></td>
      <td><${PaceText} campaign=${campaign} progress=${delivery} /></td>
      <td class="text-nowrap">${formatFlight(campaign)}</td>
      <td class="text-end">
        ${delivery.stale ? html`<${Badge} label="Stale" tone="warning" />` : html`<span class="figure-value">${rate ? formatRate(rate) : "–"}</span>`}
      </td>
      <td class="text-end">${formatCpm(campaign.bid_price_micros)}</td>
    </tr>`;
}

/** @param {{totals: CampaignTotals, isStale: boolean}} props */
function Totals({ totals, isStale }) {
  const spentShare = Number(totals.spent_micros) / Number(totals.budget_micros) || 0;
  return html`
    <div class="statistics ${isStale && "is-stale"}">
      <${Statistic} label="Campaigns" value=${formatCount(totals.campaign_count)} note="In this selection" />
      <${Statistic} label="Budget" value=${formatTotal(totals.budget_micros)} note="Over whole flights" />
      <${Statistic} label="Spent" value=${formatTotal(totals.spent_micros)} note="${formatPercent(spentShare)} of the budget" />
      <${Statistic} label="Spend rate" value=${formatRate(totals.spend_micros_per_second)} note="Over the last 10 s" />
    </div>`;
}

/** Applies its text shortly after the last key press. @param {{label: string, value: string, onChange: (value: string) => void}} props */
function SearchInput({ label, value, onChange }) {
  const [text, setText] = useState(value);
  useEffect(() => setText(value), [value]);
  useEffect(() => {
    const timer = setTimeout(() => text !== value && onChange(text), SEARCH_DELAY_MILLIS);
    return () => clearTimeout(timer);
  }, [text]);
  return html`<input type="search" class="form-control" aria-label=${label} placeholder=${label} value=${text}
    onInput=${(/** @type {FormControlEvent} */ event) => setText(event.currentTarget.value)} />`;
}

/** The selection is in the address, so it can be shared, and survives a visit to a campaign. @param {Record<string, string>} change */
function updateSelection(change) {
  const current = Object.fromEntries(new URLSearchParams(location.hash.split("?")[1]));
  location.replace(`#/campaigns${formatQuery({ ...current, pages: "", ...change })}`);
}

/** @param {{query: URLSearchParams, isAdmin: boolean}} props */
export function CampaignListPage({ query, isAdmin }) {
  const filter = {
    search: query.get("search") ?? "",
    advertiser_id: query.get("advertiser_id") ?? "",
    state: query.get("state") ?? "",
    excluded_list_id: query.get("excluded_list_id") ?? "",
  };
  const sort = query.get("sort") ?? DEFAULT_SORT;
  const pageTokens = query.get("pages")?.split(".") ?? [];
  const path = `campaigns${formatQuery({ ...filter, sort, view: "summary", totals: true, page_size: PAGE_SIZE, page_token: pageTokens.at(-1) })}`;
  const list = useResource(
    path,
    (signal) => /** @type {Promise<CampaignPage>} */ (fetchJson(path, { signal })),
    POLL_MILLIS,
  );
  const download = useAction();
  const page = list.data;
  const stateCounts = page?.totals.state_counts;
  const tabs = [
    { state: "", label: "All", count: stateCounts && Object.values(stateCounts).reduce((sum, count) => sum + count) },
    ...Object.entries(STATES).map(([state, { label }]) => ({
      state,
      label,
      count: stateCounts?.[/** @type {CampaignState} */ (state)],
    })),
  ];
  const exportCsv = () =>
    download.run(() => downloadFile(`campaigns:export${formatQuery({ ...filter, format: "csv" })}`, "campaigns.csv"));
  return html`
    <${PageHeader} title="Campaigns"
      subtitle=${filter.excluded_list_id && html`Only those that exclude the list ${filter.excluded_list_id}. <a href="#/campaigns">Show all</a>`}>
      <button type="button" class="btn btn-default" aria-busy=${download.isRunning} onClick=${exportCsv}>Export CSV</button>
      ${isAdmin && html`<a class="btn btn-primary" href="#/new">New campaign</a>`}
    <//>
    <${ErrorAlert} error=${download.error} />
    <${StaleAlert} resource=${list} />
    ${page && html`<${Totals} totals=${page.totals} isStale=${list.isStale || Object.values(page.delivery).some(({ stale }) => stale)} />`}
    <section class="card ${list.isStale && "is-stale"}" aria-label="Campaigns">
      <div class="toolbar">
        <div class="tabs" role="group" aria-label="State">
          ${tabs.map(
            ({ state, label, count }) => html`
              <button type="button" aria-pressed=${state === filter.state} onClick=${() => updateSelection({ state })}>
                ${label} <span class="note">${count === undefined ? "" : formatCount(count)}</span>
              </button>`,
          )}
        </div>
        <div class="d-flex gap-2" role="search">
          <${SearchInput} label="Search name or id" value=${filter.search} onChange=${(/** @type {string} */ search) => updateSelection({ search })} />
          <${SearchInput} label="Advertiser id" value=${filter.advertiser_id} onChange=${(/** @type {string} */ advertiser_id) => updateSelection({ advertiser_id })} />
        </div>
      </div>
      ${
        page
          ? html`<${CampaignTable} page=${page} sort=${sort} pageTokens=${pageTokens} isLoading=${list.isLoading} isFiltered=${Object.values(filter).some(Boolean)} />`
          : html`<${Placeholder} resource=${list} />`
      }
    </section>`;
}

/** @param {{page: CampaignPage, sort: string, pageTokens: string[], isLoading: boolean, isFiltered: boolean}} props */
function CampaignTable({ page, sort, pageTokens, isLoading, isFiltered }) {
  if (page.campaigns.length === 0 && pageTokens.length === 0) {
    return html`<p class="empty">${isFiltered ? "No campaign matches this selection." : "There are no campaigns yet."}</p>`;
  }
  const firstRank = pageTokens.length * PAGE_SIZE + 1;
  return html`
    <div class="table-responsive">
      <table class="table table-hover" aria-busy=${isLoading}>
        <thead>
          <tr>${COLUMNS.map((column) => html`<${ColumnHeader} column=${column} sort=${sort} onSort=${(/** @type {string} */ sort) => updateSelection({ sort })} />`)}</tr>
        </thead>
        <tbody>
          ${page.campaigns.map((campaign) => html`<${CampaignRow} key=${campaign.id} campaign=${campaign} delivery=${page.delivery[campaign.id]} />`)}
        </tbody>
      </table>
    </div>
    <${Pager} tokens=${pageTokens} nextToken=${isLoading ? undefined : page.next_page_token}
      onChange=${(/** @type {string[]} */ tokens) => updateSelection({ pages: tokens.join(".") })}>
      ${formatCount(firstRank)}–${formatCount(firstRank + page.campaigns.length - 1)} of ${formatQuantity(page.totals.campaign_count, "campaign")}.
      ${" "}The mark on a delivery bar is where an even schedule stands.
    <//>`;
}
