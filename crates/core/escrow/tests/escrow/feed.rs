//! The settlement feed.

use kenvat_escrow::{Escrow, OPERATOR_OBJECT};
use kenvat_interface::{
    Allocation, Amount, Encode, Fee, Handle, SettledFee, SettledOffer, SettlementEntry, SettlementPage, Terms,
    decode_payload,
};
use kenvat_ledger::ids::{Facet, PurseKey, PurseObject, create_local_id};
use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, ReplyTarget};
use kenvat_protocol::settlement_feed::{FeedPage, FeedPosition, FeedQuery, FeedStart, RecordDecoder};
use kenvat_protocol::tables::SETTLEMENT_FEED;
use kenvat_protocol::{AccountId, Role, ShardId, Status, VatId};
use kenvat_shard_state::Quotas;
use kenvat_shard_state::keys::ID_EPOCH_KEY;
use kenvat_shard_state::outgoing::{Call, NEXT_REFERENCE};
use kenvat_shard_state::testing::MemoryHost;

const SHARD: ShardId = ShardId(1);
const AGENT: VatId = VatId::new(SHARD, Role::Contract, 1);
const READER: VatId = VatId::new(ShardId(2), Role::Session, 1);
const ACCOUNT: AccountId = AccountId(VatId::new(SHARD, Role::Account, 1).0);
const MONEY: VatId = VatId::new(ShardId(2), Role::Ledger, 1);
const TICKETS: VatId = VatId::new(ShardId(3), Role::Ledger, 1);
const SOURCE: u64 = create_local_id(ShardId(2), 0, 7);
const DESTINATION: u64 = create_local_id(ShardId(3), 0, 8);

fn create_destination(vat: VatId) -> ObjectReference {
    PurseObject { key: PurseKey { vat, id: DESTINATION }, epoch: 0, facet: Facet::Deposit }.to_reference()
}

struct Fixture {
    escrow: Escrow,
    host: MemoryHost,
    last_offer_id: u64,
}

impl Fixture {
    fn new(quotas: Quotas) -> Self {
        let mut host = MemoryHost::new(SHARD, 3, quotas);
        Self { escrow: open_escrow(&mut host), host, last_offer_id: 0 }
    }

    fn fail_over(&mut self) {
        self.host.discard_changes();
        self.escrow = open_escrow(&mut self.host);
    }

    /// Commits the open batch, and runs a step.
    fn commit(&mut self) {
        let batch_id = self.host.commit_batch(|batch, batch_id| self.escrow.write_changes(batch, batch_id));
        self.escrow.handle_commit(batch_id);
        self.escrow.run_step(10_000_000, &mut self.host).unwrap();
    }

    fn send_call(&mut self, sender: VatId, call: Call) {
        self.escrow.handle_message(&mut call.into_message(sender, ACCOUNT), &mut self.host).unwrap();
    }

    /// The offer's key is its id.
    fn add_offer(&mut self, (give_ledger, give): (VatId, Amount), (want_ledger, want): (VatId, Amount)) -> u64 {
        self.last_offer_id += 1;
        let (id, terms) = (self.last_offer_id, Terms::new(give, want).with_deadline_us(1 << 60));
        let call = Call::to_peer(
            self.escrow.id(),
            "add",
            &(id, (SOURCE, id), ACCOUNT.0, NEXT_REFERENCE, NEXT_REFERENCE, terms),
        );
        self.send_call(
            give_ledger,
            call.with_object(ObjectReference::new(AGENT, 0)).with_object(create_destination(want_ledger)),
        );
        id
    }

    fn create_decision(&self, method: &'static str, arguments: &impl Encode) -> Call {
        Call::new(ObjectReference::new(self.escrow.id(), ROOT_OBJECT), method, arguments)
    }

    fn swap_offers(&mut self) {
        let (money, ticket) = ((MONEY, Amount::Units(100)), (TICKETS, Amount::Items(vec![5])));
        let offer_ids = (self.add_offer(money.clone(), ticket.clone()), self.add_offer(ticket, money));
        self.send_call(AGENT, self.create_decision("swap", &offer_ids));
    }

    fn request_page(&mut self, cursor: Option<u64>, wait_ms: u64) {
        let call =
            Call::new(ObjectReference::new(self.escrow.id(), OPERATOR_OBJECT), "read_settlements", &(cursor, wait_ms));
        self.send_call(READER, call.with_reply(Some(ReplyTarget { vat: READER, call_id: 1, account: ACCOUNT })));
    }

