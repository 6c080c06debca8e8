//! A node's log, and what it does on a panic.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::IsTerminal;

use raftsearch_runtime::system::LogOutput;
use tracing_subscriber::EnvFilter;

pub use super::arguments::LogFormat;

/// Logs to the standard error, at the levels that `RUST_LOG` gives.
pub fn initialize_logging(format: LogFormat) {
    let (filter, error) = match EnvFilter::builder().with_default_directive(tracing::Level::INFO.into()).from_env() {
        Ok(filter) => (filter, None),
        Err(error) => (EnvFilter::new("info"), Some(error)),
    };
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(LogOutput::open);
    match format {
        LogFormat::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
    if let Some(error) = error {
        tracing::warn!(%error, "RUST_LOG is invalid, so the level is `info`");
    }
}

/// Makes a panic of any thread or task abort the process, in every build profile and even if the log is blocked.
pub(super) fn install_panic_hook() {
    let output = LogOutput::open();
    std::panic::set_hook(Box::new(move |panic| {
        let backtrace = Some(Backtrace::capture()).filter(|backtrace| backtrace.status() == BacktraceStatus::Captured);
        let backtrace = backtrace.map(|backtrace| backtrace.to_string()).unwrap_or_default();
        let thread = std::thread::current();
        output.write_line(format!("thread '{}' {panic}\n{backtrace}", thread.name().unwrap_or_default()).into());
        LogOutput::drain_queue();
        std::process::abort();
    }));
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Command, Stdio};

    use super::*;

    /// The test runs itself as a child process, which first logs as many bytes as this variable says.
    const CHILD_VARIABLE: &str = "PANIC_TEST_LOG_BYTES";
    const SIGABRT: i32 = 6;

    #[test]
    fn task_panic_aborts_the_process_even_with_a_stalled_log() {
        if let Ok(byte_count) = std::env::var(CHILD_VARIABLE) {
            install_panic_hook();
            LogOutput::open().write_line(vec![b'.'; byte_count.parse().unwrap()]);
            raftsearch_runtime::system::create_runtime().spawn(async { panic!("the task has failed") });
            return std::thread::sleep(std::time::Duration::from_secs(30));
        }
        for byte_count in [0, 1 << 19] {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("task_panic_aborts_the_process").env(CHILD_VARIABLE, byte_count.to_string());
            let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
            assert_eq!(child.wait().unwrap().signal(), Some(SIGABRT));
            let log = std::io::read_to_string(child.stderr.unwrap()).unwrap();
            assert!(byte_count > 0 || log.contains("the task has failed"), "{log}");
        }
    }
}
