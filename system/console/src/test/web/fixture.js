// A real cluster of one wallet replica, one gateway and one bidder, and a browser that signs in to it.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomInt } from "node:crypto";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const SALTMARSH = fileURLToPath(new URL("../../../../../bin/saltmarsh", import.meta.url));
/** Below the ports that the Java tests reserve. */
const BASE_PORT = process.env.CONSOLE_TEST_PORT ?? 23_000 + 20 * randomInt(40);

export function createCampaign(id, fields = {}) {
  return {
    id,
    advertiser_id: "acme",
    budget_micros: 5_000_000,
    bid_price_micros: 2500,
    targeting: { domains: [`${id}.example`] },
    creatives: [{ id: `${id}-1`, width: 300, height: 250, markup: "<b>Sale</b>" }],
    ...fields,
  };
}

export async function startFixture() {
  const directory = await mkdtemp(join(tmpdir(), "saltmarsh-console-"));
  const runCluster = (...words) => promisify(execFile)(SALTMARSH, ["cluster", ...words, `--data-dir=${directory}`]);
  const options = `--wallets=1 --gateways=1 --bidders=1 --deadline-ms=2000 --base-port=${BASE_PORT}`.split(" ");
  const warmUps = ["gateway", "bidder"].map((role) => `--node-option=${role}:--warm-up-ms=0`);
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  const { stderr } = await runCluster("up", ...options, ...warmUps);
  const consoleUrl = /Console: (\S+)/.exec(stderr)[1];
  const manifest = JSON.parse(await readFile(join(directory, "cluster.json"), "utf8"));
  const getNode = (role) => manifest.nodes.find((node) => node.role === role);

  /** Returns the response's text. */
  async function callApi(method, path, body) {
    const response = await fetch(new URL(`/v1/${path}`, consoleUrl), {
      method,
      headers: { Authorization: `Bearer ${manifest.admin_token}`, "Content-Type": "application/json" },
      body: typeof body === "object" ? JSON.stringify(body) : body,
    });
    const text = await response.text();
    assert.ok(response.ok, text);
    return text;
  }

  function requestBid(domain, media = { banner: { w: 300, h: 250 } }) {
    return fetch(`${getNode("gateway").http_url}/openrtb2/bid`, {
      method: "POST",
      headers: { Authorization: `Bearer ${manifest.bid_token}`, "Content-Type": "application/json" },
      body: JSON.stringify({ id: "r", imp: [{ id: "1", ...media }], site: { domain } }),
    });
  }

  /** Opens a page, which fails its test with any uncaught error or violation of the console's security policy. */
  async function openPage(test, route, token = manifest.admin_token) {
    const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
    page.setDefaultTimeout(15_000);
    const failures = [];
    page.on("pageerror", (error) => failures.push(error));
    await page.exposeFunction("reportViolation", (directive) => failures.push(directive));
    await page.addInitScript(() => {
      if (window === top) {
        addEventListener("securitypolicyviolation", (event) => window.reportViolation(event.violatedDirective));
      }
    });
    test.after(async () => {
      await page.close();
      assert.deepEqual(failures, []);
    });
    await page.goto(`${consoleUrl}#/${route}`);
    await page.getByLabel("API token").fill(token);
    await page.keyboard.press("Enter");
    return page;
  }

  return {
    callApi,
    openPage,
    getNode,
    consoleUrl,
    getCampaign: async (id) => JSON.parse(await callApi("GET", `campaigns/${encodeURIComponent(id)}`)),
    putCampaign: (campaign) => callApi("PUT", `campaigns/${encodeURIComponent(campaign.id)}?overwrite=true`, campaign),
    requestBid,
    async waitForBid(domain, media) {
      for (const deadline = Date.now() + 10_000; Date.now() < deadline;) {
        const response = await requestBid(domain, media);
        if (response.status === 200) {
          return (await response.json()).seatbid[0].bid[0];
        }
      }
      assert.fail(`no bid for domain=${domain}`);
    },
    async stop() {
      await browser.close();
      await runCluster("down");
      await rm(directory, { recursive: true });
    },
  };
}
