"""Partial fills, groups and seizures."""

import pytest
from cluster import read_module

from kenvat_client import KenvatError

TIMEOUT_US = 3600 * 10**6


def test_order_fills_in_parts_and_the_feed_shows_each(cluster, client, home):
    base, quote = (home.create_ledger(name, units=1000).result().get_treasury().result() for name in ["base", "quote"])
    book = home.spawn(read_module("order-book"), arguments=[base, quote, 0]).result().root
    facet = base.create_spending_facet(100, subject="ann").result()
    ask = facet.make_offer(book, quote, give=100, want=300, data=3, min_fill=30, timeout_us=TIMEOUT_US)
    quote.make_offer(book, base, give=120, want=40, data=3, timeout_us=TIMEOUT_US).receipt.result()
    info = base.inspect_offer(ask.offer_key).result()
    assert (info["give"], info["want"], info["received"], info["min_fill"]) == (60, 180, 120, 30)
    ask.cancel().result()
    receipt = ask.receipt.result()
    assert (receipt["outcome"], receipt["amount"], receipt["change"], receipt["reason"]) == (
        "paid",
        120,
        60,
        "cancelled",
    )
    settlements = [entry for batch in client.read_settlements(cluster.admin_token) for entry in batch["settlements"]]
    [fill] = [offer for entry in settlements for offer in entry["offers"] if offer["offer_key"] == ask.offer_key]
    assert (fill["give"], fill["payout"], fill["remainder_count"], fill["subject"]) == (40, 120, 60, "ann")

    member = base.make_offer(book, quote, give=1, want=0, data=3, group={"id": 1, "size": 2}, timeout_us=TIMEOUT_US)
    assert member.receipt.result()["reason"] == "rejected: the agent does not accept groups"


def test_issuer_freezes_a_purse_and_seizes_from_it(home):
    mint = home.create_ledger("credits", units=1000, is_seizable=True).result()
    mint.enable_journal(1000).result()
    purse = mint.get_treasury().result().withdraw(100).result()
    purse_id = purse.get_id().result()
    assert purse.get_ledger().result().get_info().result()["is_seizable"]
    mint.set_purse_frozen(purse_id, True).result()
    with pytest.raises(KenvatError, match="frozen the purse"):
        purse.withdraw(1).result()
    for _ in range(2):
        mint.seize("case-1", purse_id, 30, "chargeback").result()
    entry = purse.get_statement().result()["entries"][0]
    assert (entry["balance"], entry["memo"], entry["is_seizure"]) == (70, "chargeback", True)
