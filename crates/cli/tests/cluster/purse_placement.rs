//! The Rust client's typed forms of a purse's placement and of the mint's optional arguments.

use anyhow::Result;
use kenvat_client::interface::{Amount, IdempotencyKey, LedgerOptions, Placement, Supply};
use kenvat_client::objects::Purse;
use kenvat_ledger::ids::PurseKey;

use crate::fixture::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn purses_are_placed_and_mint_calls_have_memos() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(100))).await?.root;
    mint.enable_journal(10, None).await?;
    let (ledger, treasury, amount) = (mint.get_ledger().await?, mint.get_treasury().await?, Amount::Units(1));
    let get_shard =
        async |purse: &Purse| anyhow::Ok(PurseKey { vat: purse.0.vat(), id: purse.get_id().await? }.shard().0);
    for index in 0..2 {
        let purse = treasury.withdraw_to(None, &amount, Placement::Spread(index.into())).await?;
        let neighbor = ledger.create_purse_at(Placement::Near(&purse.0)).await?;
        assert_eq!([get_shard(&purse).await?, get_shard(&neighbor).await?], [index + 1; 2]);
    }

    let purse = ledger.create_purse().await?;
    mint.issue_with_memo(Some(IdempotencyKey::new("order")), &purse, &amount, None, "top-up").await?;
    mint.redeem_with_memo(None, &purse, &amount, "payout").await?;
    let entries = treasury.get_statement(None).await?.entries;
    let texts = Vec::from_iter(entries[..2].iter().map(|entry| (entry.memo.as_deref(), entry.key.as_deref())));
    assert_eq!(texts, [(Some("payout"), None), (Some("top-up"), Some("order"))]);
    assert!(mint.set_policy_exempt(true).await.unwrap_err().to_string().contains("the ledger has no policy"));
    Ok(())
}
