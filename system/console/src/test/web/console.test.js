import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:net";
import { after, before, describe, it } from "node:test";
import { createCampaign, startFixture } from "./fixture.js";

const waitForText = (page, text) => page.getByText(text).first().waitFor();
const clickButton = (page, name) => page.getByRole("button", { name }).first().click();
const waitForHeading = (page, name) => page.getByRole("heading", { name, level: 1 }).waitFor();
const waitForStatistic = (page, name, text) => waitForText(page.getByRole("group", { name, exact: true }), text);

describe("console", () => {
  let fixture;
  before(async () => {
    fixture = await startFixture();
    const campaigns = Array.from({ length: 60 }, (_, index) =>
      createCampaign(`bulk-${index}`, {
        name: `Bulk ${index}`,
        budget_micros: (index + 1) * 1e6,
        status: index === 7 ? "paused" : "active",
      }),
    );
    await fixture.callApi("POST", "campaigns:import", campaigns);
  });
  after(() => fixture.stop());

  describe("on a healthy cluster", { concurrency: 3 }, () => {
    it("shows spend, the chart, the explanation and goodput", async (test) => {
      await fixture.putCampaign(createCampaign("spender", { bid_price_micros: 250_000 }));
      await fixture.waitForBid("spender.example");
      const page = await fixture.openPage(test, "campaigns/spender");
      await waitForStatistic(page, "Spent", "$0.25");
      await waitForText(page, "5.0% of the $5.00 budget spent");
      await waitForText(page, "Nothing prevents this campaign from spending.");
      const chart = page.getByRole("img", { name: "Cumulative spend" });
      const amounts = await chart.evaluate((canvas) => Chart.getChart(canvas).data.datasets[0].data.map(({ y }) => y));
      assert.deepEqual([amounts[0], amounts.at(-1)], [0, 250_000]);

      const traffic = setInterval(() => fixture.requestBid("unknown.example"), 50);
      test.after(() => clearInterval(traffic));
      await page.getByRole("link", { name: "Cluster" }).click();
      await waitForStatistic(page, "Goodput", /^[1-9]\d*\/s$/);
      await waitForStatistic(page, "Cells", /\d bidder/);
    });

    it("paces a campaign, and shows its day, its schedule and why it waits", async (test) => {
      await fixture.putCampaign(
        createCampaign("paced", { bid_price_micros: 250_000, end_time: "2099-04-01T04:00:00Z" }),
      );
      const page = await fixture.openPage(test, "campaigns/paced/edit");
      await page.getByRole("textbox", { name: "Daily budget" }).fill("0.30");
      await page.getByLabel("Time zone").fill("New York");
      await clickButton(page, "Save changes");
      await waitForText(page.locator(".form-text"), "did you mean America/New_York?");
      await page.getByLabel("Time zone").fill("America/New_York");
      await waitForText(page, "That is Apr 1, 2099, 00:00:00 in America/New_York.");
      // The zone's next midnight must not fall into this test.
      await page.getByLabel("Time zone").fill(`UTC${new Date().getUTCHours() < 12 ? "+" : "-"}6`);
      await clickButton(page, "Save changes");
      await waitForHeading(page, "paced");
      await fixture.waitForBid("paced.example");
      await waitForStatistic(page, "Today", "$0.25 of $0.30");
      await waitForText(page, "The daily budget is spent");

      await page.getByRole("link", { name: "Edit" }).click();
      await page.getByRole("textbox", { name: "Daily budget" }).fill("");
      await page.getByRole("combobox", { name: "Pacing" }).selectOption("even");
      await clickButton(page, "Save changes");
      await waitForHeading(page, "paced");
      await fixture.waitForBid("paced.example");
      await waitForStatistic(page, "Spent", "$0.50");
      await clickButton(page, "Check again");
      await waitForText(page, "It is waiting for its schedule");
      const chart = page.getByRole("img", { name: "Cumulative spend" });
      assert.equal(await chart.evaluate((canvas) => Chart.getChart(canvas).data.datasets.at(-1).label), "Schedule");

      const end_time = new Date(Date.now() + 60_000).toISOString();
      await fixture.putCampaign(createCampaign("behind", { pacing: "even", end_time }));
      await page.getByRole("link", { name: "Campaigns", exact: true }).click();
      await clickButton(page, "Pace");
      await waitForText(page.locator("tbody tr").first(), "Behind 0.0%");
    });

    it("searches, sorts, pages, filters and exports", async (test) => {
      const page = await fixture.openPage(test, "campaigns");
      const firstRow = page.locator("tbody tr").first();
      await page.getByLabel("Search name or id").fill("BULK");
      await page.waitForURL(/search=BULK/);
      await clickButton(page, "Budget");
      await waitForText(firstRow, "Bulk 59");
      await waitForStatistic(page, "Budget", "$1,830.00");
      await clickButton(page, "Next");
      await waitForText(page, "51–60 of 60 campaigns");
      await waitForText(firstRow, "Bulk 9");
      await clickButton(page, "Paused 1");
      await waitForText(firstRow, "Bulk 7");
      const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, "Export CSV")]);
      assert.match(await readFile(await download.path(), "utf8"), /^[^\n]+\n"bulk-7","Bulk 7",[^\n]+\n$/);
    });

    it("creates, pauses and resumes a campaign by keyboard, and shows an error at its field", async (test) => {
      const page = await fixture.openPage(test, "campaigns");
      const isFocused = (locator) => locator.evaluate((element) => element === document.activeElement);
      async function tabTo(locator) {
        for (let count = 0; !(await isFocused(locator)); count++) {
          assert.ok(count < 60, `Tab does not reach ${locator}`);
          await page.keyboard.press("Tab");
        }
      }
      await tabTo(page.getByRole("link", { name: "New campaign" }));
      await page.keyboard.press("Enter");
      const texts = {
        "Campaign id": "a/b?c#d",
        Advertiser: "acme",
        Budget: "1,250.50",
        "Bid CPM": "2.125",
        Countries: "US, XX",
        "Creative id": "k",
        Markup: "x",
      };
      for (const [name, text] of Object.entries(texts)) {
        await tabTo(page.getByRole("textbox", { name, exact: true }));
        await page.keyboard.insertText(text);
      }
      await tabTo(page.getByRole("button", { name: "Create campaign" }));
      await page.keyboard.press("Enter");
      await page.locator("[aria-invalid=true]:focus").waitFor();
      await page.keyboard.press("Control+a");
      await page.keyboard.insertText("US, DE");
      await page.keyboard.press("Enter");
      await waitForHeading(page, "a/b?c#d");
      const stored = await fixture.getCampaign("a/b?c#d");
      assert.deepEqual(
        [stored.budget_micros, stored.bid_price_micros, stored.targeting.countries],
        [1_250_500_000, 2125, ["US", "DE"]],
      );

      await tabTo(page.getByRole("button", { name: "Pause" }));
      await page.keyboard.press("Enter");
      await waitForText(page, "Resume it to bid again.");
      await waitForText(page.getByRole("region", { name: "Audit trail" }), "paused");
      await page.keyboard.press("Enter");
      await page.getByRole("button", { name: "Pause" }).waitFor();
      assert.equal((await fixture.getCampaign("a/b?c#d")).status, "active");
    });

    it("shows both versions of a conflicting edit, and a merge keeps the other user's pause", async (test) => {
      await fixture.putCampaign(createCampaign("conflict"));
      const page = await fixture.openPage(test, "campaigns/conflict/edit");
      await page.getByRole("textbox", { name: "Budget", exact: true }).fill("7");
      await fixture.putCampaign(createCampaign("conflict", { budget_micros: 9_000_000, status: "paused" }));
      await clickButton(page, "Save changes");
      const rows = page.getByRole("dialog").locator("tbody tr");
      await rows.first().waitFor();
      const texts = (await rows.allInnerTexts()).map((text) => text.replace(/\s+/g, " ").trim());
      assert.deepEqual(texts, ["Status paused active paused", "Budget Replaces their change $9.00 $7.00 $7.00"]);
      assert.equal((await fixture.getCampaign("conflict")).budget_micros, 9_000_000);
      await clickButton(page, "Merge and save");
      await waitForHeading(page, "conflict");
      const { status, budget_micros } = await fixture.getCampaign("conflict");
      assert.deepEqual([status, budget_micros], ["paused", 7_000_000]);
    });

    it("saves untouched values exactly", async (test) => {
      const campaign = createCampaign("exact", {
        name: "Old",
        end_time: "2999-01-01T00:00:59.000000001Z",
        targeting: { segments: ["a,b"], device_types: [1] },
      });
      campaign.creatives[0].markup = " a\r\nb ";
      const storedText = await fixture.callApi(
        "PUT",
        "campaigns/exact",
        JSON.stringify(campaign).replace("5000000", "9223372036854775807"),
      );
      const page = await fixture.openPage(test, "campaigns/exact/edit");
      await page.getByRole("textbox", { name: "Name" }).fill("New");
      await clickButton(page, "Save changes");
      await waitForHeading(page, "New");
      assert.equal(await fixture.callApi("GET", "campaigns/exact"), storedText.replace("Old", "New"));
    });

    it("lists an import's errors by cell, and applies only what its dry run showed", async (test) => {
      await fixture.putCampaign(createCampaign("sheet"));
      const page = await fixture.openPage(test, "import");
      const chooseFile = (text) =>
        page
          .locator("input[type=file]")
          .setInputFiles({ name: "plan.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
      await chooseFile("id,budget_usd,countries\nsheet,many,XX\n");
      await page.getByRole("row", { name: /^2 budget_usd .*many/ }).waitFor();
      await page.getByRole("row", { name: /^2 countries .*XX/ }).waitFor();
      await chooseFile("id,budget_usd\nsheet,8\n");
      await page.getByRole("row", { name: /sheet Update Budget \$5.00 → \$8.00/ }).waitFor();
      await fixture.putCampaign(createCampaign("sheet", { budget_micros: 6_000_000 }));
      await clickButton(page, "Import 1 change");
      await page.getByRole("alert").waitFor();
      assert.equal((await fixture.getCampaign("sheet")).budget_micros, 6_000_000);
      await clickButton(page, "Repeat the dry run");
      await page.getByRole("row", { name: /\$6.00 → \$8.00/ }).waitFor();
      await clickButton(page, "Import 1 change");
      await waitForText(page, "The import is complete.");
      assert.equal((await fixture.getCampaign("sheet")).budget_micros, 8_000_000);
    });

    it("keeps advertisers' text as text, and a preview runs and loads nothing", async (test) => {
      let connectionCount = 0;
      const tracker = createServer((socket) => {
        connectionCount++;
        socket.destroy();
      }).listen(0, "127.0.0.1");
      await once(tracker, "listening");
      test.after(() => tracker.close());
      const url = `http://127.0.0.1:${tracker.address().port}/`;
      const name = "<img src=x onerror=top.hasRun=1>";
      const campaign = createCampaign("markup", { name });
      campaign.creatives[0].markup = `<link rel=preconnect href=${url}><meta http-equiv=refresh content="0;url=${url}">
        <style>@import "${url}"; b { color: rgb(1, 2, 3); background: url(${url}) }</style><script>top.hasRun=1</script>
        <img src=${url} onerror=top.hasRun=1><iframe src=${url}></iframe><video src=${url} autoplay></video><a href=${url}><b>Sale</b></a>`;
      await fixture.putCampaign(campaign);
      const page = await fixture.openPage(test, "campaigns/markup");
      await waitForHeading(page, name);
      await page.waitForFunction(() => {
        const frame = document.querySelector("iframe").contentDocument;
        return (
          frame.querySelector("img")?.complete && getComputedStyle(frame.querySelector("b")).color === "rgb(1, 2, 3)"
        );
      });
      await page.locator(".preview-frame").click({ position: { x: 10, y: 10 } });
      await waitForText(page, "Checked at");
      assert.equal(await page.evaluate(() => window.hasRun), undefined);
      assert.equal(connectionCount, 0);
    });

    it("shows no controls to a read-only token, and signs it out when it is revoked", async (test) => {
      const { secret } = JSON.parse(await fixture.callApi("POST", "tokens?name=viewer&scope=read-only"));
      const page = await fixture.openPage(test, "campaigns?search=bulk-59", secret);
      const controls = page
        .locator("a, button")
        .filter({ hasText: /^(New campaign|Import|Edit|Duplicate|Pause|Resume)$/ });
      await waitForText(page, "Bulk 59");
      assert.equal(await controls.count(), 0);
      await page.getByRole("link", { name: "Bulk 59" }).click();
      await waitForStatistic(page, "In doubt", "$0.00");
      assert.equal(await controls.count(), 0);
      await fixture.callApi("DELETE", "tokens/viewer");
      await waitForText(page, "The token is unknown or revoked.");
    });

    it("creates a shared list, merges a conflicting edit, and cannot delete it while it is used", async (test) => {
      const page = await fixture.openPage(test, "new-list");
      await page.getByLabel("List id").fill("unsafe");
      await page.getByLabel("Values").fill("a.example\nb.example");
      await clickButton(page, "Save list");
      await page.getByRole("link", { name: "unsafe" }).click();
      await page.getByLabel("Values").fill("b.example\nmine.example");
      await fixture.callApi("PUT", "lists/unsafe", {
        type: "domains",
        values: ["a.example", "b.example", "theirs.example"],
      });
      await fixture.putCampaign(
        createCampaign("careful", { targeting: { domains: ["careful.example"], excluded_list_ids: ["unsafe"] } }),
      );
      await clickButton(page, "Save list");
      await waitForText(page, "The saved version added theirs.example");
      await clickButton(page, "Merge and save");
      await page.getByRole("row", { name: "unsafe domains 3 1 campaign" }).getByRole("link").first().click();
      assert.equal(await page.getByLabel("Values").inputValue(), "b.example\ntheirs.example\nmine.example");
      page.on("dialog", (dialog) => dialog.accept());
      await clickButton(page, "Delete");
      await waitForText(page, "remove it there first");
    });

    it("turns a banner into a native creative that bids", async (test) => {
      await fixture.putCampaign(createCampaign("native"));
      const page = await fixture.openPage(test, "campaigns/native/edit");
      await page.getByLabel("Format").selectOption("native");
      await page.getByLabel("Link URL").fill("https://acme.example/");
      await page.getByLabel("Images").fill("main 1200x627 https://cdn.example/a.jpg");
      await page.getByLabel("Texts").fill("sponsored: Acme: the store");
      await clickButton(page, "Save changes");
      await waitForHeading(page, "native");
      const request = JSON.stringify({
        assets: [
          { id: 5, required: 1, data: { type: 1 } },
          { id: 6, img: { wmin: 600 } },
        ],
      });
      const bid = await fixture.waitForBid("native.example", { native: { request } });
      assert.deepEqual(JSON.parse(bid.adm).assets, [
        { id: 5, data: { type: 1, value: "Acme: the store" } },
        { id: 6, img: { type: 3, url: "https://cdn.example/a.jpg", w: 1200, h: 627 } },
      ]);
    });

    it("serves no other resource of the jar", async () => {
      for (const path of ["..%2Fsimplelogger.properties", "lib/..%2Findex.html", "types.d.ts", "missing.js"]) {
        assert.equal((await fetch(fixture.consoleUrl + path)).status, 404, path);
      }
    });
  });

  describe("during faults", () => {
    it("marks figures as stale while a gateway is paused, and links to the runbook", async (test) => {
      const campaignPage = await fixture.openPage(test, "campaigns/spender");
      const clusterPage = await fixture.openPage(test, "cluster");
      await waitForStatistic(campaignPage, "Spent", "$0.25");
      const pids = ["gateway", "bidder"].map((role) => fixture.getNode(role).pid);
      for (const pid of pids) {
        process.kill(pid, "SIGSTOP");
        test.after(() => process.kill(pid, "SIGKILL"));
      }
      await waitForText(campaignPage, "A cell has not reported since");
      await campaignPage.locator(".is-stale .statistic-value").first().waitFor();
      await clusterPage
        .getByRole("listitem")
        .filter({ hasText: "Gateway gateway-0 does not answer" })
        .getByRole("link")
        .click();
      await clusterPage.locator("h3:focus", { hasText: "SaltmarshNodeDown" }).waitFor();
    });

    it("keeps the last figures, marked as stale, when the replica is gone", async (test) => {
      const page = await fixture.openPage(test, "campaigns?search=spender");
      await waitForStatistic(page, "Spent", "$0.25");
      process.kill(fixture.getNode("wallet").pid, "SIGKILL");
      await waitForText(page, "This wallet replica does not answer.");
      await waitForText(page.locator("section.is-stale"), "$0.25");
    });
  });
});
