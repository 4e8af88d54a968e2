# Module boundaries

## Problem

`docfed-source` held the store interface and the source node, and `docfed-commit-log` held the log's client and its Raft server. Every store, even the one for HTTP services, therefore compiled against JRaft, RocksDB and Netty. Fifteen calls of `isEmbedded()` stood for three different facts, and the log and the embedded store each had their own wrappers of RocksDB and of a sorted map.

## Options for the store interface

| option | a store written for release 0.1.0 |
|---|---|
| a new module for the interface | must change its POM: Maven does not pass on a `test-jar`, so the conformance suite would be missing |
| **`docfed-source` keeps the interface, and the node moves to `docfed-source-node`** | builds unchanged |

`docfed-source` now depends only on `docfed-model`. `ModuleDependencyTest` reads the POMs, because a rule on imports does not see a library that is inherited but unused.

The split showed two hidden dependencies: the mediator's import sorts ids in RocksDB, and the MongoDB store needs JSR 305 to compile without warnings. Both now declare them.

## Store properties

The first plan was a method of `StoreProvider`. It fails because the configuration loader and the planner need the properties, and both lie below the providers. `StoreType` is therefore a service of its own in `docfed-model`. A type without it gets the assumptions that every store but the embedded one had before.

## Migrations that were kept

A branch of `Adoption` was commented as serving an earlier build, and was a candidate for deletion. Released builds reach it too: a source that was attached as read-only can apply its attachment before it saves a checksum. Only the comment changed.

## JVM options under systemd

The unit had its own three options and a heap of 2 GiB for every role. Generating an environment file in `cluster plan` would have fixed the planning machine's core count and memory in it. Instead the launcher runs `docfed node --print-jvm-options` first, which costs one short JVM start. The shared copy of RocksDB's native library stays with `docfed cluster`, because it needs a directory that all nodes of a machine can write.
