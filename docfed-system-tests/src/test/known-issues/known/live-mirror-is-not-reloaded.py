"""A live source whose replicas have all lost their disks must load its mirror from its database again.

With --control, one replica keeps its disk.
"""

import shutil

from harness import IS_CONTROL, describe_response, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
sources:
  shop:
    view: SELECT * FROM orders
    mode: live
    replicas: 2
    store: {type: postgresql, options: {url: "%s", user: postgres}}
"""
REPLICAS = ["shop", "shop.r1"]


def test_lost_replicas(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint); INSERT INTO orders VALUES (1, 5)"
    )
    postgres.enable_live_mode()
    postgres.stop()
    postgres.start()
    cluster.start(FEDERATION % postgres.url)
    cluster.kill_nodes(*REPLICAS)
    for name in REPLICAS[:1] if IS_CONTROL else REPLICAS:
        shutil.rmtree(f"{cluster.data_directory}/nodes/{name}")
    cluster.start_nodes(*REPLICAS, timeout_seconds=20)
    status, body = cluster.wait_for_answer("SELECT total FROM orders", 10, use_views=False)
    return status != 200, describe_response(status, body)


run_test(test_lost_replicas)