    fn take_answers(&mut self) -> Vec<Result<SettlementPage, Status>> {
        let decode_answer = |Message { kind, payload, .. }| match kind {
            MessageKind::Reply { status: Status::Ok, .. } => Some(Ok(decode_payload(&payload, &mut []).unwrap())),
            MessageKind::Reply { status, .. } => Some(Err(status)),
            MessageKind::Call { .. } => None,
        };
        self.host.messages.drain(..).filter_map(decode_answer).collect()
    }

    fn read_page(&mut self, cursor: Option<u64>) -> SettlementPage {
        self.request_page(cursor, 0);
        let [answer] = self.take_answers().try_into().unwrap();
        answer.unwrap()
    }

    /// Returns the numbers of all settlements from `cursor` on, and the count of the missed ones.
    fn read_numbers(&mut self, mut cursor: u64) -> (Vec<u64>, u64) {
        let (mut numbers, mut missed_count) = (Vec::new(), 0);
        loop {
            let page = self.read_page(Some(cursor));
            (cursor, missed_count) = (page.next, missed_count + page.missed_count);
            if page.entries.is_empty() {
                return (numbers, missed_count);
            }
            numbers.extend(page.entries.iter().map(|entry| entry.number));
        }
    }

    /// Returns the first page from `start`, and the numbers in all pages, each of which has one record.
    fn export_numbers(&mut self, start: FeedStart) -> (FeedPage, Vec<u64>) {
        let mut read_page =
            |start| self.escrow.read_feed(FeedQuery { start, max_bytes: 1 }, &mut self.host.state).unwrap();
        let first_page = read_page(start);
        let (mut page, mut numbers) = (first_page.clone(), Vec::new());
        while let [record] = &page.records[..] {
            let mut decoder = RecordDecoder::new(record.clone()).unwrap();
            let entries = std::iter::from_fn(|| decoder.read_entry().unwrap());
            numbers.extend(entries.map(|entry| entry.number).filter(|&number| number >= page.start.number));
            page = read_page(FeedStart::At(FeedPosition { number: page.next_number, ..page.start }));
            assert_eq!((page.first_undone_number, page.expired_count), (None, 0));
        }
        assert_eq!((page.records.len(), page.next_number), (0, first_page.end_number));
        (first_page, numbers)
    }

    fn get_stored_bytes(&self) -> usize {
        let records = self.host.state.values.iter().filter(|(key, _)| key.table == SETTLEMENT_FEED);
        records.map(|(_, value)| value.len()).sum()
    }
}

fn open_escrow(host: &mut MemoryHost) -> Escrow {
    let mut escrow = Escrow::open(SHARD, 100, &mut host.state).unwrap();
    escrow.is_ledger_native = true;
    escrow
}

fn create_offer(
    offer_key: u64,
    (give_ledger, give): (VatId, Amount),
    (payout_ledger, payout): (VatId, Amount),
) -> SettledOffer {
    let (account, give_ledger, payout_ledger) = (ACCOUNT.0, give_ledger.0, payout_ledger.0);
    SettledOffer {
        remainder_count: None,
        subject: None,
        group: None,
        account,
        give_ledger,
        purse: SOURCE,
        offer_key,
        give,
        change: None,
        payout_ledger,
        destination: DESTINATION,
        payout,
    }
}

#[test]
fn entries_have_the_offers_and_fees_of_committed_settlements() {
    let mut fixture = Fixture::new(Quotas::default());
    let (money, ticket) = ((MONEY, Amount::Units(100)), (TICKETS, Amount::Items(vec![5])));
    fixture.host.time.time_us = 1_000;
    fixture.swap_offers();
    fixture.host.time.time_us = 1_500;
    let price = (MONEY, Amount::Units(80));
    let (bid, ask) =
        (fixture.add_offer(money.clone(), ticket.clone()), fixture.add_offer(ticket.clone(), price.clone()));
    let allocations = vec![
        Allocation { offer_id: bid, payout: ticket.1.clone(), change: Some(Amount::Units(15)) },
        Allocation { offer_id: ask, payout: price.1.clone(), change: None },
    ];
    let fees = vec![Fee::<Handle> { destination: NEXT_REFERENCE, amount: Amount::Units(5) }];
    fixture.send_call(
        AGENT,
        fixture.create_decision("settle", &(allocations, fees)).with_object(create_destination(MONEY)),
    );
    assert_eq!(fixture.read_page(None), SettlementPage { entries: Vec::new(), next: 1, missed_count: 0 });

    fixture.commit();
    fixture.swap_offers();
    fixture.fail_over();
    let create_entry = |number, time_us, offers, fees| SettlementEntry {
        number,
        time_us,
        agent: AGENT.0,
        account: ACCOUNT.0,
        offers,
        fees,
    };
    let swapped_offers =
        vec![create_offer(1, money.clone(), ticket.clone()), create_offer(2, ticket.clone(), money.clone())];
    let settled_offers = vec![
        SettledOffer { change: Some(Amount::Units(15)), ..create_offer(bid, money, ticket.clone()) },
        create_offer(ask, ticket, price),
    ];
    let fee = SettledFee { ledger: MONEY.0, destination: DESTINATION, amount: Amount::Units(5) };
    let entries =
        vec![create_entry(1, 1_000, swapped_offers, Vec::new()), create_entry(2, 1_500, settled_offers, vec![fee])];
    assert_eq!(fixture.read_page(None), SettlementPage { entries, next: 3, missed_count: 0 });
}

