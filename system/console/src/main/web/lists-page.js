// The shared exclusion lists.

import { useState } from "preact/hooks";
import { ApiError, fetchJson, formatQuery, sendRequest } from "./api.js";
import { Card, ErrorAlert, getListLink, html, PageHeader, Placeholder } from "./components.js";
import { formatCount, formatQuantity } from "./format.js";
import { useAction, useResource } from "./hooks.js";

/** @typedef {{list: ExclusionList, entityTag: string}} VersionedList */

const TYPES = ["domains", "countries", "segments"];
const MAX_SHOWN_VALUE_COUNT = 20;

/** @param {string} id @returns {string} */
function getListPath(id) {
  return `lists/${encodeURIComponent(id)}`;
}

/** @param {string} id @param {AbortSignal} [signal] @returns {Promise<VersionedList>} */
async function fetchList(id, signal) {
  const response = await sendRequest(getListPath(id), { signal });
  return { list: await response.json(), entityTag: response.headers.get("ETag") ?? "" };
}

/** @param {string[]} values @param {string[]} otherValues @returns {string[]} */
function subtractValues(values, otherValues) {
  const otherSet = new Set(otherValues);
  return values.filter((value) => !otherSet.has(value));
}

/** @param {string[]} values @returns {string} */
function summarizeValues(values) {
  const hiddenCount = values.length - MAX_SHOWN_VALUE_COUNT;
  return (
    (values.slice(0, MAX_SHOWN_VALUE_COUNT).join(", ") || "nothing") +
    (hiddenCount > 0 ? ` and ${formatCount(hiddenCount)} more` : "")
  );
}

/** @param {{isAdmin: boolean}} props */
export function ListsPage({ isAdmin }) {
  const resource = useResource(
    "lists",
    (signal) => /** @type {Promise<{lists: ListSummary[]}>} */ (fetchJson("lists", { signal })),
  );
  const lists = resource.data?.lists;
  const table = html`
    <table class="table table-hover">
      <thead>
        <tr><th scope="col">List</th><th scope="col">Type</th><th scope="col" class="text-end">Values</th><th scope="col" class="text-end">Used by</th></tr>
      </thead>
      <tbody>
        ${lists?.map(
          (list) => html`
            <tr>
              <th scope="row" class="campaign-cell"><a href=${getListLink(list.id)}>${list.id}</a></th>
              <td>${list.type}</td>
              <td class="text-end">${formatCount(list.value_count)}</td>
              <td class="text-end"><a href="#/campaigns${formatQuery({ excluded_list_id: list.id })}">${formatQuantity(list.campaign_count, "campaign")}</a></td>
            </tr>`,
        )}
      </tbody>
    </table>
    ${lists?.length === 0 && html`<p class="empty">There are no lists yet.</p>`}`;
  return html`
    <${PageHeader} title="Exclusion lists" subtitle="Domains, countries or segments that several campaigns exclude.">
      ${isAdmin && html`<a class="btn btn-primary" href="#/new-list">New list</a>`}
    <//>
    <${Card} title="Lists" isFlush>${lists ? table : html`<${Placeholder} resource=${resource} />`}<//>`;
}

