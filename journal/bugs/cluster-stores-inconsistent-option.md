# `cluster up` stored an option that parses but is invalid

Found by an independent test of the restore fixes, by a model.

**Symptom.** `--https-certificate` without a key was stored for running gateways, and every later start failed.

**Cause.** The check only parsed the options.

**Fix.** It also runs each role's validation (`NodeStartCommand`), and reads the certificate.

**Test.** `ClusterIT.storesNoInvalidOptionOfRunningNodes`.