#[test]
fn settlement_without_an_offer_has_no_entry() {
    let mut fixture = Fixture::new(Quotas::default());
    let arguments = (Vec::<Allocation>::new(), Vec::<Fee<Handle>>::new());
    fixture.send_call(AGENT, fixture.create_decision("settle", &arguments));
    fixture.commit();
    assert_eq!(fixture.read_page(None), SettlementPage { entries: Vec::new(), next: 1, missed_count: 0 });
}

#[test]
fn every_cursor_yields_each_later_settlement_once() {
    let mut fixture = Fixture::new(Quotas::default());
    for swap_count in [1, 700, 3, 296] {
        (0..swap_count).for_each(|_| fixture.swap_offers());
        fixture.commit();
    }
    for cursor in [1, 2, 350, 701, 702, 1_000, 1_001] {
        assert_eq!(fixture.read_numbers(cursor), (Vec::from_iter(cursor..=1_000), 0));
    }
    assert!(fixture.get_stored_bytes() < 75 * 1_000, "1,000 swaps take {} bytes", fixture.get_stored_bytes());
}

#[test]
fn full_feed_deletes_its_oldest_entries_and_counts_them_as_missed_across_a_restore() {
    let mut fixture = Fixture::new(Quotas { max_shard_ledger_bytes: 8 << 10, ..Quotas::default() });
    for index in 0..400 {
        if index == 50 {
            (fixture.host.id_epoch, fixture.host.time.time_us) = (7, 1 << 50);
            fixture.fail_over();
        }
        fixture.swap_offers();
        fixture.commit();
    }
    fixture.commit();
    fixture.fail_over();
    assert!((2 << 10..=8 << 10).contains(&fixture.get_stored_bytes()), "{} bytes", fixture.get_stored_bytes());
    // The last cursor is that of a reader which has seen settlements that the restore has lost.
    for (cursor, expected_count) in [(1, 400), (41, 360), (60, 350)] {
        let (numbers, missed_count) = fixture.read_numbers(cursor);
        assert_eq!((numbers.len() as u64 + missed_count, numbers.last()), (expected_count, Some(&((1 << 50) + 349))));
    }
}

#[test]
fn waiting_reader_is_answered_once_by_a_commit_a_timeout_a_failover_or_a_rotation() {
    let events: [(fn(&mut Fixture), _); 4] = [
        (Fixture::swap_offers, Ok(1)),
        (|fixture| fixture.host.time.time_us += 5_000_000, Ok(0)),
        (Fixture::fail_over, Ok(0)),
        (|fixture| (fixture.host.admin_token_generation += 1, fixture.swap_offers()).1, Err(Status::Retired)),
    ];
    for (cause_event, expected_result) in events {
        let mut fixture = Fixture::new(Quotas::default());
        fixture.request_page(None, 5_000);
        fixture.commit();
        assert_eq!((fixture.take_answers(), fixture.escrow.next_deadline_us()), (Vec::new(), Some(5_000_001)));
        cause_event(&mut fixture);
        fixture.commit();
        let results = fixture.take_answers().into_iter().map(|answer| answer.map(|page| page.entries.len()));
        assert_eq!(Vec::from_iter(results), [expected_result]);
        fixture.commit();
        fixture.fail_over();
        fixture.commit();
        assert_eq!((fixture.take_answers(), fixture.escrow.next_deadline_us()), (Vec::new(), None));
    }
}

