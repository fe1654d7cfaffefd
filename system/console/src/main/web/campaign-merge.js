// Compares and merges the versions of a campaign that two users have edited concurrently.

import { formatJson } from "./api.js";
import { ALL_CREATIVE_FIELDS, CAMPAIGN_FIELDS, getValue, withValue } from "./fields.js";

/** @param {Campaign} campaign @returns {Map<string, Json | undefined>} */
export function flattenCampaign(campaign) {
  const values = new Map(CAMPAIGN_FIELDS.map(({ path }) => [path, getValue(campaign, path)]));
  for (const [index, creative] of campaign.creatives.entries()) {
    for (const { path } of ALL_CREATIVE_FIELDS) {
      values.set(`creatives[${index}].${path}`, getValue(creative, path));
    }
  }
  return values;
}

/** @param {Campaign} first @param {Campaign} second @returns {string[]} */
export function listChangedPaths(first, second) {
  const firstValues = flattenCampaign(first);
  const secondValues = flattenCampaign(second);
  const paths = new Set([...firstValues.keys(), ...secondValues.keys()]);
  return [...paths].filter((path) => formatJson(firstValues.get(path)) !== formatJson(secondValues.get(path)));
}

/**
 * Returns `saved` with the changes from `original` to `edited`. The creatives count as one field, because their
 * indexes can differ between the versions.
 * @param {Campaign} original @param {Campaign} edited @param {Campaign} saved
 * @returns {Campaign}
 */
export function mergeCampaign(original, edited, saved) {
  let merged = saved;
  for (const changedPath of listChangedPaths(original, edited)) {
    const path = changedPath.startsWith("creatives") ? "creatives" : changedPath;
    merged = withValue(merged, path, getValue(edited, path));
  }
  return merged;
}
