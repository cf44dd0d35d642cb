"""The types of the results of built-in objects and ledgers. At run time each is a `dict`."""

from typing import Any, Generic, Literal, NotRequired, TypedDict, TypeVar

from .reference import Reference, RemoteObject

#: Units of a fungible right, or item ids.
Amount = int | list[int]
AmountT = TypeVar("AmountT", bound=Amount)
WantT = TypeVar("WantT", bound=Amount)


class ItemRange(TypedDict):
    """An inclusive range of item ids."""

    first: int
    last: int


class Supply(TypedDict, total=False):
    """It has exactly one field."""

    units: int
    items: ItemRange


class NearPlacement(TypedDict):
    near: Reference | RemoteObject


class SpreadPlacement(TypedDict):
    spread: int


#: A partition's number, the shard of an object, or the shard with an index modulo the number of shards.
Placement = int | NearPlacement | SpreadPlacement


class RetainedKey(TypedDict):
    key: str
    retention_us: int


class PaidReceipt(TypedDict, Generic[AmountT, WantT]):
    outcome: Literal["paid"]
    amount: WantT
    change: NotRequired[AmountT]
    reason: NotRequired[str]
    #: Holds the payout if the destination was unusable.
    purse: NotRequired[Reference]
    #: The agent's shard and the number in its feed.
    settlement: NotRequired[list[int]]


class RefundReceipt(TypedDict, Generic[AmountT]):
    outcome: Literal["refunded"]
    amount: AmountT
    reason: str


Receipt = PaidReceipt[AmountT, WantT] | RefundReceipt[AmountT]


class SubmittedOffer(TypedDict, Generic[AmountT, WantT]):
    """An offer that is open at its agent, or has a `receipt`."""

    offer_key: int
    receipt: NotRequired[Receipt[AmountT, WantT]]


class Group(TypedDict):
    """`size` offers of one user to one agent that settle together or not at all."""

    id: int
    size: int


class OfferInfo(TypedDict):
    state: Literal["awaiting_policy", "open", "awaiting_payout"]
    #: The vat that acts next.
    waiting_for: int
    give_ledger: int
    purse: int
    offer_key: int
    give: Amount
    id: NotRequired[int]
    want_ledger: NotRequired[int]
    want: NotRequired[Amount]
    deadline_us: NotRequired[int]
    account: NotRequired[int]
    is_agent_suspended: NotRequired[bool]
    subject: NotRequired[str]
    min_fill: NotRequired[int]
    #: The sum of the payouts of an offer with `min_fill`. Its `give` and `want` are what remains.
    received: NotRequired[Amount]
    group: NotRequired[Group]
    is_cancellable: NotRequired[bool]
    #: Only the operator's `inspect_offer` reveals it.
    data: NotRequired[Any]


class Hold(TypedDict, Generic[AmountT]):
    offer_key: int
    amount: AmountT
    escrow: NotRequired[int]


class LedgerInfo(TypedDict):
    name: str
    supply: Supply
    policy: NotRequired[int]
    partition_count: NotRequired[int]
    is_frozen: NotRequired[bool]
    is_policy_exempt: NotRequired[bool]
    is_seizable: NotRequired[bool]
    #: The shards that have not confirmed the latest change of a setting.
    unconfirmed_shards: NotRequired[list[int]]


class AuditReport(TypedDict):
    is_balanced: bool
    supply_total: int
    purse_total: int
    hold_total: int
    purse_count: int
    hold_count: int


class PurseSummary(TypedDict):
    purse: int
    account: int
    balance: NotRequired[int]
    is_frozen: NotRequired[bool]


class Deposit(TypedDict, Generic[AmountT]):
    """The argument of a listener's `handle_deposit`."""

    source: int
    destination: int
    amount: AmountT
    memo: NotRequired[str]


class JournalEntry(TypedDict, Generic[AmountT]):
    """One change of a purse's balance or holds. `docs/history.md` describes the fields."""

    number: int
    time_us: int
    kind: Literal["debit", "credit", "reversal", "hold", "release", "refund", "change", "payout"]
    purse: int
    amount: AmountT
    balance: NotRequired[int]
    counterparty: NotRequired[int]
    offer_key: NotRequired[int]
    memo: NotRequired[str]
    #: The agent's shard and the number in its feed.
    settlement: NotRequired[list[int]]
    key: NotRequired[str]
    is_seizure: NotRequired[bool]


class Statement(TypedDict, Generic[AmountT]):
    """Newest first. `is_truncated` is set on the last page if older entries are no longer retained."""

    entries: list[JournalEntry[AmountT]]
    next: NotRequired[int]
    is_truncated: bool


