package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.http.Router;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PricerApiTest extends AdminApiFixture {
    private final PricerApi pricerApi = new PricerApi(wallet);

    @Override
    void addRoutes(Router router) {
        super.addRoutes(router);
        pricerApi.addRoutes(router);
    }

    @Test
    void describesEveryRouteInOpenApi() {
        var router = new Router();
        pricerApi.addRoutes(router);
        OpenApiDescription.INSTANCE.checkRoutes(router, "pricer");
    }

    @Test
    void delayedWriteCannotUndoALaterOne() {
        admin.sendRequest("PUT", "/v1/pricer?name=shading&expected_version=0", "")
                .expectStatus(200);
        assertThat(admin.getJson("/v1/pricer").path("name").asText()).isEqualTo("shading");
        admin.sendRequest("DELETE", "/v1/pricer?expected_version=1", "").expectStatus(200);

        admin.sendRequest("PUT", "/v1/pricer?name=shading&expected_version=0", "")
                .expectStatus(412);

        assertThat(admin.getJson("/v1/pricer")).hasToString("{\"name\":null,\"version\":2}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name=a%20b&expected_version=0", "name=shading", "expected_version=0"})
    void refusesInvalidParameters(String query) {
        admin.sendRequest("PUT", "/v1/pricer?" + query, "").expectStatus(400);
    }
}
