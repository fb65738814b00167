//! When a load tries its transfer again. Nothing beneath [`Load`](super::Load) repeats one.

use chainload_client::Refusal;

/// Each may fetch again the chunks that were in flight.
const MOST_AFTER_LATE_ROOM: u32 = 3;

/// Why an attempt has failed.
#[derive(Clone)]
pub(super) enum Setback {
    Final(Refusal),
    /// It failed before the load was asked for, and storage may have been mended in between.
    Stale(Refusal),
    /// The tier's file system was full for a moment, and now has room.
    RoomCameLate(Refusal),
}

#[derive(Default)]
pub(super) struct Retries {
    stale: u32,
    late_room: u32,
}

impl Retries {
    /// Gives the refusal if the load must end.
    pub fn allow(&mut self, setback: Setback) -> Result<(), Refusal> {
        let (count, most) = match setback {
            Setback::Final(refusal) => return Err(refusal),
            Setback::Stale(_) => (&mut self.stale, 1),
            Setback::RoomCameLate(_) => (&mut self.late_room, MOST_AFTER_LATE_ROOM),
        };
        *count += 1;
        if *count <= most { Ok(()) } else { Err(setback.into()) }
    }
}

impl From<Setback> for Refusal {
    fn from(setback: Setback) -> Self {
        let (Setback::Final(refusal) | Setback::Stale(refusal) | Setback::RoomCameLate(refusal)) = setback;
        refusal
    }
}

#[test]
fn each_kind_of_setback_has_its_own_number_of_retries() {
    let (mut retries, refusal) =
        (Retries::default(), Refusal::new(chainload_client::RefusalKind::Failed, ""));
    let mut count = |kind: fn(Refusal) -> Setback| {
        (0..9).filter(|_| retries.allow(kind(refusal.clone())).is_ok()).count()
    };
    assert_eq!([count(Setback::Final), count(Setback::Stale), count(Setback::RoomCameLate)], [0, 1, 3]);
}
