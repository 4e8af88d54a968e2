"""Reads Parquet and Arrow exports with pyarrow, pandas and DuckDB. Prints nothing on success.

Usage: columnar_client.py URL TOKEN RESTRICTED_TOKEN DIRECTORY
"""

import datetime
import decimal
import json
import math
import pathlib
import sys
import urllib.request

import duckdb
import pandas
import pyarrow
import pyarrow.parquet

URL, TOKEN, RESTRICTED_TOKEN, DIRECTORY = sys.argv[1:]
READERS = {
    "parquet": lambda path: pyarrow.parquet.read_table(path, page_checksum_verification=True),
    "arrow": lambda path: pyarrow.ipc.open_file(path).read_all(),
    "arrow-stream": lambda path: pyarrow.ipc.open_stream(path).read_all(),
}
TIME = datetime.datetime.fromisoformat("1969-12-31T23:59:59.999999")

# An expression, its Arrow type and its value.
TYPED_VALUES = [
    ("true", "bool", True),
    ("(-2147483648)::int", "int32", -(2**31)),
    ("9007199254740993", "int64", 2**53 + 1),
    ("total", "decimal128(38, 2)", decimal.Decimal("1.50")),
    ("-total * 1e30", "decimal128(38, 2)", decimal.Decimal("-1.5e30")),
    ("total / 7", "decimal128(38, 20)", decimal.Decimal("0.21428571428571428571")),
    ("0.1::real", "float", 0.10000000149011612),
    ("'-Infinity'::float8", "double", -math.inf),
    ("'é漢😀'", "string", "é漢😀"),
    ("''", "string", ""),
    ("DATE '0001-01-01'", "date32[day]", datetime.date.min),
    (f"TIMESTAMP '{TIME}'", "timestamp[us]", TIME),
    (f"TIMESTAMPTZ '{TIME}+00'", "timestamp[us, tz=UTC]", TIME.replace(tzinfo=datetime.UTC)),
    ("interval '-1 month 2 seconds'", "string", "-1 mons +00:00:02"),
    ("""'{"a": [1.10]}'::jsonb""", "extension<arrow.json>", '{"a": [1.10]}'),
    ("'null'::jsonb", "extension<arrow.json>", "null"),
    ("ARRAY['a', NULL]", "list<element: string>", ["a", None]),
    ("ARRAY[]::int[]", "list<element: int32>", []),
    ("ARRAY[1, 0.125]", "list<element: decimal128(38, 3)>", [1, decimal.Decimal("0.125")]),
]


def post_request(path, token, **fields):
    request = urllib.request.Request(
        URL + path, json.dumps(fields).encode(), {"Authorization": "Bearer " + token}
    )
    with urllib.request.urlopen(request) as response:
        return response.read()


def export_table(sql, token=TOKEN):
    """Returns the table, after checking that every format holds the same one."""
    tables = []
    for name, reader in READERS.items():
        path = pathlib.Path(DIRECTORY, "rows." + name)
        path.write_bytes(post_request("/v1/exports", token, sql=sql, format=name))
        table = reader(path)
        table.validate(full=True)
        assert table.schema.metadata[b"docfed.row_count"] == b"%d" % len(table), name
        tables.append(table)
    assert all(table.equals(tables[0]) for table in tables), sql
    return tables[0]


def query_parquet(sql):
    return duckdb.sql(sql.replace("FILE", f"'{DIRECTORY}/rows.parquet'"))


def convert_to_json(value):
    return value.isoformat() + ("Z" if isinstance(value, datetime.datetime) else "")


def check_equals_json_answer(sql, token=TOKEN):
    answer = post_request("/v1/query", token, sql=sql, page_size=10**9)
    expected = json.loads(answer, parse_float=str)["rows"]
    table = export_table(sql, token)
    text = json.dumps(
        table.to_pylist(),
        default=lambda value: str(value) if isinstance(value, decimal.Decimal) else convert_to_json(value),
    )
    assert json.loads(text) == expected, sql
    return table


def check_types():
    # The second row is NULL in every column.
    columns = ", ".join(
        f"CASE WHEN order_id = 1 THEN {expression} END AS c{index}"
        for index, (expression, _, _) in enumerate(TYPED_VALUES)
    )
    table = export_table(f"SELECT {columns} FROM orders WHERE order_id < 3 ORDER BY order_id")
    for column, (expression, type_name, value) in zip(table.columns, TYPED_VALUES, strict=True):
        actual = (str(column.type), column.to_pylist())
        assert actual == (type_name, [value, None]), (expression, actual)
    rows = query_parquet("SELECT * FROM FILE").to_arrow_table().to_pylist()
    assert rows == table.to_pylist(), rows
    for frame in pandas.read_parquet(f"{DIRECTORY}/rows.parquet"), pandas.read_feather(f"{DIRECTORY}/rows.arrow"):
        assert frame["c5"][0] == TYPED_VALUES[5][2]
        assert frame.iloc[1].isna().all()


def check_cast_fixes_the_type():
    assert export_table("SELECT avg(total)::decimal(18, 4) FROM orders")[0].type == pyarrow.decimal128(18, 4)


def check_whole_documents():
    table = check_equals_json_answer("SELECT * FROM orders")
    assert table["total"].type == pyarrow.decimal128(15, 2)
    totals = query_parquet("SELECT count(*), sum(l.price) FROM (SELECT unnest(lines) l FROM FILE)").fetchall()
    assert totals == [(150_402, 42_186)], totals


def check_scale_of_late_row():
    sql = "SELECT CASE WHEN n < 300000 THEN n ELSE 0.001 END AS v, n::text AS v FROM generate_series(1, 300000) n"
    table = export_table(sql)
    assert table.column_names == ["v", "v_2"]
    assert table["v"].to_pylist() == [*range(1, 300_000), decimal.Decimal("0.001")]
    assert pyarrow.parquet.read_metadata(f"{DIRECTORY}/rows.parquet").num_row_groups > 1


def check_nulls_in_every_position():
    check_equals_json_answer(
        """SELECT nullif(n % 3, 0) AS a, nullif((n % 4)::text, '0') AS b, nullif(n % 5, 0) = 1 AS c,
          CASE n % 7 WHEN 0 THEN NULL WHEN 1 THEN ARRAY[]::text[]
            ELSE ARRAY[nullif((n % 2)::text, '0'), nullif((n % 3)::text, '0')] END AS d
        FROM generate_series(1, 40000) n"""
    )


def check_statistics_do_not_hide_nan():
    sql = "SELECT v::float8 AS v FROM (VALUES ('1'), ('NaN'), ('-0')) t (v)"
    pathlib.Path(DIRECTORY, "rows.parquet").write_bytes(post_request("/v1/exports", TOKEN, sql=sql, format="parquet"))
    assert query_parquet("SELECT v::text FROM FILE WHERE v > 5").fetchall() == [("nan",)]
    assert query_parquet("SELECT v::text FROM FILE WHERE v = 0").fetchall() == [("-0.0",)]


def check_policy():
    table = check_equals_json_answer("SELECT * FROM orders WHERE order_id < 10", RESTRICTED_TOKEN)
    assert table["order_id"].to_pylist() == [9, 7, 5, 3, 1]
    assert "total" not in str(table.schema) and "price" not in str(table.schema)


check_types()
check_cast_fixes_the_type()
check_whole_documents()
check_scale_of_late_row()
check_nulls_in_every_position()
check_statistics_do_not_hide_nan()
check_policy()
assert export_table("SELECT * FROM orders WHERE false").column_names[0] == "order_id"
assert query_parquet("SELECT count(*) FROM FILE").fetchall() == [(0,)]
