//! A follower between two collections, which crashes and pauses while both are split, reindexed and purged. A planned promotion
//! or the loss of the source ends it.

mod api;
mod states;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::try_join_all;
use raftsearch_follower::{CollectionApi, Follower, Pace, Promotion, promote_with_loss};
use raftsearch_model::{
    Change, Content, DocumentKey, ErrorCode, FollowerState, Operation, Role, RoleRequest, Text, WriteOptions,
};
use raftsearch_node::Node;
use rand::Rng;

use self::api::{SimulatedCollection, SimulatedStore};
use self::states::SourceStates;
use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};
use crate::scenario::choose;
use crate::{Cluster, Scenario};

const SOURCE_NAME: &str = "followed";
const STANDBY_NAME: &str = "standby";
const TENANTS: [&str; 3] = ["a", "b", "c"];

struct Replication<'a> {
    cluster: &'a Cluster,
    scenario: &'a Scenario,
    source: SimulatedCollection<'a>,
    standby: SimulatedCollection<'a>,
    tenant: Option<&'static str>,
    states: RefCell<SourceStates>,
    /// The virtual time at which the follower's faults end.
    end: Duration,
    are_writers_stopped: Cell<bool>,
}

impl Cluster {
    /// Follows a collection, or one of its tenants, until the virtual time `end`, and then promotes the standby.
    pub(crate) async fn run_follower(&self, scenario: &Scenario, end: Duration) -> Result<(), String> {
        let (request, tenant) = (scenario.create_side_request(), self.sample_event(0.25).then_some(TENANTS[0]));
        let [source, standby] = [SOURCE_NAME, STANDBY_NAME].map(|name| SimulatedCollection {
            cluster: self,
            name,
            replicas: request.replicas,
        });
        if !self.create_side_collection(SOURCE_NAME, request.clone()).await? {
            return Ok(());
        }
        // The version may be rising, and nodes may leave before the follower creates the standby.
        let mut is_ready = self.wait_for_roles(end).await?;
        if is_ready && (tenant.is_some() || scenario.may_remove_nodes()) {
            is_ready = self.create_side_collection(STANDBY_NAME, request).await?
                && self.set_side_role(STANDBY_NAME, tenant, RoleRequest::new(Role::Standby)).await?.is_ok();
        }
        if is_ready {
            let (states, are_writers_stopped) = Default::default();
            let replication =
                Replication { cluster: self, scenario, source, standby, tenant, states, end, are_writers_stopped };
            // The forced recovery of a stopped pair rightly ends a follower, and may lose roles.
            replication
                .run()
                .await
                .or_else(|error| if self.has_recovered_pairs.get() { Ok(()) } else { Err(error) })?;
        }
        self.drop_side_collection(SOURCE_NAME).await?;
        self.drop_side_collection(STANDBY_NAME).await
    }

    /// Returns whether the cluster version has roles before the virtual time `end`.
    async fn wait_for_roles(&self, end: Duration) -> Result<bool, String> {
        while self.simulation.get_elapsed() < end {
            if self.set_side_role(SOURCE_NAME, None, RoleRequest::new(Role::Primary)).await?.is_ok() {
                return Ok(true);
            }
            self.sleep_millis(100..=300).await;
        }
        Ok(false)
    }
}

