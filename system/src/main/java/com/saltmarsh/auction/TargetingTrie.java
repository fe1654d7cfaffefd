package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A burst trie over the targeting dimensions. A branch at depth {@code d} has one child for each term of dimension
 * {@code d}, and a wildcard child. A leaf holds {@link Postings} in price order, and becomes a branch when it outgrows
 * {@link #MAX_LEAF_SIZE}. So a query reaches only leaves that are short, or whose campaigns match it in every indexed
 * dimension.
 */
final class TargetingTrie {
    private static final int MAX_LEAF_SIZE = 96;

    /** Bounds the duration of one insertion. An oversized leaf is still correct, and a later insertion splits it. */
    private static final int MAX_SPLITS_PER_INSERTION = 8;

    /** A branch, or a leaf. */
    sealed interface Node permits Branch, SortedLongSet {}

    /** Receives the leaves that a query reaches. {@code pathHash} is built with {@link #extendPath}. */
    interface LeafVisitor {
        void visitLeaf(SortedLongSet leaf, int dealIndex, int depth, long pathHash);
    }

    private static final class Branch implements Node {
        final Long2ObjectOpenHashMap<Node> children = new Long2ObjectOpenHashMap<>(2);

        @Nullable
        Node wildcard;
    }

    private final Branch root = new Branch();
    private final IntFunction<IndexedCampaign> campaigns;
    private int remainingSplitCount;

    TargetingTrie(IntFunction<IndexedCampaign> campaigns) {
        this.campaigns = campaigns;
    }

    /** Returns the hash of a path after one more term. The deal and wildcards are not part of a path. */
    static long extendPath(long pathHash, long term) {
        return pathHash * 31 + term;
    }

    void add(IndexedCampaign campaign) {
        remainingSplitCount = MAX_SPLITS_PER_INSERTION;
        addToBranch(root, Terms.DEAL, campaign);
    }

    void remove(IndexedCampaign campaign) {
        removeFromNode(root, Terms.DEAL, campaign);
    }

    void findLeaves(Query query, LeafVisitor visitor) {
        for (int dealIndex = 0; dealIndex < query.getDealCount(); dealIndex++) {
            visitNode(root.children.get(query.getDealTerm(dealIndex)), dealIndex, Terms.DEAL + 1, 0, query, visitor);
        }
    }

    private static void visitNode(
            @Nullable Node node, int dealIndex, int depth, long pathHash, Query query, LeafVisitor visitor) {
        if (node instanceof SortedLongSet leaf) {
            visitor.visitLeaf(leaf, dealIndex, depth, pathHash);
        } else if (node instanceof Branch branch) {
            TermSet terms = query.getTerms(depth);
            for (int index = 0; index < terms.size(); index++) {
                long term = terms.get(index);
                visitNode(branch.children.get(term), dealIndex, depth + 1, extendPath(pathHash, term), query, visitor);
            }
            visitNode(branch.wildcard, dealIndex, depth + 1, pathHash, query, visitor);
        }
    }

    private void addToBranch(Branch branch, int depth, IndexedCampaign campaign) {
        if (!campaign.isIndexedBy(depth)) {
            branch.wildcard = addToNode(branch.wildcard, depth + 1, campaign);
            return;
        }
        for (int index = 0; index < campaign.getTermCount(depth); index++) {
            long term = campaign.getTerm(depth, index);
            branch.children.put(term, addToNode(branch.children.get(term), depth + 1, campaign));
        }
    }

    /** Returns the node that replaces {@code node}. */
    private Node addToNode(@Nullable Node node, int depth, IndexedCampaign campaign) {
        if (node instanceof Branch branch) {
            addToBranch(branch, depth, campaign);
            return branch;
        }
        SortedLongSet leaf = node instanceof SortedLongSet existingLeaf ? existingLeaf : new SortedLongSet();
        leaf.add(Postings.encodeBid(campaign.bidPriceMicros, campaign.campaignIndex));
        if (campaign.maxPriceMicros > campaign.bidPriceMicros) {
            leaf.add(Postings.encodeMax(campaign.maxPriceMicros, campaign.campaignIndex));
        }
        boolean shouldSplit = leaf.size() > MAX_LEAF_SIZE && depth < Terms.DIMENSION_COUNT && remainingSplitCount > 0;
        return shouldSplit ? splitLeaf(leaf, depth) : leaf;
    }

    private Branch splitLeaf(SortedLongSet leaf, int depth) {
        remainingSplitCount--;
        var branch = new Branch();
        int campaignCount = leaf.findRank(Postings.FIRST_MAX_POSTING);
        for (int rank = 0; rank < campaignCount; rank++) {
            addToBranch(branch, depth, campaigns.apply(Postings.getCampaignIndex(leaf.get(rank))));
        }
        return branch;
    }

    /** Returns whether {@code node} is now empty. */
    private static boolean removeFromNode(@Nullable Node node, int depth, IndexedCampaign campaign) {
        return switch (node) {
            case null ->
                throw new IllegalStateException(
                        "campaignIndex=%d has no node at depth=%d".formatted(campaign.campaignIndex, depth));
            case SortedLongSet leaf -> {
                leaf.remove(Postings.encodeBid(campaign.bidPriceMicros, campaign.campaignIndex));
                if (campaign.maxPriceMicros > campaign.bidPriceMicros) {
                    leaf.remove(Postings.encodeMax(campaign.maxPriceMicros, campaign.campaignIndex));
                }
                yield leaf.size() == 0;
            }
            case Branch branch -> {
                removeFromBranch(branch, depth, campaign);
                yield branch.wildcard == null && branch.children.isEmpty();
            }
        };
    }

    private static void removeFromBranch(Branch branch, int depth, IndexedCampaign campaign) {
        if (campaign.isIndexedBy(depth)) {
            for (int index = 0; index < campaign.getTermCount(depth); index++) {
                long term = campaign.getTerm(depth, index);
                if (removeFromNode(branch.children.get(term), depth + 1, campaign)) {
                    branch.children.remove(term);
                }
            }
        } else if (removeFromNode(branch.wildcard, depth + 1, campaign)) {
            branch.wildcard = null;
        }
    }
}
