//! The objects of a backup on an S3 server.

use std::{env, error::Error as _, iter, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::ok, stream};
use object_store::{
    ClientOptions, Error, ObjectStore, ObjectStoreExt, PutMode, RetryError, aws::AmazonS3Builder,
    path::Path, prefix::PrefixStore,
};
use tokio::time::{sleep, timeout};

/// A request may take this long, and the time that its bytes need.
const ANSWER_TIME: Duration = Duration::from_secs(30);

/// With every part that is under way, this allows for a link of 2 Mbit/s.
const BYTES_A_SECOND_MIN: u64 = 30_000;

/// For a request of unknown size, and for each page of a listing.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(600);

const STALLS_MAX: u32 = 3;

/// After each answer that says to try later. The library's own retries are over within seconds.
const BUSY_PAUSES_SECONDS: [u64; 7] = [1, 2, 4, 8, 15, 30, 60];

pub struct Bucket(Box<dyn ObjectStore>);

impl Bucket {
    /// `place` is `BUCKET/PREFIX`.
    pub fn open(place: &str, endpoint: Option<&str>, region: &str) -> Result<Self> {
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        ensure!(!bucket.is_empty(), "give a folder, or s3://BUCKET/PREFIX");
        let mut client = ClientOptions::new().with_timeout(REQUEST_TIME_MAX);
        let mut builder = with_keys(|name| env::var(name).ok())?;
        if let Some(endpoint) = endpoint {
            client = match endpoint.parse().as_ref().map(url::Url::scheme) {
                Ok("http") => client.with_allow_http(true).with_no_system_certificates(true),
                Ok("https") => client,
                _ => bail!("the endpoint must be an http or https address"),
            };
            builder = builder.with_endpoint(endpoint);
        }
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        ensure!(
            bucket.chars().chain(region.chars()).all(is_plain),
            "that is no name of a bucket or region"
        );
        let builder = builder.with_client_options(client).with_region(region);
        let bucket = builder.with_bucket_name(bucket).build()?;
        Ok(Self(Box::new(PrefixStore::new(bucket, Path::parse(prefix)?))))
    }

    /// The object and its tag. `length` is what it should be, if that is known.
    pub async fn get(
        &self,
        name: &str,
        length: Option<u64>,
    ) -> Result<Option<(Bytes, Option<String>)>> {
        let get = async || match self.0.get(&name.into()).await {
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error),
            Ok(found) => {
                let tag = found.meta.e_tag.clone();
                Ok(Some((found.bytes().await?, tag)))
            }
        };
        Ok(persist(length.map_or(REQUEST_TIME_MAX, time_for), get).await?)
    }

    /// A server that has no conditional writes gets a plain one.
    pub async fn put(&self, name: &str, bytes: Bytes, mode: PutMode) -> Result<()> {
        let (path, time) = (Path::from(name), time_for(bytes.len() as u64));
        let put = async |mode: PutMode| {
            let put =
                async || self.0.put_opts(&path, bytes.clone().into(), mode.clone().into()).await;
            persist(time, put).await.map(drop)
        };
        match put(mode).await {
            Err(error) if matches!(answer_in(&error), Some((501, _))) => {
                Ok(put(PutMode::Overwrite).await?)
            }
            outcome => Ok(outcome?),
        }
    }

    /// The names and lengths of the objects in a folder.
    pub async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let list = async || {
            let objects = self.0.list(Some(&folder.into()));
            objects
                .map_ok(|it| (it.location.filename().unwrap_or_default().into(), it.size))
                .try_collect()
                .await
        };
        let is_no_bucket = |(_, body): (_, &str)| body.contains("<Code>NoSuchBucket</Code>");
        match persist(Duration::MAX, list).await {
            // Some servers make a bucket when it is first written to.
            Err(error) if answer_in(&error).is_some_and(is_no_bucket) => Ok(Vec::new()),
            listed => Ok(listed?),
        }
    }

    pub fn is_forbidden(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref().and_then(answer_in), Some((403, _)))
    }

    pub async fn remove(&self, names: Vec<String>) -> Result<()> {
        let removed = self.0.delete_stream(stream::iter(names).map(|it| Ok(it.into())).boxed());
        Ok(removed.try_for_each(|_| ok(())).await?)
    }
}

fn time_for(bytes: u64) -> Duration {
    ANSWER_TIME + Duration::from_secs(bytes / BYTES_A_SECOND_MIN)
}

/// Repeats a request that stalls, or that the server is too busy for.
async fn persist<T>(
    time: Duration,
    request: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    let (mut pauses, mut stalls) = (BUSY_PAUSES_SECONDS.into_iter(), 0);
    loop {
        match timeout(time, request()).await {
            Ok(Err(error)) if is_busy(&error) => {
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

/// The status and body of the server's last answer.
fn answer_in(error: &Error) -> Option<(u16, &str)> {
    let mut causes = iter::successors(error.source(), |&cause| cause.source());
    let failed: &RetryError = causes.find_map(|cause| cause.downcast_ref())?;
    Some((failed.status()?.as_u16(), failed.body().unwrap_or_default()))
}

/// Without keys, the library would ask a cloud's metadata address for some.
fn with_keys(variable: impl Fn(&str) -> Option<String>) -> Result<AmazonS3Builder> {
    let read = |name| variable(name).filter(|value| !value.is_empty());
    let require = |name| read(name).with_context(|| format!("S3 needs credentials: set {name}"));
    let builder = AmazonS3Builder::new()
        .with_access_key_id(require("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(require("AWS_SECRET_ACCESS_KEY")?);
    Ok(match read("AWS_SESSION_TOKEN") {
        Some(token) => builder.with_token(token),
        None => builder,
    })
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
            assert_eq!(persist(Duration::from_millis(1), request).await.is_ok(), is_answered);
        }
    }

    #[test]
    fn no_client_is_made_unless_both_keys_are_given() {
        for lacking in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
            for value in [None, Some(String::new())] {
                let variable =
                    |name: &str| if name == lacking { value.clone() } else { Some("key".into()) };
                let refusal = with_keys(variable).unwrap_err().to_string();
                assert_eq!(refusal, format!("S3 needs credentials: set {lacking}"));
            }
        }
    }
}
