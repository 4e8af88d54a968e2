"""Reflects and reads the test schema through SQLAlchemy and pandas.

The argument is the driver: psycopg or psycopg2. PG* variables name the server.
"""
import decimal
import sys
import warnings

import pandas
import sqlalchemy

warnings.simplefilter("error", sqlalchemy.exc.SAWarning)


def check_inspection(engine: sqlalchemy.Engine) -> None:
    inspector = sqlalchemy.inspect(engine)
    assert inspector.default_schema_name == "public"
    assert "public" in inspector.get_schema_names()
    assert sorted(inspector.get_table_names()) == ["lines", "orders", "reviews"]
    assert inspector.has_table("orders") and not inspector.has_table("absent")
    assert inspector.has_schema("public") and not inspector.has_sequence("orders")
    columns = [(c["name"], str(c["type"]), c["nullable"]) for c in inspector.get_columns("lines", "public")]
    assert columns == [
        ("order_id", "BIGINT", False),
        ("line_number", "INTEGER", False),
        ("product", "VARCHAR", False),
        ("price", "NUMERIC(15, 2)", False),
    ], columns
    assert inspector.get_table_comment("orders") == {"text": None}
    for names in (
        inspector.get_view_names(),
        inspector.get_materialized_view_names(),
        inspector.get_temp_table_names(),
        inspector.get_sequence_names(),
        inspector.get_foreign_keys("lines"),
        inspector.get_indexes("lines"),
        inspector.get_unique_constraints("lines"),
        inspector.get_check_constraints("lines"),
        inspector.get_pk_constraint("lines")["constrained_columns"],
    ):
        assert names == [], names


def check_queries(engine: sqlalchemy.Engine) -> None:
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine)
    orders = metadata.tables["orders"]
    search = (
        sqlalchemy.select(orders)
        .where(orders.c.customer.in_(["c3", "c4"]), orders.c.total > decimal.Decimal(180))
        .where(orders.c.order_id <= 200)
        .order_by(orders.c.order_id)
        .limit(3)
    )
    frame = pandas.read_sql(search, engine)
    assert list(frame.order_id) == [183, 184, 193], frame
    assert [len(lines) for lines in frame.lines] == [2, 2, 2], frame
    assert len(pandas.read_sql("reviews", engine)) == 202
    assert pandas.read_sql("SELECT count(*) AS n FROM orders WHERE urgent", engine).n[0] == 67
    with engine.begin() as connection:
        try:
            with connection.begin_nested():
                connection.execute(sqlalchemy.text("SELECT absent FROM orders"))
            raise AssertionError("expected an error for an unknown column")
        except sqlalchemy.exc.ProgrammingError:
            pass
        streamed = connection.execution_options(yield_per=2).execute(search)
        assert [row.order_id for row in streamed] == [183, 184, 193]


test_engine = sqlalchemy.create_engine(f"postgresql+{sys.argv[1]}://")
check_inspection(test_engine)
check_queries(test_engine)
