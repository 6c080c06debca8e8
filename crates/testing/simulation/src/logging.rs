//! Log output that shows the virtual time and the host.

use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

thread_local! {
    /// The virtual time and the host index of the step that this thread runs.
    static CURRENT_STEP: Cell<(Duration, usize)> = const { Cell::new((Duration::ZERO, 0)) };
}

pub(crate) fn set_current_step(time: Duration, host_index: usize) {
    CURRENT_STEP.set((time, host_index));
}

fn format_current_step(writer: &mut Writer<'_>) -> fmt::Result {
    let (time, host_index) = CURRENT_STEP.get();
    write!(writer, "{:10.6} host{host_index}", time.as_secs_f64())
}

/// Prints the `tracing` events that `RUST_LOG` selects, each with the virtual time and the index of its host. Hosts are
/// numbered from 1 in the order of their creation. Calls after the first do nothing.
pub fn initialize_logging() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    let timer: fn(&mut Writer<'_>) -> fmt::Result = format_current_step;
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_ansi(false);
    // The only error is that a subscriber is already installed.
    let _ = subscriber.with_test_writer().try_init();
}
