//! What a pod asks for, and whether it may. No I/O.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use chainload_model::{AnyRef, Selection};
use serde::{Deserialize, Serialize};
use tonic::Status;

use crate::grpc::messages::{Publish, READ_ONLY_MANY};

/// Begins the attributes that the kubelet adds. It overwrites any that a pod has given.
const KUBELETS: &str = "csi.storage.k8s.io/";
const WHOLE_REPLICA: &str = "wholeReplica";
const EARLY: &str = "early";
/// More than a name and a digest take.
const MOST_MODEL_BYTES: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub target: PathBuf,
    pub pod: Pod,
    /// It parses as an [`AnyRef`].
    pub wanted: String,
    #[serde(default)]
    pub part: Option<Selection>,
    /// The pod does not say `readOnly`, so a container's runtime may make our mount writable again.
    #[serde(default)]
    pub may_be_writable: bool,
    // The engine boots while the weights arrive, which hides the shorter of the two. Off, since a container inherits
    // no descriptor: if root kills the gate, the volume's guard and this plug-in together, a call fails before the
    // container is ended. Turn it on for a server that is slow to boot. See journal/volumes-wait.md.
    /// Whether it may be shown through a gate.
    #[serde(default)]
    pub early: bool,
    /// Whether no other pod must have the same version.
    #[serde(skip)]
    is_whole_replica: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pod {
    pub namespace: String,
    pub name: String,
    pub uid: String,
}

