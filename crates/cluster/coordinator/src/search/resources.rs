//! Bounds the time and the memory that a search takes on its coordinator.

use parking_lot::Mutex;
use raftsearch_admission::{ExecutionError, StepKind, StepRunner};
use raftsearch_model::{Error, ErrorCode, ErrorReason, Result, SearchRequest};
use raftsearch_runtime::{Instant, MemoryBudget, WorkingMemory};

use crate::{CollectionRoutes, Coordinator};

pub(crate) struct SearchResources<'a> {
    request: &'a SearchRequest,
    runner: StepRunner<'a>,
    budget: &'a MemoryBudget,
    /// That of the received candidates and documents.
    memory: Mutex<WorkingMemory>,
    routes: &'a CollectionRoutes,
}

impl<'a> SearchResources<'a> {
    pub fn new(
        coordinator: &'a Coordinator,
        routes: &'a CollectionRoutes,
        request: &'a SearchRequest,
        deadline: Instant,
    ) -> Self {
        let runner = coordinator.cluster.get_executor().create_runner(routes.first_group, &request.tenant, deadline);
        Self { request, runner, budget: &coordinator.runtime.memory, memory: Mutex::default(), routes }
    }

    /// Runs `step` on `state`. If that takes more than a time slice, it is interrupted and called again on another thread.
    pub async fn run_step<S: Default + Send + 'static, T: Send + 'static>(
        &self,
        state: &mut S,
        step: impl Fn(&mut S, &SearchRequest) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if let Ok(result) = self.runner.try_inline(|| step(state, self.request)) {
            return result;
        }
        let (mut moved_state, request) = (std::mem::take(state), Box::new(self.request.clone()));
        let job = move || (step(&mut moved_state, &request), moved_state);
        // The job takes over the reservation, because only a search with a single one may exceed the share.
        let held_bytes = std::mem::take(&mut *self.memory.lock()).get_byte_count();
        let result;
        (result, *state) = Box::pin(self.runner.offload(StepKind::Costly, Some(held_bytes), job))
            .await
            .map_err(|error| self.describe_step_error(error))?;
        self.set_memory(held_bytes).and(result)
    }

    /// If a step misses the deadline, the search has the result of no shard, so its error lists them all.
    fn describe_step_error(&self, error: ExecutionError) -> Error {
        let mut error = describe_execution_error(error);
        if error.code == ErrorCode::ShardsUnreachable {
            error.unreachable_shards = self.routes.find_search_span(self.request).get_shards().to_vec();
        }
        error
    }

    pub fn set_memory(&self, byte_count: usize) -> Result<()> {
        self.memory.lock().try_resize(self.budget, byte_count).map_err(|error| describe_execution_error(error.into()))
    }

    pub fn add_memory(&self, byte_count: usize) -> Result<()> {
        self.set_memory(self.get_memory_bytes() + byte_count)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory.lock().get_byte_count()
    }
}

pub(super) fn describe_execution_error(error: ExecutionError) -> Error {
    match error {
        ExecutionError::Overloaded => {
            Error::new(ErrorCode::Overloaded, "a node has no free thread or memory for another costly search")
        }
        ExecutionError::Deadline => Error::new(
            ErrorCode::ShardsUnreachable,
            "the search was still running at its deadline; raise `timeout_ms` or simplify the search",
        )
        .with_reason(ErrorReason::SearchTimeout),
        ExecutionError::MemoryLimit => Error::new(
            ErrorCode::TooLarge,
            "the search needs more than a quarter of a node's `--memory-limit`; use fewer words, hits or facets",
        ),
    }
}
