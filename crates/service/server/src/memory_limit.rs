//! The memory that a node may count on.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use procfs::process::MountInfo;
use procfs::{FromRead, ProcessCGroups};
use sysinfo::{CpuRefreshKind, System};

use crate::process::count_cores;

pub(crate) struct MemoryLimit {
    pub size_bytes: usize,
    /// The cores whose processes share `size_bytes`.
    pub core_count: usize,
}

impl MemoryLimit {
    /// Returns the machine's memory, or the lowest limit of this process's cgroup and its ancestors. A container's limit
    /// and systemd's `MemoryMax=` are such limits, with cgroup v1 or v2.
    pub fn read() -> Option<Self> {
        let mut system = System::new().ok()?;
        system.refresh_memory();
        system.refresh_cpu_list(CpuRefreshKind::nothing());
        let [groups, mounts] =
            ["/proc/self/cgroup", "/proc/self/mountinfo"].map(|path| fs::read(path).unwrap_or_default());
        let cgroup_bytes = find_cgroup_limit(&groups, &mounts);
        let machine = Self { size_bytes: system.total_memory() as usize, core_count: system.cpus().len() };
        Some(machine.apply_cgroup_limit(cgroup_bytes, count_cores())).filter(|limit| limit.size_bytes > 0)
    }

    /// An affinity mask or a CPU quota leaves `available_core_count` cores. Only with a cgroup's limit is the memory
    /// theirs alone.
    fn apply_cgroup_limit(self, cgroup_bytes: Option<usize>, available_core_count: usize) -> Self {
        match cgroup_bytes.filter(|&size_bytes| size_bytes < self.size_bytes) {
            Some(size_bytes) => Self { size_bytes, core_count: available_core_count },
            None => Self { core_count: self.core_count.max(available_core_count), ..self },
        }
    }

    pub fn get_share_bytes(&self, core_count: usize) -> usize {
        self.size_bytes / self.core_count * core_count.min(self.core_count)
    }
}

/// Paths are bytes, but procfs parses only UTF-8. Latin-1 maps each byte to one character, so [`encode_path`] can invert it.
fn decode_latin_1(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

fn encode_path(latin_1_text: &str) -> PathBuf {
    OsString::from_vec(latin_1_text.chars().map(|character| character as u8).collect()).into()
}

/// Linux escapes these four characters in the paths of `mountinfo`.
fn unescape_mount_path(text: &str) -> PathBuf {
    encode_path(&text.replace(r"\040", " ").replace(r"\011", "\t").replace(r"\012", "\n").replace(r"\134", r"\"))
}

/// `groups` and `mounts` are the contents of `/proc/self/cgroup` and `/proc/self/mountinfo`.
///
/// A cgroup without the memory controller has no limit file, and is still bound by the limits of its ancestors.
fn find_cgroup_limit(groups: &[u8], mounts: &[u8]) -> Option<usize> {
    let groups = ProcessCGroups::from_read(decode_latin_1(groups).as_bytes()).ok()?;
    let mut limits = Vec::new();
    for mount in decode_latin_1(mounts).lines().filter_map(|line| MountInfo::from_line(line).ok()) {
        let group = groups.0.iter().find(|group| match &*mount.fs_type {
            "cgroup2" => group.hierarchy == 0,
            "cgroup" => {
                mount.super_options.contains_key("memory") && group.controllers.iter().any(|name| name == "memory")
            }
            _ => false,
        });
        let Some(group) = group else { continue };
        // A container may have only its own cgroup mounted.
        let (group_path, mount_point) =
            (encode_path(&group.pathname), unescape_mount_path(mount.mount_point.to_str()?));
        let relative_path = group_path.strip_prefix(unescape_mount_path(&mount.root)).unwrap_or(Path::new(""));
        for directory in relative_path.ancestors().map(|ancestor| mount_point.join(ancestor)) {
            let [limit, version_1_limit, statistics] = ["memory.max", "memory.limit_in_bytes", "memory.stat"]
                .map(|name| fs::read_to_string(directory.join(name)).unwrap_or_default());
            // Version 1 also reveals the limits of ancestors that are not mounted.
            let inherited_limit = statistics.lines().find_map(|line| line.strip_prefix("hierarchical_memory_limit "));
            let texts = [&*limit, &*version_1_limit].into_iter().chain(inherited_limit);
            limits.extend(texts.filter_map(|text| text.trim().parse::<usize>().ok()));
        }
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_limit_of_an_ancestor_of_a_cgroup_without_the_memory_controller() {
        for (group, mount_root, file_system, file_path) in [
            ("0::/service/node", "/", "cgroup2 cgroup2 rw", "service/memory.max"),
            ("0::/service/node", "/service", "cgroup2 cgroup2 rw", "memory.max"),
            ("4:memory:/service/node", "/", "cgroup cgroup rw,memory", "service/memory.limit_in_bytes"),
        ] {
            let directory = tempfile::tempdir().unwrap();
            fs::create_dir_all(directory.path().join("service/node")).unwrap();
            let mount = format!("30 23 0:26 {mount_root} {} rw shared:4 - {file_system}", directory.path().display());
            for (text, expected) in [("max\n", None), ("1073741824\n", Some(1 << 30))] {
                fs::write(directory.path().join(file_path), text).unwrap();
                assert_eq!(find_cgroup_limit(group.as_bytes(), mount.as_bytes()), expected, "{file_path}");
            }
        }
    }

    #[test]
    fn finds_the_limit_if_paths_are_escaped_or_not_utf_8() {
        let directory = tempfile::tempdir().unwrap();
        let group_directory = directory.path().join(OsString::from_vec(b"mount \xe9/node\xff".to_vec()));
        fs::create_dir_all(&group_directory).unwrap();
        fs::write(group_directory.join("memory.max"), "1073741824\n").unwrap();
        let mounts = [
            b"91 23 8:17 / /srv/donn\xe9es rw - ext4 /dev/sdb1 rw\n30 23 0:26 /a\\134x2db.slice ",
            directory.path().as_os_str().as_encoded_bytes(),
            b"/mount\\040\xe9 rw - cgroup2 cgroup2 rw\n",
        ];
        assert_eq!(find_cgroup_limit(b"0::/a\\x2db.slice/node\xff\n", &mounts.concat()), Some(1 << 30));
    }

    #[test]
    fn pinned_node_takes_the_share_of_its_cores_unless_its_cgroup_has_a_limit() {
        for (cgroup_bytes, expected_bytes) in [(None, 4 << 30), (Some(1 << 60), 4 << 30), (Some(16 << 30), 16 << 30)] {
            let machine = MemoryLimit { size_bytes: 64 << 30, core_count: 32 };
            assert_eq!(machine.apply_cgroup_limit(cgroup_bytes, 2).get_share_bytes(2), expected_bytes);
        }
    }
}