impl Request {
    /// Only an administrator can make the volume behind a claim, so `namespaces` limits just the inline ones.
    pub fn check(asked: Publish, namespaces: &[String]) -> Result<Self, Status> {
        let attributes = &asked.volume_context;
        let kubelets = |key: &str| {
            let value = attributes.get(&format!("{KUBELETS}{key}")).filter(|it| !it.is_empty());
            value
                .cloned()
                .ok_or_else(|| Status::invalid_argument("the CSIDriver needs `podInfoOnMount: true`"))
        };
        let pod = Pod {
            namespace: kubelets("pod.namespace")?,
            name: kubelets("pod.name")?,
            uid: kubelets("pod.uid")?,
        };
        if kubelets("ephemeral")? != "false" && !namespaces.iter().any(|it| it == "*" || *it == pod.namespace)
        {
            return Err(Status::permission_denied(format!(
                "pods of the namespace {} may not name a model inline; add it to the chart's volumes.namespaces, \
                 or use a claim",
                pod.namespace
            )));
        }
        let wanted = model_of(&asked).map_err(Status::invalid_argument)?;
        let part = part_of(&asked, &wanted).map_err(Status::invalid_argument)?;
        let switch = |key: &str| {
            let value = attributes.get(key).map_or(Ok(false), |it| it.parse());
            value.map_err(|_| Status::invalid_argument(format!(r#"`{key}` is "true" or "false""#)))
        };
        Ok(Self {
            target: asked.target_path.into(),
            pod,
            wanted,
            part,
            may_be_writable: !asked.readonly,
            early: switch(EARLY)?,
            is_whole_replica: switch(WHOLE_REPLICA)?,
        })
    }

    /// Each pod resolves a tag by itself, and nothing in the cluster tells which pods must agree. This is asked only
    /// of a new volume, since one with a record keeps its version.
    pub fn check_replica(&self) -> Result<(), Status> {
        match self.wanted.parse() {
            Ok(AnyRef::Movable(name)) if !self.is_whole_replica => Err(Status::invalid_argument(format!(
                "{name} could move between the starts of a replica's pods; give NAME@DIGEST, which \
                 `chainload resolve` prints, or set the attribute `wholeReplica: \"true\"` if this pod serves alone"
            ))),
            _ => Ok(()),
        }
    }

    /// The kubelet keeps it for as long as the pod, though it removes the target's own after each failure.
    pub fn pods_folder(&self) -> Option<&Path> {
        self.target.ancestors().find(|it| it.ends_with(&self.pod.uid))
    }

    pub fn is_forgotten(&self) -> bool {
        self.pods_folder().is_some_and(|it| matches!(it.try_exists(), Ok(false)))
    }
}

fn model_of(asked: &Publish) -> Result<String, String> {
    let attributes = &asked.volume_context;
    if let Some(key) = attributes.keys().find(|&key| {
        !["model", "only", EARLY, WHOLE_REPLICA].contains(&key.as_str()) && !key.starts_with(KUBELETS)
    }) {
        return Err(format!(
            "unknown attribute `{key:.64}`; a volume takes `model`, `only`, `early` and `wholeReplica`"
        ));
    }
    let mount = asked.volume_capability.as_ref().and_then(|it| it.mount.as_ref());
    if !mount.is_some_and(|it| it.mount_flags.is_empty()) {
        return Err("a model is a folder, and takes neither `volumeMode: Block` nor `mountOptions`".into());
    }
    // Only the immutable flag protects such a mount, and a part's folders lose that whenever one of its files is mended.
    let mode = asked.volume_capability.as_ref().and_then(|it| it.access_mode.as_ref());
    if !asked.readonly && (mode != Some(&READ_ONLY_MANY) || attributes.contains_key("only")) {
        return Err("set `readOnly: true` in the pod's `csi` or `persistentVolumeClaim`".into());
    }
    if !asked.target_path.starts_with('/') {
        return Err("the target's path must be absolute".into());
    }
    let advice = "set the attribute `model` to a published NAME@DIGEST or NAME:TAG";
    let model = attributes.get("model").filter(|it| it.len() <= MOST_MODEL_BYTES).ok_or(advice)?;
    model.parse::<AnyRef>().map(|_| model.clone()).map_err(|cause| format!("{advice}: {cause}"))
}

fn part_of(asked: &Publish, model: &str) -> Result<Option<Selection>, String> {
    let Some(only) = asked.volume_context.get("only") else { return Ok(None) };
    if let Ok(AnyRef::Movable(_)) = model.parse() {
        return Err(
            "`only` needs the model as NAME@DIGEST, or a replica's pods could get parts of two versions"
                .into(),
        );
    }
    let part =
        Selection { only: only.split(',').map(|it| it.trim().into()).collect(), ..Selection::default() };
    part.check().map(|()| Some(part)).map_err(|cause| format!("in `only`, {cause}"))
}

impl Pod {
    /// With systemd's driver, the name has underscores for dashes.
    pub fn owns_cgroup(&self, path: &str) -> bool {
        path.replace('_', "-").contains(&format!("pod{}", self.uid))
    }
}

impl fmt::Display for Pod {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.namespace, self.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::grpc::messages::{Capability, MountVolume};

    fn inline(attributes: &[(&str, &str)]) -> Publish {
        let kubelets =
            [("pod.namespace", "team"), ("pod.name", "a"), ("pod.uid", "1"), ("ephemeral", "true")];
        let kubelets = kubelets.map(|(key, value)| (format!("{KUBELETS}{key}"), value.to_owned()));
        let given = attributes.iter().map(|&(key, value)| (key.into(), value.into()));
        Publish {
            target_path: "/target".into(),
            volume_capability: Some(Capability { mount: Some(MountVolume::default()), access_mode: None }),
            readonly: true,
            volume_context: kubelets.into_iter().chain(given).collect(),
        }
    }

    #[test]
    fn each_mistake_is_named() {
        let (tag, long) = (("model", "m:prod"), format!("m:{}", "x".repeat(9999)));
        let options = MountVolume { mount_flags: vec!["rw".into()] };
        let with = |mount| Publish {
            volume_capability: Some(Capability { mount, access_mode: None }),
            ..inline(&[tag])
        };
        for (asked, words) in [
            (inline(&[tag, ("files", "*.json")]), "unknown attribute `files`"),
            (inline(&[tag, ("only", "*.json")]), "parts of two versions"),
            (inline(&[("model", "m@0123456789ab"), ("only", "[")]), "not a pattern"),
            (inline(&[tag, (WHOLE_REPLICA, "yes")]), r#""true" or "false""#),
            (inline(&[tag, (EARLY, "1")]), r#"`early` is "true" or "false""#),
            (inline(&[]), "NAME@DIGEST or NAME:TAG"),
            (inline(&[("model", "m")]), "NAME@DIGEST or NAME:TAG"),
            (inline(&[("model", &long)]), "NAME@DIGEST or NAME:TAG"),
            (inline(&[("model", "m@12")]), "digest"),
            (inline(&[tag, ("csi.storage.k8s.io/pod.uid", "")]), "podInfoOnMount"),
            (Publish { readonly: false, ..inline(&[tag]) }, "readOnly"),
            (Publish { target_path: String::new(), ..inline(&[tag]) }, "absolute"),
            (with(None), "Block"),
            (with(Some(options)), "mountOptions"),
        ] {
            let refusal = Request::check(asked, &["*".into()]).unwrap_err();
            assert!(refusal.message().contains(words), "{refusal} lacks {words}");
        }
    }

    #[test]
    fn a_namespace_that_is_not_listed_needs_a_claim() {
        let (tag, claimed) = (("model", "m:prod"), ("csi.storage.k8s.io/ephemeral", "false"));
        let may = |attributes, listed: &str| Request::check(inline(attributes), &[listed.into()]).is_ok();
        let (own, claim) = ([tag], [tag, claimed]);
        assert!(may(&own, "team") && may(&own, "*") && may(&claim, "other"));
        assert!(!may(&own, "other") && !may(&own, ""));
    }
}
