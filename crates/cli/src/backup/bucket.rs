//! The objects of a backup on an S3 server.

use std::{cell::Cell, env, error::Error as _, iter, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::ok, stream};
use object_store::{
    ClientOptions, Error, ObjectStore, ObjectStoreExt, PutMode, RetryError, UpdateVersion,
    aws::{AmazonS3Builder, Checksum},
    client::HttpError,
    path::Path,
    prefix::PrefixStore,
};
use tokio::time::{sleep, timeout};

use super::server::Server;

/// A request may take this long, and the time that its bytes need.
const ANSWER_TIME: Duration = Duration::from_secs(30);

/// With every part that is under way, this allows for a link of 2 Mbit/s.
const BYTES_A_SECOND_MIN: u64 = 30_000;

/// For a request of unknown size, and for each page of a listing.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(600);

const STALLS_MAX: u32 = 3;

/// After each failure that may pass. The library's own retries are over within seconds.
const BUSY_PAUSES_SECONDS: [u64; 7] = [1, 2, 4, 8, 15, 30, 60];

pub struct Bucket {
    usual: Box<dyn ObjectStore>,
    /// For what the server refuses of the usual client. It sends a checksum with each object, which a bucket
    /// under Object Lock demands and some servers reject, and it deletes one object at a time.
    fallback: Box<dyn ObjectStore>,
    /// Remembered, so that only the first parts are sent twice.
    needs_checksums: Cell<bool>,
    /// Until it has, a server that cannot be reached is more likely mistyped than restarting.
    has_answered: Cell<bool>,
}

pub struct Object {
    pub bytes: Bytes,
    tag: Option<String>,
}

impl Bucket {
    /// `place` is `BUCKET/PREFIX`.
    pub fn open(place: &str, server: &Server) -> Result<Self> {
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        ensure!(!bucket.is_empty(), "give a folder, or s3://BUCKET/PREFIX");
        let client = ClientOptions::new().with_timeout(REQUEST_TIME_MAX);
        let builder = server.builder(bucket, client, |name| env::var(name).ok())?;
        let build = |builder: AmazonS3Builder| -> Result<Box<dyn ObjectStore>> {
            Ok(Box::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
        };
        let fallback = builder.clone().with_checksum_algorithm(Checksum::SHA256);
        Ok(Self {
            usual: build(builder)?,
            fallback: build(fallback.with_disable_bulk_delete(true))?,
            needs_checksums: Cell::new(false),
            has_answered: Cell::new(false),
        })
    }

    /// `length` is that of a part. A server may fail for good on one that has rotted, so for a part this
    /// waits only if the server says that it is busy.
    pub async fn get(&self, name: &str, length: Option<u64>) -> Result<Option<Object>> {
        let get = async || match self.usual.get(&name.into()).await {
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error),
            Ok(found) => {
                let tag = found.meta.e_tag.clone();
                Ok(Some(Object { bytes: found.bytes().await?, tag }))
            }
        };
        let outcome = match length {
            Some(length) => repeat(time_for(length), is_busy, get).await,
            None => self.persist(REQUEST_TIME_MAX, get).await,
        };
        match outcome {
            Err(error @ Error::PermissionDenied { .. }) => Err(anyhow::Error::new(error)
                .context("the keys are wrong, or lack s3:GetObject or s3:ListBucket")),
            outcome => Ok(outcome?),
        }
    }

    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        Ok(self.write(name, &bytes, PutMode::Overwrite).await?)
    }

    /// Fails unless the object is still `old`. A server that has no conditional writes gets a plain one.
    pub async fn replace(&self, name: &str, old: Option<Object>, new: Bytes) -> Result<()> {
        let if_tagged = |tag: &str| {
            PutMode::Update(UpdateVersion { e_tag: Some(tag.to_owned()), version: None })
        };
        let tag = old.as_ref().and_then(|old| old.tag.as_deref());
        let mode = match (&old, tag) {
            (None, _) => PutMode::Create,
            (_, None) => PutMode::Overwrite,
            (_, Some(tag)) => if_tagged(tag),
        };
        let Err(error) = self.write(name, &new, mode).await else { return Ok(()) };
        let mode = match (answer_in(&error), tag) {
            (Some((501, _)), _) => PutMode::Overwrite,
            // Some servers know their own tags only without the quotes. Another might ignore such a
            // condition, so it is sent only if the object has not changed.
            (Some((412, _)), Some(tag))
                if self.get(name, None).await?.is_some_and(|it| it.tag.as_deref() == Some(tag)) =>
            {
                if_tagged(tag.trim_matches('"'))
            }
            _ => return Err(error.into()),
        };
        Ok(self.write(name, &new, mode).await?)
    }

    async fn write(&self, name: &str, bytes: &Bytes, mode: PutMode) -> Result<(), Error> {
        let (path, time) = (Path::from(name), time_for(bytes.len() as u64));
        let put = async |client: &dyn ObjectStore| {
            let put =
                async || client.put_opts(&path, bytes.clone().into(), mode.clone().into()).await;
            self.persist(time, put).await.map(drop)
        };
        if self.needs_checksums.get() {
            return put(&self.fallback).await;
        }
        match put(&self.usual).await {
            Err(error) if matches!(answer_in(&error), Some((400, _))) => {
                put(&self.fallback).await.inspect(|()| self.needs_checksums.set(true))
            }
            outcome => outcome,
        }
    }

    /// The names and lengths of the objects in a folder.
    pub async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let list = async || {
            let objects = self.usual.list(Some(&folder.into()));
            objects
                .map_ok(|it| (it.location.filename().unwrap_or_default().into(), it.size))
                .try_collect()
                .await
        };
        let is_no_bucket = |(_, body): (_, &str)| body.contains("<Code>NoSuchBucket</Code>");
        match self.persist(Duration::MAX, list).await {
            // Some servers make a bucket when it is first written to.
            Err(error) if answer_in(&error).is_some_and(is_no_bucket) => Ok(Vec::new()),
            listed => Ok(listed?),
        }
    }

    pub fn is_forbidden(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref().and_then(answer_in), Some((403, _)))
    }

    pub async fn remove(&self, names: Vec<String>) -> Result<()> {
        let remove = async |client: &dyn ObjectStore| {
            let paths = stream::iter(names.clone()).map(|name| Ok(name.into())).boxed();
            client.delete_stream(paths).try_for_each(|_| ok(())).await
        };
        if remove(&self.usual).await.is_err() {
            remove(&self.fallback).await?;
        }
        Ok(())
    }

    /// Also waits for a server that is restarting.
    async fn persist<T>(
        &self,
        time: Duration,
        request: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let may_pass = |error: &Error| {
            is_busy(error)
                || matches!(answer_in(error), Some((500 | 502..=599, _)))
                || (self.has_answered.get() && is_unanswered(error))
        };
        repeat(time, may_pass, request).await.inspect(|_| self.has_answered.set(true))
    }
}

