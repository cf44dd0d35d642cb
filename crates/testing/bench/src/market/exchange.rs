//! Carries what one generator has learned about another's swaps and purses.
//!
//! The threads of one process share inboxes. Between processes, notes travel in numbered batches through the registries,
//! so memory depends on the operations in flight and not on the length of the run.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::PurseName;
use super::balances::Balance;
use super::swap::OfferEnd;
use crate::generator::Generator;

const RELAY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub(super) enum Note {
    /// For the generator of the swap's left side, which judges the swap.
    RightOfferEnd { line: u64, end: OfferEnd },
    /// The net change of a purse, for the generator that checks it. `None` means that the change is unknown.
    PurseChange { purse: PurseName, change: Option<Balance> },
    /// Follows all other notes of its sender.
    Finished,
}

/// The mailboxes of one process.
pub struct Exchange {
    /// For each trader, the generator that checks its purses.
    trader_owners: Vec<usize>,
    /// Indexed by generator. Those of other processes wait for the relay.
    mailboxes: Vec<Mutex<Vec<Note>>>,
    finished_thread_count: AtomicUsize,
}

/// The notes for each thread of the receiving process, and whether the batch is the sender's last.
type NoteBatch = (Vec<Vec<Note>>, bool);

impl Exchange {
    pub fn new(trader_owners: Vec<usize>, generator_count: usize) -> Self {
        let mailboxes = (0..generator_count).map(|_| Mutex::default()).collect();
        Self { trader_owners, mailboxes, finished_thread_count: AtomicUsize::new(0) }
    }

    pub fn get_owner(&self, trader: u32) -> usize {
        self.trader_owners[trader as usize]
    }

    /// Sends `note` to the generator that checks the purses of `trader`.
    pub(super) fn send_note(&self, trader: u32, note: Note) {
        self.mailboxes[self.get_owner(trader)].lock().push(note);
    }

    pub(super) fn finish_sending(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.lock().push(Note::Finished));
        self.finished_thread_count.fetch_add(1, Ordering::Release);
    }

    pub(super) fn take_notes(&self, generator_index: usize) -> Vec<Note> {
        std::mem::take(&mut *self.mailboxes[generator_index].lock())
    }

    /// On the first thread of a process, exchanges notes with the other processes until all have finished sending.
    pub(super) async fn relay_notes(&self, generator: &Generator) -> Result<()> {
        let (run, store) = (&generator.run, &generator.store);
        let own_index = run.options.process_index;
        let list_threads = |process_index| process_index * run.thread_count..(process_index + 1) * run.thread_count;
        let get_key =
            |sender, receiver, batch_index| run.get_run_key(&format!("notes/{sender}/{receiver}/{batch_index}"));
        let send_batches = async |peer_index: usize| {
            let (mut batch_index, mut is_last) = (0, false);
            while !is_last {
                tokio::time::sleep(RELAY_INTERVAL).await;
                is_last = self.finished_thread_count.load(Ordering::Acquire) == run.thread_count;
                let notes = Vec::from_iter(list_threads(peer_index).map(|index| self.take_notes(index)));
                if is_last || notes.iter().any(|notes| !notes.is_empty()) {
                    store.put_value(&get_key(own_index, peer_index, batch_index), &(notes, is_last)).await?;
                    batch_index += 1;
                }
            }
            anyhow::Ok(())
        };
        let receive_batches = async |peer_index: usize| {
            let mut batch_index = 0;
            loop {
                let batch: Option<NoteBatch> = store.take_value(&get_key(peer_index, own_index, batch_index)).await?;
                let Some((notes, is_last)) = batch else {
                    run.check_other_processes(store).await?;
                    tokio::time::sleep(RELAY_INTERVAL).await;
                    continue;
                };
                list_threads(own_index)
                    .zip(notes)
                    .for_each(|(index, notes)| self.mailboxes[index].lock().extend(notes));
                if is_last {
                    return Ok(());
                }
                batch_index += 1;
            }
        };
        let is_first_thread = generator.index == list_threads(own_index).start;
        let peers = (0..run.options.process_count).filter(|&index| is_first_thread && index != own_index);
        try_join_all(peers.map(async |peer| tokio::try_join!(send_batches(peer), receive_batches(peer))))
            .await
            .map(drop)
    }
}
