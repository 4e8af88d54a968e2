#!/usr/bin/env python3
"""Checks that documents hidden by a row filter change no row, count or error of a search."""

import argparse
import collections
import concurrent.futures
import itertools
import random
import sys
from pathlib import Path

from probe import Probe

# In probe.py's dossiers, the id, declared_value and amount are 3 modulo 4 exactly at port P04.
# Each row filter hides that port.
ROW_FILTERS = (
    "port = 'P01'", "port IN ('P01', 'P02')", "port <> 'P04'", "lower(port) < 'p04'",
    "declared_value % 4 < 3", "dossier_id % 4 = 0", "port = 'P01' OR declared_value % 4 = 2",
    "NOT (port = 'P04' OR declared_value * 2 < 3000)",
    "carrier = 'BULK' AND port || status <> 'P04RELEASED' AND declared_value > 500",
    "dossier_id > 1000 AND dossier_id % 4 <> 3")
# Each template's value is 1 for a visible document. For a hidden one it is an error.
FAILING_VALUES = (
    "1 / (CASE WHEN {} % 4 = 3 THEN 0 ELSE 1 END)",
    "CAST(CASE WHEN {} % 4 = 3 THEN 'x' ELSE '1' END AS INTEGER)")
OPERANDS = {"id": "d.dossier_id", "header": "d.declared_value", "item": "p.amount",
            "sum": "(SELECT sum(amount) FROM d.payments)"}
INDEXED_CONDITIONS = (
    "TRUE", "d.declared_value BETWEEN 2000 AND 2100", "d.port = 'P04'", "d.mrn LIKE 'M20%'",
    "d.dossier_id IN (2000, 2001, 2002, 2003, 2103)", "d.dossier_id = 2003",
    "EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')",
    "EXISTS (SELECT 1 FROM d.payments u WHERE u.status = 'UNPAID')",
    "EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code LIKE '13%')")
CONDITION_STATEMENTS = (
    "SELECT * FROM dossiers d WHERE {filter} AND {test} LIMIT 5",
    "SELECT dossier_id FROM dossiers d WHERE {test} AND {filter}"
    " ORDER BY declared_value DESC LIMIT 5",
    "SELECT count(*) AS total FROM dossiers d WHERE {test} AND {filter}",
    "SELECT port, count(*), sum(declared_value) FROM dossiers d"
    " WHERE {filter} AND ({test} OR d.carrier = 'X') GROUP BY port ORDER BY 1",
    "SELECT count(*) AS total FROM dossiers d WHERE {filter} AND NOT ({test})",
    "SELECT count(*) AS total FROM dossiers d WHERE {filter}")
JOIN_STATEMENTS = (
    "SELECT sum({value}) AS total FROM {join} WHERE {filter}",
    "SELECT {value} AS key, count(*) FROM {join} WHERE {filter} GROUP BY 1",
    "SELECT d.dossier_id FROM {join} WHERE {filter} ORDER BY {value}, d.dossier_id LIMIT 5",
    "SELECT count(*) FILTER (WHERE {value} = 1) AS total FROM {join} WHERE {filter}",
    "SELECT p.amount FROM {join} WHERE {value} = 1 AND {filter} ORDER BY p.amount DESC LIMIT 5")


def format_statement(template, operand_name, value, condition):
    is_item = operand_name == "item"
    test = f"EXISTS (SELECT 1 FROM d.payments p WHERE {value} = 1)" if is_item else f"{value} = 1"
    join = "dossiers d, d.payments p" if is_item or "p.amount" in template else "dossiers d"
    return template.format(filter=condition, test=test, value=value, join=join)


def check_statement(probe, row_filter, template, operand_name, condition):
    """Compares the user's answers with the administrator's, who states the row filter."""
    operand = OPERANDS[operand_name]
    value = random.choice(FAILING_VALUES).format(operand)
    sql = format_statement(template, operand_name, value, condition)
    visible_ids = f"d.dossier_id IN (SELECT dossier_id FROM dossiers WHERE {row_filter})"
    expected_sql = format_statement(
        template, operand_name, f"CAST(1 + 0 * {operand} AS INTEGER)",
        f"{condition} AND {visible_ids}")
    status, expected = probe.send_request(
        "POST", "/v1/query", {"sql": expected_sql, "use_views": False}, timeout=40)
    if status != 200:
        probe.report_violation(f"{expected_sql} gave {status} {expected}")
        return
    for use_views in (True, False):
        status, answer = probe.send_request(
            "POST", "/v1/query", {"sql": sql, "use_views": use_views},
            token=probe.get_policy_token(row_filter), timeout=40)
        probe.outcomes.append(f"{status} {'with' if answer.get('rows') else 'without'} rows")
        if answer.get("rows") != expected["rows"]:
            probe.report_violation(f"{sql} with {row_filter} and use_views={use_views}"
                                   f" gave {answer}, expected {expected['rows']}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--mediators", required=True, help="HOST:PORT,HOST:PORT")
    parser.add_argument("--count", type=int, default=1000, help="the number of statements")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    probe = Probe(arguments)
    for row_filter in ROW_FILTERS:
        if not probe.get_policy_token(row_filter):
            raise RuntimeError(f"cannot create a user with the row filter {row_filter}")
    for value, operand_name in itertools.product(FAILING_VALUES, OPERANDS):
        sql = format_statement(
            CONDITION_STATEMENTS[2], operand_name, value.format(OPERANDS[operand_name]), "TRUE")
        if probe.send_request("POST", "/v1/query", {"sql": sql})[0] != 400:
            raise RuntimeError(f"{sql} does not fail for the administrator")
    cases = random.sample(list(itertools.product(
        ROW_FILTERS, CONDITION_STATEMENTS + JOIN_STATEMENTS, OPERANDS, INDEXED_CONDITIONS)),
        arguments.count)
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda case: check_statement(probe, *case), cases))
    print(dict(sorted(collections.Counter(probe.outcomes).items())))
    print(probe.outcomes.count("VIOLATION"), "violations")
    return int("VIOLATION" in probe.outcomes)


if __name__ == "__main__":
    sys.exit(main())
