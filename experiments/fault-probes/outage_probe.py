#!/usr/bin/env python3
"""Checks what materialized views promise during outages, on a generated cluster with view nodes."""

import argparse
import collections
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

from inject_faults import run_cluster_command, wait_until_ready
from probe import Probe
from write_probe import DUTY_GAP, FAILED, UNPAID

QUERIES = (
    f"SELECT port, count(*) FROM dossiers d WHERE {FAILED} GROUP BY port ORDER BY port",
    "SELECT dossier_id, port FROM dossiers d WHERE carrier = 'C0002' AND NOT EXISTS"
    " (SELECT 1 FROM d.inspections i) ORDER BY declared_value DESC LIMIT 50",
    f"SELECT dossier_id FROM dossiers d WHERE carrier = 'C0007' AND {DUTY_GAP} > 5000 LIMIT 50",
    f"SELECT dossier_id FROM dossiers d WHERE {UNPAID} AND EXISTS"
    " (SELECT 1 FROM d.line_items l WHERE l.hs_code LIKE '84%') ORDER BY dossier_id LIMIT 50")
PAGE_QUERY = f"SELECT * FROM dossiers d WHERE {FAILED} AND {UNPAID} LIMIT 50"


class OutageProbe(Probe):
    """Stops chosen nodes of an idle cluster, and compares answers with those of the sources."""

    def __init__(self, arguments):
        super().__init__(arguments)
        self.arguments = arguments

    def stop_nodes(self, predicate):
        nodes = [node for node in wait_until_ready(self.arguments) if predicate(node)]
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(2)
        return nodes

    def start_nodes(self, nodes):
        for node in nodes:
            run_cluster_command(self.arguments, "start", node["name"])

    def run_query(self, sql, **options):
        body = {"sql": sql, "max_collection_size": 10} | options
        return self.send_request("POST", "/v1/query", body, timeout=40)

    def read_reference(self, sql, **options):
        status, answer = self.run_query(sql, use_views=False, **options)
        if status != 200:
            raise RuntimeError(f"{sql} failed without views: {answer}")
        return answer

    def wait_for_views(self):
        wait_until_ready(self.arguments)
        run_command = [self.arguments.docfed, "view", "list", "--wait", "--data-dir"]
        subprocess.run([*run_command, self.arguments.data_dir], check=True, capture_output=True)
        time.sleep(3)

    def expect_answers(self, situation, references, may_fail=False):
        for sql, expected in references.items():
            status, answer = self.run_query(sql, snapshot=expected["snapshot"])
            self.outcomes.append(f"{situation} {status}")
            is_correct = status == 200 and answer["complete"] and answer["rows"] == expected["rows"]
            if not is_correct and not (may_fail and status == 503):
                self.report_violation(f"{situation}: {sql} gave {status} {str(answer)[:400]}")

    def amend_dossier(self, situation, dossier_id, change):
        body = {"amendment_id": uuid.uuid4().hex, "type": "dossiers", "id": dossier_id} | change
        status, result = self.send_request("POST", "/v1/amendments", body)
        self.outcomes.append(f"amendment with {situation} {status}")
        if status != 200:
            self.report_violation(f"an amendment with {situation} gave {status} {result}")

    def check_source_outages(self):
        """A view answers alone, and a port's outage fails no page of other ports' dossiers."""
        references = {sql: self.read_reference(sql) for sql in QUERIES}
        pages = {PAGE_QUERY: self.read_reference(PAGE_QUERY)}
        absent_port = min({f"P{n:02}" for n in range(1, 31)}
                          - {row["port"] for row in pages[PAGE_QUERY]["rows"]})
        for source in ("port-01", f"port-{absent_port[1:]}", "tariff", "lab", "treasury"):
            nodes = self.stop_nodes(lambda node, source=source: node["source"] == source)
            self.expect_answers("search with a source down", references)
            self.expect_answers(
                "page with a source down", pages, may_fail=not source.endswith(absent_port[1:]))
            self.start_nodes(nodes)

    def check_entry_during_outage(self):
        """A dossier enters a filtered view that cannot fetch its items, and the view restarts."""
        dossier = self.read_reference(
            f"SELECT * FROM dossiers d WHERE NOT {UNPAID} AND dossier_id < 1000 LIMIT 1")["rows"][0]
        sql = (f"SELECT dossier_id FROM dossiers d WHERE dossier_id < 1000 AND {UNPAID} AND EXISTS"
               " (SELECT 1 FROM d.line_items l WHERE l.hs_code ="
               f" '{dossier['line_items'][0]['hs_code']}')")
        views = [node for node in wait_until_ready(self.arguments) if node["role"] == "view"]
        tariff = self.stop_nodes(lambda node: node["source"] == "tariff")
        change = {"upsert": {"payments": [{"payment_number": 1, "status": "UNPAID"}]}}
        self.amend_dossier("the tariff down", dossier["dossier_id"], change)
        answers = [self.run_query(sql)]
        for node in views:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(2)
        self.start_nodes(views)
        for attempt in range(40):
            if attempt == 15:
                self.start_nodes(tariff)
            answers.append(self.run_query(sql))
            time.sleep(1)
        for status, answer in answers:
            self.outcomes.append(f"search for an entering dossier {status}")
            if status == 200 and {"dossier_id": dossier["dossier_id"]} not in answer["rows"]:
                self.report_violation(f"{sql} lacks dossier {dossier['dossier_id']}: {answer}")

    def check_view_outage(self):
        """Nothing needs a view, and one that is interrupted in its build answers no wrong row."""
        views = self.stop_nodes(lambda node: node["role"] == "view")
        self.amend_dossier("all views down", 1, {"set": {"status": "HELD"}})
        references = {sql: self.read_reference(sql) for sql in (*QUERIES, PAGE_QUERY)}
        self.expect_answers("search with all views down", references)
        for node in views:
            shutil.rmtree(node["data_dir"])
        for _ in range(2):
            self.start_nodes(views)
            for _ in range(5):
                self.expect_answers("search during a build", references)
                time.sleep(1)
            status = json.loads(run_cluster_command(self.arguments, "status", "--json"))
            for node in status["nodes"]:
                if node["role"] == "view":
                    os.kill(node["pid"], signal.SIGKILL)
            time.sleep(2)
        self.start_nodes(views)
        self.wait_for_views()
        self.expect_answers("search after the build", references)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--docfed", required=True, help="the docfed command")
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--mediators", required=True, help="HOST:PORT,HOST:PORT")
    probe = OutageProbe(parser.parse_args())
    for check in (
            probe.check_source_outages, probe.check_entry_during_outage, probe.check_view_outage):
        probe.wait_for_views()
        check()
    print(dict(sorted(collections.Counter(probe.outcomes).items())))
    print(probe.outcomes.count("VIOLATION"), "violations")
    return int("VIOLATION" in probe.outcomes)


if __name__ == "__main__":
    sys.exit(main())
