"""Reads the test schema through psqlODBC. PG* variables name the server."""
import datetime
import decimal
import os

import pyodbc

connection = pyodbc.connect(
    driver="{PostgreSQL Unicode}",
    server=os.environ["PGHOST"],
    port=os.environ["PGPORT"],
    database=os.environ["PGDATABASE"],
    uid=os.environ["PGUSER"],
    pwd=os.environ["PGPASSWORD"],
)
cursor = connection.cursor()
tables = [row.table_name for row in cursor.tables(tableType="TABLE")]
assert tables == ["lines", "orders", "reviews"], tables
columns = [(row.column_name, row.type_name, row.nullable) for row in cursor.columns(table="lines")]
assert columns == [
    ("order_id", "int8", 0), ("line_number", "int4", 0), ("product", "varchar", 0), ("price", "numeric", 0)
], columns
assert cursor.primaryKeys("lines").fetchall() == []
assert cursor.foreignKeys(table="orders").fetchall() == []
assert cursor.foreignKeys(foreignTable="lines").fetchall() == []
assert cursor.statistics("lines").fetchall() == []
assert cursor.procedures(schema="public").fetchall() == []
assert cursor.procedureColumns(schema="public").fetchall() == []
cursor.rowIdColumns("lines").fetchall()
assert cursor.getTypeInfo(pyodbc.SQL_NUMERIC).fetchone().type_name == "numeric"

SEARCH = (
    'SELECT order_id, total, placed_at FROM "public"."orders"'
    " WHERE customer = ? AND total < ? AND placed_at = ? AND due_date = ? AND urgent = ? AND order_id > ?"
)
PLACED_AT = datetime.datetime(2026, 1, 4, 8, 30)
for _ in range(2):
    rows = cursor.execute(
        SEARCH, "c3", decimal.Decimal("3.75"), PLACED_AT, datetime.date(2026, 12, 24), True, 2
    ).fetchall()
    assert [tuple(row) for row in rows] == [(3, decimal.Decimal("3.50"), PLACED_AT)], rows
try:
    cursor.execute("SELECT absent FROM orders")
    raise AssertionError("expected an error for an unknown column")
except pyodbc.ProgrammingError:
    pass
# The driver has rolled back to its savepoint, so the transaction continues.
assert cursor.execute("SELECT count(*) FROM orders WHERE placed_at < {ts '2026-01-05 00:00:00'}").fetchval() == 4
connection.commit()
