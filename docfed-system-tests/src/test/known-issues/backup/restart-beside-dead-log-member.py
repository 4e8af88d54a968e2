"""One of three log members is dead, and another restarts with its disk. Two members run, so queries must succeed.

With --control, no member restarts.
"""
import time

from harness import IS_CONTROL, run_scenario, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
sources:
  shop: {view: "SELECT order_id, total FROM orders"}
"""
QUERY = "SELECT total FROM orders"
OBSERVATION_SECONDS = 30


def check_promise(scenario):
    cluster = scenario.create_cluster()
    cluster.run_up(FEDERATION, "--no-warm-up")
    cluster.commit_amendment(1, create={"total": 1})
    cluster.kill_nodes("commit-log-1")
    cluster.commit_amendment(1, set={"total": 2})
    if not IS_CONTROL:
        print("stop:", cluster.run_command("cluster", "stop", "commit-log-2", check=False))
        cluster.start_background_command("start.log", "cluster", "start", "commit-log-2")
    if wait_until(lambda: cluster.run_query(QUERY)[0] == 200, OBSERVATION_SECONDS):
        return cluster.get_rows(QUERY) != [{"total": 2}], "two members answer"
    response = cluster.run_query(QUERY)
    print(cluster.run_command("cluster", "status", check=False)[1])
    start_time = time.monotonic()
    cluster.run_command("cluster", "start", "commit-log-1")
    rows = cluster.get_rows(QUERY)
    return True, "no query succeeded for %d s with two intact members: %s; %.0f s after the third's start the answer is %s" % (
        OBSERVATION_SECONDS, response, time.monotonic() - start_time, rows)


run_scenario(check_promise)
