//! Demotions and promotions while writes are in flight, and while their collection is split or reindexed.

use std::collections::BTreeMap;
use std::time::Duration;

use raftsearch_model::{
    Change, ChangesRequest, Content, DocumentChange, DocumentKey, Error, ErrorCode, FeedStart, Operation,
    ReindexRequest, Result, Role, RoleRequest, RoleStatus, Text, WriteOptions, WriteResult, format_write_name,
};
use raftsearch_node::Node;
use rand::Rng;

use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};
use crate::faults::FaultInjector;
use crate::scenario::choose;
use crate::side_collections::is_outage;
use crate::{Cluster, Scenario};

const NAME: &str = "demoted";
const TENANTS: [&str; 4] = ["a", "b", "c", "d"];
/// The frames of a delayed write are larger, and those of the metadata are not.
const MAX_FRAME_BYTES: usize = 1400;
/// It outlasts the longest fault.
const DELAYED_WRITE_TIMEOUT: Duration = Duration::from_secs(4);

/// One bulk request that puts `text` into the document `id` of every tenant.
#[derive(Clone)]
struct Write {
    name: String,
    id: String,
    text: String,
    idempotency_key: Option<String>,
}

impl Write {
    async fn send(self, node: Node) -> Result<Vec<Result<WriteResult>>> {
        let change = Change::Put(Content { text: Some(Text::Plain(self.text)), ..Content::default() });
        let create_put =
            |tenant| Operation { key: DocumentKey::new(tenant, &self.id), change: change.clone(), if_version: None };
        let options = WriteOptions { timeout: DELAYED_WRITE_TIMEOUT, idempotency_key: self.idempotency_key };
        node.write_bulk(&self.name, TENANTS.map(create_put).into(), options).await
    }
}

/// Returns all documents of the collection `name`, linearizably. Unlike a read of one, it works in a standby.
pub(crate) async fn read_contents(node: Node, name: &'static str) -> Result<BTreeMap<DocumentKey, Content>> {
    let mut request = ChangesRequest { include_vector: true, timeout: REQUEST_TIMEOUT, ..ChangesRequest::default() };
    let mut contents = BTreeMap::new();
    loop {
        let page = node.read_changes(name, request.clone()).await.map_err(|error| match error.code {
            ErrorCode::CursorExpired => Error::new(ErrorCode::Overloaded, error.message),
            _ => error,
        })?;
        for change in page.changes {
            match change {
                DocumentChange::Written(document) => contents.insert(document.key, document.content),
                DocumentChange::Deleted { key, .. } => contents.remove(&key),
            };
        }
        if !page.has_more {
            return Ok(contents);
        }
        request.start = FeedStart::Cursor(page.cursor);
    }
}

impl Cluster {
    /// Demotes and promotes a collection or one of its tenants, again and again until the virtual time `end`.
    pub(crate) async fn run_demotions(
        &self,
        scenario: &Scenario,
        injector: &FaultInjector<'_>,
        end: Duration,
    ) -> Result<(), String> {
        if !self.create_side_collection(NAME, scenario.create_side_request()).await? {
            return Ok(());
        }
        while self.simulation.get_elapsed() < end {
            let tenant = choose(&mut self.get_generator(), &[None, Some(TENANTS[0])]);
            if self.check_demotion(scenario, injector, tenant).await? {
                self.check_promotion(scenario, injector, tenant).await?;
                metrics::counter!("simulator_demotions_total").increment(1);
            }
            self.sleep_millis(0..=500).await;
        }
        self.drop_side_collection(NAME).await
    }

    /// Checks that no write is applied after the demotion of `tenant`, or of all, and that a retry then tells whether its
    /// first attempt was. Returns false if the cluster version has no roles.
    async fn check_demotion(
        &self,
        scenario: &Scenario,
        injector: &FaultInjector<'_>,
        tenant: Option<&'static str>,
    ) -> Result<bool, String> {
        let id = self.get_generator().random::<u64>().to_string();
        let idempotency_key = self.sample_event(0.5).then(|| id.clone());
        let write = Write { name: NAME.to_owned(), id, text: "!".repeat(MAX_FRAME_BYTES), idempotency_key };
        let demote = async {
            let request = RoleRequest::new(Role::Standby);
            match self.set_role_during_changes(scenario, tenant, request).await? {
                Err(error) if error.is_version_refusal() => Ok(None),
                result => {
                    result.map_err(|error| format!("cannot demote {tenant:?}: {error}"))?;
                    self.read_side_contents(NAME).await.map(Some)
                }
            }
        };
        let (first_results, contents) = futures::join!(self.send_delayed_write(injector, &write), demote);
        let Some(contents) = contents? else { return Ok(false) };
        let late_write = Write { id: format!("late{}", write.id), idempotency_key: None, ..write.clone() };
        self.choose_member().call(PROGRESS_TIMEOUT, |node| late_write.send(node)).await;
        let retry_results = match write.idempotency_key {
            Some(_) => self.repeat_write(&write).await?.ok(),
            None => None,
        };

        let final_contents = self.read_side_contents(NAME).await?;
        let is_demoted = |key: &&DocumentKey| tenant.is_none_or(|tenant| key.tenant == tenant);
        if let Some(key) = final_contents.keys().filter(is_demoted).find(|key| !contents.contains_key(key)) {
            self.report_violation("role", format!("{key:?} was written after the demotion of {tenant:?}"));
        }
        for (tenant, result) in [first_results, retry_results].iter().flatten().flat_map(|it| TENANTS.iter().zip(it)) {
            let key = DocumentKey::new(*tenant, &write.id);
            let is_refused = result.as_ref().is_err_and(|error| error.code == ErrorCode::NotPrimary);
            let exists = final_contents.contains_key(&key);
            if is_refused && (exists || !is_demoted(&&key)) || result.is_ok() && !exists {
                self.report_violation(
                    "role",
                    format!("the write of {key:?} gave {result:?}, and its existence is {exists}"),
                );
            }
        }
        Ok(true)
    }

