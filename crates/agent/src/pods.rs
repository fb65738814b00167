//! Which Kubernetes pod a process is in. It needs no API server, and no right to look into the process.

use std::{cell::OnceCell, collections::HashMap, fs, path::Path};

/// The kubelet's links to `…/NAMESPACE_POD_UID/CONTAINER/N.log`. They are never followed, so the logs need not be in sight.
const LOG_LINKS: &str = "/var/log/containers";

/// Reads the pods' names once, and only if some process is in one.
#[derive(Default)]
pub struct Pods(OnceCell<HashMap<String, String>>);

impl Pods {
    /// `NAMESPACE/NAME`, or failing that the UID. `None` outside any pod, and in the agent's own.
    pub fn name_of(&self, pid: u32) -> Option<String> {
        let uid_of = |pid| uid_in(&fs::read_to_string(format!("/proc/{pid}/cgroup")).ok()?);
        let uid = uid_of(pid).filter(|theirs| Some(theirs) != uid_of(std::process::id()).as_ref())?;
        Some(self.0.get_or_init(|| names_by_uid(LOG_LINKS.as_ref())).get(&uid).cloned().unwrap_or(uid))
    }
}

/// The kubelet names a pod's cgroup for its UID. With systemd's driver, that has underscores for dashes.
fn uid_in(cgroups: &str) -> Option<String> {
    let mut uids = cgroups.split("pod").skip(1).filter_map(|rest| Some(rest.get(..36)?.replace('_', "-")));
    uids.find(|it| it.chars().all(|it| it == '-' || it.is_ascii_hexdigit()))
}

fn names_by_uid(links: &Path) -> HashMap<String, String> {
    let name = |link: fs::DirEntry| {
        let log = fs::read_link(link.path()).ok()?;
        let (pod, uid) = log.iter().nth_back(2)?.to_str()?.rsplit_once('_')?;
        Some((uid.into(), pod.replace('_', "/")))
    };
    fs::read_dir(links).into_iter().flatten().flatten().filter_map(name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pod_is_named_under_either_cgroup_driver_though_its_logs_are_out_of_sight() {
        let (uid, links) = ("0c9f6a1e-52b7-4d0e-9a43-7be1d2c48f05", tempfile::tempdir().unwrap());
        let log = format!("/var/log/pods/team_llama-0_{uid}/vllm/0.log");
        std::os::unix::fs::symlink(log, links.path().join("link.log")).unwrap();
        fs::write(links.path().join("stray"), "").unwrap();
        let by_systemd = format!("0::/../../kubepods-burstable-pod{}.slice/a.scope", uid.replace('-', "_"));
        for cgroups in [format!("4:memory:/kubepods/burstable/pod{uid}/a"), by_systemd] {
            assert_eq!(names_by_uid(links.path())[&uid_in(&cgroups).unwrap()], "team/llama-0");
        }
        assert_eq!(uid_in("0::/system.slice/tripod-of-some-other-service-with-a-long-name.service"), None);
    }
}
