package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.DeliveryView.State;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.LedgerView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Searches, sorts and sums campaigns. Each query scans a private copy of the ledger, so the ledger's thread only copies page pointers. */
final class CampaignList {
    private static final String[] SORT_KEYS = Stream.of(
                    "created", "name", "spent", "spend_rate", "budget", "budget_used", "pace", "end_time")
            .flatMap(key -> Stream.of(key, "-" + key))
            .toArray(String[]::new);

    private final LedgerClient ledgerClient;
    private final CampaignWriter writer;
    private final DeliveryMonitor deliveryMonitor;
    private final ReportAgeMonitor reportAges;
    private final Clock clock;
    private final CampaignSummary.Cache summaries = new CampaignSummary.Cache();

    CampaignList(
            LedgerClient ledgerClient,
            CampaignWriter writer,
            DeliveryMonitor deliveryMonitor,
            ReportAgeMonitor reportAges,
            Clock clock) {
        this.ledgerClient = ledgerClient;
        this.writer = writer;
        this.deliveryMonitor = deliveryMonitor;
        this.reportAges = reportAges;
        this.clock = clock;
    }

    /** Returns a test of the campaign indexes of {@code campaigns}, which must be a private copy. */
    IntPredicate createPredicate(CampaignFilter filter, CampaignTable campaigns) {
        return new Query(filter, campaigns, 0, campaigns.size())::matchesCampaign;
    }

    /** Returns, by list id, how many campaigns exclude it. {@code campaigns} must be a private copy. */
    Object2IntMap<String> countListUsers(CampaignTable campaigns) {
        var counts = new Object2IntOpenHashMap<String>();
        for (int index = 0; index < campaigns.size(); index++) {
            List<String> listIds =
                    summaries.getSummary(campaigns.getCatalog().getEntry(index)).excludedListIds();
            for (int position = 0; position < listIds.size(); position++) {
                counts.addTo(listIds.get(position), listIds.indexOf(listIds.get(position)) == position ? 1 : 0);
            }
        }
        return counts;
    }

    void listCampaigns(HttpExchange exchange) {
        writer.recoverCampaigns();
        CampaignFilter filter = CampaignFilter.parse(exchange);
        String sort = Exchanges.getChoice(exchange, "sort", "created", SORT_KEYS);
        boolean isSummary =
                Exchanges.getChoice(exchange, "view", "full", "full", "summary").equals("summary");
        int pageSize = Exchanges.getPageSize(exchange);
        String campaignId = exchange.getQueryParameter("campaign_id");
        int campaignIndex = campaignId == null ? -1 : ledgerClient.requireCampaignIndex(campaignId);
        long readStartMillis = clock.getEpochMillis();
        Map<Long, Long> overdueLeases = reportAges.findOverdueLeases(LedgerClient.TIMEOUT);
        LedgerView ledger = ledgerClient.copyLedger();
        CampaignTable campaigns = ledger.getCampaigns();
        var query = campaignId == null
                ? new Query(filter, campaigns, 0, campaigns.size())
                : new Query(filter, campaigns, campaignIndex, campaignIndex + 1);
        int position = (int) Exchanges.getPageToken(exchange, 0, campaigns.size());
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        body.put("list_version", CampaignPreconditions.formatListVersion(campaigns));
        var page = new JsonPage(body.putArray("campaigns"), pageSize);
        ObjectNode deliveries = body.putObject("delivery");
        // In order of creation a position is a campaign's index, which no later change moves. Otherwise it is a rank.
        boolean isCreationOrder = sort.equals("created");
        IntList indexes = isCreationOrder
                ? IntArrayList.toList(query.streamMatches(position).limit(pageSize + 1L))
                : query.selectRanks(sort, position, position + pageSize + 1);
        for (int offset = 0; offset < indexes.size(); offset++) {
            int index = indexes.getInt(offset);
            if (page.isFull()) {
                body.put("next_page_token", Integer.toString(isCreationOrder ? index : position + offset));
                break;
            }
            ObjectNode campaign = CampaignJson.toTree(campaigns.getCampaign(index));
            page.addEntry(isSummary ? campaign.without(List.of("targeting", "creatives")) : campaign);
            boolean isStale =
                    ledger.getSpendReport(index, readStartMillis, overdueLeases).isStale(query.delivery.nowMillis());
            deliveries.set(
                    campaigns.getDefinition(index).id(),
                    query.delivery.describeDelivery(index, query.getSummary(index), isStale));
        }
        if (Exchanges.getBoolean(exchange, "totals")) {
            query.writeTotals(body.putObject("totals"));
        }
        Exchanges.sendJson(exchange, 200, body);
    }

