"""The typed wrappers reach their methods."""

import asyncio
from decimal import Decimal

import pytest
from cluster import read_module

from kenvat_client import Auditor, Home, KenvatError, Purse

MAX_AMOUNT = 2**64 - 1
SHARED_TERMS = {"data": 1, "timeout_us": 3_600_000_000}


class Market:
    """Alice has all the gold, and Bob has tickets 1 to 5."""

    def __init__(self, home):
        self.mint = home.create_ledger("gold", units=MAX_AMOUNT).result()
        ticket_mint = home.create_ledger("tickets", items={"first": 1, "last": 5}).result()
        self.gold, self.agent = self.mint.get_ledger().result(), home.spawn(read_module("swap-agent")).result().root
        self.alice_gold, self.bob_tickets = self.mint.get_treasury().result(), ticket_mint.get_treasury().result()
        self.bob_gold, self.alice_tickets = self.gold.create_purse().result(), self.bob_tickets.withdraw([]).result()


@pytest.fixture
def market(home):
    return Market(home)


def test_swap_keeps_large_amounts_exact(market):
    price = 2**63 + 1
    bid = market.alice_gold.make_offer(market.agent, market.alice_tickets, give=price, want=[3], **SHARED_TERMS)
    assert bid.inspect().result()["give"] == price
    assert [hold["offer_key"] for hold in market.alice_gold.list_holds()] == [bid.offer_key]
    ask = market.bob_tickets.make_offer(market.agent, market.bob_gold, give=[3], want=price, **SHARED_TERMS)
    assert (bid.receipt.result()["amount"], ask.receipt.result()["amount"]) == ([3], price)
    assert market.alice_gold.get_balance().result() == MAX_AMOUNT - price
    assert list(market.bob_tickets.list_items()) == [{"first": 1, "last": 2}, {"first": 4, "last": 5}]
    report = market.gold.audit().result()
    assert (report["is_balanced"], report["supply_total"]) == (True, MAX_AMOUNT)


@pytest.mark.parametrize("amount", [1.0, 0.5, True, -1, 2**64, Decimal(1), "1", None], ids=repr)
def test_only_an_unsigned_integer_is_an_amount(market, amount):
    with pytest.raises(KenvatError) as caught:
        market.alice_gold.transfer(market.bob_gold, amount).result()
    assert (caught.value.code, market.bob_gold.get_balance().result()) == ("InvalidArgument", 0)


def test_audit_of_all_item_ids_has_exact_totals(home):
    mint = home.create_ledger("seat", items={"first": 0, "last": MAX_AMOUNT}).result()
    ledger = mint.get_ledger().result()
    mint.issue(ledger.create_purse().result(), [MAX_AMOUNT], "last row").result()
    assert ledger.get_item_metadata(MAX_AMOUNT).result() == "last row"
    report = ledger.audit().result()
    assert (report["supply_total"], report["purse_total"]) == (2**64, 2**64)


async def test_more_offers_than_one_window_stay_open_and_are_cancelled(market):
    offers = [
        market.alice_gold.make_offer(market.agent, market.alice_tickets, give=1, want=[1], data=data, timeout_us=10**9)
        for data in range(1500)
    ]
    assert await market.alice_gold.get_balance() == MAX_AMOUNT - 1500
    assert len([hold async for hold in market.alice_gold.list_holds()]) == 1500
    await asyncio.gather(*(offer.cancel() for offer in offers))
    assert {(await offer.receipt)["reason"] for offer in offers} == {"cancelled"}


async def test_two_sessions_repeat_operations_under_their_keys(client, token, home, market):
    other_home = Home((await client.open_session(token)).root)
    await asyncio.gather(home.set_reference("alice", market.alice_gold), home.set_reference("bob", market.bob_gold))
    wallet = await market.alice_gold.withdraw_once("wallet", 100)
    other_wallet = await Purse(await other_home.get_reference("alice")).withdraw_once("wallet", 100)
    other_payee = Purse(await other_home.get_reference("bob"))
    await wallet.transfer_once("rent", market.bob_gold, 10)
    await other_wallet.transfer_once({"key": "rent", "retention_us": 60_000_000}, other_payee, 10)
    for _ in range(2):
        await market.mint.issue_once("top-up", wallet, 5)
        await market.mint.redeem_once("cash-out", wallet, 2)
    with pytest.raises(KenvatError, match="Conflict"):
        await wallet.transfer_once("rent", market.bob_gold, 11)
    with pytest.raises(KenvatError, match="the key is empty"):
        await wallet.transfer_once(None, market.bob_gold, 1)

    offer = await wallet.submit_offer("bid", market.agent, market.alice_tickets, give=30, want=[1], **SHARED_TERMS)
    assert "receipt" not in offer
    await market.bob_tickets.submit_offer("ask", market.agent, market.bob_gold, give=[1], want=30, **SHARED_TERMS)
    receipt = await other_wallet.wait_for_receipt("bid")
    assert (receipt["outcome"], receipt["amount"], await wallet.get_balance()) == ("paid", [1], 63)


