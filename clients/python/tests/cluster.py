"""A cluster of real processes, started with `kenvat dev`, which restarts a killed node within seconds."""

import json
import os
import re
import subprocess
import threading
from pathlib import Path

REPOSITORY = Path(__file__).parents[3]
BINARY = Path(os.environ["KENVAT_BINARY"])


def get_module_path(name):
    return REPOSITORY / f"crates/modules/wasm/{name}.wasm"


def read_module(name):
    return get_module_path(name).read_bytes()


def read_token(profile_path):
    return re.search(r"kv1_\w+", Path(profile_path).read_text())[0]


class Cluster:
    def __init__(self, directory, *arguments):
        self.process = subprocess.Popen(
            [BINARY, "dev", "--port", "0", "--json", *arguments],
            env=os.environ | {"KENVAT_HOME": str(directory)},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        line = self.process.stdout.readline()
        assert line, self.process.stderr.read()
        summary = json.loads(line)
        self.token, self.admin_token = read_token(summary["profile"]), read_token(summary["admin_profile"])
        self.admin_profile_path = summary["admin_profile"]
        #: Whether a node has been killed or paused since `wait_until_replicated`.
        self.has_had_fault = False
        self.ca_certificate = Path(summary["admin_profile"]).with_name("ca.pem").read_text()
        self.addresses = [node["address"] for node in summary["nodes"]]
        self.plain_urls = [node["url"] for node in summary["nodes"]]
        self.urls = [url.replace("http:", "https:") for url in self.plain_urls]
        #: By address. A killed node has none until its restart.
        self.process_ids = {node["address"]: node["process_id"] for node in summary["nodes"]}
        threading.Thread(target=self.track_restarts, daemon=True).start()

    def track_restarts(self):
        for line in self.process.stderr:
            if match := re.search(r"The node at (\S+) ended .* as process (\d+)", line):
                self.process_ids[match[1]] = int(match[2])

    def wait_until_replicated(self):
        """A node rejoins only while both others run, so an earlier fault would turn the next one into an outage."""
        if self.has_had_fault:
            arguments = ["status", "--wait", "replicated", "--timeout-s", "120", "--profile", self.admin_profile_path]
            subprocess.run([BINARY, *arguments], check=True)
            self.has_had_fault = False

    def stop(self):
        self.process.terminate()
        self.process.wait()
