import { fetchJson } from "./api.js";
import { computeRates, listProblems, sumMoneyInDoubt, sumRates } from "./cluster-health.js";
import { Badge, Card, html, PageHeader, Placeholder, StaleAlert, Statistic } from "./components.js";
import { formatClock, formatCount, formatDollars, formatPercent, formatQuantity, formatRate } from "./format.js";
import { useResource, useSamples } from "./hooks.js";
import { COLORS, LineChart } from "./line-chart.js";

/** @import { Problem, Rates } from "./cluster-health.js" */

const POLL_MILLIS = 2000;
const MAX_SAMPLE_COUNT = 150;
/** @type {Record<string, string>} */
const TONES = { open: "good", leader: "good", follower: "info", fenced: "warning", "not-a-member": "neutral" };

/** @param {{state: string}} props */
function StateBadge({ state }) {
  return html`<${Badge} label=${state.charAt(0).toUpperCase() + state.slice(1).replace(/[-_]/g, " ")} tone=${TONES[state] ?? "fault"} />`;
}

/** Reads the time first, so that a slow response cannot make a report look old. @param {AbortSignal} signal @returns {Promise<Cluster & {time: string}>} */
async function fetchCluster(signal) {
  const { ledger_time } = /** @type {{ledger_time: string}} */ (await fetchJson("time", { signal }));
  return { .../** @type {Cluster} */ (await fetchJson("cluster", { signal })), time: ledger_time };
}

/** @param {{problems: Problem[]}} props */
function Problems({ problems }) {
  return html`
    <${Card} title="Problems" isFlush>
      <ul class="problems">
        ${problems.map(
          ({ message, page, anchor }) =>
            html`<li><span>${message}</span><a class="text-nowrap" href="#/manual/${page}/${anchor}">Open the runbook</a></li>`,
        )}
      </ul>
    <//>`;
}

/** @param {{cluster: Cluster, ratesByName: Map<string, Rates>}} props */
function CellTable({ cluster, ratesByName }) {
  const titles = ["Goodput", "Not served", "Bids", "Money held", "Last report"];
  return html`
    <table class="table">
      <thead>
        <tr>
          <th scope="col">Gateway</th><th scope="col">Lease</th><th scope="col">Bidders</th>
          ${titles.map((title) => html`<th scope="col" class="text-end">${title}</th>`)}
        </tr>
      </thead>
      <tbody>
        ${cluster.leases.map((lease) => {
          const rates = lease.state === "open" ? ratesByName.get(lease.gateway) : undefined;
          const gateway = cluster.nodes.find(({ name }) => name === lease.gateway);
          const figures = [rates?.goodput, rates?.unserved, rates?.bids].map((rate) =>
            rate === undefined ? "–" : `${formatCount(rate)}/s`,
          );
          return html`
            <tr key=${lease.id}>
              <th scope="row" class="campaign-cell">${lease.gateway}<div class="note">Host ${[gateway?.host_id, gateway?.zone].filter(Boolean).join(" · ")}</div></th>
              <td class="text-nowrap"><${StateBadge} state=${lease.state} /> <span class="note">#${lease.id}</span></td>
              <td><details><summary>${formatQuantity(lease.bidders.length, "bidder")}</summary>${lease.bidders.join(", ")}</details></td>
              ${[...figures, formatDollars(lease.held_micros), formatClock(lease.as_of)].map((figure) => html`<td class="text-end figure-value">${figure}</td>`)}
            </tr>`;
        })}
      </tbody>
    </table>
    ${cluster.leases.length === 0 && html`<p class="empty">No gateway has a lease.</p>`}`;
}

/** @param {{replicas: Replica[]}} props */
function ReplicaTable({ replicas }) {
  return html`
    <table class="table">
      <thead><tr><th scope="col">Replica</th><th scope="col">State</th><th scope="col" class="text-end">Log index</th></tr></thead>
      <tbody>
        ${replicas.map(
          (replica) => html`
            <tr>
              <th scope="row" class="campaign-cell">${replica.name || "Unknown"}<div class="note">${replica.address}</div></th>
              <td><${StateBadge} state=${replica.state} /></td>
              <td class="text-end figure-value">${replica.state === "unreachable" ? "–" : formatCount(replica.last_log_index)}</td>
            </tr>`,
        )}
      </tbody>
    </table>`;
}

