#!/usr/bin/env python3
"""Measures where the machines of a loaded cluster spend their time. See docs/internals/profiling.md."""

import argparse
import json
import os
import re
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path

Values = dict[str, float]

PROCESSOR_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# The first pattern that matches "OBJECT SYMBOL" names a sample's activity.
ACTIVITY_PATTERNS = {
    "system calls and page faults": r"^\[kernel",
    "contracts": r"^\[JIT\]|^\[unknown\]|kenvat_sandbox|wasmtime",
    "TLS": r"rustls|ring_core|ring::|aws_lc|aes_?(ni_)?gcm",
    "copies and allocation": r"^libc|mi_|alloc::",
    "ledger and escrow": r"kenvat_(ledger|escrow|interface)",
    "scheduling and sessions": r"kenvat_(vats|kernel|shard_state)",
    "channels": r"kenvat_(channels|flow_control)",
    "storage": r"kenvat_storage|crc|xxh",
    "replication": r"kenvat_replication|raft",
    "routing and sockets": r"kenvat_(node|server)|mio",
    "other": r"",
}
# The columns of the table of shards: gauges, and then counters as rates.
SHARD_GAUGES = ["open_offers", "ledger_calls", "ledger_steps", "waiting_offers", "waiting_messages", "inbox_messages"]
SHARD_COUNTERS = ["turns_total", "escrow_messages_total", "batches_total", "dropped_requests_total"]


def read_counters(pid: int, url: str, context: ssl.SSLContext) -> tuple[Values, dict[str, Values]]:
    """Returns the node's metrics summed over their labels, with the times of its threads and its machine in seconds,
    and the metrics of each shard that it leads."""
    values: Values = defaultdict(float)
    shards: dict[str, Values] = defaultdict(dict)
    with urllib.request.urlopen(url, context=context) as response:
        for name, labels, value in re.findall(r"^kenvat_(\w+)(\{.*\})? (\S+)$", response.read().decode(), re.MULTILINE):
            bound = re.search(r'\ble="([^"]+)"', labels)
            values[f"{name}:{bound[1]}" if bound else name] += float(value)
            shard = re.search(r'\bshard="(\d+)"', labels)
            if shard and (name.startswith("shard_") or name == "replica_term"):
                shards[shard[1]][name.removeprefix("shard_")] = float(value)
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            thread = re.sub(r"-\d+$", "", (task / "comm").read_text().strip())
            running_ns, runnable_ns, _ = (task / "schedstat").read_text().split()
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has ended.
        values[f"running:{thread}"] += int(running_ns) / 1e9
        values[f"runnable:{thread}"] += int(runnable_ns) / 1e9
    for state, ticks in zip(PROCESSOR_STATES, Path("/proc/stat").read_text().split()[1:]):
        values[f"machine:{state}"] = int(ticks) / os.sysconf("SC_CLK_TCK")
    values["time"] = time.monotonic()
    return values, {shard: metrics for shard, metrics in shards.items() if "turns_total" in metrics}


def compute_shard_changes(start: Values, end: Values, duration_s: float) -> Values:
    """Returns the nonzero gauges of `end`, and the rates of its counters, which restart with each leader."""
    is_same_leader = start.get("replica_term") == end.get("replica_term")
    changes = {
        name: (value - is_same_leader * start.get(name, 0)) / duration_s if name.endswith("_total") else value
        for name, value in end.items()
    }
    return {name: value for name, value in changes.items() if value}


def profile_threads(pid: int, duration_s: float) -> dict[str, dict[str, int]]:
    """Returns the count of samples by thread and symbol."""
    with tempfile.NamedTemporaryFile() as data:
        record = ["perf", "record", "--quiet", "--no-buildid", "--event=cpu-clock", "--freq=251", f"--pid={pid}"]
        subprocess.run([*record, f"--output={data.name}", "sleep", str(duration_s)], check=True)
        report = ["perf", "report", "--quiet", "--fields=sample,comm,dso,sym", "--field-separator=\t"]
        lines = subprocess.check_output([*report, f"--input={data.name}"], text=True).splitlines()
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for line in filter(str.strip, lines):
        count, thread, binary, symbol = (field.strip() for field in line.split("\t", 3))
        counts[re.sub(r"-\d+$", "", thread)][f"{binary} {re.sub('0x[0-9a-f]+', '', symbol)}"] += int(count)
    return {thread: dict(symbols) for thread, symbols in counts.items()}


