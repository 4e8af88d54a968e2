#!/usr/bin/env python3
"""Says where the machines' time went in one phase of run.sh.

DIRECTORY has one file HOST.counters for each machine, as printed by the step `report` of step.sh. A phase whose
machines finish at different times is summarized up to the time when 90% of them had finished.
"""

import argparse
import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

LAST_MACHINE_COUNT = 5


@dataclass(frozen=True)
class Machine:
    """Each sample maps a counter's name to its total. Times are in seconds since the epoch."""

    host: str
    role: str
    core_count: int
    data_mib: int
    finish_time: float
    samples: list[dict[str, float]]

    def get_increase(self, counter: str, end_time: float) -> float:
        """Ignores a decrease, which means that a process has restarted."""
        values = [sample[counter] for sample in self.samples if sample["time"] <= end_time]
        return sum(max(0.0, later - earlier) for earlier, later in zip(values, values[1:]))


def read_machine(path: Path) -> Machine:
    description, header, *rows = [line.split() for line in path.read_text().splitlines()]
    role, core_count, data_mib, finish_time = description
    samples = [dict(zip(header, map(float, row))) for row in rows if len(row) == len(header)]
    return Machine(path.stem, role, int(core_count), int(data_mib), float(finish_time), samples)


def get_percentile(values: Sequence[float], percent: int) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def format_row(label: str, machines: Sequence[Machine], get_end_time: Callable[[Machine], float]) -> str:
    def get_total(counter: str) -> float:
        return sum(machine.get_increase(counter, get_end_time(machine)) for machine in machines)

    seconds = max(1.0, get_total("time"))
    ticks = max(1.0, sum(map(get_total, ("busy", "stolen", "iowait", "idle"))))
    process_ticks = get_total("process")
    other_ticks = max(0.0, get_total("busy") - process_ticks)
    shares = (process_ticks, other_ticks, *map(get_total, ("stolen", "iowait", "idle")))
    rates = (get_total(counter) / seconds / 1e6 for counter in ("read", "written", "received", "sent"))
    core_count = sum(machine.core_count for machine in machines)
    return (
        f"{label:28} {len(machines):8} {core_count:5} {core_count * process_ticks / ticks:12.1f}"
        + "".join(f" {100 * share / ticks:6.0f}%" for share in shares)
        + "".join(f" {rate:8.1f}" for rate in rates)
        + f" {statistics.mean(machine.data_mib for machine in machines) / 1024:8.1f}"
    )


def print_summary(machines: Sequence[Machine], start_time: float) -> None:
    finished = sorted(
        (machine for machine in machines if machine.finish_time > start_time), key=lambda machine: machine.finish_time
    )
    end_time = math.inf
    if finished:
        durations = [machine.finish_time - start_time for machine in finished]
        end_time = start_time + get_percentile(durations, 90)
        print(
            f"Of {len(finished)} machines, half had finished after {get_percentile(durations, 50):.0f} s, "
            f"90% after {get_percentile(durations, 90):.0f} s, and the last after {durations[-1]:.0f} s."
        )
    print("Percentages are of the cores' time. The next four columns are MB/s for each machine.")
    print(
        f"{'':28} machines cores docfed cores  docfed   other  stolen  iowait    idle"
        "     read  written received     sent data GiB"
    )
    for role in sorted({machine.role for machine in machines}):
        print(format_row(role, [machine for machine in machines if machine.role == role], lambda _: end_time))
    if finished:
        print("The median machine and the last ones, each until it finished:")
    for machine in finished[len(finished) // 2 :][:1] + finished[-LAST_MACHINE_COUNT:]:
        label = f"{machine.host} {machine.role} {machine.finish_time - start_time:.0f} s"
        print(format_row(label, [machine], lambda listed: listed.finish_time))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    directory: Path = parser.parse_args().directory
    machines = [machine for machine in map(read_machine, directory.glob("*.counters")) if machine.samples]
    if not machines:
        parser.error(f"{directory} has no file *.counters with a sample")
    print_summary(machines, min(machine.samples[0]["time"] for machine in machines))


if __name__ == "__main__":
    main()