/** The three resources load separately, because only the first needs a quorum. */
export function ClusterPage() {
  const cluster = useResource("cluster", fetchCluster, POLL_MILLIS);
  const replicas = useResource(
    "replicas",
    (signal) => /** @type {Promise<{replicas: Replica[]}>} */ (fetchJson("replicas", { signal })),
    POLL_MILLIS,
  );
  const gateways = useResource(
    "gateways",
    (signal) => /** @type {Promise<{gateways: Gateway[]}>} */ (fetchJson("gateways", { signal })),
    POLL_MILLIS,
  );
  const samples = useSamples(gateways.data?.gateways, MAX_SAMPLE_COUNT);
  const history = samples
    .slice(1)
    .map(({ timeMillis, value }, index) => ({ timeMillis, rates: computeRates(samples[index]?.value ?? [], value) }));
  const ratesByName = history.at(-1)?.rates ?? new Map();
  const resources = [cluster, replicas, gateways];
  const problems = listProblems({
    cluster: cluster.isStale ? undefined : cluster.data,
    replicas: replicas.isStale ? undefined : replicas.data?.replicas,
    gateways: gateways.isStale ? undefined : gateways.data?.gateways,
    ratesByName,
  });
  if (cluster.error) {
    problems.unshift({
      message: `The cluster's state is unknown: ${cluster.error.message}`,
      page: "runbook",
      anchor: cluster.error.status ? "saltmarshnowalletleader" : "saltmarshnodedown",
    });
  }
  const isCurrent = resources.every(({ data, isStale }) => data && !isStale);
  const health =
    problems.length > 0
      ? { label: formatQuantity(problems.length, "problem"), tone: "fault" }
      : { label: isCurrent ? "No problem found" : "Checking", tone: isCurrent ? "good" : "neutral" };
  const leases = cluster.data?.leases ?? [];
  const openLeases = leases.filter(({ state }) => state === "open");
  const formatSum = (/** @type {keyof Rates} */ key) =>
    ratesByName.size ? `${formatCount(sumRates(ratesByName, key))}/s` : "–";
  const createSeries = (/** @type {keyof Rates} */ key, /** @type {string} */ label, /** @type {string} */ color) => ({
    label,
    color,
    points: history
      .filter(({ rates }) => rates.size > 0)
      .map(({ timeMillis, rates }) => ({ x: timeMillis, y: sumRates(rates, key) })),
  });
  const requestRate = sumRates(ratesByName, "requests");
  return html`
    <${PageHeader} title="Cluster" subtitle=${html`<${Badge} ...${health} />`} />
    <${StaleAlert} resource=${resources.find(({ isStale }) => isStale) ?? cluster} />
    ${problems.length > 0 && html`<${Problems} problems=${problems} />`}
    <div class="stack ${resources.some(({ isStale }) => isStale) && "is-stale"}">
      <div class="statistics">
        <${Statistic} label="Goodput" value=${formatSum("goodput")}
          note=${requestRate ? `${formatPercent(sumRates(ratesByName, "goodput") / requestRate)} of requests served` : "Requests served"} />
        <${Statistic} label="Bids" value=${formatSum("bids")} note=${formatRate(Math.round(sumRates(ratesByName, "micros")))} />
        <${Statistic} label="Cells" value=${cluster.data ? formatCount(openLeases.length) : "–"} note=${formatQuantity(openLeases.flatMap(({ bidders }) => bidders).length, "bidder")} />
        <${Statistic} label="Money in doubt" value=${cluster.data ? formatDollars(sumMoneyInDoubt(leases)) : "–"} note="Held by unreachable cells" />
      </div>
      <div class="columns align-items-stretch">
        <${Card} title="Requests per second" actions=${html`<span class="note">Since this page was opened, in UTC</span>`}>
          <${LineChart} description="Goodput and unserved requests per second" tickMillis=${2000} formatX=${formatClock} formatY=${formatCount}
            series=${[createSeries("goodput", "Goodput", COLORS.primary), createSeries("unserved", "Timeout, overload or unavailable", COLORS.fault)]} />
        <//>
        <${Card} title="Wallet replicas" isFlush>
          ${replicas.data ? html`<${ReplicaTable} replicas=${replicas.data.replicas} />` : html`<${Placeholder} resource=${replicas} />`}
        <//>
      </div>
      <${Card} title="Cells" isFlush>
        ${cluster.data ? html`<${CellTable} cluster=${cluster.data} ratesByName=${ratesByName} />` : html`<${Placeholder} resource=${cluster} />`}
      <//>
    </div>`;
}
