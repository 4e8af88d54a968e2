"""A node that `cluster apply` removes must stop, also on another machine than the command's.

The machines are loopback addresses.
"""

import os

from harness import DOCFED, PORT, is_process_running, run_command, run_test, wait_until

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
ROLES = ["mediator, commit-log", "source, commit-log", "commit-log"]
FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR}
sources:
  north: {view: "SELECT * FROM orders WHERE region = 'N'"}
"""
REMOVED_SOURCE = """  south: {view: "SELECT * FROM orders WHERE region = 'S'"}\n"""


def run_cluster_command(directory, *arguments, **options):
    environment = {**os.environ, "DOCFED_NODE_JAVA_OPTIONS": "-Xms64m -Xmx512m"}
    return run_command([DOCFED, "cluster", *arguments, "--data-dir", directory], env=environment, **options)


def test_removal(cluster):
    plan = f"{cluster.directory}/plan"
    host_lines = ["hosts:\n", *(f"  {host}: {{roles: [{roles}]}}\n" for host, roles in zip(HOSTS, ROLES, strict=True))]
    files = ["--config", cluster.write_file("old.yaml", [FEDERATION, REMOVED_SOURCE])]
    files += ["--hosts", cluster.write_file("hosts.yaml", host_lines)]
    run_command([DOCFED, "cluster", "plan", *files, "--output", plan, "--port", PORT, "--replicas", 1])
    try:
        for host in HOSTS:
            run_cluster_command(f"{plan}/hosts/{host}", "start")
        run_cluster_command(f"{plan}/client", "status", "--wait")
        with open(f"{plan}/hosts/{HOSTS[1]}/run/south.pid") as file:
            pid = int(file.read())
        with open(f"{plan}/client/cluster.yaml") as file:
            lines = [line for line in file if "south" not in line]
        cluster.write_file("plan/client/cluster.yaml", lines)
        run_cluster_command(f"{plan}/client", "apply", "--config", cluster.write_file("new.yaml", [FEDERATION]), "--yes")
        has_stopped = wait_until(lambda: not is_process_running(pid), 10)
        return not has_stopped, f"the removed node has stopped: {bool(has_stopped)}"
    finally:
        for host in HOSTS:
            run_cluster_command(f"{plan}/hosts/{host}", "down", check=False)


run_test(test_removal)
