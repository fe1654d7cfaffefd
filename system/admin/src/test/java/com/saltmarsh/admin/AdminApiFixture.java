package com.saltmarsh.admin;

import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Serves the admin API from an {@link InMemoryWallet} that has the campaign {@code sale}. */
abstract class AdminApiFixture {
    static final String DOMAIN = "news.example";
    static final long BUDGET_MICROS = 1_000_000;
    static final long PRICE_MICROS = 2_500;

    final EventLoopGroup group = EventLoops.createGroup("admin-test", 1);
    final InMemoryWallet wallet = new InMemoryWallet();
    final AdminApi api = new AdminApi(wallet, wallet, Timeouts.DEFAULT);
    ApiCaller admin;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        SecretsDirectory.initialize(directory);
        var tokenFile = new TokenFile(directory);
        String token = tokenFile.addToken("ad-operations", Scope.ADMIN).secret();
        var router = new Router();
        addRoutes(router);
        var binding = new HttpBinding(new Address("127.0.0.1", 0), null);
        int port = HttpServer.start(group, binding, router, new TokenStore(tokenFile.readTokens()))
                .getPort();
        admin = new ApiCaller("http://127.0.0.1:" + port, token);
        putBudget(BUDGET_MICROS).expectStatus(201);
    }

    void addRoutes(Router router) {
        api.addRoutes(router);
    }

    @AfterEach
    void stopServer() {
        group.shutdownGracefully();
    }

    Reply putBudget(long budgetMicros, String... headers) {
        return admin.putCampaign("sale", DOMAIN, budgetMicros, PRICE_MICROS, headers);
    }

    Reply sendAction(String action, String... headers) {
        return admin.sendRequest("POST", "/v1/campaigns/sale:" + action, "", headers);
    }

    Reply importCsv(String csv) {
        return admin.importCampaigns("", csv, "text/csv");
    }

    long getStoredNumber(String field) {
        return admin.getJson("/v1/campaigns/sale").required(field).asLong();
    }

    String getStoredText(String field) {
        return admin.getJson("/v1/campaigns/sale").required(field).asText();
    }
}
