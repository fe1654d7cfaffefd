// Imports a file in two steps. The import names the dry run's list version, so it does what the dry run showed, or nothing.

import { useRef, useState } from "preact/hooks";
import { downloadFile, fetchJson, formatQuery } from "./api.js";
import { ChangeList } from "./audit.js";
import { Badge, Card, Checkbox, ErrorAlert, html, PageHeader, Statistic } from "./components.js";
import { formatCount, formatQuantity } from "./format.js";
import { useAction } from "./hooks.js";

const MAX_ROW_COUNT = 200;
const MAX_FILE_BYTES = 128 * 2 ** 20;
const ENCODINGS = ["UTF-8", "UTF-16", "windows-1252"];

/** @typedef {{name: string, content: ArrayBuffer}} Upload */
/** @typedef {{encoding: string, overwrite: boolean, confirm_high_price: boolean}} Options */

/** @param {Upload} upload @param {Options} options @param {Parameters<typeof formatQuery>[0]} parameters @returns {Promise<ImportResult>} */
function sendUpload({ name, content }, { encoding, ...flags }, parameters) {
  const isJson = /\.(ndjson|jsonl?)(\.gz)?$/i.test(name);
  return fetchJson(`campaigns:import${formatQuery({ ...flags, ...parameters })}`, {
    method: "POST",
    headers: {
      "Content-Type": isJson ? "application/x-ndjson" : `text/csv; charset=${encoding}`,
      ...(/\.gz$/i.test(name) ? { "Content-Encoding": "gzip" } : {}),
    },
    body: content,
  });
}

/** @param {{shownCount: number, totalCount: number}} props */
function Truncation({ shownCount, totalCount }) {
  return (
    shownCount < totalCount &&
    html`<div class="pager note">These are the first ${formatCount(shownCount)} of ${formatCount(totalCount)}.</div>`
  );
}

/** @param {{errors: FieldError[]}} props */
function ErrorTable({ errors }) {
  return html`
    <div class="alert alert-danger" role="alert">
      <strong>Nothing was imported.</strong> The file has ${formatQuantity(errors.length, "error")}. Correct it, and choose it again.
    </div>
    <${Card} title="Errors" isFlush>
      <table class="table align-top">
        <thead><tr><th scope="col">Row</th><th scope="col">Column</th><th scope="col">Problem</th></tr></thead>
        <tbody>
          ${errors.slice(0, MAX_ROW_COUNT).map(({ line, field, message }) => html`<tr><td>${line}</td><td><code>${field}</code></td><td class="w-100 text-break">${message}</td></tr>`)}
        </tbody>
      </table>
      <${Truncation} shownCount=${MAX_ROW_COUNT} totalCount=${errors.length} />
    <//>`;
}

/** @param {{ids: string[], reason: string}} props */
function IdAlert({ ids, reason }) {
  const shownIds = ids.slice(0, 20).join(", ") + (ids.length > 20 ? ", …" : "");
  return (
    ids.length > 0 &&
    html`<div class="alert alert-warning text-break">${formatQuantity(ids.length, "campaign")} ${reason}: ${shownIds}</div>`
  );
}

