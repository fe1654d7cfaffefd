// The bodies of docs/openapi.yaml that the console reads, and the libraries that have no declarations.

/** A bigint only beyond 2^53. */
type Micros = number | bigint;
type Json = null | boolean | number | bigint | string | Json[] | JsonObject;
type JsonObject = { [name: string]: Json | undefined };

type CampaignSummary = {
  id: string;
  name?: string;
  advertiser_id: string;
  status: "active" | "paused";
  budget_micros: Micros;
  bid_price_micros: Micros;
  start_time?: string;
  end_time?: string;
  pacing?: "asap" | "even";
  daily_budget_micros?: Micros;
  time_zone?: string;
};
type Creative = { id: string; format: string; width?: number; height?: number; markup?: string; native?: NativeAd };
type NativeAd = {
  title?: string;
  images?: { type: number; width: number; height: number }[];
  data?: { type: number; value: string }[];
};
type Campaign = CampaignSummary & { targeting: JsonObject; creatives: Creative[] };
type VersionedCampaign = { body: Campaign; entityTag: string };
type CampaignState = "active" | "not_started" | "daily_budget_reached" | "exhausted" | "paused" | "ended";
type Delivery = {
  state: CampaignState;
  spent_micros: Micros;
  today_spent_micros: Micros;
  expected_spent_micros?: Micros;
  spend_micros_per_second?: Micros;
  stale?: true;
};
type CampaignTotals = {
  campaign_count: number;
  budget_micros: Micros;
  spent_micros: Micros;
  spend_micros_per_second: Micros;
  state_counts: Record<CampaignState, number>;
};
type CampaignPage = {
  campaigns: CampaignSummary[];
  delivery: Record<string, Delivery>;
  totals: CampaignTotals;
  next_page_token?: string;
};
type SpendReport = Record<`${"budget" | "spent" | "leased" | "in_doubt" | "available" | "presumed"}_micros`, Micros> & {
  today_spent_micros: Micros;
  expected_spent_micros?: Micros;
  as_of: string;
  stale: boolean;
};
type DailyRow = { date: string; confirmed_micros: Micros; presumed_micros: Micros };
type Explanation = {
  reasons: { code: string; message: string }[];
  sample: Record<"impressions" | "matching" | "below_floor" | "outbid" | "winning", number> & {
    exclusions: { rule: string; description: string; impressions: number; list_id?: string }[];
  };
};
type Change = { field: string; old: Json; new: Json };
type Difference = { campaign_id: string; action: "create" | "update"; changes: Change[] };
type AuditPage = {
  entries: (Difference & { version: number; time: string; token_name: string; list_id?: string })[];
  next_page_token?: string;
};
type ImportResult = Record<"created" | "updated" | "unchanged", number> & {
  dry_run: boolean;
  list_version?: string;
  skipped_campaign_ids: string[];
  paused_campaign_ids: string[];
  differences?: Difference[];
};
type ListSummary = { id: string; type: string; value_count: number; campaign_count: number };
type ExclusionList = { id: string; type: string; values: string[] };
type FieldError = { line?: number; field: string; message: string };
type Lease = { id: number; gateway: string; state: string; held_micros: Micros; as_of: string; bidders: string[] };
type Cluster = {
  leader: string | null;
  restore_pending: boolean;
  nodes: { name: string; role: string; host_id: string; zone: string }[];
  leases: Lease[];
  hosts: { host_id: string; absent_nodes: string[] }[];
};
type Replica = { address: string; name: string; state: string; term: number; last_log_index: number };
type GatewayCounter = "request_count" | "unserved_count" | "invalid_count" | "bid_count" | "bid_micros";
type GatewayStatus = Record<GatewayCounter | "uptime_millis", number> & { alerts: string[] };
type Gateway = { name: string; status?: GatewayStatus };
type Token = { name: string; scope: "admin" | "read-only" };

type Children = import("preact").ComponentChildren;
type FormControlEvent = { currentTarget: HTMLInputElement };

declare const Chart: typeof import("chart.js").Chart;

declare module "htm" {
  const htm: {
    bind(h: unknown): (strings: TemplateStringsArray, ...values: unknown[]) => import("preact").VNode;
  };
  export default htm;
}

interface JSON {
  parse(text: string, reviver: (key: string, value: unknown, context: { source: string }) => unknown): unknown;
  rawJSON(text: string): unknown;
}
