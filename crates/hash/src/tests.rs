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
                for (part, place) in bytes.chunks(stride).zip(memory[start..][..len].chunks_mut(stride)) {
                    hasher.update_and_copy(part, place);
                }
                assert_eq!((hasher.finalize(), hasher.count()), expected);
                assert!(memory[start..][..len] == *bytes, "{len} bytes, {skew} into a line");
                assert!(memory[..start].iter().chain(&memory[start + len..]).all(|&byte| byte == 0));
            }
        }
    }
}