def sample_node(arguments: argparse.Namespace) -> None:
    context = ssl.create_default_context(cafile=arguments.ca_file)
    time.sleep(max(arguments.start_time - time.time(), 0))
    start_time = time.time()
    start, start_shards = read_counters(arguments.pid, arguments.url, context)
    time.sleep(arguments.duration_s)
    end, end_shards = read_counters(arguments.pid, arguments.url, context)
    # The profile follows the counters, so that its cost is not in them.
    profile = profile_threads(arguments.pid, arguments.profile_s) if arguments.profile_s else {}
    increases = {name: value - start.get(name, 0) for name, value in end.items()}
    shards = {
        shard: compute_shard_changes(start_shards.get(shard, {}), metrics, increases["time"])
        for shard, metrics in end_shards.items()
    }
    for name in [name for name in increases if name.startswith("shard_") and name.endswith("_total")]:
        rate = sum(metrics.get(name.removeprefix("shard_"), 0) for metrics in shards.values())
        increases[name] = rate * increases["time"]
    sample = {"start_time": start_time, "increases": increases, "gauges": end, "shards": shards, "profile": profile}
    json.dump(sample, sys.stdout)


def compute_commit_quantile_ms(increases: Values, fraction: float) -> float:
    """Interpolates within the histogram's bucket."""
    prefix = "commit_latency_seconds_bucket:"
    buckets = sorted(
        (float(name[len(prefix) :]), count) for name, count in increases.items() if name.startswith(prefix)
    )
    rank = fraction * buckets[-1][1]
    for (lower, lower_count), (upper, upper_count) in zip([(0.0, 0.0), *buckets], buckets):
        if upper_count >= rank > lower_count:
            return 1e3 * (lower + (upper - lower) * (rank - lower_count) / (upper_count - lower_count))
    return 0


def compute_figures(increases: Values, gauges: Values, profile: dict[str, dict[str, int]]) -> Values:
    increases = defaultdict(float, increases)

    def get_percent(*names: str) -> float:
        return 100 * sum(increases[name] for name in names) / increases["time"]

    def get_ratio(numerator: str, denominator: str) -> float:
        return increases[numerator] / max(increases[denominator], 1)

    node_percent = get_percent(*(name for name in increases if name.startswith("running:")))
    busy_states = [f"machine:{state}" for state in ("user", "nice", "system", "irq", "softirq")]
    workers_percent = get_percent("running:worker", "running:kernel")
    figures = {
        "Commit, p50, ms": compute_commit_quantile_ms(increases, 0.5),
        "Commit, p99, ms": compute_commit_quantile_ms(increases, 0.99),
        "Hop, mean, ms": get_ratio("hop_delay_microseconds_total", "hops_total") / 1e3,
        "Round, ms": gauges["round_microseconds"] / 1e3,
        "Turns per second": get_ratio("shard_turns_total", "time"),
        "Frames sent per second": get_ratio("sent_frames_total", "time"),
        "MB sent per second": get_ratio("sent_bytes_total", "time") / 1e6,
        "Syncs per second": get_ratio("log_syncs_total", "time"),
        "Workers run, % of a core": workers_percent,
        "Workers wait for a core, %": get_percent("runnable:worker", "runnable:kernel"),
        "Of those, kernel threads run, %": get_percent("running:kernel"),
        "Log and disk threads run, %": get_percent("running:log", "running:disk", "running:flush"),
        "Other threads run, %": node_percent
        - workers_percent
        - get_percent("running:log", "running:disk", "running:flush"),
        "Other processes and interrupts, %": get_percent(*busy_states) - node_percent,
        "Stolen by the hypervisor, %": get_percent("machine:steal"),
        "Idle with disk I/O pending, %": get_percent("machine:iowait"),
        "Idle, %": get_percent("machine:idle"),
    }
    samples = Counter(profile.get("worker", {})) + Counter(profile.get("kernel", {}))
    activities = dict.fromkeys(ACTIVITY_PATTERNS, 0)
    for symbol, count in samples.items():
        activities[next(name for name, pattern in ACTIVITY_PATTERNS.items() if re.search(pattern, symbol))] += count
    scale = workers_percent / max(sum(samples.values()), 1)
    return figures | {f"Workers: {name}, %": count * scale for name, count in activities.items()}


