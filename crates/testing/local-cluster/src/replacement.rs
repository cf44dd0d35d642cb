//! Replaces a hung node while its process survives.

use std::fs;
use std::time::Instant;

use anyhow::{Result, ensure};

use crate::LocalCluster;
use crate::control_pipe::FaultSettings;
use crate::node_process::NodeProcess;

const REPLACEMENT_SUFFIX: &str = ".replacement";

/// The second process of a node. Dropping it kills that process.
pub struct Replacement {
    node_index: usize,
    process: NodeProcess,
}

impl LocalCluster {
    /// Pauses the node, and starts another process of it with an empty disk. Returns once that is ready.
    ///
    /// The paused process keeps the node's ports, so the other has only the links that it dials.
    pub fn start_replacement(&self, node_index: usize) -> Result<Replacement> {
        self.pause_node(node_index)?;
        let directory = self.layout.get_node_path(node_index, REPLACEMENT_SUFFIX);
        fs::create_dir(&directory)?;
        fs::copy(self.get_data_directory(node_index).join("identity"), directory.join("identity"))?;
        let mut command = self.build_node_command(node_index, &directory)?;
        command.args(["--listen-address", "127.0.0.1:0", "--http-listen-address", "127.0.0.1:0"]);
        let mut process = NodeProcess::spawn(command, &FaultSettings::default())?;
        self.poll_node(node_index, "replaced", Instant::now() + self.options.timeout, || {
            ensure!(process.get_exit_status().is_none(), "the replacement of node index {node_index} has exited");
            Ok(process.get_ready_node().is_some())
        })?;
        Ok(Replacement { node_index, process })
    }

    /// Resumes the replaced process, and waits until it has exited as superseded. It fails if `replacement` exits instead.
    pub fn resume_replaced_node(&self, replacement: &mut Replacement) -> Result<()> {
        let Replacement { node_index, ref mut process } = *replacement;
        self.resume_node(node_index)?;
        self.poll_node(node_index, "superseded", Instant::now() + self.options.timeout, || {
            ensure!(process.get_exit_status().is_none(), "the replacement of node index {node_index} has exited");
            Ok(self.get_exit_status(node_index).is_some())
        })?;
        let is_marked = self.get_data_directory(node_index).join("superseded").exists();
        ensure!(is_marked, "the replaced process of node index {node_index} has exited for another reason");
        Ok(())
    }

    /// Kills both processes, and restarts the node at its address from the directory of `replacement`.
    pub fn adopt_replacement(&self, replacement: Replacement) -> Result<()> {
        let node_index = replacement.node_index;
        drop(replacement);
        self.wipe_node(node_index)?;
        fs::rename(self.layout.get_node_path(node_index, REPLACEMENT_SUFFIX), self.get_data_directory(node_index))?;
        self.restart_node(node_index)
    }
}
