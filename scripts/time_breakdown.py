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


def read_counters(pid: int, url: str, context: ssl.SSLContext) -> Values:
    """Returns the node's metrics summed over their labels, and the times of its threads and its machine in seconds."""
    values: Values = defaultdict(float)
    with urllib.request.urlopen(url, context=context) as response:
        for name, labels, value in re.findall(r"^kenvat_(\w+)(\{.*\})? (\S+)$", response.read().decode(), re.MULTILINE):
            bound = re.search(r'\ble="([^"]+)"', labels)
            values[f"{name}:{bound[1]}" if bound else name] += float(value)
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
    return values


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
    start = read_counters(arguments.pid, arguments.url, context)
    time.sleep(arguments.duration_s)
    end = read_counters(arguments.pid, arguments.url, context)
    # The profile follows the counters, so that its cost is not in them.
    profile = profile_threads(arguments.pid, arguments.profile_s)
    increases = {name: value - start.get(name, 0) for name, value in end.items()}
    json.dump({"increases": increases, "gauges": end, "profile": profile}, sys.stdout)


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


def summarize_samples(arguments: argparse.Namespace) -> None:
    machines = [compute_figures(**json.loads(path.read_text())) for path in arguments.samples]
    slowest = sorted(machines, key=lambda figures: figures[arguments.rank_by])[len(machines) * 9 // 10 :]
    print(f"| | Median machine | 90% | Last | Mean of the last tenth by {arguments.rank_by} |\n|---|---|---|---|---|")
    for name in machines[0]:
        values = sorted(figures[name] for figures in machines)
        slowest_mean = sum(figures[name] for figures in slowest) / len(slowest)
        cells = [values[len(values) // 2], values[len(values) * 9 // 10], values[-1], slowest_mean]
        print(f"| {name} | " + " | ".join(f"{cell:,.{0 if cell >= 100 else 1}f}" for cell in cells) + " |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="measure the node on this machine, and print JSON")
    sample.add_argument("--pid", type=int, required=True)
    sample.add_argument("--url", required=True, help="the node's /metrics")
    sample.add_argument("--ca-file", required=True)
    sample.add_argument("--duration-s", type=float, default=10)
    sample.add_argument("--profile-s", type=float, default=4)
    sample.set_defaults(run=sample_node)
    summarize = commands.add_parser("summarize", help="print a Markdown table of the machines' samples")
    summarize.add_argument("samples", type=Path, nargs="+")
    summarize.add_argument("--rank-by", default="Commit, p99, ms", help="the row that selects the last tenth")
    summarize.set_defaults(run=summarize_samples)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
