// Derives traffic rates and problems from the API's descriptions of the cluster.

import { formatDollars, formatPercent } from "./format.js";

/** @typedef {{requests: number, goodput: number, unserved: number, bids: number, micros: number}} Rates each per second */
/** @typedef {{message: string, page: string, anchor: string}} Problem */

const MAX_UNSERVED_SHARE = 0.01;
const MAX_REPORT_AGE_MILLIS = 2000;

/** What each alert of a gateway means. @type {Record<string, string>} */
const GATEWAY_ALERTS = {
  SaltmarshGatewayNotReady: "is not ready, and cannot bid",
  SaltmarshBiddersBlocked: "has bidders that get no requests",
  SaltmarshReceiptLogFailed: "cannot write its receipt log",
  SaltmarshBackupsBelowFloor: "has too few backups of its receipts",
  SaltmarshDiskAlmostFull: "has less than 10 GB of free disk space",
};

/** Returns the rates of the gateways that answered both times without a restart in between. @param {Gateway[]} earlier @param {Gateway[]} later @returns {Map<string, Rates>} */
export function computeRates(earlier, later) {
  const ratesByName = new Map();
  for (const { name, status } of later) {
    const previous = earlier.find((gateway) => gateway.name === name)?.status;
    if (
      status &&
      previous &&
      status.uptime_millis > previous.uptime_millis &&
      status.request_count >= previous.request_count
    ) {
      const getRate = (/** @type {GatewayCounter} */ counter) =>
        (1000 * (Number(status[counter]) - Number(previous[counter]))) /
        (status.uptime_millis - previous.uptime_millis);
      const requests = getRate("request_count");
      const unserved = getRate("unserved_count");
      const goodput = Math.max(0, requests - unserved - getRate("invalid_count"));
      ratesByName.set(name, { requests, unserved, goodput, bids: getRate("bid_count"), micros: getRate("bid_micros") });
    }
  }
  return ratesByName;
}

/** @param {Map<string, Rates>} ratesByName @param {keyof Rates} key @returns {number} */
export function sumRates(ratesByName, key) {
  return [...ratesByName.values()].reduce((sum, rates) => sum + rates[key], 0);
}

/** @param {Lease[]} leases @returns {bigint} */
export function sumMoneyInDoubt(leases) {
  return leases.filter(({ state }) => state === "in_doubt").reduce((sum, lease) => sum + BigInt(lease.held_micros), 0n);
}

/**
 * @param {{cluster?: Cluster & {time: string}, replicas?: Replica[], gateways?: Gateway[], ratesByName: Map<string, Rates>}} state only the current parts
 * @returns {Problem[]}
 */
export function listProblems({ cluster, replicas, gateways, ratesByName }) {
  /** @type {Problem[]} */
  const problems = [];
  const addProblem = (/** @type {string} */ alert, /** @type {string} */ message) =>
    problems.push({ message, page: "runbook", anchor: alert.toLowerCase() });
  if (replicas && !replicas.some(({ state }) => state === "leader")) {
    addProblem("SaltmarshNoWalletLeader", "The wallet has no leader. Cells bid until their leases expire.");
  }
  for (const { name, address, state } of replicas ?? []) {
    if (!["leader", "follower", "not-a-member"].includes(state)) {
      addProblem(
        state === "unreachable" ? "SaltmarshNodeDown" : "SaltmarshReplicaWithoutLeader",
        `Wallet replica ${name || address} is in state ${state}.`,
      );
    }
  }
  if (cluster?.restore_pending) {
    problems.push({
      message: "A restore of the wallet is unfinished.",
      page: "receipts",
      anchor: "wallet-backup-and-restore",
    });
  }
  for (const lease of cluster?.leases ?? []) {
    if (lease.state === "in_doubt") {
      addProblem(
        "SaltmarshMoneyInDoubt",
        `${formatDollars(lease.held_micros)} of lease ${lease.id} on ${lease.gateway} is in doubt.`,
      );
    } else if (Date.parse(cluster?.time ?? "") - Date.parse(lease.as_of) > MAX_REPORT_AGE_MILLIS) {
      addProblem("SaltmarshStaleSpendReports", `The cell of ${lease.gateway} has not reported its spend for over 2 s.`);
    }
  }
  for (const { name, status } of gateways ?? []) {
    const rates = ratesByName.get(name);
    if (!status) {
      addProblem("SaltmarshNodeDown", `Gateway ${name} does not answer.`);
    } else if (rates && rates.unserved > MAX_UNSERVED_SHARE * rates.requests) {
      addProblem(
        "SaltmarshRequestsNotServed",
        `Gateway ${name} does not serve ${formatPercent(rates.unserved / rates.requests)} of its requests.`,
      );
    }
    for (const alert of status?.alerts ?? []) {
      addProblem(alert, `Gateway ${name} ${GATEWAY_ALERTS[alert] ?? `has alert ${alert}`}.`);
    }
  }
  const gatewayNames = new Set(cluster?.nodes.filter(({ role }) => role === "gateway").map(({ name }) => name));
  const absentNames =
    cluster?.hosts.flatMap((host) => host.absent_nodes).filter((name) => !gatewayNames.has(name)) ?? [];
  if (absentNames.length > 0) {
    const names =
      absentNames.slice(0, 10).join(", ") + (absentNames.length > 10 ? ` and ${absentNames.length - 10} more` : "");
    addProblem("SaltmarshBidderNotReady", `These registered bidders are in no cell: ${names}.`);
  }
  return problems;
}
