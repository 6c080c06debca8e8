//! [`WorkBudget`] on a virtual clock.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_runtime::WorkBudget;
use raftsearch_simulation::Simulation;

fn withdraw_all(budget: &WorkBudget) -> usize {
    (0..).take_while(|_| budget.try_withdraw(1)).count()
}

#[test]
fn balance_stays_between_its_maximum_and_the_largest_overdraft() {
    let budget = WorkBudget::new(100);
    assert_eq!(withdraw_all(&budget), 100);
    budget.overdraw(1000);
    budget.deposit(15);
    assert_eq!(withdraw_all(&budget), 5);
    budget.deposit(1000);
    assert_eq!(withdraw_all(&budget), 100);
}

#[test]
fn waiters_get_the_burst_and_then_the_rate_in_order() {
    let simulation = Simulation::new(1);
    let runtime = simulation.add_host("node").start();
    let budget = WorkBudget::with_refill(2, 10, &runtime.clock);
    let times = simulation.block_on(join_all((0..22).map(async |_| {
        budget.wait_for_credit().await;
        simulation.get_elapsed().as_millis()
    })));
    assert!(times.is_sorted() && times[1] == 0 && (1900..=2100).contains(&times[21]), "times is {times:?}");
}

#[test]
fn backoff_grows_eightfold_without_credits() {
    let (budget, max_paid_backoff) = (WorkBudget::new(1), Duration::from_millis(20));
    let next_backoff = |&backoff: &Duration| Some(budget.compute_next_backoff(backoff, max_paid_backoff));
    let backoffs = std::iter::successors(Some(Duration::from_millis(10)), next_backoff).take(7);
    assert_eq!(Vec::from_iter(backoffs.map(|backoff| backoff.as_millis())), [10, 20, 20, 40, 80, 160, 160]);
}
