package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenFile.Content;
import com.saltmarsh.security.TokenStore.Identity;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TokenFileEditsTest {
    @Test
    @ExpectedToFail(value = "journal/bug-edit-revokes-new-token.md", withExceptions = AssertionError.class)
    void keepsTokenIfCopyPrecedesItsSecret() {
        Token token = TokenFile.generateToken("exchange", Scope.BID);
        var identities = Map.of(token.getDigest(), new Identity(token.name(), token.scope()));
        var stored = new Content(List.of(token), Set.of(token.getDigest()), Set.of(), Map.of(), "revision");
        var copy = new Content(List.of(), Set.of(), Set.of(), identities, "revision");

        assertThat(TokenFileEdits.findEdits(stored, copy).revokedDigests()).isEmpty();
    }
}
