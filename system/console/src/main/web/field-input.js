import { useId, useState } from "preact/hooks";
import { html } from "./components.js";
import { getValue, withValue } from "./fields.js";

/** @import { Field } from "./fields.js" */

/**
 * Edits one field. It parses only text that the user has typed, so an untouched value is saved exactly as it was.
 * @param {{field: Field, value?: Json, error?: string, help?: string, isReadOnly: boolean, onChange: (value: Json | undefined) => void}} props
 */
function FieldInput({ field, value, error, help, isReadOnly, onChange }) {
  const { type } = field;
  const id = useId();
  const [text, setText] = useState(value === undefined ? (type.choices?.[0] ?? "") : type.toInput(value));

  /** @param {FormControlEvent} event */
  function parseText({ currentTarget: input }) {
    setText(input.value);
    try {
      onChange(input.value.trim() === "" ? undefined : type.parseInput(input.value));
      input.setCustomValidity("");
    } catch (syntaxError) {
      input.setCustomValidity(/** @type {Error} */ (syntaxError).message);
    }
  }

  const attributes = {
    id,
    class: `${type.choices ? "form-select" : "form-control"} ${error ? "is-invalid" : ""} ${field.path === "markup" ? "font-monospace" : ""}`,
    value: text,
    required: field.isRequired,
    readonly: isReadOnly,
    "aria-invalid": Boolean(error),
    "aria-describedby": `${id}-help`,
    onInput: parseText,
  };
  let control = html`<input type=${type.inputType ?? "text"} autocomplete="off" ...${attributes} />`;
  if (type.choices) {
    control = html`<select ...${attributes}>${type.choices.map((choice) => html`<option>${choice}</option>`)}</select>`;
  } else if (type.inputType === "textarea") {
    control = html`<textarea rows=${field.columnCount === 12 ? 5 : 3} spellcheck=${false} ...${attributes} />`;
  } else if (type.suggestions) {
    control = html`
      <input type="text" list="${id}-list" ...${attributes} />
      <datalist id="${id}-list">${type.suggestions.map((suggestion) => html`<option value=${suggestion} />`)}</datalist>`;
  } else if (type.prefix) {
    control = html`<div class="input-group"><span class="input-group-text">${type.prefix}</span>${control}</div>`;
  }
  return html`
    <div class="col-md-${field.columnCount ?? 4}">
      <label class="form-label ${field.isRequired && "is-required"}" for=${id}>${field.label}</label>
      ${control}
      <div id="${id}-help" class="form-text ${error && "text-danger"}">${error ?? help}</div>
    </div>`;
}

/**
 * @template {JsonObject} T
 * @param {{fields: Field[], object: T, errors: FieldError[], pathPrefix?: string, readOnlyPath?: string, onChange: (object: T) => void}} props
 */
export function FieldGrid({ fields, object, errors, pathPrefix = "", readOnlyPath, onChange }) {
  return html`
    <div class="row g-3">
      ${fields.map((field) => {
        const error = errors.find((error) => `${error.field}[`.startsWith(`${pathPrefix}${field.path}[`));
        return html`<${FieldInput} key=${field.path} field=${field} value=${getValue(object, field.path)} error=${error?.message}
          help=${typeof field.help === "function" ? field.help(object) : field.help} isReadOnly=${field.path === readOnlyPath}
          onChange=${(/** @type {Json | undefined} */ value) => onChange(withValue(object, field.path, value))} />`;
      })}
    </div>`;
}