    /** One filter on a range of indexes in one copy of the campaigns. */
    private final class Query {
        final CampaignFilter filter;
        final CampaignTable campaigns;
        final DeliveryView delivery;
        final int startIndex;
        final int endIndex;

        Query(CampaignFilter filter, CampaignTable campaigns, int startIndex, int endIndex) {
            this.startIndex = startIndex;
            this.endIndex = endIndex;
            this.filter = filter;
            this.campaigns = campaigns;
            this.delivery = deliveryMonitor.createView(campaigns.getAccounts());
        }

        CampaignSummary getSummary(int index) {
            return summaries.getSummary(campaigns.getCatalog().getEntry(index));
        }

        boolean matchesCampaign(int index) {
            CampaignSummary summary = getSummary(index);
            return filter.matchesDefinition(summary) && filter.matchesState(delivery.getState(index, summary));
        }

        IntStream streamMatches(int firstIndex) {
            return IntStream.range(Math.max(firstIndex, startIndex), endIndex).filter(this::matchesCampaign);
        }

        /** Returns the matching campaigns from {@code firstRank} up to, and excluding, {@code endRank}. */
        IntList selectRanks(String sort, int firstRank, int endRank) {
            IntComparator keyOrder = createComparator(sort.replace("-", ""));
            IntComparator order =
                    (sort.startsWith("-") ? keyOrder.reversed() : keyOrder).thenComparing(Integer::compare);
            // The heap's first element is the last of the best campaigns so far.
            var best = new IntHeapPriorityQueue(order.reversed());
            streamMatches(0).forEach(index -> {
                if (best.size() < endRank) {
                    best.enqueue(index);
                } else if (order.compare(index, best.firstInt()) < 0) {
                    best.dequeueInt();
                    best.enqueue(index);
                }
            });
            int[] indexes = new int[Math.max(0, best.size() - firstRank)];
            for (int offset = indexes.length - 1; offset >= 0; offset--) {
                indexes[offset] = best.dequeueInt();
            }
            return IntArrayList.wrap(indexes);
        }

        private IntComparator createComparator(String key) {
            return switch (key) {
                case "name" ->
                    (first, second) -> getSummary(first)
                            .searchText()
                            .compareTo(getSummary(second).searchText());
                case "spent" -> compareBy(delivery::getSpentMicros);
                case "spend_rate" -> compareBy(delivery::getMicrosPerSecond);
                case "budget" -> compareBy(delivery::getBudgetMicros);
                case "budget_used" -> (first, second) -> Double.compare(getUsedShare(first), getUsedShare(second));
                case "pace" ->
                    (first, second) -> Double.compare(delivery.computePace(first), delivery.computePace(second));
                case "end_time" -> compareBy(index -> getSummary(index).endMillis());
                default -> Integer::compare;
            };
        }

        private static IntComparator compareBy(IntToLongFunction key) {
            return (first, second) -> Long.compare(key.applyAsLong(first), key.applyAsLong(second));
        }

        private double getUsedShare(int index) {
            return (double) delivery.getSpentMicros(index) / delivery.getBudgetMicros(index);
        }

        void writeTotals(ObjectNode totals) {
            int[] stateCounts = new int[State.values().length];
            int matchCount = 0;
            // Any positive budget is valid, so a sum can exceed 64 bits.
            BigDecimal budgetMicros = BigDecimal.ZERO;
            BigDecimal spentMicros = BigDecimal.ZERO;
            long microsPerSecond = 0;
            for (int index = startIndex; index < endIndex; index++) {
                CampaignSummary summary = getSummary(index);
                if (filter.matchesDefinition(summary)) {
                    State state = delivery.getState(index, summary);
                    stateCounts[state.ordinal()]++;
                    if (filter.matchesState(state)) {
                        matchCount++;
                        budgetMicros = budgetMicros.add(BigDecimal.valueOf(delivery.getBudgetMicros(index)));
                        spentMicros = spentMicros.add(BigDecimal.valueOf(delivery.getSpentMicros(index)));
                        microsPerSecond += delivery.getMicrosPerSecond(index);
                    }
                }
            }
            ObjectNode countsByState = totals.put("campaign_count", matchCount)
                    .put("budget_micros", budgetMicros.toBigInteger())
                    .put("spent_micros", spentMicros.toBigInteger())
                    .put("spend_micros_per_second", microsPerSecond)
                    .putObject("state_counts");
            for (State state : State.values()) {
                countsByState.put(state.getLabel(), stateCounts[state.ordinal()]);
            }
        }
    }
}
