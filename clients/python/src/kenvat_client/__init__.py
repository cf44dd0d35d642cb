"""The client for kenvat clusters. `docs/python-client.md` is its manual."""

from . import records
from .administration import Administration, Escrow
from .client import Client
from .errors import KenvatError, Outcome
from .futures import Future, Stream, retry_while_overloaded
from .home import Home, VatControl
from .reference import Reference, RemoteObject, SavedReference
from .rights import Auditor, IdempotencyKey, Ledger, Mint, Offer, Purse, StatementStream
from .session import Event, MessageEvent, ReplyEvent, Session
from .values import MapEntries, OwnObject, Tagged
from .wallet import Wallet

__all__ = [
    "Administration",
    "Auditor",
    "Client",
    "Escrow",
    "Event",
    "Future",
    "Home",
    "IdempotencyKey",
    "KenvatError",
    "Ledger",
    "MapEntries",
    "MessageEvent",
    "Mint",
    "Offer",
    "Outcome",
    "OwnObject",
    "Purse",
    "Reference",
    "RemoteObject",
    "ReplyEvent",
    "SavedReference",
    "Session",
    "StatementStream",
    "Stream",
    "Tagged",
    "VatControl",
    "Wallet",
    "records",
    "retry_while_overloaded",
]
