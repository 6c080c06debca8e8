//! Child processes that end with their parent.

use std::io;
use std::process::{Child, Command};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const MAX_CPU: usize = 1023;

/// Parses a CPU list as `taskset` does, for example `0-3,8`.
pub fn parse_cpu_list(list: &str) -> Result<Vec<usize>> {
    let mut cpus = Vec::new();
    for item in list.split(',') {
        let parse =
            |text: &str| text.trim().parse::<usize>().with_context(|| format!("CPU list \"{list}\" is malformed"));
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let (first, last) = (parse(first)?, parse(last)?);
        ensure!(first <= last && last <= MAX_CPU, "CPU list \"{list}\" has the invalid range \"{item}\"");
        cpus.extend(first..=last);
    }
    Ok(cpus)
}

/// Raises this process's limit of open files to its hard limit, and returns it. Child processes inherit it.
pub fn raise_file_limit() -> io::Result<u64> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    Ok(hard_limit)
}

pub(crate) fn send_signal(child: &Child, signal: Signal) -> Result<()> {
    kill(Pid::from_raw(child.id() as i32), signal)
        .with_context(|| format!("cannot send {signal} to process {}", child.id()))
}

type SpawnRequest = (Command, Option<Vec<usize>>, mpsc::Sender<io::Result<Child>>);

/// Spawns children from one long-lived thread. Linux sends the parent-death signal when the spawning *thread* ends,
/// and children inherit that thread's CPU affinity.
pub(crate) struct Spawner {
    requests: mpsc::Sender<SpawnRequest>,
}

impl Spawner {
    pub(crate) fn start() -> Result<Self> {
        let (requests, receiver) = mpsc::channel::<SpawnRequest>();
        thread::Builder::new().name("spawner".to_owned()).spawn(move || {
            for (mut command, cpus, reply) in receiver {
                let result = confine_child(&mut command, cpus.as_deref()).and_then(|()| command.spawn());
                // The caller blocks on the reply, so it is always received.
                let _ = reply.send(result);
            }
        })?;
        Ok(Self { requests })
    }

    /// `cpus` must be given to all children or to none, because the thread keeps the last affinity.
    pub(crate) fn spawn(&self, command: Command, cpus: Option<Vec<usize>>) -> Result<Child> {
        let (reply, receiver) = mpsc::channel();
        self.requests.send((command, cpus, reply)).ok().context("the spawner thread has ended")?;
        Ok(receiver.recv()??)
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn confine_child(command: &mut Command, cpus: Option<&[usize]>) -> io::Result<()> {
    use std::os::unix::process::CommandExt;

    if let Some(cpus) = cpus {
        let mut set = nix::sched::CpuSet::new();
        cpus.iter().try_for_each(|&cpu| set.set(cpu))?;
        nix::sched::sched_setaffinity(Pid::from_raw(0), &set)?;
    }
    // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
    unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn confine_child(_command: &mut Command, cpus: Option<&[usize]>) -> io::Result<()> {
    match cpus {
        Some(_) => Err(io::Error::new(io::ErrorKind::Unsupported, "a CPU list needs Linux")),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_lists_have_ranges_and_single_cpus() {
        assert_eq!(parse_cpu_list("0-2, 8").unwrap(), [0, 1, 2, 8]);
        for list in ["", "3-1", "a", "0-99999"] {
            assert!(parse_cpu_list(list).is_err(), "{list}");
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn child_is_killed_when_its_spawner_ends() {
        use std::os::unix::process::ExitStatusExt;

        let spawner = Spawner::start().unwrap();
        let mut command = Command::new("sleep");
        command.arg("60");
        let mut child = spawner.spawn(command, None).unwrap();
        drop(spawner);
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::SIGKILL as i32));
    }
}
