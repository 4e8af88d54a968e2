"""Added members must begin no new log, also on a machine that has no record of the log's members.

The script deletes that record, which a read-only cluster directory never has. With --control, it keeps it.
"""

import re
import shutil
from pathlib import Path

from harness import IS_CONTROL, LOG_NODES, NORTH_FEDERATION, PORT, HarnessError, run_test, wait_until


def test_two_replaced_members(cluster):
    cluster.start(NORTH_FEDERATION, [{"order_id": 1, "region": "N", "total": 0}])
    directory = Path(cluster.data_directory)
    cluster.kill_nodes(*LOG_NODES)
    text = (directory / "cluster.yaml").read_text()
    for number in (1, 2):
        replacement = rf"commit-log-{number + 3}\g<1>{PORT + 63 + number}"
        text = re.sub(rf"commit-log-{number}(:.*127.0.0.1:)\d+", replacement, text, count=1)
    (directory / "cluster.yaml").write_text(text)
    # The outgoing members' data is on other machines, which are down. The remaining member loses its disk.
    for name in LOG_NODES:
        shutil.rmtree(directory / "nodes" / name)
    if not IS_CONTROL:
        (directory / "log-members").unlink()
    cluster.run_docfed("cluster", "start", "commit-log-3", "commit-log-4", "commit-log-5")

    def read_status():
        return " ".join(cluster.get_status_fields("commit-log-4"))

    if not wait_until(lambda: re.search(r"\bready\b|new log", read_status()), 120):
        raise HarnessError(f"commit-log-4 is neither ready nor refused: {read_status()}")
    return "new log" not in read_status(), read_status()


run_test(test_two_replaced_members)