def format_refusals(metrics: Values) -> str:
    rates = [(name, rate) for name, rate in metrics.items() if name.startswith("refused_by_")]
    return ", ".join(f"{name.removeprefix('refused_by_').removesuffix('_total')} {rate:,.0f}" for name, rate in rates)


def print_busiest_shards(shards: list[tuple[str, Values, Values]], row_count: int) -> None:
    """Prints the sum of `shards`, each a name with its metrics and its machine's figures, and the first `row_count` by
    each of refusals, dropped requests, backlog and turns."""
    columns = SHARD_GAUGES + SHARD_COUNTERS
    machine_columns = ["Commit, p50, ms", "Of those, kernel threads run, %", "Stolen by the hypervisor, %"]
    titles = [name.replace("_total", "/s") for name in columns] + machine_columns + ["Refusals/s"]
    print("\n| Shard | " + " | ".join(titles) + " |\n|" + "---|" * (len(titles) + 1))
    total: Values = defaultdict(float)
    for _, metrics, _ in shards:
        for name, value in metrics.items():
            total[name] += value
    rows: dict[str, tuple[Values, Values]] = {"All": (total, {})}
    for names in (["overloaded_calls_total"], ["dropped_requests_total"], SHARD_GAUGES, ["turns_total"]):
        ranks = sorted((-sum(shard[1].get(name, 0) for name in names), index) for index, shard in enumerate(shards))
        rows |= {shards[index][0]: shards[index][1:] for rank, index in ranks[:row_count] if rank}
    for shard, (metrics, figures) in rows.items():
        cells = [f"{metrics.get(name, 0):,.0f}" for name in columns]
        cells += [f"{figures[name]:,.0f}" if figures else "" for name in machine_columns]
        print(f"| {shard} | " + " | ".join([*cells, format_refusals(metrics)]) + " |")


def summarize_samples(arguments: argparse.Namespace) -> None:
    samples = [json.loads(path.read_text()) for path in arguments.samples]
    machines = [compute_figures(sample["increases"], sample["gauges"], sample["profile"]) for sample in samples]
    slowest = sorted(machines, key=lambda figures: figures[arguments.rank_by])[len(machines) * 9 // 10 :]
    print(f"| | Median machine | 90% | Last | Mean of the last tenth by {arguments.rank_by} |\n|---|---|---|---|---|")
    for name in machines[0]:
        values = sorted(figures[name] for figures in machines)
        slowest_mean = sum(figures[name] for figures in slowest) / len(slowest)
        cells = [values[len(values) // 2], values[len(values) * 9 // 10], values[-1], slowest_mean]
        print(f"| {name} | " + " | ".join(f"{cell:,.{0 if cell >= 100 else 1}f}" for cell in cells) + " |")
    shards = [
        (f"{shard} in {path}", metrics, figures)
        for path, sample, figures in zip(arguments.samples, samples, machines)
        for shard, metrics in sample["shards"].items()
    ]
    print_busiest_shards(shards, arguments.shard_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="measure the node on this machine, and print JSON")
    sample.add_argument("--pid", type=int, required=True)
    sample.add_argument("--url", required=True, help="the node's /metrics")
    sample.add_argument("--ca-file", required=True)
    sample.add_argument("--duration-s", type=float, default=10)
    sample.add_argument("--profile-s", type=float, default=4, help="0 takes no profile")
    sample.add_argument("--start-time", type=float, default=0, help="the Unix time at which to start")
    sample.set_defaults(run=sample_node)
    summarize = commands.add_parser("summarize", help="print a Markdown table of the machines' samples")
    summarize.add_argument("samples", type=Path, nargs="+")
    summarize.add_argument("--rank-by", default="Commit, p99, ms", help="the row that selects the last tenth")
    summarize.add_argument("--shard-count", type=int, default=8, help="the shards to list for each ranking")
    summarize.set_defaults(run=summarize_samples)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