async def test_facets_permit_only_their_methods(market):
    spender, reader = await market.alice_gold.create_spending_facet(10), await market.bob_gold.get_read_only_facet()
    await spender.transfer(await market.bob_gold.get_deposit_facet(), 4)
    await market.bob_gold.deposit(market.alice_gold, 1)
    assert (await spender.get_spending_limit(), await reader.get_balance()) == (6, 5)
    assert await reader.get_id() == await market.bob_gold.get_id()
    assert (await (await reader.get_ledger()).get_info())["name"] == "gold"
    await market.mint.redeem(market.bob_gold, 1)
    await spender.close()
    narrowed = Purse(await market.bob_gold.reference.attenuate(methods=["get_balance"]))
    assert await narrowed.get_balance() == 4
    for purse in [spender, reader, narrowed]:
        with pytest.raises(KenvatError):
            await purse.transfer(market.alice_gold, 1)


async def test_partitioned_ledger_is_frozen_revoked_and_recovered(home):
    leaked_mint = await home.create_ledger("coin", units=100, partition_count=4)
    ledger, treasury = await leaked_mint.get_ledger(), await leaked_mint.get_treasury()
    payer, payee = await treasury.withdraw(30, placement=1), await ledger.create_purse(placement=3)
    await leaked_mint.set_frozen(True)
    with pytest.raises(KenvatError, match="frozen"):
        await payer.transfer(payee, 12)
    mint = await home.revoke_mint(ledger.reference.vat)
    with pytest.raises(KenvatError, match="revoked"):
        await leaked_mint.set_frozen(False)
    await mint.set_frozen(False)
    await payer.transfer(payee, 12)
    assert await (await home.revoke_purse(payee)).get_balance() == 12
    assert await (await (await home.recover_mint(ledger)).get_treasury()).get_balance() == 70
    assert {18, 12} <= {await purse.get_balance() async for purse in home.recover_purses(ledger)}
    assert (await ledger.audit())["purse_total"] == 100


async def test_deleted_policy_is_replaced(home):
    old_policy, new_policy = [await home.spawn(read_module("currency-issuer")) for _ in range(2)]
    mint = await home.create_ledger("coin", units=100, policy=old_policy.root, policy_timeout_us=60_000_000)
    await old_policy.control.delete()
    await mint.replace_policy(new_policy.root)
    await mint.set_policy_exempt(True)
    info = await (await mint.get_ledger()).get_info()
    assert (info["policy"], info["is_policy_exempt"]) == (new_policy.root.vat, True)


async def test_issues_and_redemptions_of_placed_purses_have_memos(market):
    await market.mint.enable_journal(100)
    for index, placement in enumerate([{"near": market.agent}, {"spread": 2}]):
        purse = await market.gold.create_purse(placement=placement)
        await market.mint.issue(purse, 5, memo="first")
        await market.mint.issue_once(f"issue-{index}", purse, 5, memo="second")
        await market.mint.redeem(purse, 1, "third")
        await market.mint.redeem_once(f"redeem-{index}", purse, 1, "fourth")
        assert [entry["memo"] async for entry in purse.list_entries()] == ["fourth", "third", "second", "first"]


async def test_operator_follows_the_settlements(administration, market):
    escrow, page = await administration.get_agent_escrow(market.agent.vat), {"entries": [None], "next": None}
    while page["entries"]:
        page = await escrow.read_settlements(page["next"])
    next_page = escrow.read_settlements(page["next"], wait_ms=60_000)
    market.alice_gold.make_offer(market.agent, market.alice_tickets, give=MAX_AMOUNT, want=[3], **SHARED_TERMS)
    market.bob_tickets.make_offer(market.agent, market.bob_gold, give=[3], want=1, **SHARED_TERMS)
    [settlement] = (await next_page)["entries"]
    assert settlement["agent"] == market.agent.vat
    assert [offer["payout"] for offer in settlement["offers"]] in ([[3], MAX_AMOUNT], [MAX_AMOUNT, [3]])


