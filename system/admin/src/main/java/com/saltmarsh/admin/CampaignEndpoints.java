package com.saltmarsh.admin;

import com.saltmarsh.admin.CampaignPreconditions.Decision;
import com.saltmarsh.admin.CampaignPreconditions.Target;
import com.saltmarsh.admin.format.SubmissionParser;
import com.saltmarsh.admin.format.SubmittedCampaign;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.InvalidCampaignException;
import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.CampaignState;
import com.saltmarsh.protocol.ledger.CommandResult.CampaignsPut;
import com.saltmarsh.protocol.ledger.WriteVersion;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The endpoints of single campaigns. A campaign's entity tag is its {@link WriteVersion}. */
final class CampaignEndpoints {
    private final LedgerClient ledgerClient;
    private final CampaignWriter writer;

    CampaignEndpoints(LedgerClient ledgerClient, CampaignWriter writer) {
        this.ledgerClient = ledgerClient;
        this.writer = writer;
    }

    void getCampaign(HttpExchange exchange) {
        writer.recoverCampaigns();
        String id = getCampaignId(exchange);
        Target target = readTarget(id);
        if (target.state() == null) {
            throw new HttpProblem(404, "no campaign has id=" + id);
        }
        sendCampaign(exchange, 200, target.state(), target.version());
    }

    void putCampaign(HttpExchange exchange) throws InterruptedException {
        writer.recoverCampaigns();
        writeCampaign(exchange, () -> planPut(exchange, parseCampaign(exchange)));
    }

    private CampaignChange planPut(HttpExchange exchange, SubmittedCampaign submitted) {
        Target target = readTarget(submitted.definition().id());
        var preconditions = CampaignPreconditions.parse(
                Exchanges.getBoolean(exchange, "overwrite") || EntityTags.matchesAnyVersion(exchange),
                exchange.getQueryParameter("list_version"),
                target.listVersion(),
                target.suffix());
        checkHeaders(exchange, target);
        boolean namesVersion = exchange.getHeader("If-Match") != null && !EntityTags.matchesAnyVersion(exchange);
        if (namesVersion) {
            preconditions = preconditions.withListVersion(target.version());
        }
        return switch (preconditions.decide(submitted, /* inheritsValues= */ false, 0, target)) {
            // A header must hold at the commit, even if the write changes nothing.
            case Decision.Write write ->
                namesVersion || exchange.getHeader("If-None-Match") != null
                        ? write.change().withExpectedVersion(target.version())
                        : write.change();
            case Decision.Skip(String detail) -> throw new HttpProblem(409, detail);
            case Decision.Refuse(int status, String detail) -> throw new HttpProblem(status, detail);
        };
    }

    void pauseCampaign(HttpExchange exchange) throws InterruptedException {
        writer.recoverCampaigns();
        writeCampaign(exchange, () -> planStatusChange(exchange, Campaign.Status.PAUSED));
    }

    void resumeCampaign(HttpExchange exchange) throws InterruptedException {
        writer.recoverCampaigns();
        writeCampaign(exchange, () -> planStatusChange(exchange, Campaign.Status.ACTIVE));
    }

    private CampaignChange planStatusChange(HttpExchange exchange, Campaign.Status status) {
        String id = getCampaignId(exchange);
        boolean acceptsAnyVersion = EntityTags.matchesAnyVersion(exchange)
                || (status == Campaign.Status.PAUSED && exchange.getHeader("If-Match") == null);
        if (acceptsAnyVersion && exchange.getHeader("If-None-Match") == null) {
            return CampaignChange.ofStatus(id, status);
        }
        Target target = readTarget(id);
        if (target.state() == null) {
            // The ledger answers with 404, because it must remember a pause.
            return CampaignChange.ofStatus(id, status).withExpectedVersion(target.version());
        }
        if (!acceptsAnyVersion) {
            requireVersion(exchange, target);
        }
        checkHeaders(exchange, target);
        return CampaignChange.ofStatus(target.state().decodeCampaign().withStatus(status), 0)
                .withExpectedVersion(target.version());
    }

    private void writeCampaign(HttpExchange exchange, Supplier<CampaignChange> planner) throws InterruptedException {
        CampaignsPut result = writer.applyChanges(exchange, () -> List.of(planner.get()));
        boolean isCreated = result.changes().stream().anyMatch(entry -> entry.previousVersion() == 0);
        CampaignState state = result.states().getFirst();
        long touchNumber = result.changes().isEmpty() ? result.lastTouchNumber() : 0;
        sendCampaign(exchange, isCreated ? 201 : 200, state, new WriteVersion(state.version(), touchNumber));
    }

    private static String getCampaignId(HttpExchange exchange) {
        String id = exchange.getPathParameter("id");
        if (ListCodec.isListEntryId(id)) {
            throw new HttpProblem(404, "no campaign has id=" + id);
        }
        return id;
    }

    private @Nullable Campaign findCampaign(String id) {
        CampaignState state = readTarget(id).state();
        return state == null ? null : state.decodeCampaign();
    }

    private Target readTarget(String id) {
        return ledgerClient.readLedger(ledger -> Target.read(ledger.getCampaigns(), id));
    }

    /** Evaluates the conditional headers that the request has. */
    private static void checkHeaders(HttpExchange exchange, Target target) {
        String id = getCampaignId(exchange);
        String ifMatch = exchange.getHeader("If-Match");
        if (ifMatch != null) {
            if (target.state() == null) {
                throw new HttpProblem(
                        412, "If-Match=%s does not hold, because campaign %s does not exist".formatted(ifMatch, id));
            }
            requireVersion(exchange, target);
        }
        String ifNoneMatch = exchange.getHeader("If-None-Match");
        if (ifNoneMatch != null
                && target.state() != null
                && EntityTags.matchesVersion(
                        ifNoneMatch.replace("W/", ""),
                        CampaignPreconditions.formatVersion(target.version(), target.suffix()))) {
            throw new HttpProblem(412, "campaign %s already exists".formatted(id));
        }
    }

    private static void requireVersion(HttpExchange exchange, Target target) {
        EntityTags.requireVersion(
                exchange,
                "campaign " + exchange.getPathParameter("id"),
                CampaignPreconditions.formatVersion(target.version(), target.suffix()),
                "the ETag of its GET");
    }

    private SubmittedCampaign parseCampaign(HttpExchange exchange) {
        var submissions = new SubmissionParser(
                this::findCampaign,
                id -> ledgerClient.readLedger(ledger -> ListEndpoints.hasList(ledger.getCampaigns(), id)),
                _ -> false,
                Exchanges.getBoolean(exchange, "confirm_high_price"));
        try {
            SubmittedCampaign campaign = submissions.parseCampaign(exchange.getBody());
            String bodyId = campaign.definition().id();
            String pathId = exchange.getPathParameter("id");
            if (!bodyId.equals(pathId)) {
                throw new HttpProblem(400, "id=%s in the body must equal id=%s in the path".formatted(bodyId, pathId));
            }
            return campaign;
        } catch (InvalidCampaignException exception) {
            throw Exchanges.createProblem(exception);
        }
    }

    private void sendCampaign(HttpExchange exchange, int status, CampaignState state, WriteVersion version) {
        String suffix =
                ledgerClient.readLocalLedger(ledger -> ledger.getCampaigns().getVersionSuffix());
        exchange.setHeader("ETag", EntityTags.formatTag(CampaignPreconditions.formatVersion(version, suffix)));
        Exchanges.sendJson(exchange, status, CampaignJson.toTree(state.decodeCampaign()));
    }
}
