// The form that creates and edits a campaign. Every save names the version that it replaces.

import { useEffect, useRef, useState } from "preact/hooks";
import { ApiError, fetchCampaign, fetchJson, formatJson, formatQuery, getCampaignPath, sendRequest } from "./api.js";
import { ValueText } from "./audit.js";
import { flattenCampaign, listChangedPaths, mergeCampaign } from "./campaign-merge.js";
import { Card, Checkbox, getCampaignLink, html, PageHeader, Placeholder } from "./components.js";
import { CreativePreview } from "./creative-preview.js";
import { FieldGrid } from "./field-input.js";
import {
  ADVANCED_CREATIVE_FIELDS,
  CAMPAIGN_SECTIONS,
  CREATIVE_FIELDS,
  describeValue,
  getValue,
  withValue,
} from "./fields.js";
import { formatTime } from "./format.js";
import { useAction, useResource } from "./hooks.js";

/** @typedef {{saved: VersionedCampaign, lastChange?: AuditPage["entries"][number]}} Conflict */

const NEW_CREATIVE = /** @type {Creative} */ ({ format: "banner", width: 300, height: 250 });
const NEW_CAMPAIGN = /** @type {Campaign} */ ({ status: "active", targeting: {}, creatives: [NEW_CREATIVE] });

/** Returns `creative` without the fields that its previous format had and its format lacks. @param {Creative} creative @returns {Creative} */
function dropOtherFormats(creative) {
  return CREATIVE_FIELDS.filter(({ formats }) => formats && !formats.includes(creative.format)).reduce(
    (result, { path }) => withValue(result, path.split(".")[0] ?? path, undefined),
    creative,
  );
}

/** @param {{creative: Creative, index: number, errors: FieldError[], onChange: (creative: Creative) => void, onRemove?: () => void}} props */
function CreativeEditor({ creative, index, errors, onChange, onRemove }) {
  const [hasAdvancedValues] = useState(ADVANCED_CREATIVE_FIELDS.some(({ path }) => getValue(creative, path)));
  const grid = {
    object: creative,
    errors,
    pathPrefix: `creatives[${index}].`,
    onChange: (/** @type {Creative} */ edited) =>
      onChange(edited.format === creative.format ? edited : dropOtherFormats(edited)),
  };
  const removeButton =
    onRemove && html`<button type="button" class="btn btn-sm btn-default" onClick=${onRemove}>Remove</button>`;
  return html`
    <${Card} title="Creative ${index + 1}" actions=${removeButton}>
      <div class="creative-layout">
        <div>
          <${FieldGrid} fields=${CREATIVE_FIELDS.filter(({ formats }) => formats?.includes(creative.format) ?? true)} ...${grid} />
          <details class="mt-3" open=${hasAdvancedValues}>
            <summary class="mb-2">More fields</summary>
            <${FieldGrid} fields=${ADVANCED_CREATIVE_FIELDS} ...${grid} />
          </details>
        </div>
        <${CreativePreview} creative=${creative} />
      </div>
    <//>`;
}

/** @param {{original: Campaign, edited: Campaign, conflict: Conflict, onSave: (merged: Campaign) => void, onClose: () => void}} props */
function ConflictDialog({ original, edited, conflict: { saved, lastChange }, onSave, onClose }) {
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useEffect(() => dialog.current?.showModal(), []);
  const merged = mergeCampaign(original, edited, saved.body);
  const versions = [saved.body, edited, merged].map(flattenCampaign);
  const theirPaths = listChangedPaths(original, saved.body);
  const replacedPaths = listChangedPaths(saved.body, merged).filter((path) => theirPaths.includes(path));
  return html`
    <dialog ref=${dialog} class="card" aria-labelledby="conflict-title" onClose=${onClose}>
      <div class="card-body">
        <h2 id="conflict-title" class="fs-5">This campaign was saved while you edited it</h2>
        <p class="note m-0">
          ${lastChange && `The last change is by ${lastChange.token_name}, at ${formatTime(lastChange.time)}. `}
          Nothing of yours is saved yet. Merging applies only the fields that you changed.
        </p>
      </div>
      <div class="table-responsive">
        <table class="table">
          <thead><tr>${["Field", "Saved version", "Your version", "After merging"].map((title) => html`<th scope="col">${title}</th>`)}</tr></thead>
          <tbody>
            ${listChangedPaths(saved.body, edited).map(
              (path) => html`
                <tr class=${replacedPaths.includes(path) && "table-warning"}>
                  <th scope="row">
                    ${describeValue(path, null).label}
                    ${replacedPaths.includes(path) && html`<div class="note">Replaces their change</div>`}
                  </th>
                  ${versions.map((values) => html`<td><${ValueText} path=${path} value=${values.get(path)} /></td>`)}
                </tr>`,
            )}
          </tbody>
        </table>
      </div>
      <div class="card-body d-flex justify-content-end gap-2">
        <button type="button" class="btn btn-default" autofocus onClick=${() => dialog.current?.close()}>Keep editing</button>
        <a class="btn btn-default" href=${getCampaignLink(original.id)}>Discard my changes</a>
        <button type="button" class="btn btn-primary" onClick=${() => onSave(merged)}>Merge and save</button>
      </div>
    </dialog>`;
}

/** @param {string} id @returns {Promise<Conflict>} */
async function fetchConflict(id) {
  const saved = await fetchCampaign(id);
  const audit = /** @type {AuditPage} */ (await fetchJson(`audit${formatQuery({ campaign_id: id, page_size: 1 })}`));
  return { saved, lastChange: audit.entries[0] };
}

