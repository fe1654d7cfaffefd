// The elements that several pages share. Preact inserts every string as text.

import htm from "htm";
import { h } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { formatClock, formatPercent } from "./format.js";

/** @import { ApiError } from "./api.js" */
/** @import { Resource } from "./hooks.js" */

export const html = htm.bind(h);

/** @type {Record<CampaignState, {label: string, tone: string}>} */
export const STATES = {
  active: { label: "Active", tone: "good" },
  not_started: { label: "Not started", tone: "info" },
  daily_budget_reached: { label: "Daily limit", tone: "info" },
  paused: { label: "Paused", tone: "warning" },
  exhausted: { label: "Exhausted", tone: "accent" },
  ended: { label: "Ended", tone: "neutral" },
};

/** @param {string} id @returns {string} */
export function getCampaignLink(id) {
  return `#/campaigns/${encodeURIComponent(id)}`;
}

/** @param {string} id @returns {string} */
export function getListLink(id) {
  return `#/lists/${encodeURIComponent(id)}`;
}

/** @param {{label: string, tone: string}} props */
export function Badge({ label, tone }) {
  return html`<span class="status-badge tone-${tone}">${label}</span>`;
}

/**
 * Takes the focus when it appears, so that keyboard and screen reader users continue on the new page.
 * @param {{title: string, subtitle?: Children, parent?: [label: string, link: string], children?: Children}} props
 */
export function PageHeader({ title, subtitle, parent, children }) {
  const heading = useRef(/** @type {HTMLElement | null} */ (null));
  useEffect(() => heading.current?.focus({ preventScroll: true }), []);
  useEffect(() => {
    document.title = `${title} · Saltmarsh`;
  }, [title]);
  return html`
    <header class="page-header">
      <div class="min-width-0">
        ${parent && html`<a class="parent-link" href=${parent[1]}>← ${parent[0]}</a>`}
        <h1 tabindex="-1" ref=${heading}>${title}</h1>
        ${subtitle && html`<div class="subtitle">${subtitle}</div>`}
      </div>
      <div class="d-flex gap-2 flex-shrink-0">${children}</div>
    </header>`;
}

/** @param {{title: string, actions?: Children, isFlush?: boolean, children?: Children}} props */
export function Card({ title, actions, isFlush, children }) {
  return html`
    <section class="card" aria-label=${title}>
      <div class="card-header"><h2>${title}</h2>${actions}</div>
      <div class=${isFlush ? "table-responsive" : "card-body"}>${children}</div>
    </section>`;
}

/** @param {{label: string, value: string, note?: Children, swatch?: string}} props */
export function Statistic({ label, value, note, swatch }) {
  return html`
    <div class="statistic" role="group" aria-label=${label}>
      <div class="statistic-label">${swatch && html`<span class="swatch fill-${swatch}"></span>`}${label}</div>
      <div class="statistic-value figure-value">${value}</div>
      <div class="note">${note}</div>
    </div>`;
}

/** @param {{error?: ApiError}} props */
export function ErrorAlert({ error }) {
  return error && html`<div class="alert alert-danger" role="alert">${error.message}</div>`;
}

/** @param {{resource: Resource<unknown>}} props */
export function Placeholder({ resource }) {
  return resource.error
    ? html`<${ErrorAlert} error=${resource.error} />`
    : html`<p class="note p-3 m-0" role="status"><span class="spinner-border spinner-border-sm me-2"></span>Loading…</p>`;
}

/** Says that the figures of a resource are no longer current. @param {{resource: Resource<unknown>}} props */
export function StaleAlert({ resource: { data, isStale, loadedMillis, error } }) {
  return (
    Boolean(data) &&
    isStale &&
    html`<div class="alert alert-warning" role="status">
      <strong>These figures are stale.</strong> They are from ${formatClock(loadedMillis)} UTC.${" "}
      ${error?.message ?? "The refresh is overdue."}
    </div>`
  );
}

/** Shows the spent share of the budget, and marks the share that its schedule has reached. @param {{campaign: CampaignSummary, delivery: Delivery}} props */
export function DeliveryBar({ campaign, delivery }) {
  const spentShare = Math.min(1, Number(delivery.spent_micros) / Number(campaign.budget_micros));
  const expectedMicros = delivery.expected_spent_micros;
  const expectedShare = expectedMicros === undefined ? null : Number(expectedMicros) / Number(campaign.budget_micros);
  const schedule = expectedShare === null ? "" : `, ${formatPercent(expectedShare)} scheduled`;
  const description = `${formatPercent(spentShare)} of the budget spent${schedule}`;
  return html`
    <div class="delivery">
      <div class="meter" role="img" aria-label=${description} title=${description}>
        <span class="fill-${delivery.state === "active" ? "spent" : "inactive"}" style=${{ width: `${100 * spentShare}%` }}></span>
        ${expectedShare !== null && html`<i class="meter-mark" style=${{ left: `${100 * expectedShare}%` }}></i>`}
      </div>
      <span class="figure-value">${formatPercent(spentShare)}</span>
    </div>`;
}

/** @param {{label: string, isChecked: boolean, onChange: (isChecked: boolean) => void}} props */
export function Checkbox({ label, isChecked, onChange }) {
  return html`
    <label class="form-check">
      <input class="form-check-input" type="checkbox" checked=${isChecked}
        onChange=${(/** @type {FormControlEvent} */ event) => onChange(event.currentTarget.checked)} />
      ${label}
    </label>`;
}

/** `tokens` has the page token of each page after the first, up to the current one. @param {{tokens: string[], nextToken?: string, onChange: (tokens: string[]) => void, children?: Children}} props */
export function Pager({ tokens, nextToken, onChange, children }) {
  return html`
    <nav class="pager" aria-label="Pages">
      <span class="note">${children}</span>
      <div class="btn-group btn-group-sm">
        <button type="button" class="btn btn-default" disabled=${tokens.length === 0} onClick=${() => onChange(tokens.slice(0, -1))}>Previous</button>
        <button type="button" class="btn btn-default" disabled=${!nextToken} onClick=${() => nextToken && onChange([...tokens, nextToken])}>Next</button>
      </div>
    </nav>`;
}
