//! `raftsearch create-credentials` and `rotate-admin-key`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use raftsearch_credentials::{ADMIN_KEY_FILE, AUTHORITY_FILE, Credentials, NODE_DIRECTORY, create_credentials};

#[derive(clap::Args)]
pub struct Arguments {
    /// The output directory. If it holds credentials already, their certificates are renewed.
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
    /// The DNS names (also *.DOMAIN) and IP addresses that clients use for the nodes, separated by commas. Loopback is
    /// always included [default: those of the certificate that is renewed].
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    host: Vec<String>,
}

#[derive(clap::Args)]
pub struct RotationArguments {
    /// The directory that `create-credentials` wrote.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Replace the admin key with the next one, once all clients use that.
    #[arg(long)]
    finish: bool,
}

pub fn run_rotation(arguments: RotationArguments) -> Result<()> {
    let credentials = Credentials::new(arguments.directory);
    let (path, effect) = match arguments.finish {
        true => (credentials.finish_admin_key_rotation()?, "refuses the old key."),
        false => (
            credentials.begin_admin_key_rotation()?,
            "accepts it beside the old key.\nThen give it to all clients, and run this command with --finish.",
        ),
    };
    let path = path.display();
    Ok(writeln!(std::io::stdout(), "Copy {path} to every node's credentials. Within 2 s, each node {effect}")?)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let hosts: Vec<_> = arguments.host.iter().map(|host| host.trim().to_owned()).collect();
    let hosts = Vec::from_iter(create_credentials(&arguments.output_directory, &hosts)?).join(", ");
    let node_directory = arguments.output_directory.join(NODE_DIRECTORY);
    writeln!(
        std::io::stdout(),
        "The certificate is valid for {hosts}.\n\
         Copy {} to every node and pass it to `raftsearch node --credentials`.\n\
         Clients trust {} and send an API key; the first one is in {}.\n\
         Keep {} private: running this command on it again renews the certificates.",
        node_directory.display(),
        node_directory.join(AUTHORITY_FILE).display(),
        node_directory.join(ADMIN_KEY_FILE).display(),
        arguments.output_directory.display(),
    )?;
    Ok(())
}
