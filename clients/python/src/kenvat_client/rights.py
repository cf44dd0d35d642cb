"""Typed wrappers for ledgers, purses and offers. `docs/rights.md` describes the methods."""

from __future__ import annotations

import re
import secrets
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any, Generic, cast

from .errors import KenvatError
from .futures import Future, Stream, get_io_thread
from .records import (
    AmountT,
    AuditReport,
    Group,
    Hold,
    ItemRange,
    JournalEntry,
    JournalPage,
    LedgerInfo,
    OfferInfo,
    OutcomeSearch,
    Placement,
    PurseSummary,
    Receipt,
    RetainedKey,
    Statement,
    SubmittedOffer,
    WantT,
)
from .reference import Reference, RemoteObject, omit_absent_fields
from .values import OwnObject, Tagged

#: Your name for one operation, such as an order number. A repeat with the same key, from any session, has no effect and
#: gets the first outcome. That is retained for 24 hours after the operation has ended, or for `retention_us`.
IdempotencyKey = str | RetainedKey
Target = Reference | RemoteObject

MAX_CURSOR = 2**63 - 1
#: The ledger's refusal of a cursor beyond the end of its journal.
JOURNAL_END_PATTERN = re.compile(
    r"(?:(shards \[.*\] are unavailable); )?`cursor` \d+ exceeds the next entry number (\d+)$"
)


def _require_key(key: IdempotencyKey | None) -> IdempotencyKey:
    """A ledger reads null as no key, and would then run every repeat. It refuses an empty key."""
    return "" if key is None else key


class _LedgerFacet(RemoteObject):
    def get_info(self) -> Future[LedgerInfo]:
        return self._call_method("get_info")

    def audit(self) -> Future[AuditReport]:
        """Sums the actual purses and holds, in as many calls as that takes."""
        first_step = self._start_step("audit", None)

        async def run_audit() -> AuditReport:
            progress = await first_step
            while progress.get("report") is None:
                progress = await self._start_step("audit", progress.get("run"))
            # A total of 2**64 is a CBOR bignum.
            totals = progress["report"].items()
            report = {
                name: int.from_bytes(total.value) if isinstance(total, Tagged) else total for name, total in totals
            }
            return cast(AuditReport, report)

        return get_io_thread().start_operation(run_audit)


class Ledger(_LedgerFacet, Generic[AmountT]):
    """The public facet of a ledger."""

    def create_purse(self, *, placement: Placement | None = None) -> Future[Purse[AmountT]]:
        """By default, the purse is on the session's shard."""
        return self._call_method("create_purse", placement, convert=Purse)

    def get_item_metadata(self, item: int) -> Future[str | None]:
        return self._call_method("get_item_metadata", item)


class Auditor(_LedgerFacet, Generic[AmountT]):
    """The read-only facet of a whole ledger. Without a `partition_count`, it has only partition 0."""

    def list_purses(self, partition: int) -> Stream[PurseSummary]:
        return self._list_items("list_purses", partition)

    def read_journal(self, partition: int, cursor: int | None = None) -> Future[JournalPage[AmountT]]:
        """Returns no entries once the reader has caught up. Pass `next` as the `cursor` of the next call."""
        return self._call_method("read_journal", partition, cursor)

    def get_journal_end(self, partition: int) -> Future[int]:
        """Returns the number that the next entry gets. An export that stops there ends although the ledger is in use.

        It fails if a shard that may have earlier entries is unavailable for the client's `timeout_s`.
        """
        deadline_s = time.monotonic() + self.reference.session._requester.timeout_s
        first_step = self._start_step("read_journal", partition, MAX_CURSOR)

        async def parse_refusal(step: Future[Any]) -> int:
            while True:
                try:
                    await step
                except KenvatError as error:
                    if not (match := JOURNAL_END_PATTERN.search(error.message)):
                        raise
                else:
                    raise KenvatError("failed", "UnexpectedReply", "read_journal accepted a cursor beyond its end")
                if not match[1]:
                    return int(match[2])
                if time.monotonic() >= deadline_s:
                    raise KenvatError("unknown", "Unavailable", f"{match[1]}, so their newest entries may be missing")
                step = self._start_step("read_journal", partition, MAX_CURSOR)

        return get_io_thread().start_operation(lambda: parse_refusal(first_step))


