#!/usr/bin/env python3
"""An aborted large amendment must not fail other documents' amendments on a table with a trigger.

The header's source refuses the create, after which small amendments run. --control sends a valid create.
"""
# Depends on a race, or on the speed of the machine.
import collections
import concurrent.futures
import time

from harness import IS_CONTROL, HarnessError, run_scenario

FEDERATION = """\
document: orders
identity: {order_id: BIGINT}
fields: {total: INTEGER}
collections: {items: {number: INTEGER, kind: VARCHAR}}
sources:
  office:
    view: SELECT order_id, total FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
  warehouse:
    view: SELECT order_id, items FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
ORDERS = """CREATE TABLE orders (order_id bigint PRIMARY KEY, total int NOT NULL CHECK (total >= 0));
INSERT INTO orders SELECT n, 0 FROM generate_series(1, 10) n"""
ITEMS = """CREATE TABLE items (order_id bigint, number int, kind text NOT NULL, updated timestamptz, PRIMARY KEY (order_id, number));
CREATE FUNCTION set_updated() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.updated = now(); RETURN NEW; END$$;
CREATE TRIGGER set_updated BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION set_updated()"""
ITEM_COUNT = 100_000
CLIENT_COUNT = 4


def run_clients(cluster, duration_seconds):
    """Returns the count of each HTTP status, and the largest latency in seconds."""
    deadline = time.monotonic() + duration_seconds

    def run_client(order_id):
        results = []
        while (start := time.monotonic()) < deadline:
            status, _ = cluster.send_amendment(order_id, upsert={"items": [{"number": 1, "kind": str(start)}]})
            results.append((status, time.monotonic() - start))
            time.sleep(0.05)
        return results

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = sum(executor.map(run_client, range(1, CLIENT_COUNT + 1)), [])
    return dict(collections.Counter(status for status, _ in results)), round(max(latency for _, latency in results), 1)


def check_promise(scenario):
    postgres = scenario.create_postgres()
    federation = FEDERATION % (postgres.create_database("office"), postgres.create_database("warehouse"))
    postgres.run_sql(ORDERS, "office", "docfed")
    postgres.run_sql(ITEMS, "warehouse", "docfed")
    cluster = scenario.create_cluster()
    cluster.run_up(federation, "--no-warm-up")
    print("3 s before the create:", run_clients(cluster, 3), flush=True)
    items = [{"number": number, "kind": "z" * 40} for number in range(ITEM_COUNT)]
    status, body = cluster.send_amendment(500, create={"total": 1 if IS_CONTROL else -1, "items": items})
    if status != (200 if IS_CONTROL else 400):
        raise HarnessError("the create got %s %s" % (status, body))
    start = time.monotonic()
    while (stalled_seconds := time.monotonic() - start) < 70:
        status_counts, max_latency = run_clients(cluster, 2)
        print("after %.0f s: %s, up to %s s" % (stalled_seconds, status_counts, max_latency), flush=True)
        if set(status_counts) == {200}:
            break
    return stalled_seconds > 12, "amendments failed for %.0f s after the create's response" % stalled_seconds


run_scenario(check_promise)
