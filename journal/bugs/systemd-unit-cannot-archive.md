# The systemd units could not write to an archive directory

**Found** by an independent test of storage, by a model. A gateway that ran from its unit archived nothing.

**Cause.** `ProtectSystem=strict` makes all but the state directory read-only.

**Fix.** The gateway and wallet units may write below `/mnt` and `/srv`, as far as their user may.

**Test.** `SystemdUnitTest` checks that both units name the manual's archive location.

**Cost.** None.
