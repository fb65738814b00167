//! Many racks, each of which may hold up those after it.

use super::*;

#[test]
fn thin_uplinks_and_frozen_hosts_along_a_long_ring_do_not_add_up() {
    let mut scenario = racks(&[1; 224]).at(3.0, LOAD_ALL);
    for (turn, host) in (5..224).step_by(32).enumerate() {
        scenario = scenario
            .at(3.0, for_good(Who::Host(host), Fault::SlowUplink(0.25)))
            .at(4.0 + turn as f64 * 0.4, for_seconds(20.0, Who::Host(host + 8), Fault::Freeze));
    }
    let report = run(&scenario, false).unwrap();
    // The floor is 4 s. With no shortcuts the median is 8.6 s, and the slowest 9.4.
    assert!(report.median() < 5.0 && report.slowest(false) < 7.0, "{report}");
}
