"""Typed wrappers for an account's home and its vats. `docs/built-in-objects.md` describes the methods."""

import hashlib
import secrets
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, overload

from .futures import Future, Stream
from .records import (
    AccountInfo,
    AccountPurse,
    AmountT,
    DirectoryEntry,
    ItemRange,
    LogEntry,
    NamedReference,
    OfferInfo,
    SessionSummary,
    TokenSummary,
    Upload,
    Usage,
    VatDescription,
    VatSummary,
    WalletSummary,
)
from .reference import Reference, RemoteObject, omit_absent_fields
from .rights import Ledger, Mint, Purse, Target
from .wallet import Allowance, Wallet


class VatControl(RemoteObject):
    def describe(self) -> Future[VatDescription]:
        return self._call_method("describe")

    def get_logs(self, after_index: int | None = None) -> Future[list[LogEntry]]:
        return self._call_method("get_logs", after_index)

    def upgrade(
        self,
        code: bytes | str,
        *,
        drain_timeout_ms: int | None = None,
        drop_tasks: bool | None = None,
        dry_run: bool | None = None,
    ) -> Future[None]:
        """Waits up to `drain_timeout_ms` for the contract's tasks. With `drop_tasks`, it discards those that remain.

        With `dry_run`, it fails like the upgrade would, but keeps the old code and its tasks in any case.
        """
        options = omit_absent_fields(
            code=code, drain_timeout_ms=drain_timeout_ms, drop_tasks=drop_tasks, dry_run=dry_run
        )
        return self._call_method("upgrade", options)

    def delete(self) -> Future[None]:
        return self._call_method("delete")


class SpawnedVat(NamedTuple):
    root: Reference
    control: VatControl


class TokenIssuer(RemoteObject):
    """The methods that a home and the administration object share."""

    def export_token(self, target: Target, label: str | None = None, *, expiry_us: int | None = None) -> Future[str]:
        """Returns a new token for `target`, which ends with its sessions at the Unix time `expiry_us`.

        Its secret never leaves this process.
        """
        return self._create_token("export_token", lambda token_hash: [target, token_hash, label, expiry_us])

    def revoke_token(self, token_hash: str) -> Future[None]:
        return self._call_method("revoke_token", token_hash)

    def list_tokens(self) -> Stream[TokenSummary]:
        return self._list_items("list_tokens")

    def _create_token(self, method: str, list_arguments: Callable[[str], Sequence[object]]) -> Future[str]:
        """Draws a token's secret. The call gets only its hash, and returns the shard that stores it."""
        secret = secrets.token_bytes(32)
        arguments = list_arguments(hashlib.sha256(secret).hexdigest())
        return self._call_method(method, *arguments, convert=lambda result: f"kv1_{result['shard']}_{secret.hex()}")


