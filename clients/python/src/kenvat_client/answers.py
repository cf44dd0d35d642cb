"""The answers of the HTTP API. A proxy can answer with any status and body, so each kind has a check."""

from collections.abc import Callable
from typing import Any, get_args

from .errors import Outcome

#: Any JSON object. It is empty for any other body.
Answer = dict[str, Any]
#: Returns whether a node has produced an answer with a successful status.
AnswerCheck = Callable[[Answer], bool]


def _has_fields(answer: object, **types: type) -> bool:
    return isinstance(answer, dict) and all(isinstance(answer.get(name), kind) for name, kind in types.items())


def is_error(answer: Answer) -> bool:
    error = answer.get("error", {})
    return _has_fields(error, code=str, message=str) and error.get("outcome") in get_args(Outcome)


def is_opened_session(answer: Answer) -> bool:
    return _has_fields(answer, secret=str) and answer["secret"].startswith("kvs1_")


def is_event_page(answer: Answer) -> bool:
    return _has_fields(answer, events=list, admitted_sequence=int)


def is_position(answer: Answer) -> bool:
    return _has_fields(answer, admitted_sequence=int, last_event=int)


def is_claim(answer: Answer) -> bool:
    return _has_fields(answer, is_granted=bool, epoch=int)


def is_call_state(answer: Answer) -> bool:
    return _has_fields(answer, sequence=int, state=str)


def is_settlement_batch(answer: Answer) -> bool:
    return _has_fields(answer, settlements=list, cursor=str) and answer["cursor"].startswith("kvc1_")


def is_page(answer: Answer) -> bool:
    return _has_fields(answer, entries=list) and "next" in answer


def is_backup_state(answer: Answer) -> bool:
    state = answer.get("state")
    return (
        (state == "running" and _has_fields(answer, total_bytes=int))
        or (state == "complete" and _has_fields(answer.get("backup"), id=str))
        or (state == "failed" and _has_fields(answer, message=str))
    )
