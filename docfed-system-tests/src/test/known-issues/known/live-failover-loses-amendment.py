"""An acknowledged amendment must stay whole if its live source's database returns to an earlier state.

A copy of the server's files stands for an asynchronous standby. With --control, the server keeps its own files.
"""

import shutil

from harness import IS_CONTROL, run_command, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT, remark: "VARCHAR?"}
sources:
  shop:
    view: SELECT order_id, total FROM orders
    mode: live
    amendments: true
    store: {type: postgresql, options: {url: "%s", user: postgres}}
  office:
    view: SELECT order_id, remark FROM orders
"""


def test_failover(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint); INSERT INTO orders VALUES (1, 5)"
    )
    postgres.enable_live_mode()
    postgres.stop()
    run_command(["cp", "-a", postgres.directory, f"{postgres.directory}.standby"])
    postgres.start()
    cluster.start(FEDERATION % postgres.url)
    cluster.commit_amendment(1, set={"total": 6, "remark": "six"})
    postgres.stop()
    if not IS_CONTROL:
        shutil.rmtree(postgres.directory)
        shutil.move(f"{postgres.directory}.standby", postgres.directory)
    postgres.start()
    _, body = cluster.wait_for_answer("SELECT total, remark FROM orders", 60, freshness="current")
    return body.get("rows") == [{"total": 5, "remark": "six"}], str(body)[:200]


run_test(test_failover)