class Mint(RemoteObject, Generic[AmountT]):
    """The issuer's facet of a ledger."""

    def get_ledger(self) -> Future[Ledger[AmountT]]:
        return self._call_method("get_ledger", convert=Ledger)

    def get_treasury(self) -> Future[Purse[AmountT]]:
        return self._call_method("get_treasury", convert=Purse)

    def get_auditor(self) -> Future[Auditor[AmountT]]:
        return self._call_method("get_auditor", convert=Auditor)

    def issue(
        self, destination: Purse[AmountT], amount: AmountT, metadata: str | None = None, memo: str | None = None
    ) -> Future[None]:
        return self._call_method("issue", destination, amount, metadata, None, memo)

    def issue_once(
        self,
        key: IdempotencyKey,
        destination: Purse[AmountT],
        amount: AmountT,
        metadata: str | None = None,
        memo: str | None = None,
    ) -> Future[None]:
        return self._call_method("issue", destination, amount, metadata, _require_key(key), memo)

    def redeem(self, source: Purse[AmountT], amount: AmountT, memo: str | None = None) -> Future[None]:
        return self._call_method("redeem", source, amount, None, memo)

    def redeem_once(
        self, key: IdempotencyKey, source: Purse[AmountT], amount: AmountT, memo: str | None = None
    ) -> Future[None]:
        return self._call_method("redeem", source, amount, _require_key(key), memo)

    def set_frozen(self, is_frozen: bool) -> Future[None]:
        """Stops or resumes all new debits. Open offers still end as usual."""
        return self._call_method("set_frozen", is_frozen)

    def set_purse_frozen(self, purse_id: int, is_frozen: bool) -> Future[None]:
        """In a seizable ledger, stops or resumes the debits of one purse."""
        return self._call_method("set_purse_frozen", purse_id, is_frozen)

    def seize(self, key: IdempotencyKey, purse_id: int, amount: AmountT, memo: str | None = None) -> Future[None]:
        """In a seizable ledger, moves `amount` from any purse into the treasury, once for each `key`."""
        return self._call_method("seize", purse_id, amount, memo, _require_key(key))

    def replace_policy(self, policy: Target) -> Future[None]:
        """Fails unless the ledger has a policy whose vat is deleted."""
        return self._call_method("replace_policy", policy)

    def set_policy_exempt(self, is_exempt: bool) -> Future[None]:
        """Sets whether the calls of the ledger's policy skip their approval."""
        return self._call_method("set_policy_exempt", is_exempt)

    def enable_journal(self, entry_count: int, max_age_us: int | None = None) -> Future[None]:
        """Starts a journal that retains the newest `entry_count` entries of each partition, up to an age of `max_age_us`."""
        return self._call_method("enable_journal", entry_count, max_age_us)


