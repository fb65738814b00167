use chainload_sim::{Cut, Sites, ms};

use crate::*;

/// Racks of this size, in sites whose links carry one copy in good time, and not two.
fn sites(rack_size: usize, levels: &[&[usize]]) -> Scenario {
    let mut scenario = racks(&vec![rack_size; levels[0].iter().sum()]);
    scenario.fleet.sites = Sites::new(levels, 18e6, ms(40));
    scenario.fleet.set_queues(ms(100), true);
    scenario
}

#[track_caller]
fn assert_about_one_copy_enters(scenario: Scenario) {
    for report in play(scenario) {
        assert!(report.site_copies <= 1.15 && report.storage_copies <= 1.05, "{report}");
    }
}

#[test]
fn what_a_site_reads_from_storage_does_not_enter_it_again() {
    assert_about_one_copy_enters(sites(2, &[&[9, 1]]).at(0.0, LOAD_ALL));
}

#[test]
fn one_copy_enters_each_site_at_every_level() {
    assert_about_one_copy_enters(sites(3, &[&[6, 4], &[3, 3, 2, 2]]).at(0.0, LOAD_ALL));
}

#[test]
fn latecomers_are_fed_from_their_own_site() {
    let order = [0, 4, 8, 5, 1, 9, 2, 6, 10, 11, 7, 3].into_iter().enumerate();
    let arrive = |scenario: Scenario, (turn, host)| scenario.at(turn as f64 / 3.0, load(host));
    assert_about_one_copy_enters(order.fold(sites(1, &[&[4, 4, 4]]), arrive));
}

#[test]
fn nothing_enters_a_site_that_has_a_holder() {
    let scenario = sites(2, &[&[3, 3]]).at(0.0, Step::Hold(Who::Hosts(vec![0, 6]), 0, 1.0));
    for report in play(scenario.at(0.1, Step::Load(Who::Hosts(vec![2, 3, 4, 8, 10, 11]), 0))) {
        assert!(report.site_copies <= 0.05, "{report}");
    }
}

#[test]
fn a_site_that_is_cut_off_reads_one_copy_though_it_has_no_seat_on_the_council() {
    let cut = |fault| for_good(Who::Site(1), fault);
    let scenario = sites(1, &[&[120, 4]]).at(0.0, cut(Fault::Cut(Cut::Both))).at(0.0, cut(Fault::NoEtcd));
    assert_copies_at_most(1.05, scenario.at(0.1, Step::Load(Who::Site(1), 0)));
}
