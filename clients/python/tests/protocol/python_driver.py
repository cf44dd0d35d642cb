"""Runs the operations that `drivers.py` describes with the Python client."""

import json
import sys
from functools import partial

from kenvat_client import Auditor, Client, Future, Home, KenvatError, OwnObject, Purse, Reference, ReplyEvent
from kenvat_client.futures import get_io_thread
from kenvat_client.values import decode_value, encode_command


class Operations:
    def __init__(self, urls, ca_certificate, timeout_ms, **_):
        self.client = Client(urls, ca_certificate=ca_certificate, timeout_s=timeout_ms / 1000)
        self.session = self.events = None

    def use_session(self, future):
        self.session = future.result()
        self.events = self.session.receive_events()
        return self.session.expose_secret()

    def open(self, **arguments):
        return self.use_session(self.client.open_session(**arguments))

    def resume(self, **arguments):
        return self.use_session(self.client.resume_session(**arguments))

    def call(self, target, method, arguments):
        return Reference(self.session, target, 0).call(method, *map(self.decode_argument, arguments))

    def decode_argument(self, argument):
        is_own_object = isinstance(argument, dict) and "$own" in argument
        return OwnObject(argument["$own"]) if is_own_object else decode_value(argument, self.session)

    def release(self, target):
        Reference(self.session, target, 0).release()

    async def receive_event(self):
        event = await anext(self.events)
        if event.error:
            raise event.error
        return {"result": event.result} if isinstance(event, ReplyEvent) else {"arguments": event.arguments}

    def get_next_sequence(self):
        return self.session.next_sequence

    def count_references(self):
        return len(list(Home(self.session.root).list_references()))

    def abandon_offer(self, target):
        purse = Purse(Reference(self.session, target, 0))
        purse.make_offer(OwnObject(1), purse, give=1, want=1, timeout_us=10**9)
        return self.session.detach()

    def get_journal_end(self, target):
        return Auditor(Reference(self.session, target, 0)).get_journal_end(0)

    def read_feed(self, token):
        return [entry["id"] for batch in self.client.read_settlements(token) for entry in batch["settlements"]]

    def start_operation(self, operation, **arguments):
        if operation == "receive_event":
            return get_io_thread().start_operation(self.receive_event)
        future = Future()
        try:
            result = getattr(self if hasattr(self, operation) else self.session, operation)(**arguments)
            if isinstance(result, Future):
                return result
            future.set_result(result)
        except KenvatError as error:
            future.set_exception(error)
        return future

    def print_answer(self, operation_id, future):
        try:
            answer = {"result": future.result()}
        except KenvatError as error:
            answer = {"error": {"outcome": error.outcome, "code": error.code, "message": error.message}}
        sys.stdout.buffer.write(encode_command({"id": operation_id, **answer}, self.session) + b"\n")
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    operations = Operations(**json.loads(sys.argv[1]))
    for operation_id, line in enumerate(sys.stdin):
        operations.start_operation(**json.loads(line)).add_done_callback(partial(operations.print_answer, operation_id))
