//! A second process or disk of a node. One of the two runs at a time, and the other is paused and cut off.

use kenvat_protocol::Timestamp;
use kenvat_storage::{DiskImage, SimulatedFileSystem};
use rand::Rng;

use super::node::WorkerThread;
use super::{Cluster, Event};

pub struct DormantProcess {
    /// Empty if the process is stopped.
    threads: Vec<WorkerThread>,
    disks: Vec<SimulatedFileSystem>,
    /// The origin of its monotonic clock.
    pub start_time: Timestamp,
}

impl Cluster {
    /// Makes the node's process dormant. Its supervisor then starts another, on disks with the contents `images`.
    pub fn start_duplicate(&mut self, node_index: usize, images: &[DiskImage]) {
        let disks: Vec<_> = images.iter().map(|_| SimulatedFileSystem::new(self.random.random())).collect();
        disks.iter().zip(images).for_each(|(disk, image)| disk.restore_image(image));
        self.nodes[node_index].dormant = Some(DormantProcess { threads: Vec::new(), disks, start_time: self.now });
        self.swap_processes(node_index);
    }

    /// Exchanges the node's running and dormant processes, if it has both.
    pub fn swap_processes(&mut self, node_index: usize) {
        let node = &mut self.nodes[node_index];
        let Some(dormant) = &mut node.dormant else { return };
        tracing::info!(node = ?node.id, is_running = !dormant.threads.is_empty(), "switching to the other process");
        std::mem::swap(&mut node.threads, &mut dormant.threads);
        std::mem::swap(&mut node.disks, &mut dormant.disks);
        std::mem::swap(&mut node.start_time, &mut dormant.start_time);
        for (id, thread) in node.list_workers().zip(&mut node.threads) {
            (thread.next_run_time, thread.has_job_event) = (self.now, false);
            self.events.schedule_event(self.now, Event::RunWorker(id));
            for (time, job) in thread.disk_jobs.iter().flatten() {
                self.events.schedule_event(self.now.max(*time), Event::FinishDiskJob(id, job.queue()));
            }
        }
        self.disconnect_node(node_index);
    }

    /// Ends the node's running process for good, in favor of the dormant one.
    pub fn restore_dormant_process(&mut self, node_index: usize) {
        self.swap_processes(node_index);
        self.nodes[node_index].dormant = None;
    }
}
