#!/usr/bin/env python3
"""Saves searches for many analysts, and times their alerts while a command changes the customs data.

Example: benchmarks/alerts.py --data-dir data -- ./docfed bench --data-dir data --amendment-rate 2000

An alert's latency runs from its commit's time to its arrival as a server-sent event, so the log must
run on this machine. The searches take their values from stored dossiers, and are therefore as skewed.
"""

import argparse
import asyncio
import json
import random
import statistics
import time
import urllib.parse
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def call_api(url: str, token: str, method: str, body: Json) -> Json:
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Authorization": f"Bearer {token}"}, method=method)
    with urllib.request.urlopen(request) as response:
        answer: Json = json.load(response)
        return answer


def draw_search(dossier: Json, generator: random.Random) -> Json:
    """One search in a hundred has no equality, and is therefore tested on every change of its field."""
    value = float(dossier["declared_value"])
    item = generator.choice(dossier["line_items"])
    choices: list[tuple[int, str, list[Any]]] = [
        (25, "carrier = $1 AND origin_country = $2 AND port = $3 AND status = 'HELD'",
         [dossier["carrier"], dossier["origin_country"], dossier["port"]]),
        (34, "EXISTS (SELECT 1 FROM d.parties p WHERE p.trader_id = $1)"
             " AND EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID')",
         [generator.choice(dossier["parties"])["trader_id"]]),
        (25, "EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code = $1 AND l.duty > $2)"
             " AND carrier = $3 AND origin_country = $4",
         [item["hs_code"], item["duty"], dossier["carrier"], dossier["origin_country"]]),
        (15, "carrier = $1 AND port = $2 AND declared_value > $3"
             " AND EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')",
         [dossier["carrier"], dossier["port"], value]),
        (1, "declared_value BETWEEN $1 AND $2", [value, round(value * 1.01, 2)]),
    ]  # fmt: skip
    _, condition, parameters = generator.choices(choices, [choice[0] for choice in choices])[0]
    return {"name": "benchmark", "sql": f"SELECT * FROM dossiers d WHERE {condition}", "parameters": parameters}


def create_analyst(url: str, admin_token: str, name: str, searches: list[Json]) -> str:
    call_api(f"{url}/v1/users/{name}", admin_token, "PUT", {"role": "analyst"})
    token: str = call_api(f"{url}/v1/tokens", admin_token, "POST", {"user": name})["token"]
    for search in searches:
        call_api(f"{url}/v1/saved-searches", token, "POST", search)
    return token


async def open_stream(url: str, token: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    address = urllib.parse.urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    writer.write(f"GET /v1/alerts/stream?after=latest HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
    status_line = await reader.readline()
    if b" 200 " not in status_line:
        raise SystemExit(f"the stream was refused: {status_line!r}")
    return reader, writer


async def read_alerts(reader: asyncio.StreamReader, arrivals: list[tuple[float, float, str]]) -> None:
    async for line in reader:
        if line.startswith(b"data: "):
            alert = json.loads(line.removeprefix(b"data: "))
            arrivals.append((datetime.fromisoformat(alert["time"]).timestamp(), time.time(), alert["event"]))


async def measure_alerts(url: str, tokens: list[str], command: list[str], warm_up_seconds: float) -> int:
    arrivals: list[tuple[float, float, str]] = []
    streams = [await open_stream(url, token) for token in tokens]
    readers = [asyncio.create_task(read_alerts(reader, arrivals)) for reader, _ in streams]
    exit_code = await (await asyncio.create_subprocess_exec(*command)).wait()
    arrival_count = -1
    while arrival_count < len(arrivals):
        arrival_count = len(arrivals)
        await asyncio.sleep(5)
    start = min(commit_time for commit_time, _, _ in arrivals) + warm_up_seconds
    latencies = [1000 * (arrival - commit_time) for commit_time, arrival, _ in arrivals if commit_time >= start]
    percentiles = statistics.quantiles(latencies, n=100)
    print(
        f"alerts: {dict(Counter(event for _, _, event in arrivals))}, {sum(task.done() for task in readers)} streams"
        f" ended; after the warm-up p50 {percentiles[49]:.0f} ms, p99 {percentiles[98]:.0f} ms, max {max(latencies):.0f} ms"
    )
    return exit_code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data-dir", type=Path, default=Path("data"))
    parser.add_argument("--url", default="http://127.0.0.1:7400")
    parser.add_argument("--analysts", type=int, default=4000)
    parser.add_argument("--searches", type=int, default=10, help="for each analyst")
    parser.add_argument("--warm-up", type=float, default=30, help="the seconds of commits that are not measured")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    admin_token = (arguments.data_dir / "admin.token").read_text().strip()
    query = {"sql": "SELECT * FROM dossiers LIMIT 20000", "page_size": 20000, "max_collection_size": 5}
    rows = call_api(f"{arguments.url}/v1/query", admin_token, "POST", query)["rows"]
    dossiers = [row for row in rows if row["line_items"] and row["parties"]]
    generator = random.Random(1)
    searches = [
        [draw_search(generator.choice(dossiers), generator) for _ in range(arguments.searches)]
        for _ in range(arguments.analysts)
    ]
    start = time.monotonic()
    with ThreadPoolExecutor(32) as executor:
        tokens = list(
            executor.map(
                lambda index: create_analyst(arguments.url, admin_token, f"alerted-{index}", searches[index]),
                range(arguments.analysts),
            )
        )
    print(f"created {len(tokens)} analysts and their searches in {time.monotonic() - start:.1f} s", flush=True)
    return asyncio.run(measure_alerts(arguments.url, tokens, arguments.command, arguments.warm_up))


if __name__ == "__main__":
    raise SystemExit(main())