class Purse(RemoteObject, Generic[AmountT]):
    """Any facet of a purse. `Purse[int]` holds units, and `Purse[list[int]]` items. An error reply means no change."""

    def get_id(self) -> Future[int]:
        return self._call_method("get_id")

    def get_ledger(self) -> Future[Ledger[AmountT]]:
        return self._call_method("get_ledger", convert=Ledger)

    def get_balance(self) -> Future[AmountT]:
        return self._call_method("get_balance")

    def list_items(self) -> Stream[ItemRange]:
        return self._list_items("list_items")

    def list_holds(self) -> Stream[Hold[AmountT]]:
        return self._list_items("list_holds")

    def transfer(self, destination: Purse[AmountT], amount: AmountT, memo: str | None = None) -> Future[None]:
        return self._call_method("transfer", destination, amount, memo)

    def transfer_once(
        self, key: IdempotencyKey, destination: Purse[AmountT], amount: AmountT, memo: str | None = None
    ) -> Future[None]:
        return self._call_method("transfer", destination, amount, memo, _require_key(key))

    def deposit(self, source: Purse[AmountT], amount: AmountT, memo: str | None = None) -> Future[None]:
        return self._call_method("deposit", source, amount, memo)

    def withdraw(self, amount: AmountT, *, placement: Placement | None = None) -> Future[Purse[AmountT]]:
        """By default, the new purse is on the session's shard."""
        return self._call_method("withdraw", amount, placement, convert=Purse)

    def withdraw_once(
        self, key: IdempotencyKey, amount: AmountT, *, placement: Placement | None = None
    ) -> Future[Purse[AmountT]]:
        """A repeat returns the same purse."""
        return self._call_method("withdraw", amount, placement, _require_key(key), convert=Purse)

    def make_offer(
        self,
        agent: Target,
        destination: Purse[WantT],
        *,
        give: AmountT,
        want: WantT,
        data: object = None,
        timeout_us: int | None = None,
        deadline_us: int | None = None,
        is_cancellable: bool | None = None,
        min_fill: int | None = None,
        group: Group | None = None,
        offer_key: int | None = None,
    ) -> Offer[AmountT, WantT]:
        """Offers `give` to `agent`. It needs `timeout_us`, `deadline_us` (Unix time) or both.

        `offer_key` must differ from that of every other open offer of this purse, and is random by default.
        With `min_fill`, the offer can settle in parts of at least that much of `want`, at its price. With `group`, it
        settles only together with the other offers of that group.
        """
        offer_key = secrets.randbits(64) if offer_key is None else offer_key
        terms = omit_absent_fields(give=give, want=want, data=data, timeout_us=timeout_us, deadline_us=deadline_us)
        terms |= omit_absent_fields(is_cancellable=is_cancellable, min_fill=min_fill, group=group)
        return Offer(self, offer_key, self._call_method("make_offer", offer_key, agent, destination, terms))

    def submit_offer(
        self,
        key: IdempotencyKey,
        agent: Target,
        destination: Purse[WantT],
        *,
        give: AmountT,
        want: WantT,
        data: object = None,
        timeout_us: int | None = None,
        deadline_us: int | None = None,
        is_cancellable: bool | None = None,
        min_fill: int | None = None,
        group: Group | None = None,
    ) -> Future[SubmittedOffer[AmountT, WantT]]:
        """Makes an offer once for each `key`, and returns as soon as it is open at `agent` or has ended."""
        terms = omit_absent_fields(give=give, want=want, data=data, timeout_us=timeout_us, deadline_us=deadline_us)
        terms |= omit_absent_fields(is_cancellable=is_cancellable, min_fill=min_fill, group=group)
        return self._call_method("submit_offer", _require_key(key), agent, destination, terms)

    def wait_for_receipt(self, key: IdempotencyKey) -> Future[Receipt[AmountT, Any]]:
        """Returns when the offer that was submitted under `key` has ended."""
        return self._call_method("wait_for_receipt", key)

    def cancel_offer(self, offer_key: int) -> Future[None]:
        """Succeeds also if the offer has ended. The receipt tells the outcome."""
        return self.reference.call("cancel_offer", offer_key, is_urgent=True)

    def inspect_offer(self, offer_key: int) -> Future[OfferInfo | None]:
        """Returns `None` if the offer has ended."""
        return self._call_method("inspect_offer", offer_key)

    def get_statement(self, cursor: int | None = None) -> Future[Statement[AmountT]]:
        """Returns one page. While it has a `next`, pass that as `cursor`."""
        return self._call_method("get_statement", cursor)

    def list_entries(self) -> StatementStream[AmountT]:
        """Reads the statement, newest first, as far as the caller iterates."""
        return StatementStream(self._read_pages("get_statement", lambda cursor: [cursor]))

    def find_outcome(self, offer_key: int) -> Future[OutcomeSearch[AmountT]]:
        """Searches the statement for the end of the newest offer with `offer_key`, in as many calls as that takes."""
        first_step = self._start_step("find_outcome", offer_key, None)

        async def read_last_page() -> Any:
            page = await first_step
            while page.get("next") is not None:
                page = await self._start_step("find_outcome", offer_key, page["next"])
            return page

        return get_io_thread().start_operation(read_last_page)

    def get_deposit_facet(self) -> Future[Purse[AmountT]]:
        return self._call_method("get_deposit_facet", convert=Purse)

    def get_read_only_facet(self) -> Future[Purse[AmountT]]:
        return self._call_method("get_read_only_facet", convert=Purse)

    def create_spending_facet(
        self, limit: int, *, period_us: int | None = None, subject: str | None = None
    ) -> Future[Purse[AmountT]]:
        """The limit is renewed after each `period_us`. Agents and policies see `subject`."""
        return self._call_method("create_spending_facet", limit, period_us, subject, convert=Purse)

    def get_spending_limit(self) -> Future[int]:
        return self._call_method("get_spending_limit")

    def set_listener(self, listener: Target | OwnObject | None) -> Future[None]:
        """`listener` gets `handle_deposit` for each transfer or issue into this purse."""
        return self._call_method("set_listener", listener)

    def close(self) -> Future[None]:
        return self._call_method("close")


@dataclass(frozen=True)
class Offer(Generic[AmountT, WantT]):
    purse: Purse[AmountT]
    offer_key: int
    #: Has its result when the offer ends, after its purses were credited. A resumed session finds it by its `sequence`.
    receipt: Future[Receipt[AmountT, WantT]]

    def cancel(self) -> Future[None]:
        return self.purse.cancel_offer(self.offer_key)

    def inspect(self) -> Future[OfferInfo | None]:
        return self.purse.inspect_offer(self.offer_key)


class StatementStream(Stream[JournalEntry[AmountT]]):
    #: Once the stream has ended, whether the purse had older entries that are no longer retained.
    is_truncated = False

    def __init__(self, pages: AsyncIterator[Statement[AmountT]]) -> None:
        async def read_entries() -> AsyncIterator[list[JournalEntry[AmountT]]]:
            async for page in pages:
                self.is_truncated = page["is_truncated"]
                yield page["entries"]

        super().__init__(read_entries())
