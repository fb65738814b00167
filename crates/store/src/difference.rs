//! Finding a version's differences from earlier ones. docs/guides/differences.md has the format.
//!
//! Like a pack, a difference is only a shortcut. It lies in the folder of the version that it rebuilds, and goes with that.

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use chainload_delta::Cipher;
use chainload_model::{ChunkId, DifferenceName, Digest, ModelRef};
use serde::{Deserialize, Serialize};

use crate::{Location, Store, StoreError, VersionRecord, layout::OWN_FOLDER};

/// Every node with a base reads the index, and each step adds 400 bytes to that.
pub const MAX_STEPS: usize = 8;
const MAX_INDEX_BYTES: usize = 256 << 10;

/// One step from a base to a version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Difference {
    pub version: ModelRef,
    pub base: Digest,
    /// The hidden version whose files hold the patches.
    pub patches: ModelRef,
    /// Of those files.
    pub bytes: u64,
    /// Of the chunks that have a patch.
    pub rebuilt_bytes: u64,
}

/// It holds no secret, but only keeps two differences from one base from having the same keys.
#[derive(Clone, Copy)]
pub struct PatchCipher([u8; 32]);

impl Store {
    /// The steps that lead to a version, the newest first. Each one's base is the next one's version. One attempt,
    /// like [`Self::read`].
    pub async fn differences(&self, version: Digest) -> Result<Vec<Difference>, StoreError> {
        match self.all_differences(version).await {
            // A load does without them.
            Err(StoreError::Denied { .. }) => Ok(Vec::new()),
            steps => steps,
        }
    }

    /// The same for a writer, who must not take a denied index for none.
    pub(crate) async fn all_differences(&self, version: Digest) -> Result<Vec<Difference>, StoreError> {
        let path = index_path(version);
        let decode =
            |bytes: &[u8]| Difference::decode(bytes, version).map_err(|it| StoreError::damaged(&path, it));
        match self.read_decoded(&path, MAX_INDEX_BYTES, decode).await {
            Err(StoreError::Missing(_)) => Ok(Vec::new()),
            steps => steps,
        }
    }

    /// An index may name the step of a version that `gc` has freed since. One attempt, and in doubt it is there.
    pub async fn has_difference(&self, step: &Difference) -> bool {
        let Some(name) = DifferenceName::parse(&step.patches.name) else { return false };
        !self.read(&manifest_path(name), 0, 1).await.is_err_and(|it| it.is_permanent())
    }
}

impl PatchCipher {
    pub fn new(name: &str) -> Self {
        Self(blake3::derive_key("chainload difference 1", name.as_bytes()))
    }
}

impl Cipher for PatchCipher {
    fn apply_to_patch(&self, chunk: ChunkId, witness: &[u8], bytes: &mut [u8]) {
        let counter = EncryptionContext::Iv128((u128::from(chunk) << 96).to_be_bytes().into());
        UnboundCipherKey::new(&AES_256, blake3::keyed_hash(&self.0, witness).as_bytes())
            .and_then(EncryptingKey::ctr)
            .and_then(|it| it.less_safe_encrypt(bytes, counter))
            .expect("the key and the counter have AES's lengths");
    }
}

impl Difference {
    pub fn cipher(&self) -> Box<dyn Cipher> {
        Box::new(PatchCipher::new(&self.patches.name))
    }

    pub fn decode(index: &[u8], version: Digest) -> Result<Vec<Self>, String> {
        let steps: Vec<Self> = serde_json::from_slice(index).map_err(|error| error.to_string())?;
        let versions = [version].into_iter().chain(steps.iter().map(|it| it.base));
        let is_sound = |(step, version): (&Self, Digest)| {
            step.version.digest == version
                && DifferenceName::parse(&step.patches.name).is_some_and(|it| it.of == version)
        };
        let are_sound = steps.len() <= MAX_STEPS && steps.iter().zip(versions).all(is_sound);
        if are_sound { Ok(steps) } else { Err("its steps do not lead to the version".into()) }
    }
}

/// A difference has no record in the store, since its name says all that an agent needs.
pub fn record(name: DifferenceName) -> VersionRecord {
    VersionRecord {
        location: Location { folder: folder(name), ..Location::default() },
        ..VersionRecord::default()
    }
}

pub fn folder(name: DifferenceName) -> String {
    format!("{OWN_FOLDER}/packs/{}/difference-1/{}", name.of, name.number)
}

pub fn manifest_path(name: DifferenceName) -> String {
    format!("{}/manifest", folder(name))
}

pub fn index_path(version: Digest) -> String {
    format!("{OWN_FOLDER}/packs/{version}/difference-1/index")
}
