//! The council is the few seats that every agent knows, and so the fleet's candidates for planner.
//! Only its members follow the list of all seats.
//!
//! Each site has a council of its own, whose members follow the seats of that site. They stand after the
//! fleet's, so that the domains of a site that is cut off still choose one planner, who knows them all.
//!
//! Vacancies go to whoever claims them first, which in a new fleet is the oldest agents. An upgrade
//! may take those together, so the first councillor spreads the others over seats of every age.

/// Up to this many domains, every seat is on the council.
pub const SIZE: usize = 20;
/// At most one part in this many of the seats, in order of age, may go by without a councillor.
/// Being under half of [`SIZE`], it leaves slack, so that few changes of seat call for a move.
const PARTS: usize = 8;

/// The councillor at `place` gives way to the holder of `seat`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move {
    pub place: usize,
    pub seat: usize,
}

/// Splits the widest gap if it is too wide, with the councillor who will be missed least.
/// That is never the first, who may be planning. `seats` are oldest first.
pub fn next_move<T: PartialEq>(council: &[T], seats: &[T]) -> Option<Move> {
    if council.len() < SIZE {
        return None;
    }
    // Positions count from 1, between two ends that are as fixed as the first councillor.
    let mut marks = vec![(0, 0), (seats.len() + 1, 0)];
    for (place, councillor) in council.iter().enumerate() {
        marks.push((seats.iter().position(|seat| seat == councillor)? + 1, place));
    }
    marks.sort();
    let (from, to) = marks.windows(2).map(|gap| (gap[0].0, gap[1].0)).max_by_key(|(from, to)| to - from)?;
    let spare = marks.windows(3).filter(|trio| trio[1].1 > 0).min_by_key(|trio| trio[2].0 - trio[0].0)?;
    // The last gap grows with every new seat, so it is split at its end.
    let position = if to > seats.len() { seats.len() } else { (from + to) / 2 };
    (to - from - 1 > seats.len() / PARTS).then(|| Move { place: spare[1].1, seat: position - 1 })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills vacancies with the oldest seats, spreads the council, and returns how many moves that took.
    fn settle(council: &mut Vec<usize>, seats: &[usize]) -> usize {
        council.retain(|councillor| seats.contains(councillor));
        let others: Vec<_> = seats.iter().filter(|seat| !council.contains(seat)).collect();
        council.extend(others.into_iter().take(SIZE - council.len()));
        let mut moves = 0;
        while let Some(Move { place, seat }) = next_move(council, seats) {
            assert!(place > 0 && !council.contains(&seats[seat]) && moves < SIZE, "{council:?}");
            (council[place], moves) = (seats[seat], moves + 1);
        }
        for run in seats.windows(seats.len() / PARTS + 1) {
            assert!(run.iter().any(|seat| council.contains(seat)), "{council:?} has none of {run:?}");
        }
        moves
    }

    #[test]
    fn any_council_is_soon_spread_over_seats_of_every_age() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in 1..300 {
            let seats = Vec::from_iter(0..count);
            settle(&mut Vec::new(), &seats);
            settle(&mut rng.choose_multiple(0..count, SIZE), &seats);
        }
    }

    #[test]
    fn few_moves_follow_a_fleet_that_grows_and_is_then_replaced_seat_by_seat() {
        let mut council = Vec::new();
        let mut step = |from: usize, to: usize| settle(&mut council, &Vec::from_iter(from..to));
        let growing: usize = (1..=600).map(|count| step(0, count)).sum();
        let upgrading: usize = (1..=600).map(|gone| step(gone, 600 + gone)).sum();
        assert!(growing < 3 * SIZE && upgrading < 3 * SIZE, "{growing} and {upgrading} moves");
    }
}
