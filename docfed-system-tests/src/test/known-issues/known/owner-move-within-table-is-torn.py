"""A document must stay visible while its owner moves it between two live sources that partition one table.

The WAL sender of the target source is paused, to widen the delay between the two sources' commits.
With --control, the owner changes another column.
"""

import os
import signal

from harness import IS_CONTROL, describe_response, run_test, start_live_partitions, wait_until


def test_owner_move(cluster):
    postgres = start_live_partitions(cluster, "max_staleness: 1h")
    sender_pid = int(postgres.execute("SELECT active_pid FROM pg_replication_slots WHERE slot_name LIKE '%east%'"))

    def get_document():
        return cluster.send_request("GET", "/v1/documents/orders/1")

    os.kill(sender_pid, signal.SIGSTOP)
    try:
        postgres.execute("UPDATE orders SET total = 6" + ("" if IS_CONTROL else ", region = 'east'"))
        wait_until(lambda: get_document()[1].get("total") != 5, 10)
        status, body = get_document()
    finally:
        os.kill(sender_pid, signal.SIGCONT)
    return status == 404, describe_response(status, body)


run_test(test_owner_move)
