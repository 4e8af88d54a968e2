"""An amendment must be able to move a document between two live sources that partition one table.

With --control, the amendment changes another field.
"""

from harness import IS_CONTROL, describe_response, run_test, start_live_partitions


def test_move_within_table(cluster):
    start_live_partitions(cluster, "amendments: true")
    status, body = cluster.send_amendment(1, set={"total": 6} if IS_CONTROL else {"region": "east"})
    return status != 200, describe_response(status, body)


run_test(test_move_within_table)
