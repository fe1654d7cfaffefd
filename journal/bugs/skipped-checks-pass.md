# Skipped checks passed in silence

**Found by** a code review, by a model.

**Symptom.** `bin/test` printed "All checks passed." without MinIO, systemd, HAProxy or namespaces, and after 3 of 85 fault scenarios on
a small machine. CI passed too. `bin/maven test -Dtest=Misspelled` ran nothing, and passed.

**Cause.** Each check decided alone to skip, and nothing collected those decisions. Surefire's check for an unknown test name works per
module, so it had been turned off.

**Fix.** `bin/list-skipped-tests` reads the skipped tests from Maven's reports, so a new assumption is covered without a change.
`bin/test` ends with all that did not run, and with `--strict` fails on it. CI installs every tool and passes `--strict`.
`bin/maven` fails if `-Dtest` left no report with a test in any module.

**Not chosen.** Requiring the exchanges' sample requests in CI: they belong to others and stay outside the repository.

**Tests.** `TestScriptsTest`.

**Cost.** `bin/test` needs Python 3.
