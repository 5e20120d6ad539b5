//! Which S3 server a backup is on, and the keys for it.

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use object_store::{ClientOptions, aws::AmazonS3Builder};
use url::Url;

#[derive(Args)]
pub struct Server {
    /// The S3 server, if it is not Amazon's. The default is $AWS_ENDPOINT_URL_S3, or else $AWS_ENDPOINT_URL.
    #[arg(long, value_name = "URL")]
    pub endpoint: Option<String>,
    /// The bucket's region. The default is $AWS_REGION, or else $AWS_DEFAULT_REGION, or else us-east-1.
    #[arg(long)]
    region: Option<String>,
    /// Put the bucket's name before the server's host name, for a server that refuses it in the path.
    #[arg(long)]
    virtual_hosted: bool,
}

impl Server {
    /// `variable` reads the environment. The variables rank as they do for Amazon's own tools.
    pub fn builder(
        &self,
        bucket: &str,
        mut client: ClientOptions,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<AmazonS3Builder> {
        let first_set = |names: [&str; 2]| {
            names.into_iter().filter_map(&variable).find(|value| !value.is_empty())
        };
        let region = self.region.clone().or(first_set(["AWS_REGION", "AWS_DEFAULT_REGION"]));
        let region = region.unwrap_or("us-east-1".into());
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        ensure!(
            bucket.chars().chain(region.chars()).all(is_plain),
            "that is no name of a bucket or region"
        );
        let mut builder = with_keys(&variable)?;
        let endpoint = first_set(["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]);
        if let Some(endpoint) = self.endpoint.clone().or(endpoint) {
            let mut url = match Url::parse(&endpoint) {
                Ok(url) if ["http", "https"].contains(&url.scheme()) => url,
                _ => bail!("the endpoint must be an http or https address"),
            };
            if url.scheme() == "http" {
                client = client.with_allow_http(true).with_no_system_certificates(true);
            }
            if self.virtual_hosted {
                let host = url.domain().context("--virtual-hosted needs a server with a name")?;
                url.set_host(Some(&format!("{bucket}.{host}")))?;
            }
            builder = builder.with_endpoint(url.as_str().trim_end_matches('/'));
        }
        let builder = builder.with_client_options(client).with_region(region);
        Ok(builder.with_bucket_name(bucket).with_virtual_hosted_style_request(self.virtual_hosted))
    }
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
    use object_store::aws::AmazonS3ConfigKey;

    use super::*;

    /// The endpoint and the region. Nothing is sent.
    fn chosen(server: &Server, variables: &[(&str, &str)]) -> [Option<String>; 2] {
        let keys = [("AWS_ACCESS_KEY_ID", "any"), ("AWS_SECRET_ACCESS_KEY", "any")];
        let variable = |name: &str| {
            keys.iter().chain(variables).find(|it| it.0 == name).map(|it| it.1.to_owned())
        };
        let builder = server.builder("ledger", ClientOptions::new(), variable).unwrap();
        [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::Region]
            .map(|key| builder.get_config_value(&key))
    }

    #[test]
    fn a_flag_ranks_above_a_variable_and_the_specific_variable_above_the_general() {
        let general = [("AWS_ENDPOINT_URL", "http://general"), ("AWS_DEFAULT_REGION", "general")];
        let specific = [("AWS_ENDPOINT_URL_S3", "http://specific"), ("AWS_REGION", "specific")];
        let empty = specific.map(|(name, _)| (name, ""));
        let both = |name: &str| [Some(format!("http://{name}")), Some(name.to_owned())];
        let plain = Server { endpoint: None, region: None, virtual_hosted: false };
        assert_eq!(chosen(&plain, &[]), [None, Some("us-east-1".into())]);
        assert_eq!(chosen(&plain, &specific), both("specific"));
        assert_eq!(chosen(&plain, &[general, specific].concat()), both("specific"));
        assert_eq!(chosen(&plain, &[general, empty].concat()), both("general"));
        let [endpoint, region] = both("flag");
        assert_eq!(chosen(&Server { endpoint, region, ..plain }, &specific), both("flag"));
    }

    #[test]
    fn a_virtual_host_is_the_buckets_name_before_the_servers() {
        let endpoint = Some("https://s3.example:9000/".into());
        let [endpoint, _] = chosen(&Server { endpoint, region: None, virtual_hosted: true }, &[]);
        assert_eq!(endpoint.unwrap(), "https://ledger.s3.example:9000");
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
