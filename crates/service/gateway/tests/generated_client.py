"""Generates a client from the description that a node serves, and calls every operation through it.

`scripts/test-generated-client` runs this with KENVAT_BINARY set, and with `openapi-python-client` on the path.
"""

import base64
import importlib
import json
import os
import pkgutil
import re
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

AGENT_MODULE = Path(__file__).parents[3] / "modules/wasm/swap-agent.wasm"


def read_token(profile_path):
    return re.search(r"kv1_\w+", Path(profile_path).read_text())[0]


class GeneratedClientTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        command = [os.environ["KENVAT_BINARY"], "dev", "--port", "0", "--json"]
        cluster = subprocess.Popen(command, env={**os.environ, "KENVAT_HOME": directory.name}, stdout=subprocess.PIPE)
        for cleanup in (cluster.stdout.close, cluster.wait, cluster.terminate):
            self.addCleanup(cleanup)
        self.summary = json.loads(cluster.stdout.readline())
        self.url = self.summary["nodes"][0]["url"]
        os.environ["no_proxy"] = "*"
        options = ["--url", f"{self.url}/v1/openapi.json", "--output-path", f"{directory.name}/generated"]
        subprocess.run(["openapi-python-client", "generate", "--meta=none", "--fail-on-warning", *options], check=True)
        sys.path.insert(0, directory.name)
        self.models = importlib.import_module("generated.models")
        operations = pkgutil.iter_modules(importlib.import_module("generated.api.default").__path__)
        self.unused_operations = {operation.name for operation in operations}

    def send_request(self, operation, secret, *arguments, expected_status=200, **options):
        """Returns the parsed response."""
        self.unused_operations.discard(operation)
        with importlib.import_module("generated").AuthenticatedClient(self.url, secret, timeout=90) as client:
            send = importlib.import_module(f"generated.api.default.{operation}").sync_detailed
            response = send(*arguments, client=client, **options)
        self.assertEqual(response.status_code, expected_status, response.content)
        return response.parsed

    def test_every_operation(self):
        models, admin_token = self.models, read_token(self.summary["admin_profile"])
        token, settings = read_token(self.summary["profile"]), models.SessionSettings(3_600_000)
        session = self.send_request("open_session", token, body=settings, expected_status=201)
        self.assertEqual(
            self.send_request("run_call", token, body=models.SingleCall("get_account")).result["name"], "developer"
        )
        sequences = iter(range(1, 100))

        def send_in_session(operation, *arguments, **options):
            return self.send_request(operation, session.secret, session.id, *arguments, **options)

        def submit_command(command, **options):
            return send_in_session("submit_call", next(sequences), body=command, **options)

        def call_method(target, method, *arguments):
            return submit_command(models.CallCommand(method, target, list(arguments))).result

        mint = call_method(session.root, "create_ledger", {"name": "gold", "supply": {"units": 2**64 - 1}})["root"]
        treasury = models.Reference.from_dict(call_method(mint["$ref"], "get_treasury"))
        self.assertEqual(call_method(treasury, "get_balance"), {"$int": str(2**64 - 1)})
        reader = submit_command(models.AttenuateCommand(models.Restriction(["get_balance"]), treasury)).result
        refusal = submit_command(models.CallCommand("withdraw", reader["$ref"], [1]), expected_status=422)
        self.assertEqual((refusal.error.outcome, refusal.error.code), ("rejected", "Forbidden"))
        submit_command(models.DropCommand([reader["$ref"]]), expected_status=204)

        code = {"$bytes": base64.b64encode(AGENT_MODULE.read_bytes()).decode()}
        agent = call_method(0, "spawn", {"code": code, "shard": 1})["root"]
        terms = {"give": 5, "want": 7, "data": 1, "timeout_us": 3600 * 10**6}
        offer = models.CallCommand("make_offer", treasury, [9, agent, treasury.to_dict(), terms])
        offer_sequence = submit_command(offer, wait_ms=0, expected_status=202).sequence
        self.assertEqual(call_method(treasury, "inspect_offer", 9)["state"], "open")
        purse_id = str(call_method(treasury, "get_id"))
        self.assertEqual(self.send_request("inspect_offer", admin_token, treasury.vat, purse_id, "9").give, 5)
        self.assertEqual([entry.want for entry in self.send_request("list_offers", admin_token, 1).entries], [7])
        self.assertEqual([entry.shard for entry in self.send_request("search_offers", admin_token).offers], [1])
        self.send_request("search_offers", admin_token, ledger="unknown", expected_status=422)
        self.send_request("refund_offer", admin_token, 1, 1, expected_status=404)
        self.assertEqual(
            [entry.result for entry in self.send_request("audit_ledgers", admin_token).entries], ["balanced"]
        )
        batch = self.send_request("read_settlements", admin_token, body=models.SettlementQuery(recent_count=5))
        self.assertEqual((batch.settlements, batch.is_caught_up), ([], True))
        self.assertGreater(self.send_request("read_usage", admin_token, by_vat=True).entries[0].cost_ns, 0)
        self.assertEqual(self.send_request("list_cluster_events", admin_token).entries[-1].action, "refund_offer")
        self.assertEqual(len(self.send_request("get_cluster", admin_token).health.nodes), 3)
        self.send_request("cordon_node", admin_token, 2, expected_status=204)
        self.send_request("start_maintenance", admin_token, 3, duration_s=60, expected_status=204)
        self.send_request("set_leader_zones", admin_token, zones="a", expected_status=400)
        self.send_request("uncordon_node", admin_token, 2, expected_status=204)
        self.send_request("end_maintenance", admin_token, 3, expected_status=204)
        self.send_request("clear_leader_zones", admin_token, expected_status=204)
        audit = self.send_request("audit_ledgers", admin_token).entries[0]
        names = self.send_request("get_names", admin_token, ids=str(audit.vat)).names
        self.assertEqual(names.to_dict(), {str(audit.vat): audit.name})

        call_method(treasury, "set_listener", {"$own": 4})
        purse = call_method(treasury, "withdraw", 1)
        commands = [models.CallCommand("transfer", purse["$ref"], [treasury.to_dict(), 1])]
        commands.append(models.CallCommand("cancel_offer", treasury, [9]))
        page = send_in_session("submit_batch", body=models.Batch(next(sequences), commands))
        self.assertEqual(page.admitted_sequence, next(sequences))
        self.assertEqual(send_in_session("get_reply", offer_sequence).result["outcome"], "refunded")
        events = send_in_session("list_events").events
        self.assertEqual([event.method for event in events if isinstance(event, models.Message)], ["handle_deposit"])
        later_events = send_in_session("list_events", confirm_replies="2,3").events
        self.assertEqual([event.index for event in later_events[:2]], [1, 4])

        send_in_session("submit_call", 1000, body=models.FenceCommand(True), expected_status=204)
        self.assertEqual(send_in_session("get_position").admitted_sequence, 1000)
        self.assertEqual(send_in_session("get_call_state", 999).state, "replyless")
        answer = send_in_session("claim_session", body=models.Claim(0))
        self.assertEqual((answer.is_granted, answer.epoch), (False, 1))
        answer = send_in_session("claim_session", body=models.Claim(answer.epoch))
        self.assertEqual((answer.is_granted, answer.epoch), (True, 2))
        send_in_session("close_session", expected_status=204)
        self.assertEqual(send_in_session("get_position", expected_status=410).error.code, "SessionEnded")

        self.send_request("get_backup", admin_token, "daily", expected_status=404)
        backup = self.send_request("start_backup", admin_token, "daily").to_dict()
        while backup["state"] == "running":
            time.sleep(0.1)
            backup = self.send_request("get_backup", admin_token, "daily").to_dict()
        self.assertEqual(backup["state"], "complete", backup)
        self.assertIn("kenvat_ready", self.send_request("get_metrics", "unused"))
        self.assertEqual(self.send_request("check_liveness", "unused"), "alive\n")
        self.assertEqual(self.send_request("check_readiness", "unused"), "ready\n")
        self.assertIn("servers", self.send_request("get_description", "unused"))
        self.assertEqual(self.unused_operations, set())


if __name__ == "__main__":
    unittest.main()
