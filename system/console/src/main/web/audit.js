// The audit log, and the descriptions of changes that it shares with imports and conflicts.

import { useState } from "preact/hooks";
import { fetchJson, formatQuery } from "./api.js";
import { Card, getCampaignLink, getListLink, html, PageHeader, Pager, Placeholder } from "./components.js";
import { describeValue, isEmpty } from "./fields.js";
import { formatQuantity, formatTime } from "./format.js";
import { useResource } from "./hooks.js";

const MAX_INLINE_LENGTH = 160;

/** Shows a value, and collapses a long one. @param {{path: string, value?: Json}} props */
export function ValueText({ path, value }) {
  const { text } = describeValue(path, value);
  if (text.length > MAX_INLINE_LENGTH) {
    return html`<details class="long-value"><summary>${text.slice(0, 40)}…</summary><pre tabindex="0">${text}</pre></details>`;
  }
  return text ? html`<span class="text-break">${text}</span>` : html`<span class="note">not set</span>`;
}

/** @param {{difference: Difference}} props */
export function ChangeList({ difference: { action, changes } }) {
  const isCreation = action === "create";
  const listedChanges = changes.filter((change) => !(isEmpty(change.old) && isEmpty(change.new)));
  const list = html`
    <ul class="changes">
      ${listedChanges.map(
        (change) => html`
          <li>
            <span class="note">${describeValue(change.field, null).label}</span>
            ${!isCreation && !change.field.endsWith("_values") && html`<del><${ValueText} path=${change.field} value=${change.old} /></del><span>→</span>`}
            <${ValueText} path=${change.field} value=${change.new} />
          </li>`,
      )}
    </ul>`;
  return isCreation
    ? html`<details><summary>Created with ${formatQuantity(listedChanges.length, "field")}</summary>${list}</details>`
    : list;
}

/** Reloads when `version` changes. @param {{title: string, campaignId?: string, version?: string, pageSize: number}} props */
export function AuditCard({ title, campaignId, version = "", pageSize }) {
  const [tokens, setTokens] = useState(/** @type {string[]} */ ([]));
  const path = `audit${formatQuery({ campaign_id: campaignId, page_size: pageSize, page_token: tokens.at(-1) })}`;
  const audit = useResource(
    path + version,
    (signal) => /** @type {Promise<AuditPage>} */ (fetchJson(path, { signal })),
  );
  const page = audit.error ? undefined : audit.data;
  if (!page) {
    return html`<${Card} title=${title}><${Placeholder} resource=${audit} /><//>`;
  }
  return html`
    <${Card} title=${title} isFlush>
      <table class="table align-top">
        <thead><tr>${["Time", "Token", !campaignId && "Campaign", "Change"].map((title) => title && html`<th scope="col">${title}</th>`)}</tr></thead>
        <tbody>
          ${page.entries.map(
            (entry) => html`
              <tr key=${entry.version}>
                <td class="text-nowrap">${formatTime(entry.time)}</td>
                <td class="text-nowrap">${entry.token_name}</td>
                ${!campaignId && html`<td class="campaign-cell">${entry.list_id ? html`<a href=${getListLink(entry.list_id)}>List ${entry.list_id}</a>` : html`<a href=${getCampaignLink(entry.campaign_id)}>${entry.campaign_id}</a>`}</td>`}
                <td class="w-100"><${ChangeList} difference=${entry} /></td>
              </tr>`,
          )}
        </tbody>
      </table>
      ${page.entries.length === 0 && html`<p class="empty">There are no changes yet.</p>`}
      ${(tokens.length > 0 || page.next_page_token) && html`<${Pager} tokens=${tokens} nextToken=${audit.isLoading ? undefined : page.next_page_token} onChange=${setTokens} />`}
    <//>`;
}

export function AuditLogPage() {
  return html`
    <${PageHeader} title="Audit log" subtitle="Every change of a campaign or a shared list, newest first." />
    <${AuditCard} title="Changes" pageSize=${50} />`;
}
