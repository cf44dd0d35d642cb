"""What an account gives to one end user. `docs/marketplace.md` describes wallets."""

from typing import Any, NamedTuple, NotRequired, TypedDict

from .futures import Future
from .reference import Reference, RemoteObject
from .rights import Purse


class Allowance(TypedDict):
    """A full purse, and what a wallet may spend of it: once, or anew in each `period_us`."""

    purse: Purse[Any]
    limit: NotRequired[int]
    period_us: NotRequired[int]


class WalletPurse(NamedTuple):
    """The facets through which the user has one purse. `deposit` is the destination of the user's offers."""

    spending: Purse[Any]
    read_only: Purse[Any]
    deposit: Purse[Any]


class WalletContents(NamedTuple):
    subject: str
    purses: dict[str, WalletPurse]
    references: dict[str, Reference]


def _convert_contents(contents: Any) -> WalletContents:
    purses = {
        name: WalletPurse(*(Purse(facets[field]) for field in WalletPurse._fields))
        for name, facets in contents["purses"].items()
    }
    return WalletContents(contents["subject"], purses, contents["references"])


class Wallet(RemoteObject):
    """The root of a session with a wallet's token."""

    def get_contents(self) -> Future[WalletContents]:
        return self._call_method("get_contents", convert=_convert_contents)
