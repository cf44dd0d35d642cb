"""The mapping between Python values and the JSON of the HTTP API."""

from __future__ import annotations

import contextlib
import json
import math
from base64 import b64decode, b64encode
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from .errors import refuse_argument
from .reference import Reference, RemoteObject

if TYPE_CHECKING:
    from .session import Session

MAX_NESTING_DEPTH = 100
#: The node's limit for a body, less the fields of a batch.
MAX_COMMAND_BYTES = (16 << 20) - 64

_encode_json = json.JSONEncoder(ensure_ascii=False, check_circular=False, separators=(",", ":")).encode


@dataclass(frozen=True, slots=True)
class OwnObject:
    """An object of the client. Calls to it arrive as events."""

    id: int


@dataclass(frozen=True, slots=True)
class Tagged:
    """A value with a CBOR tag."""

    tag: int
    value: Any


@dataclass(frozen=True, slots=True)
class MapEntries:
    """A map that no `dict` can hold, because a key is repeated or not hashable."""

    entries: Sequence[tuple[Any, Any]]


def encode_command(command: Mapping[str, object], session: Session) -> bytes:
    """Returns JSON, so that later changes to the arguments cannot alter a command that is sent again."""
    try:
        encoded = _encode_json({key: _convert_value(value, session, 0) for key, value in command.items()}).encode()
    except UnicodeEncodeError as error:
        refuse_argument(f"text is not valid Unicode: {error.reason}")
    if len(encoded) > MAX_COMMAND_BYTES:
        refuse_argument(f"command size {len(encoded)} exceeds {MAX_COMMAND_BYTES}")
    return encoded


def _convert_value(value: object, session: Session, depth: int) -> object:
    if depth > MAX_NESTING_DEPTH:
        refuse_argument(f"nesting is deeper than {MAX_NESTING_DEPTH} levels")
    if value is None or isinstance(value, str):
        return value
    if isinstance(value, int):
        if not -(2**64) <= value < 2**64:
            refuse_argument(f"an integer of {value.bit_length()} bits exceeds the limit of 64")
        # The node would round a lower number to a float.
        return value if value >= -(2**63) else {"$int": str(int(value))}
    if isinstance(value, (list, tuple)):
        return [_convert_value(item, session, depth + 1) for item in value]
    if isinstance(value, RemoteObject):
        value = value.reference
    if isinstance(value, Reference):
        if value.session.id != session.id:
            refuse_argument(f"slot {value.slot} belongs to session {value.session.id}, not {session.id}")
        return {"$ref": value.slot}
    if isinstance(value, Mapping):
        if all(isinstance(key, str) and not key.startswith("$") for key in value):
            return {key: _convert_value(field, session, depth + 1) for key, field in value.items()}
        return _convert_entries(value.items(), session, depth)
    if isinstance(value, (bytes, bytearray, memoryview)):
        return {"$bytes": b64encode(bytes(value)).decode()}
    if isinstance(value, float):
        return value if math.isfinite(value) else {"$float": str(float(value))}
    if isinstance(value, OwnObject):
        return {"$own": _convert_value(value.id, session, depth)}
    if isinstance(value, Tagged):
        return {"$tag": _convert_value([value.tag, value.value], session, depth)}
    if isinstance(value, MapEntries):
        return _convert_entries(value.entries, session, depth)
    refuse_argument(f"a value of type {type(value).__name__} cannot be sent")


def _convert_entries(entries: Iterable[tuple[object, object]], session: Session, depth: int) -> object:
    return {"$map": [_convert_value(entry, session, depth) for entry in entries]}


def decode_value(value: Any, session: Session) -> Any:
    """Converts parsed JSON."""
    if isinstance(value, list):
        return [decode_value(item, session) for item in value]
    if not isinstance(value, dict):
        return value
    if "$int" in value:
        return int(value["$int"])
    if "$ref" in value:
        return Reference(session, decode_value(value["$ref"], session), int(value["vat"]))
    if "$bytes" in value:
        return b64decode(value["$bytes"])
    if "$float" in value:
        return float(value["$float"])
    if "$tag" in value:
        return Tagged(*(decode_value(item, session) for item in value["$tag"]))
    if "$map" in value:
        entries = [(decode_value(key, session), decode_value(field, session)) for key, field in value["$map"]]
        with contextlib.suppress(TypeError):
            if len(fields := dict(entries)) == len(entries):
                return fields
        return MapEntries(entries)
    return {key: decode_value(field, session) for key, field in value.items()}
