//! How many nodes may be reading each version at once.
//!
//! A reader that loses its permit still ends the reads that it has begun. So there are twice as many slots as the budget
//! has readers, and a permit comes into force only with a slot. One that is in use is never taken back.

#[derive(Clone, Copy)]
pub struct Claim {
    pub share: u32,
    /// As in [`Demand`](crate::Demand).
    pub reading: u32,
    pub leaving: u32,
    /// Its reads may never end, so nobody waits for their slots.
    pub is_hung: bool,
}

impl Claim {
    /// What it keeps from others, whatever they need.
    pub fn taken(&self) -> u32 {
        if self.is_hung { 0 } else { self.least() }
    }

    /// With fewer slots, some of its share must wait.
    pub fn needed(&self) -> u32 {
        self.share.saturating_add(self.leaving)
    }

    fn least(&self) -> u32 {
        self.reading.max(self.share.min(1))
    }
}

/// These add up to more than twice the `budget` only by hung reads, and by turns that were owed.
pub fn deal(all: &[Claim], budget: u32) -> Vec<u32> {
    let mut slots = Vec::from_iter(all.iter().map(Claim::least));
    let mut free = all.iter().fold(budget * 2, |free, it| free.saturating_sub(it.taken()));
    // Last comes room to move permits without asking. Lone readers are many, and would pass that to and fro.
    let limits: [fn(&Claim) -> u32; 3] = [
        |it| it.leaving.saturating_add(it.share.min(1)),
        Claim::needed,
        |it| if it.share > 1 { it.share * 2 } else { 0 },
    ];
    for limit in limits {
        for (claim, slots) in all.iter().zip(&mut slots) {
            let more = limit(claim).min(budget * 2).saturating_sub(*slots).min(free);
            (*slots, free) = (*slots + more, free - more);
        }
    }
    slots
}
