"""Times each reader of the settlement feed beside `kenvat bench swap`, and then the operator's other reports.

Usage: time_settlements.py KENVAT_BINARY [OPTION OF BENCH SWAP...]. Build the TypeScript client first.
"""

import json
import os
import re
import signal
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler
from pathlib import Path

from kenvat_client import Client

BINARY, *BENCH_OPTIONS = sys.argv[1:]
REPORT_COMMANDS = [
    "settlements --tail=1",
    "account usage --all --by-vat --format=csv",
    "cluster events",
    "session list",
    "offer list",
]
TYPESCRIPT_READER = f"""
import {{ Client }} from "{Path(__file__).resolve().parents[2]}/typescript/dist/src/node.js";
const client = new Client({{ urls: [process.argv[1]] }});
for await (const _ of client.readSettlements(process.env.KENVAT_TOKEN, {{ maxCount: 10000 }}));
"""


class Receiver(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        self.wfile.write(b"HTTP/1.1 204 No Content\r\n\r\n")


@contextmanager
def start_load() -> Iterator[tuple[subprocess.Popen[str], Path]]:
    """Returns the benchmark and its cluster's directory, once swaps settle."""
    with tempfile.TemporaryDirectory() as directory:
        command = [BINARY, "bench", "swap", "--json", *BENCH_OPTIONS]
        options = {"env": os.environ | {"TMPDIR": directory}, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        with subprocess.Popen(command, text=True, **options) as bench:
            while not (paths := list(Path(directory).glob("*/credentials/admin.toml"))):
                time.sleep(0.1)
            command = [BINARY, "settlements", "--json", "--tail=1", "--profile", paths[0]]
            while bench.poll() is None and not subprocess.run(command, capture_output=True, check=False).stdout:
                time.sleep(0.5)
            yield bench, paths[0].parents[1]


def measure_follower() -> None:
    with start_load() as (bench, directory):
        command = [BINARY, "settlements", "--json", "--follow", "--tail=0", "--cursor", directory / "cursor"]
        command += ["--profile", directory / "credentials/admin.toml"]
        follower, delays_ms = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL), []

        def sample_delays() -> None:
            for index, line in enumerate(follower.stdout):
                if index % 100 == 0 and line.endswith(b"\n"):
                    delays_ms.append(1000 * time.time() - json.loads(line)["time_us"] / 1000)

        threading.Thread(target=sample_delays, daemon=True).start()
        report = json.loads(bench.communicate()[0])
        follower.kill()
        usage = os.wait4(follower.pid, 0)[2]
    delays_ms.sort()
    count, cpu_s = 100 * len(delays_ms), usage.ru_utime + usage.ru_stime
    print(f"follow: {count} settlements, {1e6 * cpu_s / count:.1f} us of CPU each,", end=" ")
    print(f"delay p50 {delays_ms[len(delays_ms) // 2]:.0f} ms, p99 {delays_ms[len(delays_ms) * 99 // 100]:.0f} ms")
    print({name: value for name, value in report.items() if re.search("^settled|per_cpu|^p(50|99)_ms", name)})


def measure_backlog() -> None:
    with start_load() as (bench, directory), socketserver.ThreadingTCPServer(("127.0.0.1", 0), Receiver) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        node_commands = subprocess.check_output(["ps", "-ww", "-o", "args", "--ppid", str(bench.pid)], text=True)
        url = "http://" + re.findall(r"--http-listen-address (\S+)", node_commands)[0]
        time.sleep(10)
        bench.send_signal(signal.SIGSTOP)
        try:
            time_readers(directory, url, f"http://127.0.0.1:{server.server_address[1]}")
        finally:
            bench.send_signal(signal.SIGINT)
            bench.send_signal(signal.SIGCONT)
            server.shutdown()


def time_readers(directory: Path, url: str, webhook_url: str) -> None:
    profile_path = directory / "credentials/admin.toml"
    token = re.findall(r"kv1_\w+", profile_path.read_text())[0]
    (directory / "secret").write_text("whsec_" + "A" * 32)
    variables = os.environ | {"KENVAT_PROFILE": str(profile_path), "KENVAT_TOKEN": token, "no_proxy": "*"}

    def run_program(*command: str) -> None:
        subprocess.run(command, cwd=directory, env=variables, stdout=subprocess.DEVNULL, check=True)

    def count_with_python() -> int:
        with Client([url]) as client:
            return sum(len(batch["settlements"]) for batch in client.read_settlements(token, max_count=10_000))

    count = count_with_python()
    webhook_options = ["--cursor=cursor", "--webhook", webhook_url, "--webhook-secret-file=secret"]
    readers: dict[str, Callable[[], object]] = {
        "csv": lambda: run_program(BINARY, "settlements"),
        "jsonl": lambda: run_program(BINARY, "settlements", "--json"),
        "webhook": lambda: run_program(BINARY, "settlements", *webhook_options),
        "typescript": lambda: run_program("node", "--input-type=module", "--eval", TYPESCRIPT_READER, url),
        "python": count_with_python,
    }
    for name, read_feed in readers.items():
        start_s = time.monotonic()
        read_feed()
        print(f"{name}: {count / (time.monotonic() - start_s):.0f}/s of {count}")
    for command in REPORT_COMMANDS:
        start_s = time.monotonic()
        line_count = subprocess.check_output([BINARY, *command.split()], env=variables).count(b"\n")
        print(f"{command}: {line_count} lines in {1000 * (time.monotonic() - start_s):.0f} ms")


measure_follower()
measure_backlog()
