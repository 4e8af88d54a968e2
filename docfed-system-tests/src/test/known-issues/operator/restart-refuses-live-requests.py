#!/usr/bin/env python3
"""With two replicas and two mediators, `cluster restart` must serve throughout, also a live source.

Clients send each failed request to the other mediator. With --control, the second source is embedded instead of live.
"""
# Depends on a race, or on the speed of the machine.
import time

from harness import IS_CONTROL, log_message, run_scenario
from load import Federation, Load


def check_promise(scenario):
    federation = Federation(scenario, ["embedded" if IS_CONTROL else "postgres"])
    cluster = scenario.create_cluster()
    cluster.run_up(federation.format_text().replace(", max_staleness: 20s", ""), "--replicas", "2", "--mediators", "2", "--no-warm-up")
    cluster.mediators.append(("127.0.0.1", cluster.port + 1))
    load = Load(cluster, federation)
    load.create_documents()
    load.start_threads()
    time.sleep(3)
    load.errors.clear()
    log_message(cluster.run_command("cluster", "restart", timeout_seconds=600)[1])
    load.stop_threads()
    load.check_final_state("after the restart")
    refusal_counts = {kind: sum(count for key, count in load.errors.items() if key[:2] == (kind, 503) and "SOURCE_" in key[2])
                      for kind in ("query", "amendment")}
    return bool(load.problems) or any(refusal_counts.values()), "503 for an unreachable or stale source: %s; longest waits in s: %s" % (
        refusal_counts, load.longest_wait_seconds)


run_scenario(check_promise)
