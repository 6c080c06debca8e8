//! Starts and controls a local cluster with one `raftsearch node` process per node.
//!
//! Every call of a cluster blocks. Nodes are numbered from 1, listen on loopback addresses, and keep their addresses across restarts.
//!
//! Invariant: no node outlives its [`LocalCluster`]. Dropping the cluster kills the nodes, and on Linux the kernel
//! kills them if the launching process dies.

mod cluster;
mod ports;
mod process;
mod proxy;

pub use cluster::{ClusterConfig, LocalCluster, NodeId};
pub use process::{parse_cpu_list, raise_file_limit};
pub use proxy::{Condition, Direction, Network};
