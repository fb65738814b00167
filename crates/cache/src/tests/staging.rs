//! Large chunks, whose blocks are stored as they are hashed.

use chainload_model::{Digest, Manifest};

use super::rig::*;

#[tokio::test]
async fn a_reader_gets_what_was_hashed_however_it_was_written() {
    let mut random = fastrand::Rng::with_seed(1);
    for len in [1 << 20, (2 << 20) + 1, (4 << 20) - 40_000] {
        let (node, mut model) = (Node::new([0, 16 << 20, 0]), Model::sized("a", &[len]));
        let (files, hash) = (model.manifest.files().to_vec(), Digest::of(&model.files[0]));
        model.manifest = Manifest::new(4 << 20, files, vec![hash]).unwrap().into();
        let fill = model.admit(&node.open()).await;
        let (mut slot, mut wrong) = (fill.slot(0).unwrap(), model.files[0].clone());
        wrong[random.usize(..len)] ^= 1;
        for (mut rest, is_right) in [(&wrong[..], false), (&vec![0; len], false), (&model.files[0], true)] {
            slot.rewind();
            while !rest.is_empty() {
                let room = if random.u8(..4) == 0 { slot.spare() } else { slot.spare_blocks() }.unwrap();
                let to_next_block = (64 << 10) - (len - rest.len()) % (64 << 10);
                let most = if random.u8(..4) == 0 { random.usize(..100_000) } else { to_next_block };
                let count = room.len().min(most);
                room[..count].copy_from_slice(rest.split_off(..count).unwrap());
                slot.advance(count).unwrap();
            }
            assert_eq!(slot.is_right(), is_right);
        }
        slot.commit().unwrap();
        model.check(&fill.seal().await.unwrap().unwrap());
    }
}
