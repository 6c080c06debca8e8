//! The phases in which each request waits for the one before it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use raftsearch_model::SearchRequest;
use raftsearch_workload::{Write, WriteKind};

use super::response::Response;
use crate::driver::Driver;
use crate::http::{Endpoint, Failure, Sender};
use crate::recorder::Recorder;
use crate::report::RequestKind;

const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(5);

impl Driver {
    fn should_continue(&self, duration: Duration, recorder: &Recorder) -> bool {
        self.traffic_fraction > 0.0 && recorder.start.elapsed() < duration
    }

    /// Keeps `--write-concurrency` single writes in flight for `duration`.
    pub async fn saturate_writes(self: &Arc<Self>, duration: Duration, recorder: &Arc<Recorder>) -> Result<()> {
        let writers = (0..self.options.traffic.write_concurrency).map(|_| {
            let (driver, recorder) = (self.clone(), recorder.clone());
            tokio::spawn(async move {
                while driver.should_continue(duration, &recorder) {
                    driver.send_write(&driver.take_write(), Instant::now(), &recorder).await;
                }
            })
        });
        Ok(try_join_all(writers).await.map(drop)?)
    }

    /// Inserts one document at a time, and searches for it without tokens through another node until it is found.
    pub async fn measure_visibility(&self, duration: Duration, recorder: &Recorder) {
        while self.should_continue(duration, recorder) {
            let write = self.take_write();
            let start = Instant::now();
            if write.kind == WriteKind::Insert
                && let Some(endpoint) = self.send_write(&write, start, recorder).await
            {
                let outcome = self.wait_until_visible(&write, &endpoint, start).await;
                recorder.record_outcome(RequestKind::Visibility, start, outcome.as_ref().copied());
            }
        }
    }

    async fn wait_until_visible(&self, write: &Write, writer: &Arc<Endpoint>, start: Instant) -> Result<(), Failure> {
        let request = SearchRequest { text: None, ..self.corpus.generate_follow_up(write, 0).request };
        while start.elapsed() < VISIBILITY_TIMEOUT {
            if Response::parse(&self.post_search(Sender::Agent, &request, Some(writer)).await?)?
                .contains_document(write.document)
            {
                return Ok(());
            }
        }
        Err(Failure::Timeout(VISIBILITY_TIMEOUT))
    }
}
