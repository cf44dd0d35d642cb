//! Runs large conversions between JSON and CBOR beside the threads that serve requests, for one party after another.

use std::collections::HashMap;
use std::sync::Arc;

use kenvat_protocol::AccountId;
use kenvat_protocol::client::Party;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::error::{ApiError, ApiResult};

/// The worst input of this size converts in about a millisecond.
pub const MAX_INLINE_BYTES: usize = 16 << 10;
const MIN_CLEANUP_QUEUE_COUNT: usize = 64;

/// An account, and for the queue of a single token also its member.
type QueueKey = (Option<AccountId>, Option<u64>);

/// A conversion waits in the queue of its token, then of its account, then of the node. Each lets `thread_count` pass at
/// once in order of arrival, so one account has at most that many ahead of another's.
pub struct ConversionQueue {
    thread_count: usize,
    max_inline_bytes: usize,
    node_queue: Arc<Semaphore>,
    party_queues: Mutex<HashMap<QueueKey, Arc<Semaphore>>>,
}

impl ConversionQueue {
    pub fn new(thread_count: usize, max_inline_bytes: usize) -> Self {
        let node_queue = Arc::new(Semaphore::new(thread_count));
        Self { thread_count, max_inline_bytes, node_queue, party_queues: Mutex::default() }
    }

    /// `size_bytes` is the size of the input of `convert`.
    pub async fn run_conversion<T: Send + 'static>(
        &self,
        party: Party,
        size_bytes: usize,
        convert: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        if size_bytes <= self.max_inline_bytes {
            return convert();
        }
        let [token_queue, account_queue] =
            [Some(party.member), None].map(|member| self.get_queue((party.account, member)));
        let mut permits = Vec::new();
        for queue in [token_queue, account_queue, self.node_queue.clone()] {
            permits.push(queue.acquire_owned().await.map_err(ApiError::new_unavailable)?);
        }
        // The permits go with the work, which continues if the request is cancelled.
        tokio::task::spawn_blocking(move || (convert(), drop(permits)).0).await.map_err(ApiError::new_unavailable)?
    }

    fn get_queue(&self, key: QueueKey) -> Arc<Semaphore> {
        let mut queues = self.party_queues.lock();
        if queues.len() == queues.capacity() && queues.len() >= MIN_CLEANUP_QUEUE_COUNT {
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        }
        queues.entry(key).or_insert_with(|| Arc::new(Semaphore::new(self.thread_count))).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn backlog_of_one_token_delays_another_account_or_token_by_one_conversion() {
        let (queue, order) = (ConversionQueue::new(1, 0), Arc::new(Mutex::new(Vec::new())));
        let (start_sender, start_receiver) = std::sync::mpsc::channel::<()>();
        let start_receiver = Arc::new(Mutex::new(start_receiver));
        let parties = [vec![(1, 1); 20], vec![(1, 2), (2, 1)]].concat();
        let run_conversion = |&(account, member): &(u64, u64)| {
            let (order, start_receiver) = (order.clone(), start_receiver.clone());
            queue.run_conversion(Party { account: Some(AccountId(account)), member }, 1, move || {
                _ = start_receiver.lock().recv();
                order.lock().push((account, member));
                Ok(())
            })
        };
        let conversions = tokio::task::unconstrained(try_join_all(parties.iter().map(run_conversion)));
        tokio::join!(biased; conversions, async { drop(start_sender) }).0.unwrap();
        assert_eq!(order.lock()[..4], [(1, 1), (2, 1), (1, 2), (1, 1)]);
    }
}