/** `entityTag` is absent for a new campaign. @param {{original: Campaign, entityTag?: string}} props */
function CampaignForm({ original, entityTag }) {
  const [draft, setDraft] = useState(original);
  const [creativeKeys, setCreativeKeys] = useState([...original.creatives.keys()]);
  const [conflict, setConflict] = useState(/** @type {Conflict | null} */ (null));
  const [isHighPriceConfirmed, setHighPriceConfirmed] = useState(false);
  const save = useAction();
  const errors = save.error?.errors ?? [];
  const form = useRef(/** @type {HTMLFormElement | null} */ (null));
  useEffect(() => {
    const invalidInput = /** @type {HTMLElement | null | undefined} */ (form.current?.querySelector(".is-invalid"));
    invalidInput?.closest("details")?.setAttribute("open", "");
    invalidInput?.focus();
  }, [save.error]);

  /** @param {Campaign} campaign @param {string | undefined} expectedTag */
  async function saveCampaign(campaign, expectedTag) {
    setConflict(null);
    try {
      await sendRequest(getCampaignPath(campaign.id) + formatQuery({ confirm_high_price: isHighPriceConfirmed }), {
        method: "PUT",
        headers: {
          "Content-Type": "application/json",
          ...(expectedTag ? { "If-Match": expectedTag } : { "If-None-Match": "*" }),
        },
        body: formatJson(campaign),
      });
      location.hash = getCampaignLink(campaign.id);
    } catch (error) {
      if (!(error instanceof ApiError && error.status === 412)) {
        throw error;
      }
      if (!expectedTag) {
        throw new ApiError(412, error.message, [{ field: "id", message: "A campaign with this id exists." }]);
      }
      setConflict(await fetchConflict(campaign.id));
    }
  }

  /** @param {Creative[]} creatives @param {number[]} keys */
  function setCreatives(creatives, keys) {
    setDraft({ ...draft, creatives });
    setCreativeKeys(keys);
  }

  /** @param {SubmitEvent} event */
  function submitForm(event) {
    event.preventDefault();
    save.run(() => saveCampaign(draft, entityTag));
  }

  const needsConfirmation =
    isHighPriceConfirmed || errors.some(({ message }) => message.includes("confirm_high_price"));
  return html`
    <form class="stack" ref=${form} onSubmit=${submitForm}>
      ${CAMPAIGN_SECTIONS.map(
        ({ title, note, fields }) => html`
          <${Card} title=${title} actions=${note && html`<span class="note">${note}</span>`}>
            <${FieldGrid} fields=${fields} object=${draft} errors=${errors} readOnlyPath=${entityTag && "id"} onChange=${setDraft} />
          <//>`,
      )}
      ${draft.creatives.map(
        (creative, index) => html`
          <${CreativeEditor} key=${creativeKeys[index]} creative=${creative} index=${index} errors=${errors}
            onChange=${(/** @type {Creative} */ edited) => setCreatives(draft.creatives.with(index, edited), creativeKeys)}
            onRemove=${draft.creatives.length > 1 && (() => setCreatives(draft.creatives.toSpliced(index, 1), creativeKeys.toSpliced(index, 1)))} />`,
      )}
      <div>
        <button type="button" class="btn btn-default"
          onClick=${() => setCreatives([...draft.creatives, NEW_CREATIVE], [...creativeKeys, Math.max(...creativeKeys) + 1])}>Add creative</button>
      </div>
      <div class="form-actions">
        <div class="text-danger me-auto" role="alert">${errors.length > 1 ? `${errors.length} fields are invalid.` : save.error?.message}</div>
        ${needsConfirmation && html`<${Checkbox} label="Confirm the high price" isChecked=${isHighPriceConfirmed} onChange=${setHighPriceConfirmed} />`}
        <a class="btn btn-default" href=${entityTag ? getCampaignLink(original.id) : "#/campaigns"}>Cancel</a>
        <button type="submit" class="btn btn-primary" aria-busy=${save.isRunning}>${entityTag ? "Save changes" : "Create campaign"}</button>
      </div>
    </form>
    ${
      conflict &&
      html`<${ConflictDialog} original=${original} edited=${draft} conflict=${conflict} onClose=${() => setConflict(null)}
        onSave=${(/** @type {Campaign} */ merged) => save.run(() => saveCampaign(merged, conflict.saved.entityTag))} />`
    }`;
}

/** With `isNew`, `id` is the campaign to copy, if any. @param {{id?: string, isNew: boolean}} props */
export function CampaignEditPage({ id, isNew }) {
  const stored = useResource("campaign", async (signal) =>
    id ? fetchCampaign(id, signal) : { body: NEW_CAMPAIGN, entityTag: "" },
  );
  const campaign = stored.data?.body;
  const parent = id ? [campaign?.name ?? id, getCampaignLink(id)] : ["Campaigns", "#/campaigns"];
  // A copy starts without ids, because a creative's id must be unique across campaigns too.
  const createCopy = (/** @type {Campaign} */ source) =>
    withValue(
      { ...source, creatives: source.creatives.map((creative) => withValue(creative, "id", undefined)) },
      "id",
      undefined,
    );
  return html`
    <${PageHeader} title=${isNew ? "New campaign" : "Edit campaign"} parent=${parent} />
    ${
      campaign
        ? html`<${CampaignForm} original=${isNew ? createCopy(campaign) : campaign} entityTag=${isNew ? undefined : stored.data?.entityTag} />`
        : html`<${Placeholder} resource=${stored} />`
    }`;
}
