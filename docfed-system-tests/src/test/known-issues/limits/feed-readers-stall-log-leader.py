#!/usr/bin/env python3
"""One large transaction beside many waiting readers of the change feed stalls the log's leader.

--control commits the same transaction beside two readers.
"""
# Depends on a race, or on the speed of the machine.
import http.client
import random
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, create_documents, run_test

READER_COUNT = 2 if IS_CONTROL else 200
DOCUMENT_COUNT = 10_000
READ_SECONDS = 30
MAX_UNAVAILABLE_COUNT = 20


def follow_feed(cluster, token, after, statuses):
    """Reads the commit after the snapshot, and retries after a second as the manual advises."""
    deadline = time.monotonic() + READ_SECONDS
    while time.monotonic() < deadline:
        connection = http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=60)
        try:
            connection.request("GET", "/v1/changes?after=%d&wait_ms=20000" % after,
                               headers={"Authorization": "Bearer " + token})
            response = connection.getresponse()
            byte_count = sum(len(chunk) for chunk in iter(lambda: response.read(1 << 20), b""))
            statuses.append(response.status)
            if response.status == 200 and byte_count > 1000:
                return
        except (OSError, http.client.HTTPException):
            statuses.append(0)
        finally:
            connection.close()
        time.sleep(1)


def run_lookups(cluster, stop_event, results):
    while not stop_event.wait(0.1):
        start = time.monotonic()
        status, _ = cluster.run_query("SELECT status FROM dossiers WHERE dossier_id = 5")
        results.append((time.monotonic() - start, status))


def count_elections(cluster):
    return sum(len(re.findall("Leading term", cluster.read_log("commit-log-%d" % number))) for number in (1, 2, 3))


def test():
    with Cluster(documents=create_documents(DOCUMENT_COUNT)) as cluster:
        tokens = [cluster.create_user("reader-%d" % index) for index in range(16)]
        after = cluster.run_query("SELECT 1")[1]["snapshot"]
        earlier_election_count = count_elections(cluster)
        stop_event, lookups, statuses = threading.Event(), [], []
        with ThreadPoolExecutor(READER_COUNT + 1) as pool:
            readers = [pool.submit(follow_feed, cluster, tokens[index % 16], after, statuses)
                       for index in range(READER_COUNT)]
            time.sleep(2)
            pool.submit(run_lookups, cluster, stop_event, lookups)
            amendments = [{"id": dossier_id, "set": {"note": random.randbytes(500).hex()}}
                          for dossier_id in range(1, DOCUMENT_COUNT + 1)]
            status, body = cluster.send_request(
                "POST", "/v1/transactions", {"amendment_id": "t-1", "type": "dossiers", "amendments": amendments})
            for reader in readers:
                reader.result()
            stop_event.set()
        assert status in (200, 202), body
        election_count = count_elections(cluster) - earlier_election_count
        failed_count = sum(lookup_status != 200 for _, lookup_status in lookups)
        exited_nodes = cluster.list_exited_nodes()
        # A busy machine causes elections too, so they are only reported.
        return (statuses.count(503) > MAX_UNAVAILABLE_COUNT or bool(exited_nodes),
                "feed statuses: %s; new elections: %d; %d of %d lookups failed, the slowest took %.1f s; "
                "exited nodes: %s" % (dict(Counter(statuses)), election_count, failed_count, len(lookups),
                                      max(lookups)[0], exited_nodes))


run_test(test)
