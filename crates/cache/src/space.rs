//! The unit that the cache counts in.

use std::ops::{Add, Index, IndexMut, Sub};

use chainload_model::Tier;

/// A number of bytes in each tier. Subtraction stops at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Space(pub [u64; 3]);

impl Space {
    pub fn only(tier: Tier, bytes: u64) -> Self {
        let mut space = Self::default();
        space[tier] = bytes;
        space
    }

    /// In each tier.
    pub fn least(self, other: Self) -> Self {
        self - (self - other)
    }

    pub fn fits_in(self, room: Self) -> bool {
        self - room == Self::default()
    }
}

impl Index<Tier> for Space {
    type Output = u64;

    fn index(&self, tier: Tier) -> &u64 {
        &self.0[tier as usize]
    }
}

impl IndexMut<Tier> for Space {
    fn index_mut(&mut self, tier: Tier) -> &mut u64 {
        &mut self.0[tier as usize]
    }
}

impl Add for Space {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(Tier::ALL.map(|tier| self[tier].saturating_add(other[tier])))
    }
}

impl Sub for Space {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(Tier::ALL.map(|tier| self[tier].saturating_sub(other[tier])))
    }
}

impl std::iter::Sum for Space {
    fn sum<I: Iterator<Item = Self>>(spaces: I) -> Self {
        spaces.fold(Self::default(), Add::add)
    }
}