fn time_for(bytes: u64) -> Duration {
    ANSWER_TIME + Duration::from_secs(bytes / BYTES_A_SECOND_MIN)
}

/// Repeats a request that stalls, or whose failure may pass.
async fn repeat<T>(
    time: Duration,
    may_pass: impl Fn(&Error) -> bool,
    request: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    let (mut pauses, mut stalls) = (BUSY_PAUSES_SECONDS.into_iter(), 0);
    loop {
        match timeout(time, request()).await {
            Ok(Err(error)) if may_pass(&error) => {
                sleep(Duration::from_secs(pauses.next().ok_or(error)?)).await;
            }
            Ok(outcome) => return outcome,
            Err(_) if stalls < STALLS_MAX => stalls += 1,
            Err(_) => {
                return Err(Error::Generic {
                    store: "S3",
                    source: "the server does not answer".into(),
                });
            }
        }
    }
}

fn is_busy(error: &Error) -> bool {
    answer_in(error).is_some_and(|(status, body)| {
        matches!(status, 408 | 429 | 503) || body.contains("<Code>RequestTimeout</Code>")
    })
}

/// Whether the connection was refused or broke.
fn is_unanswered(error: &Error) -> bool {
    causes_of(error).any(|cause| {
        cause.is::<HttpError>()
            || cause.downcast_ref().is_some_and(|it: &RetryError| it.status().is_none())
    })
}

fn causes_of(error: &Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    iter::successors(error.source(), |&cause| cause.source())
}

/// The status and body of the server's last answer.
fn answer_in(error: &Error) -> Option<(u16, &str)> {
    let failed: &RetryError = causes_of(error).find_map(|cause| cause.downcast_ref())?;
    Some((failed.status()?.as_u16(), failed.body().unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_that_stalls_is_made_again_a_few_times() {
        for (stalls, is_answered) in [(STALLS_MAX, true), (STALLS_MAX + 1, false)] {
            let made = std::cell::Cell::new(0);
            let request = async || {
                if made.replace(made.get() + 1) < stalls {
                    std::future::pending::<()>().await;
                }
                Ok(())
            };
            let outcome = repeat(Duration::from_millis(1), is_busy, request).await;
            assert_eq!(outcome.is_ok(), is_answered);
        }
    }
}
