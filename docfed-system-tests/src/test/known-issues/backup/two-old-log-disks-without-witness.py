"""Two of five log members return with old disks while the third that holds a commit is down, and so is its source.

The restarted mediator must not report the acknowledged amendment as aborted. With --control, the third member starts.
"""
# Depends on a race: the mediator must be killed within a second of the commit.
import shutil
import time

from harness import IS_CONTROL, run_scenario, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
sources:
  shop: {view: "SELECT order_id, total FROM orders"}
"""
OLD, THIRD, LAGGING = ["commit-log-1", "commit-log-2"], ["commit-log-3"], ["commit-log-4", "commit-log-5"]


def check_promise(scenario):
    cluster = scenario.create_cluster()
    cluster.run_up(FEDERATION, "--log-nodes", "5", "--no-warm-up")
    cluster.commit_amendment(1, create={"total": 1})
    cluster.kill_nodes(*OLD)
    for name in OLD:
        shutil.copytree(cluster.get_path("nodes", name), scenario.get_path("copy-" + name))
    cluster.run_command("cluster", "start", *OLD)
    cluster.run_command("cluster", "status", "--wait")
    cluster.kill_nodes(*LAGGING)
    cluster.commit_amendment(1, amendment_id="last", set={"total": 2})
    cluster.kill_nodes("mediator-1", "shop", *OLD, *THIRD)
    cluster.delete_node_directories(*OLD)
    for name in OLD:
        shutil.copytree(scenario.get_path("copy-" + name), cluster.get_path("nodes", name))

    started = ["mediator-1", *OLD, *LAGGING, *(THIRD if IS_CONTROL else [])]
    cluster.start_background_command("start.log", "cluster", "start", *started)
    responses = []

    def has_outcome():
        time.sleep(0.5)
        responses.append(cluster.send_request("GET", "/v1/amendments/last", timeout_seconds=10))
        return responses[-1][0] == 200

    wait_until(has_outcome, 60)
    return "aborted" in str(responses[-1]), f"the acknowledged amendment reads {responses[-1]}"


run_scenario(check_promise)
