use super::*;

#[test]
fn every_kernel_agrees_with_the_crate_and_copies_exactly_its_input() {
    let mut noise = vec![0; 132 * STEP_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    let ends = [0, 1, 1024, 1025, STEP_BYTES - 1];
    let lens =
        (0..18).chain([31, 32, 127, 128, 129]).flat_map(|steps| ends.map(|end| steps * STEP_BYTES + end));
    for (case, len) in lens.enumerate() {
        let (bytes, stride) = (&noise[case..][..len], [1, 2, 3, 200][case % 4] * STEP_BYTES);
        let expected = (blake3::hash(bytes), len);
        for kernel in kernels().map(Some).chain([None]) {
            let mut plain = Hasher::with(kernel);
            bytes.chunks(stride).chain([&[][..]]).for_each(|part| plain.update(part));
            assert_eq!((plain.finalize(), plain.count()), expected);
            for skew in [0, 1, 32] {
                let (mut hasher, mut memory) = (Hasher::with(kernel), vec![0; len + 256]);
                let start = 64 + memory.as_ptr().align_offset(64) + skew;
                // The other copy is as long as each part, or shorter, or longer.
                let other_stride = [stride, stride / 2 + 7, stride + 20][case / 4 % 3];
                let (other, mut other_memory) = (&noise[1..][..len], vec![0; len + 2]);
                let mut others = other
                    .chunks(other_stride)
                    .zip(other_memory[1..=len].chunks_mut(other_stride))
                    .map(|(from, to)| Copying::new(from, to));
                for (part, place) in bytes.chunks(stride).zip(memory[start..][..len].chunks_mut(stride)) {
                    hasher.update_and_copy(part, place, others.next().unwrap_or_default());
                }
                others.for_each(drop);
                assert!(other_memory == [&[0], other, &[0]].concat());
                assert_eq!((hasher.finalize(), hasher.count()), expected);
                assert!(memory[start..][..len] == *bytes, "{len} bytes, {skew} into a line");
                assert!(memory[..start].iter().chain(&memory[start + len..]).all(|&byte| byte == 0));
            }
        }
    }
}

#[test]
fn a_copy_of_any_length_and_alignment_changes_just_its_place() {
    let bytes = Vec::from_iter(1..=255);
    for (start, len) in (0..64).flat_map(|start| (0..=200).map(move |len| (start, len))) {
        let (mut found, mut expected, bytes) = ([0; 270], [0; 270], &bytes[start / 2..][..len]);
        drop(Copying::new(bytes, &mut found[start..][..len]));
        expected[start..][..len].copy_from_slice(bytes);
        assert_eq!(found, expected);
    }
}
