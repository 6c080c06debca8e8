//! Runs [`raftsearch_extremes::run`] from the command line.

#[cfg(target_os = "linux")]
fn main() -> anyhow::Result<()> {
    let report = raftsearch_extremes::run(&clap::Parser::parse())?;
    println!("PASS: {report:#?}");
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn main() -> anyhow::Result<()> {
    anyhow::bail!("measuring and limiting the nodes needs Linux")
}