class Home(TokenIssuer):
    """The target of an account's token."""

    def get_account(self) -> Future[AccountInfo]:
        return self._call_method("get_account")

    def get_usage(self) -> Future[Usage]:
        return self._call_method("get_usage")

    def set_reference(self, name: str, target: Target, *, replace: bool = False) -> Future[None]:
        """Fails if `name` is taken, unless `replace` is true."""
        return self._call_method("set_reference", name, target, replace)

    def get_reference(self, name: str) -> Future[Reference]:
        return self._call_method("get_reference", name)

    def remove_reference(self, name: str) -> Future[None]:
        return self._call_method("remove_reference", name)

    def list_references(self) -> Stream[NamedReference]:
        return self._list_items("list_references")

    def upload(self, module: bytes) -> Future[str]:
        """Returns the module's hash."""
        return self._call_method("upload", module)

    def remove_upload(self, code_hash: str) -> Future[None]:
        return self._call_method("remove_upload", code_hash)

    def list_uploads(self) -> Stream[Upload]:
        return self._list_items("list_uploads")

    def spawn(
        self,
        code: bytes | str,
        *,
        arguments: Sequence[object] | None = None,
        upgradable: bool | None = None,
        shard: int | None = None,
    ) -> Future[SpawnedVat]:
        """`code` is a module, or the hash that `upload` returned."""
        options = omit_absent_fields(code=code, arguments=arguments, upgradable=upgradable, shard=shard)
        return self._call_method(
            "spawn", options, convert=lambda vat: SpawnedVat(vat["root"], VatControl(vat["control"]))
        )

    def list_sessions(self, *, min_idle_ms: int = 0) -> Stream[SessionSummary]:
        """Lists the sessions of all of the account's tokens."""
        return self._list_items("list_sessions", min_idle_ms)

    def close_session(self, session: int, *, min_idle_ms: int = 0) -> Future[bool]:
        """Returns false, and has no effect, unless `list_sessions` would list `session`."""
        return self._call_method("close_session", session, min_idle_ms)

    def list_vats(self) -> Stream[VatSummary]:
        return self._list_items("list_vats")

    def recover_control(self, vat: int) -> Future[VatControl]:
        return self._call_method("recover_control", vat, convert=VatControl)

    @overload
    def create_ledger(
        self,
        name: str,
        *,
        units: int,
        policy: Target | None = None,
        policy_timeout_us: int | None = None,
        partition_count: int | None = None,
        is_seizable: bool | None = None,
    ) -> Future[Mint[int]]: ...

    @overload
    def create_ledger(
        self,
        name: str,
        *,
        items: ItemRange,
        policy: Target | None = None,
        policy_timeout_us: int | None = None,
        is_seizable: bool | None = None,
    ) -> Future[Mint[list[int]]]: ...

    def create_ledger(
        self,
        name: str,
        *,
        units: int | None = None,
        items: ItemRange | None = None,
        policy: Target | None = None,
        policy_timeout_us: int | None = None,
        partition_count: int | None = None,
        is_seizable: bool | None = None,
    ) -> Future[Any]:
        """The supply is either `units` or `items`. It never changes, and starts in the treasury."""
        options = omit_absent_fields(
            name=name,
            supply=omit_absent_fields(units=units, items=items),
            policy=policy,
            policy_timeout_us=policy_timeout_us,
            partition_count=partition_count,
            is_seizable=is_seizable,
        )
        return self._call_method("create_ledger", options, convert=lambda vat: Mint(vat["root"]))

    def recover_purses(self, ledger: Ledger[AmountT]) -> Stream[Purse[AmountT]]:
        return self._list_items("recover_purses", ledger, convert=Purse)

    def recover_mint(self, ledger: Target | int) -> Future[Mint[Any]]:
        """Returns the mint of a ledger that this account created. `ledger` is its vat id, or any reference into it."""
        return self._call_method("recover_mint", ledger, convert=Mint)

    def revoke_mint(self, ledger: Target | int) -> Future[Mint[Any]]:
        """Invalidates every reference to that mint, its treasury and its auditor facet, and returns a new mint."""
        return self._call_method("revoke_mint", ledger, convert=Mint)

    def revoke_purse(self, purse: Purse[AmountT]) -> Future[Purse[AmountT]]:
        """Invalidates every reference to a purse that this account created, and returns a new one."""
        return self._call_method("revoke_purse", purse, convert=Purse)

    def list_purses(self) -> Stream[AccountPurse]:
        """Lists the account's purses in all ledgers."""
        return self._list_items("list_purses")

    def list_offers(self) -> Stream[OfferInfo]:
        """Lists the account's open offers at all agents."""
        return self._list_items("list_offers")

    def create_wallet(
        self,
        subject: str,
        purses: Mapping[str, Allowance],
        references: Mapping[str, Target] | None = None,
        *,
        replace: bool = False,
    ) -> Future[Wallet]:
        """Fails if `subject` has a wallet, unless `replace` is true. A replaced wallet keeps its tokens."""
        options = omit_absent_fields(subject=subject, purses=purses, references=references)
        return self._call_method("create_wallet", options, replace, convert=Wallet)

    def get_wallet(self, subject: str) -> Future[Wallet]:
        return self._call_method("get_wallet", subject, convert=Wallet)

    def delete_wallet(self, subject: str) -> Future[None]:
        """Closes the wallet's spending facets, and revokes its tokens. Its purses stay."""
        return self._call_method("delete_wallet", subject)

    def list_wallets(self) -> Stream[WalletSummary]:
        return self._list_items("list_wallets")

    def describe(self, target: Target) -> Future[VatDescription]:
        return self._call_method("describe", target)

    def publish(self, name: str, target: Target, *, replace: bool = False) -> Future[str]:
        """Returns the path, `<account name>/<name>`. Fails if `name` is taken, unless `replace` is true."""
        return self._call_method("publish", name, target, replace)

    def unpublish(self, name: str) -> Future[None]:
        return self._call_method("unpublish", name)

    def lookup(self, path: str) -> Future[Reference]:
        return self._call_method("lookup", path)

    def list_directory(self) -> Stream[DirectoryEntry]:
        return self._list_items("list_directory")
