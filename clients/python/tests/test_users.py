"""Wallets, a home's lists, and the closure of accounts."""

import time
import uuid

import pytest
from cluster import read_module

from kenvat_client import Home, KenvatError, Wallet

DAY_US = 86_400_000_000


def test_user_spends_within_the_limit_of_a_wallet(client, home):
    treasury = home.create_ledger("credits", units=1000).result().get_treasury().result()
    purse, agent = treasury.withdraw(100).result(), home.spawn(read_module("swap-agent")).result().root
    wallet = home.create_wallet("ann", {"cash": {"purse": purse, "limit": 30, "period_us": DAY_US}}, {"sale": agent})
    expiry_us = time.time_ns() // 1000 + DAY_US
    token = home.export_token(wallet.result(), "login", expiry_us=expiry_us).result()
    assert expiry_us in [entry["expiry_us"] for entry in home.list_tokens()]

    subject, purses, references = Wallet(client.open_session(token).result().root).get_contents().result()
    cash = purses["cash"]
    cash.spending.submit_offer(
        "1", references["sale"], cash.deposit, give=20, want=1, data=1, timeout_us=DAY_US
    ).result()
    with pytest.raises(KenvatError, match="spending limit 10"):
        cash.spending.transfer(cash.deposit, 11).result()
    assert (subject, cash.read_only.get_balance().result()) == ("ann", 80)
    assert [(offer["subject"], offer["give"]) for offer in home.list_offers()] == [("ann", 20)]
    assert sorted(entry["balance"] for entry in home.list_purses()) == [80, 900]
    assert list(home.list_wallets()) == [{"subject": "ann"}]
    home.delete_wallet("ann").result()
    with pytest.raises(KenvatError, match="unknown or revoked"):
        client.open_session(token).result()


def test_operator_disables_and_deletes_an_account(administration, client, home, account_name):
    home.create_ledger("points", units=7).result()
    administration.set_account_disabled(account_name, True).result()
    with pytest.raises(KenvatError, match="has disabled account"):
        home.get_account().result()
    heir_name = uuid.uuid4().hex
    heir = Home(client.open_session(administration.create_account(heir_name).result()).result().root)
    administration.delete_account(account_name, sweep_to=heir_name).result()
    assert administration.find_account(account_name).result() is None
    assert [(entry["ledger_name"], entry["balance"]) for entry in heir.list_purses()] == [("points", 7)]
