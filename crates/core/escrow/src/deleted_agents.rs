//! Ends the offers of deleted agents, binding ones too.
//!
//! A scan in bounded steps marks each such offer and moves its deadline to the present. Expiry then refunds it, in its account's turn.

use std::collections::VecDeque;

use kenvat_interface::OfferId;
use kenvat_protocol::VatId;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::DELETED_AGENTS;

use crate::Escrow;
use crate::offer::Offer;
use crate::operation::{ARCHIVE_FUEL, Operation};
use crate::store::scan_table;

/// The archived offers of one agent that are marked before the next agent's.
const QUANTUM_OFFER_COUNT: usize = 32;
const SLOT_FUEL: u64 = 10;

/// Where the scan for one agent continues. It takes the resident offers first, because they can move to the archive.
#[derive(Clone, Copy)]
enum Cursor {
    Slot(usize),
    Archive(OfferId),
}

/// The agents whose scans have not ended. A new leader repeats them from the start.
pub struct DeletedAgents(VecDeque<(VatId, Cursor)>);

fn get_agent_key(agent: VatId) -> StateKey {
    StateKey::new(DELETED_AGENTS, [0, agent.0, 0])
}

impl DeletedAgents {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut scans = VecDeque::new();
        scan_table(state, DELETED_AGENTS, &[0], |[_, agent, _], _| {
            scans.push_back((VatId(agent), Cursor::Slot(0)));
            Ok(())
        })?;
        Ok(Self(scans))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Offer {
    pub fn mark_agent_deleted(&mut self, time_us: u64) {
        (self.is_agent_deleted, self.deadline_us) = (true, self.deadline_us.min(time_us));
    }
}

impl Escrow {
    /// Starts to refund the offers to `agent`, which is a contract or a session that no longer exists.
    /// `put_key` must store its key with an empty value, as [`crate::Host::put_value`] would.
    pub fn handle_deleted_agent(&mut self, agent: VatId, put_key: impl FnOnce(StateKey)) {
        if self.open_offer_count() > 0 {
            put_key(get_agent_key(agent));
            self.deleted_agents.0.push_back((agent, Cursor::Slot(0)));
        }
    }
}

impl Operation<'_> {
    pub fn mark_orphaned_offers(&mut self, max_fuel: u64) -> Result<(), StateError> {
        while let Some((agent, cursor)) = self.escrow.deleted_agents.0.pop_front() {
            match self.advance_scan(agent, cursor)? {
                Some(cursor) => self.escrow.deleted_agents.0.push_back((agent, cursor)),
                None => self.host.delete_value(get_agent_key(agent)),
            }
            if self.must_yield(max_fuel) {
                break;
            }
        }
        Ok(())
    }

    /// Returns `None` at the end of the scan.
    fn advance_scan(&mut self, agent: VatId, cursor: Cursor) -> Result<Option<Cursor>, StateError> {
        let offers = &self.escrow.offers;
        let (ids, next_cursor) = match cursor {
            Cursor::Slot(first_index) => {
                let found = offers.resident.find_agent_offer(agent, first_index);
                let end_index = found.map_or(offers.resident.slot_count(), |(index, _)| index + 1);
                self.fuel_used += (end_index - first_index) as u64 * SLOT_FUEL;
                let next_cursor = if found.is_some() { Cursor::Slot(end_index) } else { Cursor::Archive(0) };
                (Vec::from_iter(found.map(|(_, id)| id)), Some(next_cursor))
            }
            Cursor::Archive(first_id) => {
                let ids = offers.archive.read_agent_ids(agent, first_id, QUANTUM_OFFER_COUNT, self.host)?;
                let next_id = ids.get(QUANTUM_OFFER_COUNT - 1).and_then(|id| id.checked_add(1));
                self.fuel_used += ARCHIVE_FUEL;
                (ids, next_id.map(Cursor::Archive))
            }
        };
        for id in ids {
            if let Some(stored) = self.find_offer(id)?.filter(|stored| !stored.offer.is_agent_deleted) {
                self.charge_offer(&stored);
                self.escrow.offers.modify_offer(stored, |offer| offer.mark_agent_deleted(self.time_us), self.host);
            }
        }
        Ok(next_cursor)
    }
}
