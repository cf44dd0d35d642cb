//! The messages delivered since the last batch. Most run before the next one, and so never reach an inbox.
//!
//! All vats of a shard link their messages through one array, so a delivery to an idle vat allocates nothing.

use kenvat_protocol::message::Message;

/// One vat's messages in [`Arrivals`], in order.
#[derive(Default)]
pub struct ArrivalList {
    first_index: u32,
    last_index: u32,
    message_count: u32,
}

impl ArrivalList {
    pub fn message_count(&self) -> u64 {
        self.message_count.into()
    }
}

struct Arrival {
    message: Option<Message>,
    next_index: u32,
}

#[derive(Default)]
pub struct Arrivals {
    entries: Vec<Arrival>,
    message_count: u64,
}

impl Arrivals {
    pub fn message_count(&self) -> u64 {
        self.message_count
    }

    pub fn push_message(&mut self, list: &mut ArrivalList, message: &mut Message) {
        let index = self.entries.len() as u32;
        self.entries.push(Arrival { message: Some(message.take()), next_index: 0 });
        if list.message_count == 0 {
            list.first_index = index;
        } else {
            self.entries[list.last_index as usize].next_index = index;
        }
        list.last_index = index;
        list.message_count += 1;
        self.message_count += 1;
    }

    #[inline]
    pub fn prefetch_message(&self, list: &ArrivalList) {
        self.entries.get(list.first_index as usize).inspect(|entry| kenvat_sandbox::prefetch_value(*entry));
    }

    #[inline]
    pub fn peek_message(&self, list: &ArrivalList) -> Option<&Message> {
        self.entries.get(list.first_index as usize).filter(|_| list.message_count > 0)?.message.as_ref()
    }

    #[inline]
    pub fn pop_message(&mut self, list: &mut ArrivalList) -> Option<Message> {
        list.message_count = list.message_count.checked_sub(1)?;
        self.message_count -= 1;
        let index = list.first_index as usize;
        list.first_index = self.entries[index].next_index;
        self.prefetch_message(list);
        self.entries[index].message.take()
    }

    /// Reuses the array, once every list is empty.
    pub fn reset_entries(&mut self) {
        const RETAINED_CAPACITY: usize = 4096;
        assert_eq!(self.message_count, 0, "a delivered message was neither run nor queued");
        self.entries.clear();
        self.entries.shrink_to(RETAINED_CAPACITY);
    }
}
