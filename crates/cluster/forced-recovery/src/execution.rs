//! Runs the steps of a forced recovery.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_metadata::Command;
use raftsearch_model::{Error, ErrorCode, FormatVersion, GroupRecovery, RecoveryReport, RecoveryRequest, Result};
use raftsearch_multiraft::ForcedRecoveryError;
use raftsearch_protocol::recovery::{Call, Reply};
use raftsearch_runtime::Instant;

use crate::lost_keys::{check_wait, compute_wait_seconds};
use crate::plan::{Plan, Step, format_group};
use crate::survey::Survey;
use crate::{RETRY_INTERVAL, RecoveryService, call_node};

/// A shard that elects no leader reports no epoch, which must not fail the recovery of the others.
const EPOCH_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// Plans the recovery and, if `request` accepts data loss, carries it out. A repetition continues an interrupted one.
pub async fn recover_groups(
    service: &RecoveryService,
    request: &RecoveryRequest,
    deadline: Instant,
) -> Result<RecoveryReport> {
    let mut survey = Survey::new(service, request, deadline);
    let plan = survey.create_plan().await?;
    let mut report = plan.report.clone();
    if !request.accept_data_loss {
        report.wait_seconds = compute_wait_seconds(service, &plan);
        report.groups.extend(plan.iter_steps().map(|step| step.description.clone()));
        return Ok(report);
    }
    check_wait(service, request, &plan)?;
    let mut own_groups = Vec::new();
    let result = execute_plan(service, request, &mut survey, plan, &mut own_groups, deadline).await;
    let RecoveryReport { groups, skipped, deleted_collections, .. } = result.map_err(|error| {
        let mut message = format!("the recovery is incomplete: {}; repeat the request", error.message);
        // Below version 4, the report of the repeated request omits these groups.
        for group in &own_groups {
            let (name, index) = (format_group(group), group.last_kept_index);
            message += &format!("; {name} is recovered, and may have lost the versions above {index}");
        }
        let reason = (!own_groups.is_empty()).then_some(raftsearch_model::ErrorReason::RecoveredGroups);
        Error { reason, ..Error::new(ErrorCode::OutcomeUnknown, message) }
    })?;
    Ok(RecoveryReport { executed: true, groups, skipped, deleted_collections, ..report })
}

/// Appends each group that it recovers to `own_groups`, also if it fails.
async fn execute_plan(
    service: &RecoveryService,
    request: &RecoveryRequest,
    survey: &mut Survey<'_>,
    mut plan: Plan,
    own_groups: &mut Vec<GroupRecovery>,
    deadline: Instant,
) -> Result<RecoveryReport> {
    let compute_report_deadline = || deadline.min(service.member.runtime.now() + EPOCH_REPORT_TIMEOUT);
    // A recovery applies the uncommitted end of a log, which can add collections and nodes, or retire a shard.
    while plan.iter_steps().next().is_some() || !plan.commands.is_empty() {
        check_wait(service, request, &plan)?;
        store_plan(service, &plan, deadline).await?;
        for command in plan.commands.drain(..).filter(|_| plan.metadata_step.is_none()) {
            propose_with_retries(service, command, deadline).await?;
        }
        // A group may have resumed while the nodes stored the plan.
        let next_plan = survey.create_plan().await?;
        let mut steps = plan.metadata_step.map_or(plan.shard_steps, |step| vec![step]);
        steps.retain(|step| !step.is_deferred && next_plan.iter_steps().any(|next| next.is_repetition_of(step)));
        let results = join_all(steps.into_iter().map(|step| execute_step(service, step, deadline))).await;
        own_groups.extend(results.iter().flatten().flatten().cloned());
        results.into_iter().try_for_each(|result| result.map(drop))?;
        // Until these reports, a drain can remove the node of a kept replica. The next plan then readmits it.
        wait_for_epoch_reports(service, own_groups, compute_report_deadline()).await;
        plan = survey.create_plan().await?;
    }
    let unstored_groups = Vec::from_iter(own_groups.iter().filter(|it| !plan.report.groups.contains(it)).cloned());
    plan.report.groups.extend(unstored_groups);
    if !plan.report.groups.is_empty() || plan.is_unfinished {
        if !plan.report.deleted_collections.is_empty() {
            store_plan(service, &plan, deadline).await?;
        }
        if plan.is_unfinished || plan.report.groups.iter().any(|group| group.collection.is_none()) {
            for command in Command::create_recovery_markers() {
                propose_with_retries(service, command, deadline).await?;
            }
        }
        propose_with_retries(service, Command::FinishRecovery, deadline).await?;
    }
    // Revocations of API keys stop waiting for these nodes, even if no group has needed a recovery.
    let (state, lost_nodes) = (service.member.catalog.get_state(), survey.list_silent_lost_nodes());
    if state.version >= FormatVersion::V5 && !lost_nodes.is_empty() {
        propose_with_retries(service, Command::MarkLostNodes(lost_nodes), deadline).await?;
    }
    if let Some(stored_plan) = &mut plan.stored_plan {
        stored_plan.is_finished = true;
        // One node's copy suffices, and a drained node may have exited by now.
        store_plan(service, &plan, compute_report_deadline()).await.ok();
    }
    Ok(plan.report)
}

