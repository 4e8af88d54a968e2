"""Refused imports keep their space on the commit log's disks. Needs root, for loop devices."""
# Depends on a race, or on the speed of the machine.
import base64
import json
import os
import shutil
import time

import harness

FEDERATION = """document: orders
identity: {order_id: BIGINT}
fields: {note: VARCHAR}
sources:
  shop:
    view: SELECT order_id, note FROM orders
    shards: 4
"""


def run_imports(cluster, is_control):
    path = cluster.directory + "/orders.jsonl"
    lines = [json.dumps({"order_id": order_id, "note": base64.b64encode(os.urandom(750)).decode()}) + "\n"
             for order_id in range(1, 50001)]

    def list_exited():
        return [name for name, process in cluster.processes.items() if process.poll() is not None]

    def import_lines(file_lines):
        with open(path, "w") as output:
            output.writelines(file_lines)
        try:
            result = cluster.run_command("import", path, timeout_seconds=25)
            exit_code, message = result.returncode, result.stderr[-130:].strip()
        except harness.subprocess.TimeoutExpired:
            exit_code, message = None, "timeout"
        print(exit_code, message, "free MiB:", [shutil.disk_usage(point).free >> 20 for point in cluster.mount_points],
              "exited:", list_exited(), flush=True)
        return exit_code

    for _ in range(0 if is_control else 6):
        import_lines(lines + lines[:1])
        if list_exited():
            return True, "refused imports made %s exit" % list_exited()
    time.sleep(int(os.environ.get("WAIT_SECONDS", 5)))
    exit_code = import_lines(lines)
    return exit_code != 0, "the import of the corrected file exited with %s" % exit_code


harness.enter_mount_namespace()
harness.run_scenario(run_imports, FEDERATION, [], ["commit-log-1", "commit-log-2", "commit-log-3"])
