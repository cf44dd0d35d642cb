//! An in-process cluster with two ledgers, arbitrary calls into it, and the invariants that they must not break.

use std::time::Duration;

use arbitrary::Arbitrary;
use kenvat_harness::interface::{
    Amount, Decode, Decoder, Encode, Encoder, Group, ItemRange, LedgerOptions, Supply, Terms,
};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, Result, create_own_handle};
use kenvat_test_market::{HarnessClient, Ledger, run_audit};

/// Methods of the ledger, the escrow and an account's home. None creates a ledger, so all ledgers are audited.
const METHODS: &str = "make_offer cancel_offer swap settle reject transfer deposit withdraw issue redeem close \
    get_balance list_items list_holds inspect_offer get_deposit_facet get_read_only_facet create_spending_facet \
    get_spending_limit set_listener get_id get_ledger get_treasury get_auditor get_info create_purse audit get_usage \
    get_item_metadata recover_purses describe set_reference get_reference remove_reference list_references upload \
    remove_upload export_token revoke_token list_tokens publish unpublish lookup list_directory handle_offer approve";
const PROTECTED_UNITS: u64 = 100;
/// Four of these outlast any offer, and one is shorter than a session's idle timeout.
const QUARTER_YEAR: Duration = Duration::from_secs(92 * 24 * 3600);

#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Method(u8);

impl Method {
    pub fn get_name(self) -> &'static str {
        METHODS.split(' ').cycle().nth(self.0.into()).unwrap()
    }
}

/// A CBOR value, which may be malformed.
#[derive(Arbitrary, Debug)]
pub enum Value {
    SmallNumber(u8),
    /// An index into the references that the caller holds.
    Reference(u8),
    Array(Vec<Value>),
    Terms {
        give: u8,
        want: u8,
        is_item: [bool; 2],
        timeout_ms: u16,
        min_fill: Option<u8>,
        group_size: Option<u8>,
    },
    Number(u64),
    Null,
    Text(String),
    Bytes(Vec<u8>),
    Raw(Vec<u8>),
}

/// An array of values, with the references that they index.
pub struct Arguments<'a>(pub &'a [Value], pub &'a [Handle]);

pub fn select_element<T: Copy>(elements: &[T], index: u8) -> T {
    elements[usize::from(index) % elements.len()]
}

impl Encode for Arguments<'_> {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        let create_amount = |number: u8, is_item| match is_item {
            true => Amount::from_items([number.into()]),
            false => Amount::Units(number.into()),
        };
        encoder.begin_array(self.0.len());
        for value in self.0 {
            match value {
                Value::SmallNumber(number) => encoder.write_u64((number % 8).into()),
                Value::Reference(index) => encoder.write_handle(select_element(self.1, *index)),
                Value::Array(values) => Self(values, self.1).encode(encoder),
                &Value::Terms { give, want, is_item, timeout_ms, min_fill, group_size } => {
                    let terms = Terms::new(create_amount(give % 8, is_item[0]), create_amount(want % 8, is_item[1]));
                    let min_fill = min_fill.map(|count| (count % 8).into());
                    let group = group_size.map(|size| Group { id: 0, size: (size % 4).into() });
                    Terms { min_fill, group, ..terms }
                        .with_timeout(Duration::from_millis(timeout_ms.into()))
                        .encode(encoder);
                }
                Value::Number(number) => encoder.write_u64(*number),
                Value::Null => encoder.write_null(),
                Value::Text(text) => encoder.write_str(text),
                Value::Bytes(bytes) => encoder.write_bytes(bytes),
                Value::Raw(bytes) => encoder.write_encoded(bytes),
            }
        }
    }
}

/// The references in any payload.
pub struct ReceivedReferences(pub Vec<Handle>);

impl Decode<'_> for ReceivedReferences {
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        decoder.skip_value().map(|_| Self(decoder.handles().into()))
    }
}

pub struct Market {
    pub harness: Harness,
    /// The home of the account that makes the arbitrary calls. It owns both mints.
    pub home: Handle,
    /// What that account holds, including its own object, which can act as an agent.
    pub references: Vec<Handle>,
    ledgers: [Ledger<Handle>; 2],
    /// A purse of another account, to which `references` give no access.
    protected_purse: Handle,
}

impl Market {
    /// Creates a fungible and a non-fungible ledger, with one open offer each.
    pub fn open() -> Result<Self> {
        let mut harness = Harness::new(HarnessOptions { shard_count: 2, ..HarnessOptions::default() });
        let (home, agent) = (harness.create_account("caller"), create_own_handle(1));
        let mut open_ledger =
            |supply| HarnessClient { harness: &mut harness, home }.open_ledger(&LedgerOptions::new("test", supply));
        let ledgers = [
            open_ledger(Supply::Units(u64::MAX))?,
            open_ledger(Supply::Items(ItemRange { first: 0, last: u64::MAX }))?,
        ];
        let [units, items] = ledgers.map(|ledger| ledger.treasury);

        let other_home = harness.create_account("other");
        let other_ledger = harness.share_reference(ledgers[0].public_facet, other_home)?;
        let protected_purse = harness.call(other_ledger, "create_purse", &NoArguments)?;
        let deposit_facet = harness.call(protected_purse, "get_deposit_facet", &NoArguments)?;
        let deposit_facet = harness.share_reference(deposit_facet, home)?;
        harness.call::<()>(units, "transfer", &(deposit_facet, PROTECTED_UNITS))?;

        let (unit, item) = (Amount::Units(1), Amount::from_items([1]));
        for (purse, destination, give, want) in [(units, items, &unit, &item), (items, units, &item, &unit)] {
            let terms = Terms::new(give.clone(), want.clone()).with_timeout(Duration::from_secs(100));
            harness.start_call(purse, "make_offer", &(0, agent, destination, terms));
        }
        harness.run_until_idle();
        let [unit_facets, item_facets] = ledgers.map(|ledger| [ledger.mint, ledger.treasury, ledger.public_facet]);
        let references = [unit_facets, item_facets, [agent, deposit_facet, home]].concat();
        Ok(Self { harness, home, references, ledgers, protected_purse })
    }

    /// Checks, after a crash, that every offer ends, that units are conserved and that the protected purse lost none.
    pub fn check_invariants(mut self) -> Result {
        self.harness.crash_all_shards();
        self.harness.run_until_idle();
        for _ in 0..4 {
            self.harness.advance_time(QUARTER_YEAR);
            self.harness.call::<ReceivedReferences>(self.home, "get_account", &NoArguments)?;
            assert!(self.harness.call::<u64>(self.protected_purse, "get_balance", &NoArguments)? >= PROTECTED_UNITS);
        }
        for ledger in self.ledgers {
            let report = run_audit(&mut self.harness, ledger)?;
            assert!(report.is_balanced && report.hold_count == 0, "{report:?}");
        }
        let alarms: Vec<_> = self.harness.cluster().get_statuses().flat_map(|status| status.alarms).collect();
        assert!(alarms.is_empty(), "{alarms:?}");
        Ok(())
    }
}