/// Fails unless all running nodes have the record and the stored form of `plan` on their disks. Any of them may be the
/// only survivor of the next recovery.
async fn store_plan(service: &RecoveryService, plan: &Plan, deadline: Instant) -> Result<()> {
    let call = &match plan.stored_plan.clone() {
        Some(stored_plan) => Call::StorePlan(plan.record.clone(), stored_plan),
        None => Call::ExtendRecord(plan.record.clone()),
    };
    let calls = plan.recording_nodes.iter().map(|&node| async move {
        let message = match call_node(service, node, call.clone(), deadline).await {
            Some(Reply::Recovered(Err(cause))) => {
                format!("node {node} cannot store the plan: {cause}; free space on its disk or repair it, or if the disk is lost, \
                 stop the node and list it in `lost_nodes`")
            }
            Some(_) => return Ok(()),
            None => format!("node {node} did not confirm that it has stored the plan"),
        };
        Err(Error::new(ErrorCode::NoQuorum, message))
    });
    join_all(calls).await.into_iter().collect()
}

/// Waits until the metadata has the new epochs of `groups`. Until then, only their replicas and the records of the running
/// nodes have them.
async fn wait_for_epoch_reports(service: &RecoveryService, groups: &[GroupRecovery], deadline: Instant) {
    while service.member.runtime.now() < deadline {
        let state = service.member.catalog.get_committed_state();
        let find_epoch = |group: &GroupRecovery| {
            let collection = state.collections.get(group.collection.as_ref()?)?;
            Some(collection.shards.get(group.shard? as usize)?.get_epoch())
        };
        if groups.iter().all(|group| find_epoch(group).is_none_or(|epoch| epoch >= group.epoch)) {
            return;
        }
        service.member.wait_for_metadata_change(state.index, deadline).await;
    }
}

/// Proposes the idempotent `command` until `deadline`, because this node may not know the recovered leader yet.
async fn propose_with_retries(service: &RecoveryService, command: Command, deadline: Instant) -> Result<()> {
    loop {
        match service.member.propose_command(command.clone(), deadline).await {
            Err(Error { code: ErrorCode::NoQuorum | ErrorCode::OutcomeUnknown, .. })
                if service.member.runtime.now() + RETRY_INTERVAL < deadline =>
            {
                service.member.runtime.sleep(RETRY_INTERVAL).await
            }
            result => return result.map(drop),
        }
    }
}

/// Returns `None` if the replica has turned out to be damaged, or has been created or has changed since the plan.
async fn execute_step(
    service: &RecoveryService,
    Step { description: group, call, discard, .. }: Step,
    deadline: Instant,
) -> Result<Option<GroupRecovery>> {
    if let Some(discard) = discard {
        call_node(service, group.node, discard, deadline).await;
    }
    let replanning_causes =
        [ForcedRecoveryError::Damaged, ForcedRecoveryError::ReplicaExists, ForcedRecoveryError::ReplicaChanged]
            .map(|it| it.to_string());
    let cause = match call_node(service, group.node, call, deadline).await {
        Some(Reply::Recovered(Ok(_))) => return Ok(Some(group)),
        Some(Reply::Recovered(Err(cause))) if replanning_causes.contains(&cause) => return Ok(None),
        Some(Reply::Recovered(Err(cause))) => cause,
        _ if group.node == service.member.config.id || service.member.multiraft.is_node_alive(group.node) => {
            "the node runs, but has not finished before the timeout; its disk may be slow or full".to_owned()
        }
        _ => "the node did not answer".to_owned(),
    };
    let message = format!("{} was not recovered on node {}: {cause}", format_group(&group), group.node);
    Err(Error::new(ErrorCode::OutcomeUnknown, message))
}
