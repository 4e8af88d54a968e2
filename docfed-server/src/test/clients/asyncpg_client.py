"""Reads the test schema through asyncpg and its pool. PG* variables name the server."""
import asyncio
import datetime
import decimal
import io

import asyncpg


async def check_queries(connection: asyncpg.Connection) -> None:
    row = await connection.fetchrow(
        "SELECT order_id, total, placed_at, due_date, urgent FROM orders WHERE customer = $1 AND total = $2",
        "c3",
        decimal.Decimal("3.50"),
    )
    assert tuple(row) == (
        3, decimal.Decimal("3.50"), datetime.datetime(2026, 1, 4, 8, 30), datetime.date(2026, 12, 24), True
    ), row
    async with connection.transaction(isolation="repeatable_read", readonly=True):
        async with connection.transaction():
            cursor = connection.cursor("SELECT order_id FROM orders WHERE order_id < $1 ORDER BY 1", 6, prefetch=2)
            assert [row[0] async for row in cursor] == [1, 2, 3, 4, 5]
    output = io.BytesIO()
    await connection.copy_from_query("SELECT customer FROM orders WHERE order_id = $1", 3, output=output, format="csv")
    assert output.getvalue() == b"c3\n", output.getvalue()


async def check_binary_formats(connection: asyncpg.Connection) -> None:
    values = (
        0.1,
        1.5,
        datetime.timedelta(days=-2, microseconds=7),
        datetime.datetime(2026, 3, 1, 9, 30, tzinfo=datetime.timezone(datetime.timedelta(hours=1))),
    )
    row = await connection.fetchrow("SELECT $1::float8, $2::real, $3::interval, $4::timestamptz", *values)
    assert tuple(row) == values, row
    rows = await connection.fetch(
        "SELECT order_id FROM orders WHERE order_id = ANY($1) AND customer = ANY($2::text[]) AND total = ANY($3)",
        [3, 4, 5, None],
        ["c3", "c5"],
        [decimal.Decimal("3.5"), decimal.Decimal("4.5")],
    )
    assert [row[0] for row in rows] == [3], rows


async def check_catalog(connection: asyncpg.Connection) -> None:
    rows = await connection.fetch(
        "SELECT attname, attnum, attnotnull FROM pg_attribute"
        " WHERE attrelid = $1::text::regclass AND attnum = ANY($2) ORDER BY attnum",
        "lines",
        [1, 3],
    )
    assert [tuple(row) for row in rows] == [("order_id", 1, True), ("product", 3, True)], rows
    await connection.set_type_codec("jsonb", encoder=str, decoder=len, schema="pg_catalog")


async def run_checks() -> None:
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        async with pool.acquire() as connection:
            await check_queries(connection)
            await check_binary_formats(connection)
            await check_catalog(connection)
            await connection.execute("SET application_name = 'changed'")
            process_id = connection.get_server_pid()
        async with pool.acquire() as connection:
            assert connection.get_server_pid() == process_id, "the pool's reset closed the connection"
            assert await connection.fetchval("SHOW application_name") == ""


asyncio.run(run_checks())
