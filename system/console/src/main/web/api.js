// The client of the public API. The token stays in this tab's session storage.

const TOKEN_KEY = "saltmarsh-token";
export const SIGN_OUT_EVENT = "saltmarsh-sign-out";

/** A refused or failed call. `status` is 0 if there was no response. */
export class ApiError extends Error {
  /** @param {number} status @param {string} detail @param {FieldError[]} errors */
  constructor(status, detail, errors = []) {
    super(detail);
    this.status = status;
    this.errors = errors;
  }
}

/** @param {unknown} error @returns {ApiError} */
export function toApiError(error) {
  return error instanceof ApiError ? error : new ApiError(0, `The request failed: ${error}`);
}

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} secret */
export function storeToken(secret) {
  sessionStorage.setItem(TOKEN_KEY, secret);
}

/** @param {string} reason shown on the sign-in form */
export function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  dispatchEvent(new CustomEvent(SIGN_OUT_EVENT, { detail: reason }));
}

/** Keeps 64-bit amounts exact, so that saving a campaign cannot round its budget. @param {string} text @returns {unknown} */
export function parseJson(text) {
  return JSON.parse(text, (_key, /** @type {unknown} */ value, /** @type {{source: string}} */ context) =>
    Number.isInteger(value) && !Number.isSafeInteger(value) ? BigInt(context.source) : value,
  );
}

/** @param {Json | undefined} value @returns {string} */
export function formatJson(value) {
  return JSON.stringify(value ?? null, (_key, member) =>
    typeof member === "bigint" ? JSON.rawJSON(String(member)) : member,
  );
}

/** Omits empty and false parameters. @param {Record<string, string | number | boolean | undefined>} parameters @returns {string} */
export function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value);
  const query = String(new URLSearchParams(entries.map(([name, value]) => [name, String(value)])));
  return query ? `?${query}` : "";
}

/** @param {string} id @returns {string} */
export function getCampaignPath(id) {
  return `campaigns/${encodeURIComponent(id)}`;
}

/**
 * Calls `/v1/PATH`, and throws an {@link ApiError} unless the status is 2xx.
 * @param {string} path
 * @param {Omit<RequestInit, "headers"> & {headers?: Record<string, string>}} options
 * @returns {Promise<Response>}
 */
export async function sendRequest(path, options = {}) {
  const headers = { ...options.headers, Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`../v1/${path}`, { ...options, headers, cache: "no-store" }).catch(() => {
    const consequence = options.method ? " The change may or may not have taken effect." : "";
    throw new ApiError(0, `This wallet replica does not answer.${consequence}`);
  });
  if (response.ok) {
    return response;
  }
  if (response.status === 401) {
    signOut("The token is unknown or revoked. An admin or read-only token is required.");
  }
  // A proxy's error has no problem body.
  const problem = await response.json().catch(() => ({}));
  throw new ApiError(response.status, problem.detail ?? `The response has status ${response.status}.`, problem.errors);
}

/** @template T @param {string} path @param {Parameters<typeof sendRequest>[1]} options @returns {Promise<T>} */
export async function fetchJson(path, options = {}) {
  return /** @type {T} */ (parseJson(await (await sendRequest(path, options)).text()));
}

/** @param {string} id @param {AbortSignal} [signal] @returns {Promise<VersionedCampaign>} */
export async function fetchCampaign(id, signal) {
  const response = await sendRequest(getCampaignPath(id), { signal });
  const body = /** @type {Campaign} */ (parseJson(await response.text()));
  return { body, entityTag: response.headers.get("ETag") ?? "" };
}

/** @param {string} path @param {string} fileName @returns {Promise<void>} */
export async function downloadFile(path, fileName) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await (await sendRequest(path)).blob());
  link.download = fileName;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