/** `entityTag` is empty for a new list. @param {VersionedList & {isAdmin: boolean}} props */
function ListForm({ list: original, entityTag, isAdmin }) {
  const [id, setId] = useState(original.id);
  const [type, setType] = useState(original.type);
  const [text, setText] = useState(() => original.values.join("\n"));
  const [saved, setSaved] = useState(/** @type {VersionedList | null} */ (null));
  const action = useAction();
  const values = text
    .split("\n")
    .map((line) => line.trim())
    .filter(Boolean);

  /** @param {string} method @param {string} expectedTag @param {string[]} [newValues] */
  const writeList = (method, expectedTag, newValues) =>
    action.run(async () => {
      const headers = {
        "Content-Type": "application/json",
        ...(expectedTag ? { "If-Match": expectedTag } : { "If-None-Match": "*" }),
      };
      try {
        await sendRequest(getListPath(id), {
          method,
          headers,
          body: newValues && JSON.stringify({ type, values: newValues }),
        });
        location.hash = "#/lists";
      } catch (error) {
        if (!(newValues && expectedTag && error instanceof ApiError && error.status === 412)) {
          throw error;
        }
        setSaved(await fetchList(id));
      }
    });

  /** @param {SubmitEvent} event */
  function submitForm(event) {
    event.preventDefault();
    writeList("PUT", entityTag, values);
  }

  /** @param {VersionedList} current */
  function renderConflict({ list, entityTag: savedTag }) {
    const describeChange = (/** @type {string[]} */ changed) =>
      `added ${summarizeValues(subtractValues(changed, original.values))}; removed ${summarizeValues(subtractValues(original.values, changed))}.`;
    const merged = new Set([
      ...subtractValues(list.values, subtractValues(original.values, values)),
      ...subtractValues(values, original.values),
    ]);
    return html`
      <div class="alert alert-warning" role="alert">
        <strong>This list was saved while you edited it.</strong>
        <div>The saved version ${describeChange(list.values)}</div>
        <div>You ${describeChange(values)}</div>
        ${list.type === type && html`<button type="button" class="btn btn-primary mt-2" onClick=${() => writeList("PUT", savedTag, [...merged])}>Merge and save</button>`}
      </div>`;
  }

  const deleteList = () => confirm(`Delete the list ${id}?`) && writeList("DELETE", entityTag);
  const controls = html`
    <div class="d-flex gap-2">
      ${entityTag && html`<button type="button" class="btn btn-default text-danger" onClick=${deleteList}>Delete</button>`}
      <a class="btn btn-default ms-auto" href="#/lists">Cancel</a>
      <button type="submit" class="btn btn-primary" aria-busy=${action.isRunning}>Save list</button>
    </div>`;
  return html`
    <form class="stack" onSubmit=${submitForm}>
      <div class="card card-body">
        <div class="row g-3">
          <div class="col-md-8">
            <label class="form-label is-required" for="list-id">List id</label>
            <input id="list-id" class="form-control" required readonly=${Boolean(entityTag)} value=${id}
              onInput=${(/** @type {FormControlEvent} */ event) => setId(event.currentTarget.value)} />
          </div>
          <div class="col-md-4">
            <label class="form-label" for="list-type">Type</label>
            <select id="list-type" class="form-select" disabled=${Boolean(entityTag)} value=${type}
              onChange=${(/** @type {FormControlEvent} */ event) => setType(event.currentTarget.value)}>
              ${TYPES.map((choice) => html`<option>${choice}</option>`)}
            </select>
          </div>
          <div>
            <label class="form-label" for="list-values">Values</label>
            <textarea id="list-values" class="form-control font-monospace" rows="18" wrap="off" spellcheck=${false} readonly=${!isAdmin} value=${text}
              onInput=${(/** @type {FormControlEvent} */ event) => setText(event.currentTarget.value)} />
            <div class="form-text">${formatQuantity(values.length, "value")}, one per line. At most 100,000.</div>
          </div>
        </div>
      </div>
      <${ErrorAlert} error=${action.error} />
      ${saved && renderConflict(saved)}
      ${isAdmin && controls}
    </form>`;
}

/** Without `id`, it creates a list. @param {{id?: string, isAdmin: boolean}} props */
export function ListEditPage({ id, isAdmin }) {
  const stored = useResource("list", async (signal) =>
    id ? fetchList(id, signal) : { list: { id: "", type: "domains", values: [] }, entityTag: "" },
  );
  return html`
    <${PageHeader} title=${id ?? "New list"} parent=${["Exclusion lists", "#/lists"]} />
    ${stored.data ? html`<${ListForm} ...${stored.data} isAdmin=${isAdmin} />` : html`<${Placeholder} resource=${stored} />`}`;
}
