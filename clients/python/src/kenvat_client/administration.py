"""The operator's methods. `docs/built-in-objects.md` and `docs/escrow.md` describe them."""

from collections.abc import Mapping

from .futures import Future, Stream
from .home import TokenIssuer
from .records import (
    AccountSummary,
    LedgerSummary,
    LogEntry,
    OfferInfo,
    SessionSummary,
    SettlementPage,
    Usage,
    VatDescription,
    VatSummary,
)
from .reference import RemoteObject, omit_absent_fields


class Escrow(RemoteObject):
    """The operator's facet of one shard's escrow."""

    def list_offers(
        self, *, ledger: int | None = None, account: int | None = None, agent: int | None = None
    ) -> Stream[OfferInfo]:
        """Lists the open offers that match every given filter. `ledger` is one that an offer gives or wants."""
        filters = omit_absent_fields(ledger=ledger, account=account, agent=agent)
        return Stream(
            page["entries"] async for page in self._read_pages("list_offers", lambda cursor: [cursor, filters])
        )

    def read_settlements(self, cursor: int | None = None, *, wait_ms: int | None = None) -> Future[SettlementPage]:
        """Waits for up to `wait_ms` if there is no entry yet. Pass `next` as the `cursor` of the next call."""
        return self._call_method("read_settlements", cursor, wait_ms)

    def refund_offer(self, offer_id: int) -> Future[bool]:
        """Refunds an offer, even a binding one. Returns false if it is not open."""
        return self._call_method("refund_offer", offer_id)


class Administration(TokenIssuer):
    """The target of the administrator token. An `account` is given by its name or its id."""

    def create_account(self, name: str) -> Future[str]:
        """Returns the new account's token."""
        return self._create_token("create_account", lambda token_hash: [name, token_hash])

    def rotate_token(self, account: str | int, *, keep_sessions: bool = False) -> Future[str]:
        """Returns a new token. The sessions of the old one end, unless `keep_sessions` is true."""
        return self._create_token("rotate_token", lambda token_hash: [account, token_hash, keep_sessions])

    def find_account(self, account: str | int) -> Future[AccountSummary | None]:
        return self._call_method("find_account", account)

    def list_accounts(self) -> Stream[AccountSummary]:
        return self._list_items("list_accounts")

    def set_account_disabled(self, account: str | int, is_disabled: bool) -> Future[None]:
        """Stops or resumes the account's calls and debits, on every shard."""
        return self._call_method("set_account_disabled", account, is_disabled)

    def delete_account(self, account: str | int, *, sweep_to: str | int) -> Future[None]:
        """Deletes the account and its contracts. Its purses and mints become those of the account `sweep_to`."""
        return self._call_method("delete_account", account, sweep_to)

    def get_usage(self, account: str | int) -> Future[Usage]:
        return self._call_method("get_usage", account)

    def set_quotas(self, account: str | int, quotas: Mapping[str, int]) -> Future[dict[str, int]]:
        """Returns all quotas of the account."""
        return self._call_method("set_quotas", account, quotas)

    def list_vats(self, account: str | int) -> Stream[VatSummary]:
        return self._list_items("list_vats", account)

    def list_sessions(self, account: str | int | None, *, min_idle_ms: int = 0) -> Stream[SessionSummary]:
        """As a home's. With `None` as `account`, they are the operator's own sessions."""
        return self._list_items("list_sessions", account, min_idle_ms)

    def close_session(self, account: str | int | None, session: int, *, min_idle_ms: int = 0) -> Future[bool]:
        return self._call_method("close_session", account, session, min_idle_ms)

    def describe_vat(self, vat: int) -> Future[VatDescription]:
        return self._call_method("describe_vat", vat)

    def get_vat_logs(self, vat: int, after_index: int | None = None) -> Future[list[LogEntry]]:
        return self._call_method("get_vat_logs", vat, after_index)

    def suspend_vat(self, vat: int) -> Future[None]:
        return self._call_method("suspend_vat", vat)

    def resume_vat(self, vat: int) -> Future[None]:
        return self._call_method("resume_vat", vat)

    def delete_vat(self, vat: int) -> Future[None]:
        """Refunds the offers that are open at the vat."""
        return self._call_method("delete_vat", vat)

    def list_ledgers(self) -> Stream[LedgerSummary]:
        return self._list_items("list_ledgers")

    def set_ledger_frozen(self, ledger: int, is_frozen: bool) -> Future[None]:
        """Stops or resumes all new debits of a ledger, whatever its issuer does."""
        return self._call_method("set_ledger_frozen", ledger, is_frozen)

    def get_escrow(self, shard: int) -> Future[Escrow]:
        return self._call_method("get_escrow", shard, convert=lambda escrow: Escrow(escrow["inspection"]))

    def get_agent_escrow(self, agent: int) -> Future[Escrow]:
        """Returns the escrow that holds the offers to the vat `agent`."""
        # Bits 4 to 23 of a vat's id are its shard.
        return self.get_escrow(agent >> 4 & 0xF_FFFF)