class JournalPage(TypedDict, Generic[AmountT]):
    """Oldest first. `missed_count` entries after the cursor are no longer retained."""

    entries: list[JournalEntry[AmountT]]
    next: int
    missed_count: int
    #: The shards that have not confirmed in time that all their entries have arrived. Later pages will have those.
    missing_shards: NotRequired[list[int]]
    #: Present if a restore has undone the entry before the cursor: the number of the entry that now precedes it.
    #: If you have not processed that entry, continue after your last one below it.
    previous_number: NotRequired[int]


class OutcomeSearch(TypedDict, Generic[AmountT]):
    outcome: NotRequired[Literal["paid", "refunded"]]
    #: The release or the refund, whose `memo` is the reason.
    entry: NotRequired[JournalEntry[AmountT]]
    is_open: bool
    #: Whether the offer may have ended in an entry that is no longer retained.
    is_truncated: bool


class SettledOffer(TypedDict):
    account: int
    give_ledger: int
    purse: int
    offer_key: int
    give: Amount
    change: NotRequired[Amount]
    payout_ledger: int
    destination: int
    payout: Amount
    #: What the offer still gives, if it has stayed open after this fill.
    remainder_count: NotRequired[int]
    subject: NotRequired[str]
    group: NotRequired[Group]


class SettledFee(TypedDict):
    ledger: int
    destination: int
    amount: Amount


class Settlement(TypedDict):
    """`number` identifies it among the settlements of its shard. `account` is that of the agent."""

    number: int
    time_us: int
    agent: int
    account: int
    offers: list[SettledOffer]
    fees: list[SettledFee]


class SettlementPage(TypedDict):
    """Oldest first. `missed_count` entries after the cursor are no longer retained."""

    entries: list[Settlement]
    next: int
    missed_count: int


class ShardSettlement(Settlement):
    #: `shard` and `number` as text.
    id: str
    shard: int


class ExpiredSettlements(TypedDict):
    """The shard deleted `count` settlements before they were read."""

    kind: Literal["expired"]
    shard: int
    count: int


class UndoneSettlements(TypedDict):
    """A restore has undone the settlements that were read from `first_number` on."""

    kind: Literal["undone"]
    shard: int
    first_number: int


class SettlementBatch(TypedDict):
    #: Each precedes the batch's settlements of its shard.
    gaps: list[ExpiredSettlements | UndoneSettlements]
    settlements: list[ShardSettlement]
    #: Save it in the same transaction as the batch's effects.
    cursor: str
    #: Their settlements follow in later batches.
    unavailable_shards: list[int]
    is_caught_up: bool


class AccountSummary(TypedDict):
    account: int
    name: str
    shard: int


class AccountInfo(AccountSummary):
    shard_count: int


class Usage(TypedDict):
    usage: dict[str, int]
    quotas: dict[str, int]


class UsageRow(TypedDict):
    account: int
    #: With `by_vat`: a contract, 0 for the account's other work, or 1 for contracts beyond the hourly limit.
    vat: NotRequired[int]
    start_us: int
    turn_count: int
    fuel_used: int
    written_bytes: int
    cost_ns: int
    stored_byte_hours: int


class AdministrativeEvent(TypedDict):
    time_us: int
    action: str
    arguments: dict[str, Any]
    token_label: str | None
    token_hash: str | None
    #: The session or contract that has made a call, and its account.
    caller: int | None
    account: int | None


class NamedReference(TypedDict):
    name: str
    vat: int


class Upload(TypedDict):
    code_hash: str
    size_bytes: int


class TokenSummary(TypedDict):
    token_hash: str
    label: str
    vat: int
    expiry_us: int | None


class AccountPurse(TypedDict):
    ledger: int
    ledger_name: str
    purse: int
    #: Absent in a ledger of items.
    balance: NotRequired[int]
    is_frozen: NotRequired[bool]


class WalletSummary(TypedDict):
    subject: str


class SessionSummary(TypedDict):
    session: int
    #: The vat of its token's target.
    vat: int
    #: It is up to 10 s less than the time since its last request.
    idle_ms: int
    idle_timeout_ms: int
    pending_call_count: int
    event_bytes: int


class DirectoryEntry(TypedDict):
    path: str
    vat: int


class VatSummary(TypedDict):
    vat: int
    role: str
    state: str
    heap_bytes: int
    inbox_message_count: int


class VatDescription(TypedDict):
    vat: int
    role: Literal["kernel", "account", "session", "contract", "ledger", "escrow"]
    upgradable: bool
    code_hash: NotRequired[str | None]
    interface: NotRequired[str | None]
    methods: NotRequired[list[str] | None]
    expiry_us: NotRequired[int | None]
    details: NotRequired[dict[str, int | str]]


class LogEntry(TypedDict):
    index: int
    time_us: int
    level: int
    text: str


class LedgerSummary(TypedDict):
    vat: int
    account: int
    partitions: NotRequired[list[int]]
    #: The argument of `Auditor`.
    audit: Reference


class BackupSummary(TypedDict):
    id: str
    unix_time_s: int
    shard_count: int
    size_bytes: int
