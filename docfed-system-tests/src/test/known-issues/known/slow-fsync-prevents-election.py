"""The commit log must elect a new leader although every fsync of its nodes takes 1.2 s.

With --control, no fsync is delayed. FSYNC_DELAY_SECONDS sets another delay.
"""

import os
import re
import subprocess
import time

from harness import IS_CONTROL, LOG_NODES, NORTH_FEDERATION, HarnessError, run_test, wait_until

DELAY_SECONDS = float(os.environ.get("FSYNC_DELAY_SECONDS", "1.2"))
TIMEOUT_SECONDS = 60


def read_led_term(cluster, name):
    with open(f"{cluster.data_directory}/logs/{name}.log") as file:
        return max(map(int, re.findall(r"Leading term (\d+)", file.read())), default=0)


def delay_fsyncs(pid):
    injection = f"inject=fsync,fdatasync:delay_exit={int(DELAY_SECONDS * 1e6)}"
    return subprocess.Popen(
        ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", injection, "-p", str(pid)]
    )


def test_failover(cluster):
    cluster.start(NORTH_FEDERATION, [{"order_id": 1, "region": "N", "total": 1}], mediator_heap="512m")
    cluster.commit_amendment(1, set={"total": 2})
    tracers = [] if IS_CONTROL else [delay_fsyncs(cluster.get_pid(name)) for name in LOG_NODES]
    try:
        time.sleep(3)
        if any(tracer.poll() is not None for tracer in tracers):
            raise HarnessError("strace could not attach to a commit-log node")
        start_time = time.monotonic()
        cluster.kill_nodes(max(LOG_NODES, key=lambda name: read_led_term(cluster, name)))
        has_committed = wait_until(lambda: cluster.send_amendment(1, set={"total": 3})[0] == 200, TIMEOUT_SECONDS)
        seconds = time.monotonic() - start_time
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.wait()
    term = max(read_led_term(cluster, name) for name in LOG_NODES)
    return not has_committed, f"committed: {has_committed}, {seconds:.1f} s after the leader's death; last led term {term}"


run_test(test_failover)
