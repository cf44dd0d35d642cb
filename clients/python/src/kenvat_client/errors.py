"""Errors, each of which states what became of its call."""

from collections.abc import Mapping
from typing import Any, Literal, NoReturn

Outcome = Literal["not_submitted", "rejected", "failed", "unknown"]


class KenvatError(Exception):
    """The failure of a call or of a request.

    Attributes:
        outcome: `not_submitted` and `rejected` mean that the call had no effect. After `failed`, the method has run and
            given no result. After `unknown`, the call may have run, or may still run.
        code: The status of the reply, such as `Overloaded`, or a code of the HTTP API, such as `SessionEnded`.
        cause: With the code `Overloaded`, the limit that refused the call, such as `over_rate`.
        sequence: The command that made a batch invalid.
    """

    def __init__(
        self, outcome: Outcome, code: str, message: str, cause: str | None = None, sequence: int | None = None
    ) -> None:
        super().__init__(outcome, code, message)
        self.outcome: Outcome = outcome
        self.code = code
        self.message = message
        self.cause = cause
        self.sequence = sequence

    def __str__(self) -> str:
        return f"{self.code} ({self.outcome}): {self.message}"


def decode_error(body: Mapping[str, Any]) -> KenvatError:
    return KenvatError(body["outcome"], body["code"], body["message"], body.get("cause"), body.get("sequence"))


def change_outcome(error: KenvatError, outcome: Outcome) -> KenvatError:
    return KenvatError(outcome, error.code, error.message)


def refuse_argument(message: str) -> NoReturn:
    raise KenvatError("not_submitted", "InvalidArgument", message)
