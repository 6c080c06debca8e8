//! Makes standbys primaries.
//!
//! A planned promotion never leaves two primaries, even if several run at once or any is interrupted. Each demotes the source
//! under a new `change_id`, and promotes only once the follower has passed that one. It reverts only its own demotion of a
//! primary, under that id, and only before it has sent any promotion.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{join_all, try_join_all};
use raftsearch_model::{ErrorCode, FollowerProgress, FollowerState, Role, RoleRequest, RoleStatus};
use raftsearch_runtime::{Instant, Runtime};

use crate::{CollectionApi, is_outage};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A planned promotion, which loses no write.
pub struct Promotion<'a, Api> {
    /// The clock.
    pub runtime: &'a Runtime,
    /// The name, the source and the standby of each collection.
    pub collections: &'a [(&'a str, Api, Api)],
    /// The only tenant.
    pub tenant: Option<&'a str>,
    /// How long the sources may refuse writes before their demotions are reverted.
    pub timeout: Duration,
}

struct Demotion {
    change_id: Option<String>,
    /// Whether the source was a primary, so that no other promotion can be waiting for it.
    is_revertible: bool,
}

fn create_conditional_promotion(change_id: Option<String>) -> RoleRequest {
    RoleRequest { if_change_id: change_id, ..RoleRequest::new(Role::Primary) }
}

impl<Api: CollectionApi> Promotion<'_, Api> {
    /// Demotes all sources, waits for their followers, and promotes all standbys. After a failure, running it again continues.
    /// Returns false if all were primaries already.
    pub async fn run(&self) -> Result<bool> {
        let mut pending = Vec::new();
        for collection @ (name, source, standby) in self.collections {
            let is_pending =
                self.check_standby(source, standby).await.with_context(|| format!("cannot promote {name}"))?;
            pending.extend(is_pending.then_some(collection));
        }
        let deadline = self.runtime.now() + self.timeout;
        let demotions = join_all(pending.iter().map(|(_, source, _)| self.demote_source(source))).await;
        let waits = pending.iter().zip(&demotions).map(async |((name, _, standby), demotion)| {
            let demotion = demotion.as_ref().map_err(|error| anyhow!("cannot demote the source of {name}: {error}"))?;
            self.wait_for_follower(standby, demotion, deadline).await.with_context(|| format!("cannot promote {name}"))
        });
        if let Err(error) = try_join_all(waits).await {
            let reversions = pending.iter().zip(&demotions).map(async |((name, source, _), demotion)| {
                let demotion = demotion.as_ref().ok().filter(|demotion| demotion.is_revertible);
                let request = demotion.map(|demotion| create_conditional_promotion(demotion.change_id.clone()));
                let is_reverted = async { source.set_role(self.tenant, request?).await.ok() }.await.is_some();
                (!is_reverted).then_some(*name)
            });
            let demoted_names = Vec::from_iter(join_all(reversions).await.into_iter().flatten());
            ensure!(
                demoted_names.is_empty(),
                "{error:#}; the sources of {demoted_names:?} may be standbys now, so repeat the promotion"
            );
            bail!("{error:#}; the source accepts writes again");
        }
        let promotions = pending.iter().zip(demotions.iter().flatten()).map(async |((name, _, standby), demotion)| {
            let result = self.promote_standby(standby, demotion).await;
            result
                .with_context(|| format!("the source of {name} is demoted, but its promotion has failed, so repeat it"))
        });
        join_all(promotions).await.into_iter().collect::<Result<()>>().map(|()| !pending.is_empty())
    }

    /// Returns false if an earlier run has promoted `standby`. Fails if the source would refuse writes for long or in vain.
    async fn check_standby(&self, source: &Api, standby: &Api) -> Result<bool> {
        let source_role = source.get_role(self.tenant).await.context("cannot read the source's role")?.role;
        let status = standby.get_role(self.tenant).await.context("cannot read the standby's role")?;
        if status.role.is_primary() {
            ensure!(!source_role.is_primary(), "it is a primary, and so is its source");
            return Ok(false);
        }
        match status.progress.map(|progress| progress.state) {
            None => bail!("it has no follower"),
            Some(FollowerState::Copying) => bail!("its first copy has not finished"),
            Some(FollowerState::Diverged) => bail!("it has diverged from its source"),
            Some(FollowerState::Following | FollowerState::Comparing) => Ok(true),
        }
    }

    async fn demote_source(&self, source: &Api) -> raftsearch_model::Result<Demotion> {
        let request = RoleRequest::new(Role::Standby);
        let first_result =
            source.set_role(self.tenant, RoleRequest { if_role: Some(Role::Primary), ..request.clone() }).await;
        let is_revertible = first_result.is_ok();
        let status = match first_result {
            Err(error) if error.code == ErrorCode::VersionConflict => source.set_role(self.tenant, request).await,
            result => result,
        };
        Ok(Demotion { change_id: status?.change_id, is_revertible })
    }

    /// Returns the status of `standby` once its follower has passed `demotion`, or another run has promoted it.
    async fn wait_for_follower(&self, standby: &Api, demotion: &Demotion, deadline: Instant) -> Result<RoleStatus> {
        let has_passed = |progress: &FollowerProgress| progress.passed_demotion == demotion.change_id;
        let wait = async {
            loop {
                match standby.get_role(self.tenant).await {
                    Ok(status) if status.role.is_primary() || status.progress.as_ref().is_some_and(has_passed) => {
                        return Ok(status);
                    }
                    Err(error) if !is_outage(&error) => bail!("cannot read the standby's role: {error}"),
                    _ => self.runtime.sleep(POLL_INTERVAL).await,
                }
            }
        };
        let result = self.runtime.timeout_at(deadline, wait).await;
        result.map_err(|_| anyhow!("its follower has not caught up within {:?}", self.timeout))?
    }

    /// A restart of the follower fails the condition, and keeps the progress.
    async fn promote_standby(&self, standby: &Api, demotion: &Demotion) -> Result<()> {
        let deadline = self.runtime.now() + self.timeout;
        loop {
            let status = self.wait_for_follower(standby, demotion, deadline).await?;
            let request = match status.role {
                Role::Primary if status.is_fenced => return Ok(()),
                Role::Primary => RoleRequest { if_role: Some(Role::Primary), ..RoleRequest::new(Role::Primary) },
                Role::Standby => create_conditional_promotion(status.change_id),
            };
            match standby.set_role(self.tenant, request).await {
                Err(error) if error.code == ErrorCode::VersionConflict => {}
                result => return Ok(result.map(drop)?),
            }
        }
    }
}

/// Promotes `standby`, or its `tenant`, without its source. Returns the last report of its follower, if it has had one. It fails
/// during a first copy.
pub async fn promote_with_loss(standby: &impl CollectionApi, tenant: Option<&str>) -> Result<Option<FollowerProgress>> {
    loop {
        let RoleStatus { role, change_id, follower, progress, .. } = standby.get_role(tenant).await?;
        let is_complete = progress.as_ref().is_some_and(|progress| progress.replicated_until.is_some());
        ensure!(
            follower.is_none() || is_complete,
            "its first copy has not finished; to accept what it has, `demote` it first"
        );
        let request = RoleRequest { if_role: Some(role), ..create_conditional_promotion(change_id) };
        match standby.set_role(tenant, request).await {
            Err(error) if error.code == ErrorCode::VersionConflict => {}
            result => return Ok(result?.progress.or(progress)),
        }
    }
}