async def test_journal_gives_statements_outcomes_and_pages(market):
    await market.mint.enable_journal(1000)
    wallet, auditor = await market.alice_gold.withdraw(500), await market.mint.get_auditor()
    offer = wallet.make_offer(market.agent, market.alice_tickets, give=1, want=[1], **SHARED_TERMS)
    await asyncio.gather(offer.cancel(), offer.receipt)
    await asyncio.gather(*(wallet.transfer(market.bob_gold, 1, str(number)) for number in range(300)))
    entries = wallet.list_entries()
    assert [entry.get("memo") async for entry in entries][:300] == [str(number) for number in reversed(range(300))]
    assert not entries.is_truncated
    assert (await wallet.get_statement())["entries"][0]["balance"] == 200
    assert (await wallet.find_outcome(offer.offer_key))["outcome"] == "refunded"
    end = await auditor.get_journal_end(0)
    assert [entry["memo"] for entry in (await auditor.read_journal(0, end - 1))["entries"]] == ["299"]
    assert sorted([purse["balance"] async for purse in auditor.list_purses(0)])[:2] == [200, 300]

    await asyncio.gather(*(market.alice_gold.transfer(market.bob_gold, 1) for _ in range(600)))
    entries = wallet.list_entries()
    assert ([entry async for entry in entries], entries.is_truncated) == ([], True)


async def test_home_manages_modules_names_and_tokens(client, home, account_name):
    assert (await home.get_account())["name"] == account_name
    code_hash = await home.upload(read_module("registry"))
    root, control = await home.spawn(code_hash, upgradable=True, shard=1)
    await control.upgrade(code_hash, drop_tasks=True)
    assert [upload["code_hash"] for upload in home.list_uploads()] == [(await control.describe())["code_hash"]]
    assert root.vat in [vat["vat"] for vat in home.list_vats()]
    assert await (await home.recover_control(root.vat)).get_logs() == await control.get_logs()
    assert (await home.describe(root))["role"] == "contract"
    await home.remove_upload(code_hash)

    await asyncio.gather(*(home.set_reference(f"name-{number}", root) for number in range(300)))
    await home.remove_reference("name-0")
    assert len(list(home.list_references())) == 299
    path = await home.publish("registry", root)
    assert (await home.lookup(path)).vat == root.vat
    assert {"path": path, "vat": root.vat} in list(home.list_directory())
    await home.unpublish("registry")

    session = await client.open_session(await home.export_token(root, "customer"))
    [token_hash] = [token["token_hash"] for token in home.list_tokens() if token["label"] == "customer"]
    await home.revoke_token(token_hash)
    with pytest.raises(KenvatError, match="SessionEnded"):
        await session.root.call("get", "key")


async def test_operator_refunds_freezes_and_rotates(client, administration, account_name, home, market):
    agent, ledger = market.agent.vat, market.gold.reference.vat
    terms = {"give": 5, "want": [1], "is_cancellable": False, **SHARED_TERMS}
    await market.alice_gold.submit_offer("bid", market.agent, market.alice_tickets, **terms)
    escrow = await administration.get_agent_escrow(agent)
    assert list(escrow.list_offers(account=1)) == []
    [offer] = escrow.list_offers(agent=agent)
    assert [await escrow.refund_offer(offer["id"]) for _ in range(2)] == [True, False]
    assert (await market.alice_gold.wait_for_receipt("bid"))["outcome"] == "refunded"

    await administration.set_ledger_frozen(ledger, True)
    [summary] = [summary for summary in administration.list_ledgers() if summary["vat"] == ledger]
    assert (await Auditor(summary["audit"]).get_info())["is_frozen"]
    await administration.suspend_vat(agent)
    assert (await administration.describe_vat(agent))["details"]["state"] == "suspended"
    await administration.resume_vat(agent)
    assert isinstance(await administration.get_vat_logs(agent), list)
    await administration.delete_vat(agent)
    assert ledger in [vat["vat"] for vat in administration.list_vats(account_name)]
    assert await administration.find_account(account_name) in list(administration.list_accounts())
    await administration.set_quotas(account_name, {"max_names": 7})
    assert (await administration.get_usage(account_name))["quotas"]["max_names"] == 7

    new_token = await administration.rotate_token(account_name)
    with pytest.raises(KenvatError, match="SessionEnded"):
        await home.get_account()
    assert (await Home((await client.open_session(new_token)).root).get_account())["name"] == account_name