#[test]
fn export_reports_settlements_that_a_restore_has_undone_or_another_cluster_has_made() {
    const RESTORE_TIME_US: u64 = 1 << 50;
    let mut fixture = Fixture::new(Quotas::default());
    (0..3).for_each(|_| fixture.swap_offers());
    assert_eq!(fixture.export_numbers(FeedStart::Recent(9)).1, []);
    fixture.commit();
    let feed_tag = fixture.export_numbers(FeedStart::At(FeedPosition::FIRST)).0.start.feed_tag;
    let export_from = |fixture: &mut Fixture, number, feed_tag| {
        let (page, numbers) = fixture.export_numbers(FeedStart::At(FeedPosition { number, feed_tag }));
        (page.first_undone_number, numbers)
    };
    assert_eq!(export_from(&mut fixture, 3, feed_tag), (None, vec![3]));
    assert_eq!(export_from(&mut fixture, 3, feed_tag + 1), (Some(1), vec![1, 2, 3]));

    (fixture.host.id_epoch, fixture.host.time.time_us) = (7, RESTORE_TIME_US);
    fixture.fail_over();
    assert_eq!(export_from(&mut fixture, 5, feed_tag), (Some(4), vec![]));
    fixture.swap_offers();
    fixture.commit();
    assert_eq!(export_from(&mut fixture, 5, feed_tag), (Some(4), vec![RESTORE_TIME_US]));
    assert_eq!(export_from(&mut fixture, 4, feed_tag), (None, vec![RESTORE_TIME_US]));
    let all_numbers = [1, 2, 3, RESTORE_TIME_US];
    for count in 0..6 {
        let (page, numbers) = fixture.export_numbers(FeedStart::Recent(count as u64));
        assert_eq!(numbers, all_numbers[all_numbers.len().saturating_sub(count)..]);
        assert_eq!(export_from(&mut fixture, page.start.number, feed_tag), (None, numbers));
    }
}

/// The state is that of a cluster which was itself restored at `RESTORED_US`. In the last pair, the clocks are behind that time.
#[test]
fn two_restores_of_one_state_share_no_number() {
    const RESTORED_US: u64 = 1 << 50;
    for times_us in [[RESTORED_US + 3_000_000, RESTORED_US + 6_000_000], [RESTORED_US - 2000, RESTORED_US - 1000]] {
        let [first_number, second_number] = [(8, times_us[0]), (9, times_us[1])].map(|second_restore| {
            let mut fixture = Fixture::new(Quotas::default());
            for restore in [(7, RESTORED_US), second_restore] {
                (fixture.host.id_epoch, fixture.host.time.time_us) = restore;
                fixture.fail_over();
                fixture.swap_offers();
                fixture.commit();
            }
            fixture.export_numbers(FeedStart::Recent(1)).1[0]
        });
        assert!(first_number != second_number && first_number.min(second_number) > RESTORED_US);
    }
}

/// The clocks were ahead at the restore that the reader has followed.
#[test]
fn position_of_a_restore_with_higher_numbers_skips_no_settlement_of_the_next_restore() {
    let mut fixture = Fixture::new(Quotas::default());
    fixture.swap_offers();
    fixture.commit();
    (fixture.host.id_epoch, fixture.host.time.time_us) = (7, 1 << 50);
    fixture.host.state.values.insert(ID_EPOCH_KEY, encode_value(&7_u32));
    fixture.fail_over();
    fixture.swap_offers();
    fixture.commit();
    let feed_tag = fixture.export_numbers(FeedStart::At(FeedPosition::FIRST)).0.start.feed_tag;
    let (page, numbers) = fixture.export_numbers(FeedStart::At(FeedPosition { number: 1 << 51, feed_tag }));
    assert_eq!((page.first_undone_number, numbers), (Some(2), vec![1 << 50]));
}

#[test]
fn export_counts_the_settlements_that_expired_after_its_position() {
    let mut fixture = Fixture::new(Quotas { max_shard_ledger_bytes: 8 << 10, ..Quotas::default() });
    for _ in 0..400 {
        fixture.swap_offers();
        fixture.commit();
    }
    let (page, numbers) = fixture.export_numbers(FeedStart::At(FeedPosition::FIRST));
    assert!(page.expired_count > 0);
    assert_eq!(numbers, Vec::from_iter(page.expired_count + 1..=400));
    let (page, retained_numbers) = fixture.export_numbers(FeedStart::Recent(u64::MAX));
    assert_eq!((page.expired_count, retained_numbers), (0, numbers));
}
