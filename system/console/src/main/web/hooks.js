import { useEffect, useState } from "preact/hooks";
import { toApiError } from "./api.js";

/** @import { ApiError } from "./api.js" */

/** A response that is this much overdue makes the previous one stale. */
const STALE_DELAY_MILLIS = 3000;
const POLL_TIMEOUT_MILLIS = 15_000;

/**
 * @template T
 * @typedef {object} Resource
 * @property {T} [data] the last response, which remains after a failure and while another key loads
 * @property {ApiError} [error] the failure of the last request
 * @property {number} loadedMillis when `data` arrived
 * @property {boolean} isStale whether `data` could not be refreshed in time
 * @property {boolean} isLoading whether the first request for the key is in flight
 * @property {() => void} reload
 */

/**
 * Loads a resource when `key` changes and then, unless `intervalMillis` is 0, repeatedly while the tab is visible.
 * @template T
 * @param {string} key
 * @param {(signal: AbortSignal) => Promise<T>} load
 * @param {number} intervalMillis
 * @returns {Resource<T>}
 */
export function useResource(key, load, intervalMillis = 0) {
  const [state, setState] = useState(
    /** @type {Omit<Resource<T>, "reload">} */ ({ loadedMillis: 0, isStale: false, isLoading: true }),
  );
  const [reloadCount, setReloadCount] = useState(0);
  useEffect(() => {
    const controller = new AbortController();
    let pollTimer = 0;
    let staleTimer = 0;
    /** @param {Partial<Resource<T>>} change */
    const updateState = (change) => controller.signal.aborted || setState((previous) => ({ ...previous, ...change }));

    async function refreshData() {
      const timeouts = intervalMillis ? [AbortSignal.timeout(POLL_TIMEOUT_MILLIS)] : [];
      try {
        const data = await load(AbortSignal.any([controller.signal, ...timeouts]));
        updateState({ data, error: undefined, loadedMillis: Date.now(), isStale: false, isLoading: false });
        clearTimeout(staleTimer);
        if (intervalMillis) {
          staleTimer = setTimeout(() => updateState({ isStale: true }), intervalMillis + STALE_DELAY_MILLIS);
        }
      } catch (error) {
        updateState({ error: toApiError(error), isStale: true, isLoading: false });
      }
      schedulePoll();
    }

    function schedulePoll() {
      if (intervalMillis && !controller.signal.aborted) {
        pollTimer = setTimeout(() => (document.hidden ? schedulePoll() : refreshData()), intervalMillis);
      }
    }

    updateState({ isLoading: true });
    refreshData();
    return () => {
      controller.abort();
      clearTimeout(pollTimer);
      clearTimeout(staleTimer);
    };
  }, [key, reloadCount]);
  return { ...state, reload: () => setReloadCount((count) => count + 1) };
}

/**
 * Tracks an operation that the user starts, and ignores a start while one runs.
 * @returns {{isRunning: boolean, error?: ApiError, run: (operation: () => Promise<unknown>) => Promise<void>}}
 */
export function useAction() {
  const [state, setState] = useState(/** @type {{isRunning: boolean, error?: ApiError}} */ ({ isRunning: false }));
  /** @param {() => Promise<unknown>} operation */
  async function run(operation) {
    if (state.isRunning) {
      return;
    }
    setState({ isRunning: true });
    try {
      await operation();
      setState({ isRunning: false });
    } catch (error) {
      setState({ isRunning: false, error: toApiError(error) });
    }
  }
  return { ...state, run };
}

/**
 * Keeps the last `maxCount` values of `value`, with the time at which each first appeared.
 * @template T
 * @param {T | undefined} value
 * @param {number} maxCount
 * @returns {{timeMillis: number, value: T}[]}
 */
export function useSamples(value, maxCount) {
  const [samples, setSamples] = useState(/** @type {{timeMillis: number, value: T}[]} */ ([]));
  useEffect(() => {
    if (value !== undefined) {
      setSamples((previous) => [...previous, { timeMillis: Date.now(), value }].slice(-maxCount));
    }
  }, [value]);
  return samples;
}
