# Maven modules and parallel tests

## Problem

One module held the protocol, the nodes and 8,000 lines of tools. ArchUnit checked their dependencies in bytecode, so it missed
unused imports: the warm-up imported a type of the load generator. It did not check tests, and two protocol tests used I/O packages.
The local cluster used two classes of `node`, and the simulator one of `cli`.

## Decision

There are [ten modules](../docs/architecture.md#code-layout). `wire` is separate because both `protocol` and `io` need it, and
neither may see the other. The three roles share `node`, because the warm-up runs a gateway and a bidder in one process.

| packaging | verdict |
|---|---|
| One jar for each module in `lib/` | Not built. It changes the release archive, and the launcher's class is then not in the main jar. |
| Merge into the `cli` module's own jar | Not built. A build without `clean` could merge its earlier result again, with stale classes. |
| **Merge into `system/target/saltmarsh.jar`** | Kept. The jar and `lib/` keep their paths, so scripts work with commits on both sides of the split. |

The first attempt failed at the start: Maven drops a parameter that is only a space, even with `xml:space="preserve"`, so the
manifest's class path had colons.

## Parallel tests

On four shared CPUs the tests took 15.5 minutes in one JVM, over half of it in the classes that start real processes. Test JVMs
now scale with the core count. That needed port ranges that are reserved across processes: a search for free ports can return
those of a cluster that is starting or restarting.
