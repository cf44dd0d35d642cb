"""References, and the base of their typed wrappers."""

from __future__ import annotations

from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any, TypedDict

from .futures import Future, Stream, retry_while_overloaded

if TYPE_CHECKING:
    from .session import Session

#: What `Session.restore_reference` needs, as JSON. It is useless without the session's secret.
SavedReference = TypedDict("SavedReference", {"$ref": int, "vat": str})
Conversion = Callable[[Any], Any]


@dataclass(frozen=True, slots=True)
class Reference:
    """An object that one session may call. It occupies a slot of the session until `release`."""

    session: Session
    slot: int
    #: The vat that the reference points into, as attested by the kernel.
    vat: int

    def call(self, method: str, *arguments: object, is_urgent: bool = False) -> Future[Any]:
        """Queues the call at once, behind the session's earlier calls.

        `is_urgent` is for a call that frees resources, such as a cancel. It is never shed.
        """
        return self.session._submit_call(self.slot, method, arguments, is_urgent=is_urgent)

    def attenuate(self, *, methods: Sequence[str] | None = None, expiry_us: int | None = None) -> Future[Reference]:
        """Returns a reference that permits only `methods`, until `expiry_us` (Unix time)."""
        return self.session._submit_command(
            {"target": self.slot, "attenuate": {"methods": methods, "expiry_us": expiry_us}}
        )

    def release(self) -> None:
        self.session._drop_slot(self.slot)

    def save(self) -> SavedReference:
        return {"$ref": self.slot, "vat": str(self.vat)}


class RemoteObject:
    """The base of typed wrappers. A wrapper may be passed wherever its reference may."""

    def __init__(self, reference: Reference) -> None:
        if not isinstance(reference, Reference):
            raise TypeError(f"{type(self).__name__} needs a Reference, not {type(reference).__name__}")
        self.reference = reference

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.reference})"

    def _call_method(self, method: str, *arguments: object, convert: Conversion | None = None) -> Future[Any]:
        return self.reference.session._submit_call(self.reference.slot, method, arguments, convert=convert)

    def _start_step(self, method: str, *arguments: object) -> Future[Any]:
        """Makes one read of an operation that may take several. Its reply is never retained."""
        session, slot = self.reference.session, self.reference.slot
        return retry_while_overloaded(partial(session._submit_call, slot, method, arguments, is_internal=True))

    async def _read_pages(
        self, method: str, list_arguments: Callable[[object], Sequence[object]]
    ) -> AsyncIterator[Any]:
        """Calls `method` with the arguments for each cursor, until a page has no `next`."""
        cursor = None
        while True:
            page = await self._start_step(method, *list_arguments(cursor))
            yield page
            if (cursor := page.get("next")) is None:
                return

    def _list_items(self, method: str, *arguments: object, convert: Conversion | None = None) -> Stream[Any]:
        async def read_items() -> AsyncIterator[list[Any]]:
            async for page in self._read_pages(method, lambda cursor: (*arguments, cursor)):
                # Ledgers call a page's content `entries`, and built-in objects `items`.
                items = page["entries" if "entries" in page else "items"]
                yield list(map(convert, items)) if convert else items

        return Stream(read_items())


def omit_absent_fields(**fields: object) -> dict[str, object]:
    return {name: value for name, value in fields.items() if value is not None}