impl Replication<'_> {
    fn is_running(&self) -> bool {
        self.cluster.simulation.get_elapsed() < self.end
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.cluster.simulation.get_runtime().clock.get_unix_time_ms()
    }

    async fn run(&self) -> Result<(), String> {
        let is_planned = self.cluster.sample_event(0.7);
        let writers = try_join_all(TENANTS.map(|tenant| self.write_documents(tenant)));
        let operator = async {
            futures::try_join!(self.change_collections(), self.observe_standby())?;
            self.wait_for_state(&[FollowerState::Following, FollowerState::Comparing]).await?;
            let result = if is_planned { self.promote_standby().await } else { Ok(()) };
            self.are_writers_stopped.set(true);
            result
        };
        let mut follower = std::pin::pin!(self.follow_source());
        let mut steps = std::pin::pin!(async {
            futures::try_join!(writers, operator)?;
            if is_planned { Ok(()) } else { self.replace_source().await }
        });
        let follower_result = tokio::select! {
            biased;
            result = &mut steps => result.map(|()| None)?,
            result = &mut follower => Some(result),
        };
        if let Some(result) = follower_result {
            let status = self.standby.get_role(self.tenant).await.map_err(|error| error.to_string())?;
            let is_diverged = status.progress.is_some_and(|progress| progress.state == FollowerState::Diverged);
            result.or_else(|error| {
                if is_diverged && !is_planned { Ok(()) } else { Err(format!("the follower failed: {error:#}")) }
            })?;
            steps.await?;
        }
        let replicated_until = match is_planned {
            true => u64::MAX,
            false => {
                let progress =
                    promote_with_loss(&self.standby, self.tenant).await.map_err(|error| format!("{error:#}"))?;
                progress.and_then(|progress| progress.replicated_until).ok_or("the promotion has printed no time")?
            }
        };
        self.check_standby(replicated_until).await?;
        metrics::counter!("simulator_promotions_total", "is_planned" => is_planned.to_string()).increment(1);
        Ok(())
    }

    /// Runs the follower, which crashes and stays away at random until the end of the faults.
    async fn follow_source(&self) -> anyhow::Result<()> {
        let (cluster, runtime) = (self.cluster, &self.cluster.simulation.get_runtime());
        let page_limit = choose(&mut cluster.get_generator(), &[1, 2, 100]);
        let pace = Pace { poll_interval: cluster.sample_millis(40..=200), page_limit };
        let store = &SimulatedStore { cluster, checkpoint: Default::default() };
        let follower =
            Follower { runtime, source: &self.source, standby: &self.standby, tenant: self.tenant, store, pace };
        loop {
            let checkpoint = store.checkpoint.borrow().clone();
            if !self.is_running() {
                return follower.run(checkpoint).await;
            }
            let crash_time = runtime.now() + cluster.sample_millis(0..=2500);
            if let Ok(result) = runtime.timeout_at(crash_time, follower.run(checkpoint)).await {
                return result;
            }
            metrics::counter!("simulator_follower_crashes_total").increment(1);
            cluster.sleep_millis(0..=if cluster.sample_event(0.4) { 2000 } else { 20 }).await;
        }
    }

    /// Puts and deletes the documents of `tenant`, one at a time.
    async fn write_documents(&self, tenant: &str) -> Result<(), String> {
        let is_followed = self.tenant.is_none_or(|followed| followed == tenant);
        while !self.are_writers_stopped.get() {
            // Low ids change often, and high ones rarely enough for a lost change to last.
            let number = self.cluster.get_generator().random::<u32>();
            let id_limit = choose(&mut self.cluster.get_generator(), &[2, 12]);
            let key = DocumentKey::new(tenant, (number % id_limit).to_string());
            let content = self
                .cluster
                .sample_event(0.6)
                .then(|| Content { text: Some(Text::Plain(number.to_string())), ..Content::default() });
            let operation = Operation {
                key: key.clone(),
                change: content.clone().map_or(Change::Delete, Change::Put),
                if_version: None,
            };
            let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: Some(number.to_string()) };
            if is_followed {
                self.states.borrow_mut().begin_write(&key, content);
            }
            let write = async |node: Node, (operation, options)| node.write(SOURCE_NAME, operation, options).await;
            let acknowledgment_time = match self.cluster.repeat_request((operation, options), write).await? {
                Ok(_) => Some(self.get_unix_time_ms()),
                Err(error) if error.code == ErrorCode::NotPrimary => None,
                Err(error) => return Err(format!("cannot write {key:?}: {error}")),
            };
            if is_followed {
                self.states.borrow_mut().finish_write(&key, acknowledgment_time);
            }
            self.cluster.sleep_millis(0..=if self.is_running() { 80 } else { 400 }).await;
        }
        Ok(())
    }

    /// Purges the source, and splits or reindexes either collection.
    async fn change_collections(&self) -> Result<(), String> {
        while self.is_running() {
            self.cluster.sleep_millis(0..=800).await;
            if self.cluster.sample_event(0.4) {
                self.source.purge().await.ok();
            } else {
                let name = choose(&mut self.cluster.get_generator(), &[SOURCE_NAME, SOURCE_NAME, STANDBY_NAME]);
                self.cluster.request_side_change(self.scenario, name).await;
            }
        }
        Ok(())
    }

    async fn observe_standby(&self) -> Result<(), String> {
        while self.is_running() {
            self.cluster.sleep_millis(0..=100).await;
            if let Ok(status) = self.standby.get_role(self.tenant).await {
                self.check_standby(status.progress.and_then(|progress| progress.replicated_until).unwrap_or(0)).await?;
            }
        }
        Ok(())
    }

    async fn check_standby(&self, replicated_until: u64) -> Result<(), String> {
        let contents = self.cluster.read_side_contents(STANDBY_NAME).await?;
        let result = self.states.borrow_mut().check_standby(&contents, replicated_until);
        if let Some(message) = result.err().filter(|_| !self.cluster.has_recovered_pairs.get()) {
            self.cluster.report_violation("standby", message);
        }
        Ok(())
    }

    async fn wait_for_state(&self, states: &[FollowerState]) -> Result<(), String> {
        let check_state = async || match self.standby.get_role(self.tenant).await.map(|status| status.progress) {
            Ok(Some(progress)) if states.contains(&progress.state) => {
                metrics::counter!("simulator_standby_repairs_total").increment(progress.repair_count);
                Ok(())
            }
            result => Err(format!("the follower has reported {result:?} instead of {states:?}")),
        };
        self.cluster.wait_until(PROGRESS_TIMEOUT, check_state).await
    }

    /// Runs two promotions at once, of which one may time out and revert its demotion. The writers are still running.
    async fn promote_standby(&self) -> Result<(), String> {
        let (runtime, collections) =
            (&self.cluster.simulation.get_runtime(), &[(STANDBY_NAME, self.source, self.standby)]);
        let promote = async |timeout| {
            self.cluster.sleep_millis(0..=200).await;
            Promotion { runtime, collections, tenant: self.tenant, timeout }.run().await
        };
        let first_results =
            futures::join!(promote(self.cluster.sample_millis(0..=200)), promote(self.cluster.sample_millis(0..=1000)));
        let result = promote(PROGRESS_TIMEOUT).await.map(drop);
        result.map_err(|error| format!("the promotion failed after {first_results:?}: {error:#}"))
    }

    /// Replaces the source by an empty collection, whose state the follower must not copy.
    async fn replace_source(&self) -> Result<(), String> {
        self.cluster.drop_side_collection(SOURCE_NAME).await?;
        self.cluster.create_side_collection(SOURCE_NAME, self.scenario.create_side_request()).await?;
        self.wait_for_state(&[FollowerState::Diverged]).await
    }
}
