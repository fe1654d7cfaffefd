import { fetchJson, getCampaignPath } from "./api.js";
import { Card, html, Placeholder } from "./components.js";
import { formatClock, formatCount, formatQuantity } from "./format.js";
import { useResource } from "./hooks.js";

/** The title and the remedy of each reason's code. @type {Record<string, [string, string]>} */
const REASONS = {
  paused: ["Paused", "Resume it to bid again."],
  not_started: ["The flight has not started", ""],
  ended: ["The flight has ended", "Move the end to bid again."],
  paced: [
    "It is waiting for its schedule",
    "This is normal with even pacing. To spend faster, raise the budget or shorten the flight.",
  ],
  daily_budget_reached: ["The daily budget is spent", "Raise it to bid again today."],
  exhausted: ["The budget is spent", "Raise the budget to bid again."],
  in_doubt: ["Part of the budget is in doubt", "The Cluster page shows the cell."],
  no_traffic: ["No traffic", "Check the exchange's connection."],
  no_matching_requests: ["No request matches", "Widen the targeting, or add a creative."],
  below_floor: ["Floors are above its maximum", "Raise the maximum CPM."],
  outbid: ["Outbid by other campaigns", "Raise the bid CPM."],
};

/** The rules of a campaign's own targeting. Those of a request keep the API's text, which names the OpenRTB field. @type {Record<string, string>} */
const RULES = {
  domains: "The site or app is not targeted",
  privacy: "A privacy signal rules out segments",
  segments: "The user is in no targeted segment",
  countries: "The country is not targeted",
  device_types: "The device type is not targeted",
  deal_ids: "None of its deals is offered",
  excluded_domains: "The site or app is excluded or unknown",
  excluded_countries: "The country is excluded or unknown",
  excluded_segments: "The user is excluded or unknown",
};

/** @param {{sample: Explanation["sample"]}} props */
function Sample({ sample }) {
  const rows = [
    { label: "Would win or tie", count: sample.winning, fill: "spent" },
    { label: "Another campaign bids more", count: sample.outbid, fill: "doubt" },
    { label: "The floor is above its maximum", count: sample.below_floor, fill: "doubt" },
    ...sample.exclusions.map(({ rule, description, impressions, list_id }) => ({
      label: list_id ? `The list ${list_id} excludes the request` : (RULES[rule] ?? description),
      count: impressions,
      fill: "inactive",
    })),
  ];
  return html`
    <h3>Of ${formatQuantity(sample.impressions, "recent impression")}</h3>
    <ul class="funnel">
      ${rows
        .filter(({ count }, index) => count > 0 || index === 0)
        .map(
          ({ label, count, fill }) => html`
            <li>
              <div class="d-flex justify-content-between gap-3"><div class="funnel-label">${label}</div>${formatCount(count)}</div>
              <div class="meter"><span class="fill-${fill}" style=${{ width: `${(100 * count) / sample.impressions}%` }}></span></div>
            </li>`,
        )}
    </ul>`;
}

/** A replay costs the replica up to seconds of CPU time, so it runs only when `version` changes, and on request. @param {{id: string, version: string}} props */
export function ExplainCard({ id, version }) {
  const explanation = useResource(
    version,
    (signal) => /** @type {Promise<Explanation>} */ (fetchJson(`${getCampaignPath(id)}/explain`, { signal })),
  );
  const result = explanation.isLoading || explanation.error ? undefined : explanation.data;
  const button = html`<button type="button" class="btn btn-sm btn-default" onClick=${explanation.reload}>Check again</button>`;
  if (!result) {
    return html`<${Card} title="Can it bid?" actions=${button}><${Placeholder} resource=${explanation} /><//>`;
  }
  return html`
    <${Card} title="Can it bid?" actions=${button}>
      ${result.reasons.length === 0 && html`<div class="verdict tone-good"><strong>Yes</strong>Nothing prevents this campaign from spending.</div>`}
      ${result.reasons.map(({ code, message }) => {
        const [title, remedy] = REASONS[code] ?? [code, ""];
        // The sample below lists the rules that this message repeats.
        const detail = code === "no_matching_requests" ? "" : message;
        return html`<div class="verdict tone-${code === "paced" ? "info" : "warning"}"><strong>${title}</strong>${detail} ${remedy}</div>`;
      })}
      ${result.sample.impressions > 0 && html`<${Sample} sample=${result.sample} />`}
      <p class="note m-0">Checked at ${formatClock(explanation.loadedMillis)} UTC.</p>
    <//>`;
}