/** @param {{result: ImportResult, isRunning: boolean, onApply: () => void}} props */
function Result({ result, isRunning, onApply }) {
  const changeCount = result.created + result.updated;
  const differences = result.differences ?? [];
  const applyButton = html`<button type="button" class="btn btn-primary" aria-busy=${isRunning} onClick=${onApply}>Import ${formatQuantity(changeCount, "change")}</button>`;
  return html`
    <div class="alert ${result.dry_run ? "alert-info" : "alert-success"}" role="status">
      ${
        result.dry_run
          ? html`<strong>Dry run.</strong> ${changeCount ? "The file is valid, and nothing has changed yet." : "The file is valid, and would change nothing."}`
          : html`<strong>The import is complete.</strong> <a href="#/campaigns?sort=-created">Show the campaigns</a>`
      }
    </div>
    <div class="statistics">
      <${Statistic} label="New" value=${formatCount(result.created)} />
      <${Statistic} label="Updated" value=${formatCount(result.updated)} />
      <${Statistic} label="Unchanged" value=${formatCount(result.unchanged)} />
      <${Statistic} label="Skipped" value=${formatCount(result.skipped_campaign_ids.length)} />
    </div>
    <${IdAlert} ids=${result.skipped_campaign_ids} reason="changed after the export, and the file's unedited rows are skipped" />
    <${IdAlert} ids=${result.paused_campaign_ids} reason="will start paused, because a pause preceded the creation" />
    ${
      differences.length > 0 &&
      html`
        <${Card} title="Changes" actions=${applyButton} isFlush>
          <table class="table align-top">
            <thead><tr><th scope="col">Campaign</th><th scope="col">Action</th><th scope="col">Change</th></tr></thead>
            <tbody>
              ${differences.map(
                (difference) => html`
                  <tr>
                    <th scope="row" class="campaign-cell">${difference.campaign_id}</th>
                    <td><${Badge} ...${difference.action === "create" ? { label: "New", tone: "good" } : { label: "Update", tone: "info" }} /></td>
                    <td class="w-100"><${ChangeList} difference=${difference} /></td>
                  </tr>`,
              )}
            </tbody>
          </table>
          <${Truncation} shownCount=${differences.length} totalCount=${changeCount} />
        <//>`
    }`;
}

export function ImportPage() {
  const [options, setOptions] = useState(
    /** @type {Options} */ ({ encoding: "UTF-8", overwrite: false, confirm_high_price: false }),
  );
  const [upload, setUpload] = useState(/** @type {Upload | null} */ (null));
  const [result, setResult] = useState(/** @type {ImportResult | null} */ (null));
  const action = useAction();
  const download = useAction();
  const fileInput = useRef(/** @type {HTMLInputElement | null} */ (null));

  /** @param {Upload} checkedUpload @param {Options} checkedOptions */
  async function runDryRun(checkedUpload, checkedOptions) {
    setResult(null);
    setUpload(checkedUpload);
    setResult(await sendUpload(checkedUpload, checkedOptions, { dry_run: true, max_differences: MAX_ROW_COUNT }));
  }

  /** @param {FormControlEvent} event */
  function readFile({ currentTarget: input }) {
    const file = input.files?.[0];
    // Otherwise choosing the corrected file again would cause no event.
    input.value = "";
    if (file) {
      action.run(async () => {
        setResult(null);
        setUpload(null);
        if (file.size > MAX_FILE_BYTES) {
          throw new RangeError(`${file.name} exceeds 128 MiB; split it`);
        }
        await runDryRun({ name: file.name, content: await file.arrayBuffer() }, options);
      });
    }
  }

  /** @param {Partial<Options>} change */
  function changeOptions(change) {
    setOptions({ ...options, ...change });
    if (upload) {
      action.run(() => runDryRun(upload, { ...options, ...change }));
    }
  }

  const applyImport = () =>
    action.run(async () =>
      setResult(upload && (await sendUpload(upload, options, { list_version: result?.list_version }))),
    );
  const errors = action.error?.errors ?? [];
  return html`
    <${PageHeader} title="Import" subtitle="Create and update campaigns from a spreadsheet. You review the changes first.">
      <button type="button" class="btn btn-default" aria-busy=${download.isRunning}
        onClick=${() => download.run(() => downloadFile("campaigns:export?format=csv", "campaigns.csv"))}>Export all as CSV</button>
    <//>
    <${ErrorAlert} error=${download.error} />
    <${Card} title="File" actions=${html`<a href="#/manual/campaign-csv">Columns and formats</a>`}>
      <fieldset class="import-options" disabled=${action.isRunning}>
        <div class="me-auto">
          <input ref=${fileInput} type="file" hidden accept=".csv,.tsv,.txt,.ndjson,.jsonl,.json,.gz" onChange=${readFile} />
          <button type="button" class="btn ${upload ? "btn-default" : "btn-primary"} me-3" aria-busy=${action.isRunning} onClick=${() => fileInput.current?.click()}>Choose a file</button>
          <span class=${!upload && "note"}>${upload?.name ?? "CSV or NDJSON, up to 128 MiB"}</span>
        </div>
        <select class="form-select w-auto" aria-label="Encoding" value=${options.encoding}
          onChange=${(/** @type {FormControlEvent} */ event) => changeOptions({ encoding: event.currentTarget.value })}>
          ${ENCODINGS.map((encoding) => html`<option>${encoding}</option>`)}
        </select>
        <${Checkbox} label="Overwrite changes since the export" isChecked=${options.overwrite} onChange=${(/** @type {boolean} */ overwrite) => changeOptions({ overwrite })} />
        <${Checkbox} label="Confirm high prices" isChecked=${options.confirm_high_price}
          onChange=${(/** @type {boolean} */ confirm_high_price) => changeOptions({ confirm_high_price })} />
      </fieldset>
    <//>
    ${errors.length > 0 ? html`<${ErrorTable} errors=${errors} />` : html`<${ErrorAlert} error=${action.error} />`}
    ${action.error && upload && html`<div><button type="button" class="btn btn-default" onClick=${() => changeOptions({})}>Repeat the dry run</button></div>`}
    ${result && !action.error && html`<${Result} result=${result} isRunning=${action.isRunning} onApply=${applyImport} />`}`;
}
