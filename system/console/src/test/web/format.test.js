import assert from "node:assert/strict";
import { it } from "node:test";
import { computeRates } from "../../main/web/cluster-health.js";
import { formatDecimal, formatDollars, formatFlight, parseDecimal } from "../../main/web/format.js";

it("converts amounts exactly", () => {
  for (const micros of [0n, 1n, 10n, 999_999n, 1_250_500_000n, 2n ** 63n - 1n]) {
    assert.equal(parseDecimal(formatDecimal(micros, 6), 6), micros);
  }
  assert.equal(formatDollars(2500), "$0.0025");
  assert.equal(formatDollars(2n ** 63n - 1n), "$9,223,372,036,854.78");
});

it("refuses an amount that is ambiguous or too precise", () => {
  for (const text of ["1,250", "1,5", "1e3", "-1", ".", "$", "0.0001"]) {
    assert.throws(() => parseDecimal(text, 3), RangeError, text);
  }
});

it("gives a flight's dates in the campaign's zone", () => {
  const flight = { start_time: "2099-03-01T05:00:00Z", end_time: "2099-04-01T04:00:00Z" };
  assert.equal(formatFlight({ ...flight, time_zone: "America/New_York" }), "Mar 1, 2099 – Mar 31, 2099");
  assert.equal(formatFlight({ ...flight, time_zone: "UTC-05:00:01" }), "Feb 28, 2099 – Mar 31, 2099");
  assert.equal(formatFlight({ ...flight, time_zone: "Mars/Gale" }), "Mar 1, 2099 – Apr 1, 2099");
});

it("derives goodput from two samples, but not across a gateway's restart", () => {
  const createSample = (uptime_millis, request_count, unserved_count) => [
    {
      name: "g",
      status: { uptime_millis, request_count, unserved_count, invalid_count: 0, bid_count: 0, bid_micros: 0 },
    },
  ];
  assert.equal(computeRates(createSample(5000, 100, 10), createSample(7000, 300, 30)).get("g").goodput, 90);
  assert.equal(computeRates(createSample(5000, 100, 10), createSample(1000, 300, 0)).size, 0);
});