    /// Checks that no delayed write of a follower reverts one that follows the promotion, which no node refuses.
    async fn check_promotion(
        &self,
        scenario: &Scenario,
        injector: &FaultInjector<'_>,
        tenant: Option<&'static str>,
    ) -> Result<(), String> {
        let id = self.get_generator().random::<u64>().to_string();
        let describe_error = |error: Error| format!("a step of the promotion {id} failed: {error}");
        let request = RoleRequest { follower: Some(id.clone()), ..RoleRequest::new(Role::Standby) };
        self.set_side_role(NAME, tenant, request).await?.map_err(describe_error)?;
        let (name, text) = (format_write_name(NAME, &id), "!".repeat(MAX_FRAME_BYTES));
        let copy = Write { name, id: id.clone(), text, idempotency_key: None };
        let edit = Write { name: NAME.to_owned(), id: id.clone(), text: id.clone(), idempotency_key: Some(id.clone()) };
        let promote_and_edit = async {
            self.set_role_during_changes(scenario, tenant, RoleRequest::new(Role::Primary))
                .await?
                .map_err(describe_error)?;
            let results = self.repeat_write(&edit).await?.map_err(describe_error)?;
            results.into_iter().try_for_each(|result| result.map(drop)).map_err(describe_error)
        };
        futures::join!(self.send_delayed_write(injector, &copy), promote_and_edit).1?;
        let contents = self.read_side_contents(NAME).await?;
        for key in TENANTS.map(|tenant| DocumentKey::new(tenant, &id)) {
            if contents.get(&key).is_none_or(|content| content.text != Some(Text::Plain(id.clone()))) {
                self.report_violation("role", format!("{key:?} lacks the write after the promotion of {tenant:?}"));
            }
        }
        Ok(())
    }

    /// Sends `write` through a node whose large frames are lost for a while.
    async fn send_delayed_write(
        &self,
        injector: &FaultInjector<'_>,
        write: &Write,
    ) -> Option<Vec<Result<WriteResult>>> {
        let member = self.choose_member();
        let call = member.call(PROGRESS_TIMEOUT, |node| write.clone().send(node));
        futures::join!(injector.lose_large_frames(&member, MAX_FRAME_BYTES), call).1?.ok()
    }

    /// Repeats `write` until each of its lines has a final result.
    async fn repeat_write(&self, write: &Write) -> Result<Result<Vec<Result<WriteResult>>>, String> {
        let send = |node, write: Write| async move {
            let results = write.send(node).await?;
            let outage = results.iter().find_map(|result| result.clone().err().filter(is_outage));
            outage.map_or(Ok(results), Err)
        };
        self.repeat_request(write.clone(), send).await
    }

    async fn set_role_during_changes(
        &self,
        scenario: &Scenario,
        tenant: Option<&'static str>,
        request: RoleRequest,
    ) -> Result<Result<RoleStatus>, String> {
        let set_role = async {
            self.sleep_millis(0..=if self.sample_event(0.7) { 20 } else { 400 }).await;
            self.set_side_role(NAME, tenant, request).await
        };
        futures::join!(set_role, self.request_side_change(scenario, NAME)).0
    }

    pub(crate) async fn set_side_role(
        &self,
        name: &'static str,
        tenant: Option<&str>,
        request: RoleRequest,
    ) -> Result<Result<RoleStatus>, String> {
        let set_role = |node: Node, (tenant, request): (Option<String>, _)| async move {
            node.set_role(name, tenant.as_deref(), request).await
        };
        self.repeat_request((tenant.map(str::to_owned), request), set_role).await
    }

    pub(crate) async fn read_side_contents(
        &self,
        name: &'static str,
    ) -> Result<BTreeMap<DocumentKey, Content>, String> {
        self.repeat_request(name, read_contents).await?.map_err(|error| format!("cannot read \"{name}\": {error}"))
    }

    /// May make one attempt to split or reindex the collection `name`, as far as `scenario` has those.
    pub(crate) async fn request_side_change(&self, scenario: &Scenario, name: &'static str) {
        let member = self.choose_member();
        if scenario.has_reindexes && self.sample_event(0.3) {
            let shards = Some(self.get_generator().random_range(1..=3));
            let request = ReindexRequest { shards, ..ReindexRequest::default() };
            member.call(REQUEST_TIMEOUT, async move |node| node.begin_reindex(name, request).await.map(drop)).await;
        } else if scenario.has_splits && self.sample_event(0.4) {
            let split =
                async move |node: Node| node.split_shard(name, node.get_shards(name, false).await?[0].shard).await;
            member.call(REQUEST_TIMEOUT, split).await;
        }
    }
}
