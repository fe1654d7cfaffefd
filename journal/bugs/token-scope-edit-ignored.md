Superseded by [token-lease.md](../token-lease.md).

# A lower scope in the token file was ignored

**Found by** an independent test of the admin API, by a model.

**Symptom.** After `agency admin` became `agency read-only`, `token list --secrets-dir` showed the new scope, and the token
still created campaigns.

**Cause.** `TokenTable.mergeTable` kept the first entry of a digest.

**Fix.** A merge keeps the rights that both scopes have: `admin` and `read-only` give `read-only`, and any other pair revokes
the token. Merges stay safe in any order, so the scopes of a file also count at a start. Taking the latest scope was
rejected, because an outdated copy of the file would raise it again. The replica writes the valid scope back over a raised
one.

**Test.** `TokenApiTest.lowersScopeOnEveryNodeAndNeverRaisesItAgain`,
`revokesTokenWhoseScopeIsChangedToDisjointOneWhileReplicaIsStopped` and, for old log entries,
`replaysScopeChangeOfFormatVersion2WithoutEffect`.

**Cost.** A scope that was edited under 0.2.0 takes effect at the upgrade.
